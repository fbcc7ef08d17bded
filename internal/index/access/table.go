package access

import (
	"sort"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/wire"
)

// Table holds each repository's Word at every epoch from its horizon on.
// It is safe for concurrent use, and reading an unchanged Word takes no lock.
type Table struct {
	words  wordColumns
	owners column // by reader list
	// latest holds the epoch of the last change, by a hash of the repository. Read
	// after the Word, it shows that the Word holds from that epoch on.
	latest         [1 << 16]atomic.Uint64
	epoch, horizon atomic.Uint64

	mu      sync.RWMutex
	history []change            // oldest first
	byRepo  map[uint32][]change // the same changes
	hashes  []uint64            // of the entries up to epoch, oldest first, and never empty
}

// change records that a repository had the Word before until epoch.
type change struct {
	epoch  uint64
	repo   uint32
	before Word
}

// NewTable returns an empty table at epoch 0.
func NewTable() *Table { return &Table{byRepo: map[uint32][]change{}, hashes: []uint64{0}} }

// Epoch returns the last epoch applied.
func (t *Table) Epoch() uint64 { return t.epoch.Load() }

// Position returns the last epoch applied and that entry's hash, which stands for all entries up to it.
func (t *Table) Position() (epoch, hash uint64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.Epoch(), t.hashes[len(t.hashes)-1]
}

// Apply takes the access changes and the snapshot horizon of an update. Updates
// must come in order; one that is already applied does nothing.
func (t *Table) Apply(u *wire.Update) {
	if u.Epoch <= t.Epoch() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if u.Epoch <= t.Epoch() {
		return
	}
	for _, l := range u.Lists {
		t.owners.set(l.List, l.Owner)
	}
	for _, c := range u.Access {
		if before := t.words.get(c.Repo); before != c.Word { // The end of a refiling repeats the Word.
			t.remember(change{u.Epoch, c.Repo, Word(before)})
			t.words.set(c.Repo, c.Word)
		}
	}
	t.forget(u.SnapshotHorizon)
	t.addHash(u)
	t.epoch.Store(u.Epoch)
}

func (t *Table) remember(c change) {
	t.history = append(t.history, c)
	t.byRepo[c.repo] = append(t.byRepo[c.repo], c)
	t.latest[uint16(c.repo)].Store(c.epoch)
}

func (t *Table) forget(horizon uint64) {
	t.horizon.Store(max(t.horizon.Load(), horizon))
	for len(t.history) > 0 && t.history[0].epoch <= horizon {
		repo := t.history[0].repo
		t.history = t.history[1:]
		if rest := t.byRepo[repo][1:]; len(rest) > 0 {
			t.byRepo[repo] = rest
		} else {
			delete(t.byRepo, repo)
		}
	}
}

// Word returns a repository's Word at an epoch in [Horizon, Epoch].
func (t *Table) Word(repo uint32, epoch uint64) Word {
	w := Word(t.words.get(repo))
	if t.latest[uint16(repo)].Load() <= epoch {
		return w
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, c := range t.byRepo[repo] {
		if c.epoch > epoch {
			return c.before
		}
	}
	return w
}

// BestPopularity returns the highest popularity that a repository has at any kept epoch.
func (t *Table) BestPopularity(repo uint32) uint8 {
	best := Word(t.words.get(repo)).Popularity()
	if t.latest[uint16(repo)].Load() <= t.Horizon() {
		return best
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, c := range t.byRepo[repo] {
		best = max(best, c.before.Popularity())
	}
	return best
}

// Owner returns the id of the owner of the repository that has this Word.
func (t *Table) Owner(w Word) uint32 {
	if w.IsPublic() {
		return w.PublicOwner()
	}
	return t.owners.get(w.List())
}

// ChangedAfter returns the repositories whose Words have changed after an epoch, which must not be behind the horizon. It may repeat some.
func (t *Table) ChangedAfter(epoch uint64) (repos []uint32) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, c := range t.after(epoch) {
		repos = append(repos, c.repo)
	}
	return repos
}

// after returns the changes after an epoch. The caller holds the lock.
func (t *Table) after(epoch uint64) []change {
	return t.history[sort.Search(len(t.history), func(i int) bool { return t.history[i].epoch > epoch }):]
}

// Horizon returns the oldest epoch that the table can answer for. It moves on, so
// a reader checks it after reading: what it read was right if it still holds.
func (t *Table) Horizon() uint64 { return t.horizon.Load() }
