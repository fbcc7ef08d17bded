package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A heritage takes memoryPerReplaced for each patch, and asks for that in batches.
	memoryPerReplaced, replacedPerBatch = 224, 1024
	// publishWait is how long a push waits to learn the arrival of patches that were acknowledged just before it.
	publishWait = 10 * time.Second
	// longAgo is an arrival before any watch.
	longAgo = 1
)

// heritage lets a patch arrive once, whatever is sent again. It has the stored patches that a push replaces: those after its base.
// Each hands its arrival and its event's id on to at most one patch of the push, which must be to the same path. That is
//
//   - its own commit's, which a pull may have moved on or off the mainline, or else
//   - after a rewrite, any that makes the same change.
//
// What no patch has claimed by the last part of the push is gone, so one that is added again later is new.
type heritage struct {
	push     *push
	replaced []replacedPatch
	// index finds them by their commits, their blobs and their changes, each hashed with the path.
	index []replacedAt
	// marks has the replaced mainline.
	marks map[patch.Commit]bool
	// isRewrite says that commits may have been lost. Otherwise each comes again, and claims its own patches.
	isRewrite bool
	// arrivals is wire.GetRepoResponse's, once it has been needed.
	arrivals map[uint64]uint64
}

type replacedPatch struct {
	patch.Stub
	date date.Date
	// isStub says that an earlier part has displaced it already.
	isStub, isClaimed bool
}

type replacedAt struct {
	hash uint64
	at   int32
}

func (a replacedAt) compare(b replacedAt) int {
	return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.at, b.at))
}

// stubOf describes a patch as a heritage compares it. The id of an oversized one comes from its key, and so says nothing.
func (h *heritage) stubOf(e tree.Entry) patch.Stub {
	stub := patch.Stub{Record: patch.RecordOf(e.Path), Path: xxhash.Sum64(patch.Path(e.Path))}
	if id := h.push.spreader.spread.Blob(e.Blob); !e.Oversized {
		stub.Blob = binary.BigEndian.Uint64(id[:])
	}
	return stub
}

// hashesOf returns a patch's three in the index. One that is unknown is 0.
func hashesOf(s *patch.Stub) (hashes [3]uint64) {
	for i, value := range [...]uint64{xxhash.Sum64String(s.Commit.ID), s.Blob, s.Change} {
		if value != 0 {
			hashes[i] = 3*s.Path + value
		}
	}
	return hashes
}

// add takes a stored file that the push doesn't keep.
func (h *heritage) add(ctx context.Context, e tree.Entry) error {
	stub, isStub := patch.StubOf(e.Path)
	if !isStub && patch.IsMark(e.Path) {
		h.marks[patch.CommitOf(e.Path)] = true
		return nil
	}
	if !isStub {
		stub = h.stubOf(e)
	}
	if len(h.replaced)%replacedPerBatch == replacedPerBatch-1 {
		if err := reserveWithin(ctx, limits.StallTime, h.push.memory, replacedPerBatch*memoryPerReplaced, "rewritten histories"); err != nil {
			return err
		}
	}
	if last := len(h.replaced) - 1; last >= 0 && h.replaced[last].Commit == stub.Commit && h.replaced[last].First == stub.First {
		stub.Commit, stub.First = h.replaced[last].Commit, h.replaced[last].First // A commit's patches share its id's memory.
	}
	for _, hash := range hashesOf(&stub) {
		if hash != 0 {
			h.index = append(h.index, replacedAt{hash, int32(len(h.replaced))})
		}
	}
	h.replaced = append(h.replaced, replacedPatch{Stub: stub, date: e.Date, isStub: isStub})
	return nil
}

// seal follows the last add.
func (h *heritage) seal() { slices.SortFunc(h.index, replacedAt.compare) }

// claim returns the replaced patch that a new one continues, or nil.
func (h *heritage) claim(next patch.Stub) *replacedPatch {
	for by, hash := range hashesOf(&next) {
		if hash == 0 || by > 0 && !h.isRewrite {
			continue
		}
		first, _ := slices.BinarySearchFunc(h.index, replacedAt{hash: hash}, replacedAt.compare)
		for _, found := range h.index[first:] {
			if found.hash != hash {
				break
			}
			if old := &h.replaced[found.at]; !old.isClaimed && continues(&next, &old.Stub) {
				old.isClaimed = true
				return old
			}
		}
	}
	return nil
}

func continues(next, old *patch.Stub) bool {
	isSameChange := next.Blob == old.Blob || next.Change != 0 && next.Change == old.Change
	switch {
	case next.Path != old.Path:
		return false
	case next.Commit.ID == old.Commit.ID:
		return isSameChange || next.Commit.Side != old.Commit.Side // A merge has other lines on the mainline than off it.
	}
	// A merge's repeat of its side commits gave no event, so it can't stand for one that does.
	return isSameChange && (next.Repeats == date.Unknown) == (old.Repeats == date.Unknown)
}

// recordFor returns the record under which a new patch is stored. isOld says that its commit was searchable before, though the patch may not have been.
func (h *heritage) recordFor(ctx context.Context, f *file, isOld bool) (patch.Record, error) {
	next := h.stubOf(f.Entry)
	old := h.claim(next)
	switch {
	case old == nil && isOld:
		next.Arrived = longAgo
		return next.Record, nil
	case old == nil:
		return next.Record, nil
	case !old.isStub && old.Commit == next.Commit && old.Blob == next.Blob && (old.date == f.Date || old.Push == 0 && old.Arrived == 0):
		return old.Record, nil // Its location stays. Shards keep the arrival of one without a record through a new date.
	}
	arrived, err := h.arrivalOf(ctx, old.Record)
	if arrived == 0 {
		return next.Record, err // It has never been searchable.
	}
	next.First, next.Push, next.Arrived = old.First, old.Push, arrived
	if next.Blob == old.Blob {
		next.Change, next.Repeats = cmp.Or(next.Change, old.Change), cmp.Or(next.Repeats, old.Repeats)
	}
	return next.Record, nil
}

// arrivalOf returns 0 for a patch whose push is still pending.
func (h *heritage) arrivalOf(ctx context.Context, old patch.Record) (uint64, error) {
	if old.Arrived != 0 || h.arrivals != nil {
		return cmp.Or(old.Arrived, h.arrivals[old.Push]), nil
	}
	p, history := h.push, h.push.before.Repo
	// Unless the history is withheld, a pending push is about to give events.
	if history.GetIndexed().GetNumber() < p.last.Number && !p.before.Parent.HistoryState.GetWithheld() {
		waiting, cancel := context.WithTimeout(ctx, publishWait)
		defer cancel()
		// A push needs no shard. At worst, an event comes again.
		_, _ = p.in.cfg.Catalog.AwaitPush(waiting, &wire.AwaitPushRequest{Repo: history.Id, PushNumber: p.last.Number, Accepted: history.Pushed})
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	// If the name is another's by now, the push is refused.
	now, err := p.in.cfg.Catalog.GetRepo(ctx, &wire.GetRepoRequest{Credentials: admin, Name: p.header.Repo, WithArrivals: true})
	if err != nil {
		return 0, err
	}
	h.arrivals = now.Arrivals
	if h.arrivals == nil {
		h.arrivals = map[uint64]uint64{}
	}
	return h.arrivals[old.Push], nil
}

// leftover takes each file that add did, in the same order. It returns what an unfinished push that ends at a place leaves of it for the
// next part: the file itself if it lies beyond that place, or else a stub, or nothing if it was claimed. at counts the patches.
func (h *heritage) leftover(e tree.Entry, end uint32, at *int) (_ file, isLeft bool, err error) {
	if _, isStub := patch.StubOf(e.Path); !isStub && patch.IsMark(e.Path) {
		return file{Entry: e, unchanged: true}, patch.CommitOf(e.Path).Place > end, nil
	}
	old := &h.replaced[*at]
	*at++
	if old.isClaimed || old.isStub || old.Commit.Place > end {
		return file{Entry: e, unchanged: true}, !old.isClaimed, nil
	}
	stub := file{Entry: tree.Entry{Path: old.Key()}, content: old.Text()}
	stub.Blob, err = blob.Hash(stub.content)
	return stub, true, err
}
