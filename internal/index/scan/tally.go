package scan

import (
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/wire"
)

// tally adds up the matching locations of one shard at a time.
type tally struct {
	by wire.CountRequest_By
	// room is how many more groups the response may hold.
	room int

	files  uint64
	groups []*wire.Group
	byKey  map[wire.GroupKey]*wire.Group
}

// add counts an owner's location, and reports whether it began a group. lines are its own, in a count by month.
func (t *tally) add(at locations.Ref, owner uint32, lines changedLines) (newGroup bool) {
	t.files++
	var key wire.GroupKey
	switch t.by {
	case wire.CountRequest_NOTHING:
		return false
	case wire.CountRequest_REPO:
		key.ID = at.Repo()
	case wire.CountRequest_OWNER:
		key.ID = owner
	case wire.CountRequest_LANGUAGE:
		key.Language = languageAt(at)
	case wire.CountRequest_MONTH:
		key.ID = at.Date().Month()
	}
	if group := t.byKey[key]; group != nil {
		group.Files++
		group.Added, group.Removed = group.Added+lines.added, group.Removed+lines.removed
		group.Repo = min(group.Repo, at.Repo())
		return false
	}
	if t.byKey == nil {
		t.byKey = map[wire.GroupKey]*wire.Group{}
	}
	group := &wire.Group{Id: key.ID, Language: key.Language, Repo: at.Repo(), Files: 1, Added: lines.added, Removed: lines.removed}
	t.byKey[key] = group
	t.groups = append(t.groups, group)
	t.room--
	return true
}

// take returns the counts since the last call, or nil if there are none.
func (t *tally) take(shard uint32) *wire.ShardCount {
	if t.files == 0 {
		return nil
	}
	counts := &wire.ShardCount{Shard: shard, Files: t.files, Groups: t.groups}
	t.files, t.groups = 0, nil
	clear(t.byKey)
	return counts
}
