package audiences

import (
	"maps"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Census counts repositories and histories by owner and by reader list. So the number that a caller can read takes a step
// for each of the caller's lists, and none for a repository. It is derived from an access.Table, and safe for concurrent use.
type Census struct {
	table *access.Table

	// mu makes a change of the counts and of the table one step.
	mu sync.RWMutex
	// open has those that anyone can read, all has every one, and both are by owner. Owner 0 stands for their sum.
	open, all, byList tallies
}

// Tally is a number of repositories, and of histories.
type Tally struct{ Repos, Histories int32 }

// Add counts a repository or a history so many times. It passes over any other ref.
func (t *Tally) Add(id uint32, times int32) {
	switch {
	case wire.IsHistory(id):
		t.Histories += times
	case !wire.IsRef(id):
		t.Repos += times
	}
}

func (t *Tally) merge(other Tally, times int32) {
	t.Repos += times * other.Repos
	t.Histories += times * other.Histories
}

// tallies is by an id, and ids are dense.
type tallies []Tally

func (t tallies) of(id uint32) Tally {
	if int(id) >= len(t) {
		return Tally{}
	}
	return t[id]
}

func (t *tallies) at(id uint32) *Tally {
	if missing := int(id) + 1 - len(*t); missing > 0 {
		*t = append(*t, make(tallies, missing)...)
	}
	return &(*t)[id]
}

// LoadCensus takes the table that LoadTable has made of the same rows.
func LoadCensus(r *rows.Reader, table *access.Table) *Census {
	c := &Census{table: table}
	for k, value := range r.Under(rows.In(rows.TableWord)) {
		c.add(rows.ReadID(k), access.Word(rows.ReadID(value)), 1)
	}
	return c
}

func (c *Census) add(id uint32, word access.Word, times int32) {
	if word == 0 {
		return
	}
	isOpen := access.Reader{}.CanRead(word)
	if !isOpen {
		c.byList.at(word.List()).Add(id, times)
	}
	for _, owner := range [...]uint32{0, c.table.Owner(word)} {
		c.all.at(owner).Add(id, times)
		if isOpen {
			c.open.at(owner).Add(id, times)
		}
	}
}

// Apply applies an update to the table too.
func (c *Census) Apply(update *wire.Update) {
	if len(update.Access) == 0 {
		c.table.Apply(update)
		return
	}
	changed := roaring.New()
	for _, change := range update.Access {
		changed.Add(change.Repo)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range roaring.Values(changed) {
		c.add(id, c.table.Word(id, rows.Now), -1)
	}
	c.table.Apply(update)
	for id := range roaring.Values(changed) {
		c.add(id, c.table.Word(id, rows.Now), 1)
	}
}

// Owners chooses some. Those in Named are chosen if their value is true, and all others if Rest is.
type Owners struct {
	Named map[uint32]bool
	Rest  bool
}

// Has reports whether an owner is chosen.
func (o Owners) Has(owner uint32) bool {
	if isChosen, isNamed := o.Named[owner]; isNamed {
		return isChosen
	}
	return o.Rest
}

// Count returns what a reader could read of some owners, at a recent epoch.
func (c *Census) Count(reader access.Reader, owners Owners, epoch uint64) (sum Tally) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	byOwner := c.open
	if reader.Admin {
		byOwner = c.all
	}
	if owners.Rest {
		sum = byOwner.of(0)
	}
	for owner := range maps.Keys(owners.Named) {
		switch {
		case owner == 0, owners.Has(owner) == owners.Rest:
		case owners.Rest:
			sum.merge(byOwner.of(owner), -1)
		default:
			sum.merge(byOwner.of(owner), 1)
		}
	}
	if !reader.Admin && reader.Lists != nil && (owners.Rest || len(owners.Named) > 0) {
		for list := range roaring.Values(reader.Lists) {
			if owners.Has(c.table.Owner(access.Private(list))) {
				sum.merge(c.byList.of(list), 1)
			}
		}
	}
	for id := range roaring.Values(roaring.BitmapOf(c.table.ChangedAfter(epoch)...)) {
		for at, times := range map[uint64]int32{rows.Now: -1, epoch: 1} {
			if word := c.table.Word(id, at); reader.CanRead(word) && owners.Has(c.table.Owner(word)) {
				sum.Add(id, times)
			}
		}
	}
	return sum
}
