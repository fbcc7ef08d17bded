package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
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
	memoryPerReplaced, replacedPerBatch = 256, 1024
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
	push *push
	// stored is the history's tree. A repair trusts no content of it, but still has its heritage if the tree can be read.
	stored   tree.Tree
	replaced []replacedPatch
	// index finds them by their paths, and by their commits, blobs and changes, each hashed with the path.
	index   []replacedAt
	changes changeReader
	// marks has the replaced mainline, and recorded its places that have a patch with a record.
	marks    map[patch.Commit]bool
	recorded roaring.Bitmap
	// isRewrite says that commits may have been lost. Otherwise each comes again, and claims its own patches.
	isRewrite bool
	// arrivals is wire.GetRepoResponse's, once it has been needed.
	arrivals map[uint64]uint64
}

type replacedPatch struct {
	patch.Stub
	date date.Date
	blob blob.ID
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
	if stub.Push != 0 {
		h.recorded.Add(stub.Commit.Place)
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
	h.index = append(h.index, replacedAt{stub.Path, int32(len(h.replaced))})
	h.replaced = append(h.replaced, replacedPatch{Stub: stub, date: e.Date, blob: e.Blob, isStub: isStub})
	return nil
}

// isFromBeforeRecords reports a mainline commit that format 7 has stored, at the same place.
func (h *heritage) isFromBeforeRecords(commit patch.Commit) bool {
	return h.marks[commit] && !h.recorded.Contains(commit.Place)
}

// seal follows the last add.
func (h *heritage) seal() { slices.SortFunc(h.index, replacedAt.compare) }

// unclaimed yields those that the index has under a hash.
func (h *heritage) unclaimed(hash uint64) iter.Seq[*replacedPatch] {
	return func(yield func(*replacedPatch) bool) {
		first, _ := slices.BinarySearchFunc(h.index, replacedAt{hash: hash}, replacedAt.compare)
		for _, found := range h.index[first:] {
			if old := &h.replaced[found.at]; found.hash != hash || !old.isClaimed && !yield(old) {
				return
			}
		}
	}
}

// continuedBy returns the replaced patch that a new one continues, or nil. It may give the new one its Change.
func (h *heritage) continuedBy(ctx context.Context, next *patch.Stub, id blob.ID) *replacedPatch {
	for by, hash := range hashesOf(next) {
		if hash == 0 || by > 0 && !h.isRewrite {
			continue
		}
		for old := range h.unclaimed(hash) {
			if continues(next, &old.Stub) {
				return old
			}
		}
	}
	if !h.isRewrite || next.Blob == 0 {
		return nil
	}
	// A rebase may have moved its lines, and a push that only names a blob leaves its change unknown.
	for old := range h.unclaimed(next.Path) {
		if next.Change == 0 {
			next.Change = h.changes.of(ctx, id)
		}
		known := old.Stub
		if known.Change == 0 && known.Blob != 0 && !old.isStub {
			known.Change = h.changes.of(ctx, old.blob)
		}
		if continues(next, &known) {
			return old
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
	return isSameChange && next.OnlyRepeats() == old.OnlyRepeats()
}

// recordFor returns the record under which a new patch is stored, and the epoch at which it arrived, or 0 if it is new.
// isOld says that its commit was searchable before, though the patch may not have been.
func (h *heritage) recordFor(ctx context.Context, f *file, isOld bool) (_ patch.Record, arrived uint64, err error) {
	next := h.stubOf(f.Entry)
	old := h.continuedBy(ctx, &next, f.Blob)
	if old == nil {
		if isOld {
			next.Arrived = longAgo
		}
		return next.Record, next.Arrived, nil
	}
	old.isClaimed = true
	if arrived, err = h.arrivalOf(ctx, old.Record); err != nil {
		return patch.Record{}, 0, err
	}
	// Shards keep the arrival of a patch without a record through a new date.
	keepsLocation := !old.isStub && !h.push.replaces && old.Commit == next.Commit && old.Blob == next.Blob && (old.date == f.Date || old.Push == 0)
	switch {
	case keepsLocation:
		return old.Record, arrived, nil
	case arrived == 0:
		return next.Record, 0, nil // It has never been searchable.
	}
	next.First, next.Push, next.Arrived = old.HandedOn(h.push.before.Repo.Id, patch.Path(f.Path)), old.Push, arrived
	if next.Blob == old.Blob {
		next.Change = cmp.Or(next.Change, old.Change)
		if next.Repeats == date.Unknown {
			next.Repeats, next.Own = old.Repeats, old.Own
		}
	}
	return next.Record, arrived, nil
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
		return file{Entry: e, unchanged: true}, patch.CommitOf(e.Path).Place > end && !h.push.replaces, nil
	}
	old := &h.replaced[*at]
	*at++
	if old.isClaimed || !h.push.replaces && (old.isStub || old.Commit.Place > end) {
		return file{Entry: e, unchanged: true}, !old.isClaimed, nil
	}
	stub := file{Entry: tree.Entry{Path: old.Key()}, content: old.Text()}
	stub.Blob, err = blob.Hash(stub.content)
	return stub, true, err
}

// changeReader reads the changes of stored patches from the shards. A push needs no shard, so it gives up after a failure, and after
// mostChangesRead patches. It passes over any of more than mostChangeBytes. Those whose changes stay unknown may arrive again.
type changeReader struct {
	blobs Blobs
	at    wire.Point
	// known also has the changes that the push itself has sent.
	known map[blob.ID]uint64
	reads int
}

const mostChangesRead, mostChangeBytes = 10_000, 1 << 20

// of returns 0 if the change is unknown.
func (r *changeReader) of(ctx context.Context, id blob.ID) uint64 {
	if change, isKnown := r.known[id]; isKnown || r.reads >= mostChangesRead {
		return change
	}
	r.reads, r.known[id] = r.reads+1, 0
	found, isAnswered := r.blobs.Lookup(ctx, r.at, []blob.ID{id}, false)
	if found[id] != nil && found[id].Size <= mostChangeBytes {
		found, isAnswered = r.blobs.Lookup(ctx, r.at, []blob.ID{id}, true)
	}
	if !isAnswered {
		r.reads = mostChangesRead
	}
	if text := found[id].GetText(); len(text) > 0 {
		r.known[id] = patch.Change(text)
	}
	return r.known[id]
}
