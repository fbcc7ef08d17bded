package follower

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// keptReads covers a second of slow reads. A confirmation that comes later waits for a new read.
	keptReads = int(mostReads * time.Second / SlowRead)
	// SavedMisses is how many wrong guesses in a row stop the guessing. Each costs the shards a round, so it is a hedge, and has a hedge's budget.
	SavedMisses = 16
)

// guesses is what a replica keeps for its provisional answers.
type guesses struct {
	// reads holds, by id, the reads of the witnesses that provisional answers have named.
	reads  *lru.Cache[uint64, *HeadRead]
	misses hedge.Budget
	// arrival is the last that any search has met.
	arrival atomic.Pointer[Arrival]
}

// Arrival is an entry that has reached this replica, and may be neither witnessed nor applied.
type Arrival struct {
	entry *log.Entry
	// visible returns the epoch that it makes visible, or zero.
	visible func() uint64
}

// Arrival returns the entry that is on its way into the database, or nil.
func (f *Follower) Arrival() *Arrival {
	entry := f.log.Arriving()
	if entry == nil {
		return nil
	}
	if last := f.guesses.arrival.Load(); last != nil && last.entry == entry {
		return last
	}
	arrival := &Arrival{entry: entry, visible: sync.OnceValue(func() uint64 { return wire.VisibleOfBatch(entry.Payload) })}
	f.guesses.arrival.Store(arrival)
	return arrival
}

// Guess says at which visible epoch a search may begin before this replica is known to be current. It returns nil if
// that would save no time, or would likely waste a round. arrival was taken before applied, and known is the newest epoch that the caller has seen.
//
// What a search asks of the shards nearly always depends on the newest entry only through the epoch that it makes visible. That epoch is an
// older one, which the database already has. So a search needn't wait while the entry is applied, which at the peak is a quarter of the time.
func (f *Follower) Guess(applied *wire.Meta, arrival *Arrival, known uint64) *wire.Provisional {
	f.guesses.misses.Earn(1)
	guess := &wire.Provisional{Head: applied.Epoch, HeadHash: fold.ShortHash(applied), Visible: applied.Visible}
	newest := applied.Epoch
	if arrival != nil && arrival.entry.Epoch == applied.Epoch+1 {
		newest++
		if visible := arrival.visible(); visible > applied.Visible && visible <= applied.Epoch {
			guess.Visible, guess.Awaited = visible, newest
		}
	}
	savesTime := newest > applied.Epoch || f.barrier.seen.isFar()
	isBehind := known > applied.Epoch || f.barrier.seen.lastFound() > newest
	if !savesTime || isBehind || !f.guesses.misses.CanSpend(SavedMisses) {
		return nil
	}
	return guess
}

// NoteWrongGuess counts a provisional answer whose visible epoch was not the current one.
func (f *Follower) NoteWrongGuess() { f.guesses.misses.Spend(SavedMisses) }

// AskWitnesses returns a read of the newest entry that any replica has been given. The read may still be under way.
// It began after the call or, if the search has a provisional answer to confirm, after the search began.
func (f *Follower) AskWitnesses(confirm *wire.Provisional) *HeadRead {
	if confirm != nil {
		if read, isKept := f.guesses.reads.Peek(confirm.Read); isKept && !read.hasFailed() {
			return read
		}
	}
	return f.join(&f.barrier.seen, f.log.Seen)
}

// KeepRead remembers a read for the confirmation of a provisional answer, and returns the id that the answer must name.
func (f *Follower) KeepRead(read *HeadRead) uint64 {
	f.guesses.reads.Add(read.id, read)
	return read.id
}

// Confirm waits until a read has ended, and the database holds the entry that it found and any that a provisional answer awaits.
// It reports whether that answer, if there is one, holds as it is.
func (f *Follower) Confirm(ctx context.Context, read *HeadRead, given *wire.Provisional) (holds bool, _ error) {
	if err := read.await(ctx); err != nil {
		return false, err
	}
	if err := f.Reach(ctx, max(read.head.Epoch, given.GetAwaited())); err != nil {
		return false, err
	}
	if given == nil || given.Awaited != 0 {
		return false, nil
	}
	return read.head.Epoch <= given.Head && f.state.Access().Has(given.Head, given.HeadHash), nil
}
