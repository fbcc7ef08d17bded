package catalogclient

import "github.com/spur-search/spur/internal/wire"

const (
	// generationBytes holds about 100,000 names. Ranking favours popular repositories, so they fill most pages.
	generationBytes = 12 << 20
	// placeBytes is about what a map takes for each name.
	placeBytes = 24
)

// nameCache keeps the names that were used last, by their ids. Its zero value is empty.
//
// A wide search waits for every gateway, and so for any that is collecting garbage. As messages in a list, the names
// would take as long to mark as all the rest of a gateway. So they are kept encoded, in memory that has no pointers.
// A name that is used moves to the young generation. When that is full, it replaces the old one.
type nameCache struct{ young, old generation }

type generation struct {
	places map[uint32]place
	// encoded also has names that were removed.
	encoded []byte
}

type place struct{ start, end uint32 }

func (c *nameCache) count() int { return len(c.young.places) + len(c.old.places) }

// get returns a copy, or nil.
func (c *nameCache) get(id uint32) *wire.RepoName {
	if repo := c.young.decode(id); repo != nil {
		return repo
	}
	repo := c.old.decode(id)
	if repo != nil {
		c.add(repo)
	}
	return repo
}

func (g *generation) decode(id uint32) *wire.RepoName {
	at, isKept := g.places[id]
	if !isKept {
		return nil
	}
	repo := new(wire.RepoName)
	if repo.UnmarshalVT(g.encoded[at.start:at.end]) != nil {
		return nil
	}
	return repo
}

func (c *nameCache) add(repo *wire.RepoName) {
	c.remove(repo.Id)
	encoded, err := repo.MarshalVT()
	if err != nil {
		return
	}
	young := &c.young
	if young.places == nil || len(young.encoded)+placeBytes*len(young.places) >= generationBytes {
		c.old, c.young = c.young, generation{places: map[uint32]place{}, encoded: c.old.encoded[:0]}
	}
	start := len(young.encoded)
	young.encoded = append(young.encoded, encoded...)
	young.places[repo.Id] = place{uint32(start), uint32(len(young.encoded))}
}

func (c *nameCache) remove(id uint32) {
	delete(c.young.places, id)
	delete(c.old.places, id)
}
