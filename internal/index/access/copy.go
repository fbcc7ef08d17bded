package access

import (
	"errors"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// ErrOvertaken means that a copy took so long that the horizon passed its epoch.
var ErrOvertaken = errors.New("the access table has moved on too far")

// Copy sends the table as it is now, for Load in another process. It holds
// one page at a time, and Apply may go on meanwhile.
func (t *Table) Copy(send func(*wire.AccessPage) error) error {
	t.mu.RLock()
	first, history := &wire.AccessPage{Epoch: t.Epoch(), Hash: t.hashes[len(t.hashes)-1], Horizon: t.Horizon()}, t.history
	t.mu.RUnlock()
	err := send(first)
	starts := t.words.pageStarts()
	for i := 0; i < len(starts) && err == nil; i++ {
		page := &wire.AccessPage{First: starts[i]}
		page.Words, err = t.wordsAt(starts[i], first.Epoch)
		if err == nil {
			err = send(page)
		}
	}
	// A list's owner never changes, so a newer one does no harm.
	for i := 0; i < len(t.owners.all()) && err == nil; i++ {
		err = send(&wire.AccessPage{First: uint32(i * pageLen), Owners: trim(t.owners.all()[i].values())})
	}
	for changes := range slices.Chunk(history, pageLen) {
		page := &wire.AccessPage{}
		for _, c := range changes {
			page.History = append(page.History, &wire.PastWord{Until: c.epoch, Repo: c.repo, Word: uint32(c.before)})
		}
		if err == nil {
			err = send(page)
		}
	}
	return err
}

// wordsAt returns the page of words that starts at an id, as it was at an epoch.
func (t *Table) wordsAt(start uint32, epoch uint64) ([]uint32, error) {
	words := t.words.pageOf(start).values()
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.Horizon() > epoch {
		return nil, ErrOvertaken
	}
	for _, c := range slices.Backward(t.after(epoch)) {
		if c.repo/pageLen == start/pageLen {
			words[c.repo%pageLen] = uint32(c.before)
		}
	}
	return trim(words), nil
}

// Load adds a page to a new table that nothing reads yet.
func (t *Table) Load(p *wire.AccessPage) {
	if p.Epoch != 0 {
		t.hashes = []uint64{p.Hash}
		t.epoch.Store(p.Epoch)
		t.horizon.Store(p.Horizon)
	}
	for i, w := range p.Words {
		t.words.set(p.First+uint32(i), w)
	}
	for i, owner := range p.Owners {
		t.owners.set(p.First+uint32(i), owner)
	}
	for _, past := range p.History {
		t.remember(change{past.Until, past.Repo, Word(past.Word)})
	}
}

func (p *page) values() []uint32 {
	values := make([]uint32, len(p))
	for i := range values {
		values[i] = p[i].Load()
	}
	return values
}

// trim drops the zeros at the end.
func trim(values []uint32) []uint32 {
	for len(values) > 0 && values[len(values)-1] == 0 {
		values = values[:len(values)-1]
	}
	return values
}
