package wire

// GroupKey is what the parts of one Group in different shards have in common.
type GroupKey struct {
	ID       uint32
	Language string
}

// Key returns the group's key.
func (g *Group) Key() GroupKey { return GroupKey{g.Id, g.Language} }
