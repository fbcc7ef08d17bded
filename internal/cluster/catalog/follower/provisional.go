package follower

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// keptReads covers a second of slow reads. A confirmation that comes later waits for a new read.
const keptReads = int(mostReads * time.Second / SlowRead)

// AskWitnesses returns a read of the newest entry that any replica has been given. The read may still be under way.
// It began after the call or, if the search has a provisional answer to confirm, after the search began.
func (f *Follower) AskWitnesses(confirm *wire.Provisional) *HeadRead {
	if confirm != nil {
		if read, isKept := f.provisionalReads.Peek(confirm.Read); isKept && !read.hasFailed() {
			return read
		}
	}
	return f.join(&f.barrier.seen, f.log.Seen)
}

// KeepRead remembers a read for the confirmation of a provisional answer, and returns the id that the answer must name.
func (f *Follower) KeepRead(read *HeadRead) uint64 {
	f.provisionalReads.Add(read.id, read)
	return read.id
}

// CatchUpWith waits until a read has ended and the database holds the entry that it found. It returns that entry's epoch.
func (f *Follower) CatchUpWith(ctx context.Context, read *HeadRead) (uint64, error) {
	if err := read.await(ctx); err != nil {
		return 0, err
	}
	return read.head.Epoch, f.Reach(ctx, read.head.Epoch)
}

// WitnessesAreFar reports whether the last FarAfter reads of the witnesses all succeeded, but were slow.
func (f *Follower) WitnessesAreFar() bool { return f.barrier.seen.isFar() }

// SetWitnessesAreFar overrides the last reads. After false, WitnessesAreFar is false for the next FarAfter reads.
func (f *Follower) SetWitnessesAreFar(isFar bool) { f.barrier.seen.setFar(isFar) }
