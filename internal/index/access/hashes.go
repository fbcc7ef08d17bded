package access

import (
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// A table keeps the hash of each entry from its horizon on, so that it can say whether an epoch that
// it is asked about is of its own chain. A copy or a file has only the last. LearnHashes adds the rest.

// addHash is called with the lock held, before the epoch moves.
func (t *Table) addHash(u *wire.Update) {
	if u.Epoch != t.Epoch()+1 {
		t.hashes = nil
	}
	t.hashes = append(t.hashes, u.Hash)
	t.hashes = newest(t.hashes, u.Epoch-min(t.Horizon(), u.Epoch)+1)
}

func newest(hashes []uint64, count uint64) []uint64 {
	return hashes[uint64(len(hashes))-min(uint64(len(hashes)), count):]
}

// through returns the kept hashes up to an epoch, or none if that one isn't kept. The caller holds the lock.
func (t *Table) through(epoch uint64) []uint64 {
	if epoch > t.Epoch() || t.Epoch()-epoch >= uint64(len(t.hashes)) {
		return nil
	}
	return t.hashes[:uint64(len(t.hashes))-(t.Epoch()-epoch)]
}

// Hash returns the hash of the entry at an epoch, if the table keeps it.
func (t *Table) Hash(epoch uint64) (hash uint64, kept bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	hashes := t.through(epoch)
	if len(hashes) == 0 {
		return 0, false
	}
	return hashes[len(hashes)-1], true
}

// Has reports whether the table is known to have passed through an entry.
func (t *Table) Has(epoch, hash uint64) bool {
	own, kept := t.Hash(epoch)
	return kept && own == hash
}

// Hashes returns at most limit hashes, oldest first, of which the last is that of the entry at an epoch.
func (t *Table) Hashes(epoch, limit uint64) []uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Clone(newest(t.through(epoch), limit))
}

// LearnHashes takes what Hashes returned for this table's Position. It ignores those of any other entry.
func (t *Table) LearnHashes(hashes []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(hashes) > len(t.hashes) && hashes[len(hashes)-1] == t.hashes[len(t.hashes)-1] {
		t.hashes = slices.Clone(hashes)
	}
}
