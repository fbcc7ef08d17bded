package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/wire"
)

// The leader takes pushes while one replica of each shard has room for them. So a replica on a smaller or fuller disk may have none.
//
// Such a replica yields to its twin. It takes no push and makes no copy that would cut into its disk's reserve, and falls behind.
// It says so, and the leader builds it elsewhere if it can. If no twin has room either, it does use the reserve, or the shard would be missing.
//
// A replica that has yielded can't reach a later deletion in the log. So it watches its twin, and copies that once it has become small enough.

const (
	// A shortage that has lasted for lastingShortage is no dip of the books, and is worth a copy or a move.
	lastingShortage = 3 * time.Second
	// roomPause spaces the questions to twins, and the attempts to build a replica that doesn't fit.
	roomPause = time.Second
	// A twin that doesn't answer is taken to be as it was, for twinSilence.
	twinSilence = 10 * time.Second
	// A copy is a shortcut only if it leaves room for one part in copySlack more. Otherwise each push would call for another.
	copySlack = 16
)

// shortage is what a host remembers of its lack of room. The zero value has had none.
type shortage struct {
	mu sync.Mutex
	// first and last are the refusals that began and ended the latest spell.
	first, last time.Time

	// asking is held while twins are asked, and guards the rest.
	asking          sync.Mutex
	asked, answered time.Time
	twin            *wire.CopyPiece
}

func (s *shortage) note() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.last) >= room.WaitLasts {
		s.first = now
	}
	s.last = now
}

// end is called when the replica has been replaced.
func (s *shortage) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = time.Time{}
}

// hasLasted reports whether there is a shortage, and has been for so long.
func (s *shortage) hasLasted(long time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.last) < room.WaitLasts && s.last.Sub(s.first) >= long
}

// noteIfFull takes the outcome of work without which the replica can't keep up.
func (h *host) noteIfFull(work room.Work, err error) {
	_, wasRefused := errors.AsType[room.Shortage](err)
	waitsForMerges := errors.Is(err, errFull) && h.feed.cutsIntoReserve(1)
	if !wasRefused && (durable.IsFull(err) || waitsForMerges) {
		h.feed.account.NoteFull(work)
		h.shortage.note()
	}
}

// twinWithRoom returns the greeting of a twin that keeps up and has room, or nil.
func (h *host) twinWithRoom(ctx context.Context) *wire.CopyPiece {
	s := &h.shortage
	s.asking.Lock()
	defer s.asking.Unlock()
	if time.Since(s.asked) < roomPause {
		return s.twin
	}
	var found *wire.CopyPiece
	req := &wire.CopyRequest{OnlyAsks: true}
	if r := h.open.Load(); r != nil {
		req.Epoch = r.position.applied.Load()
	}
	err := h.askTwins(ctx, req, func(twin *wire.Node, _ bool) error {
		return h.openCopy(ctx, twin, req, func(greeting *wire.CopyPiece, _ pieces) error {
			if !greeting.HasRoom {
				return errDeclined
			}
			found = greeting
			return nil
		})
	})
	if ctx.Err() != nil {
		return s.twin
	}
	s.asked = time.Now()
	if err == nil || errors.Is(err, errDeclined) || time.Since(s.answered) >= twinSilence {
		s.twin, s.answered = found, s.asked
	}
	return s.twin
}

// hasRoom is as in wire.CopyPiece.
func (r *replica) hasRoom() bool {
	return !r.host.shortage.hasLasted(0) && !r.feed.cutsIntoReserve(1)
}

// cutsIntoReserve reports whether the disk has no room for the lasting bytes of a claim.
func (f *feed) cutsIntoReserve(lasting int64) bool {
	return f.account.Lacking(room.Need{Lasting: lasting}) > 0
}

// claim waits for its turn. It takes the reserve if no twin has room.
func (h *host) claim(ctx context.Context, need room.Need) (release func(), err error) {
	if h.feed.cutsIntoReserve(need.Lasting) {
		h.shortage.note()
		if h.twinWithRoom(ctx) == nil {
			need.Lasting = 0
		}
	}
	for {
		release, err = h.feed.account.Claim(need)
		if !errors.Is(err, room.ErrTurn) {
			break
		}
		if !wait.Sleep(ctx, retryPause) {
			return nil, ctx.Err()
		}
	}
	if err != nil {
		h.shortage.note()
	}
	return release, err
}

// priceOf returns about what a slice takes. One that mostly removes is free, since deleting is the way out.
func priceOf(slice *wire.Slice) (bytes int64) {
	for _, b := range slice.Blobs {
		bytes += int64(len(b.Content))
	}
	growth := 0
	for _, op := range slice.Ops {
		if op.Remove {
			growth--
		} else {
			growth++
			bytes += int64(room.RowBytes + len(op.Path))
		}
	}
	if growth < 0 && bytes <= limits.TidyingBytes {
		return 0
	}
	return bytes
}

// seekRoom retires a replica that has long lacked room, if a copy of a twin would fit in its place.
func (r *replica) seekRoom() {
	for wait.Sleep(r.life.ctx, roomPause) {
		if !r.host.shortage.hasLasted(lastingShortage) {
			continue
		}
		twin := r.host.twinWithRoom(r.life.ctx)
		if twin == nil {
			continue
		}
		stats := r.engine.Stats()
		growth := int64(twin.Size+twin.Size/copySlack) - int64(stats.WrittenBytes())
		if !r.feed.cutsIntoReserve(growth) {
			r.life.fail(errOutrun)
		}
	}
}

// folderSize is what a new folder takes in the end, what is written on its way, and what it shares with the old one.
type folderSize struct{ final, peak, shared uint64 }

// claimFolder claims the room for a folder that is to replace the host's.
// If there is no room for both, and other replicas have all that the old one may have, the old one goes first.
func (h *host) claimFolder(work room.Work, size folderSize) (release func(), err error) {
	old := int64(folderBytes(h.dir))
	need := room.Need{Work: work, Peak: int64(size.peak), Lasting: int64(size.final) - old}
	release, err = h.claim(h.ctx, need)
	if !durable.IsFull(err) {
		return release, err
	}
	gain := old - int64(size.shared) + int64(folderBytes(aside.Rescued(h.dir)))
	wouldFit := h.feed.account.Lacking(room.Need{Peak: need.Peak}) <= gain && (!h.feed.cutsIntoReserve(need.Lasting) || h.twinWithRoom(h.ctx) == nil)
	if gain <= 0 || !wouldFit {
		return nil, err
	}
	if kept := h.dropOwnFolders(); kept != nil {
		return nil, errors.Join(err, kept)
	}
	need.Peak, need.Lasting = need.Peak+int64(size.shared), 0 // The books have yet to show what has gone.
	return h.claim(h.ctx, need)
}

var errMayBeLastCopy = errors.New("the old folder stays, since it may have the last copy of some content")

// dropOwnFolders removes the folder and what was rescued from it, on the proof that a replica which has moved needs.
func (h *host) dropOwnFolders() error {
	contents, _ := shard.Inspect(h.dir) // It is nil if the folder or its manifest is lost.
	if err := h.feed.awaitHandover(h.ctx, h.number); err != nil {
		return err
	}
	kept, err := h.checkpoints(h.ctx)
	if err != nil {
		return err
	}
	if mayHaveLastCopy(contents, kept) {
		return errMayBeLastCopy
	}
	slog.Info("removing a replica's old folder, to make room for its replacement", "shard", h.number)
	if needsNothingRescued(kept) {
		err = os.RemoveAll(aside.Rescued(h.dir))
	}
	return errors.Join(err, os.RemoveAll(h.dir))
}
