package scan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// How long a search takes must tell no more than its answer does. So a request reads every index through a visibility mask, which
// takes out what its caller can't read before anything is counted, intersected or planned. Above that, no code meets it.
//
// A request makes its own masks from the shard's Masks, in a few nanoseconds for each private file that the caller
// reads, and in at most a few bits for each file of the shard. Nothing of them outlasts it.

// look finds the masks of some shards. They are those of the content epoch, which ranks go by. If the request must
// stop first, it is left blind: it has an error, and must read no index even after it resumes.
func (r *request) look(shards []*shardView) {
	// No query could spare this work, so it doesn't make a round less brief.
	spendLimit := r.spendLimit
	r.spendLimit = 0
	if own := r.run.Ranker.Lists; own != nil && own.GetCardinality() <= fewLists {
		r.fewOwnLists = own.ToArray()
	}
	for _, s := range shards {
		if r.refScope != nil && r.refScope.selectsRefs() {
			s.guard(s.joinRefs)
		}
		s.runMasks, s.contentMasks = r.runMaskLists.Make(len(s.Stack)), r.contentMaskLists.Make(len(s.Contents))
		if !r.run.Ranker.Admin && r.err == nil {
			s.guard(s.lookAt)
		}
		if r.refScope != nil {
			s.guard(s.selectRefs)
		}
		var seen int64
		for i, in := range s.Contents {
			if r.run.Ranker.Admin {
				s.contentMasks[i] = s.Masks.contents[i].forAdmin
			}
			seen += in.VisibleText(s.contentMasks[i])
		}
		s.fromDisk = r.run.MemoryPerShard > 0 && seen > r.run.MemoryPerShard
	}
	if spendLimit > 0 {
		r.spendLimit = spendLimit + time.Duration(r.work.IndexNs)
	}
	r.blind = r.err != nil
}

// lookAt shares the public mask of each part, unless the caller's differs from it. In most small parts it doesn't.
func (s *shardView) lookAt() {
	epoch := s.view.ContentEpoch
	s.ownLists = s.listArena.Make(len(s.Stack))
	for i, run := range s.Stack {
		lives := s.Masks.lives[i]
		s.ownLists[i] = s.ownListsAmong(lives)
		if len(s.ownLists[i]) == 0 && len(s.view.Withheld) == 0 && !lives.ChangedAfter(epoch) {
			s.runMasks[i] = lives.Public()
			continue
		}
		s.runMasks[i] = s.runMaskArena.New()
		*s.runMasks[i] = lives.MaskAt(run, epoch, s.ownLists[i], &s.scratch, s.scratch.Spend)
	}
	s.withhold()
	excluded := s.excludeFromRuns()
	s.hasExclusions = len(excluded) > 0
	for i, in := range s.Contents {
		if mask := s.contentMaskOf(&s.Masks.contents[i], excluded); mask.Len() < int(in.Len()) {
			s.contentMasks[i] = mask
		}
	}
	for i, run := range s.Stack {
		if s.runMasks[i].Estimate() == int(run.Positions()) && !run.BorrowsIndex() {
			s.runMasks[i] = nil
		}
	}
}

// contentMaskOf returns the docs that have a location in the masks of the runs. It also has those that gained a public one later, and have it still.
func (s *shardView) contentMaskOf(in *contentMasks, excluded []excludedRun) *segment.Mask {
	const costOfDoc, docsAtOnce = 5, 4096
	mask := &in.public
	ownMask := func() *segment.Mask {
		if mask == &in.public {
			mask = s.contentMaskArena.New()
			*mask = in.public.Fork(&s.scratch)
		}
		return mask
	}
	for doc := range in.endings.At(s.view.ContentEpoch) {
		if !s.spend(costOfTest) {
			return mask
		}
		ownMask().Add(in.segment.Extent(doc))
	}
	for _, run := range excluded {
		s.excludeFromContent(ownMask(), in.segment, run)
	}
	for run, lists := range s.ownLists {
		if len(lists) == 0 {
			continue
		}
		private := &in.private[run]
		for first, end := range private.rangesOf(lists) {
			for docs := range slices.Chunk(private.docs[first:end], docsAtOnce) {
				if !s.spend(len(docs) * costOfDoc) {
					return mask
				}
				s.runMasks[run].AddDocs(ownMask(), docs)
			}
		}
	}
	return mask
}

// If a caller and a run each have up to fewLists, those are compared as plain numbers. Bitmaps are quicker only for more.
const fewLists = 512

// ownListsAmong returns the caller's reader lists that are among a run's.
func (r *request) ownListsAmong(lives *locations.Lives) locations.List {
	own := r.run.Ranker.Lists
	switch {
	case own == nil || len(lives.Lists()) == 0:
		return nil
	case r.fewOwnLists == nil || len(lives.Lists()) > fewLists:
		return commonLists(own, lives.ListSet())
	}
	r.shared = r.shared[:0]
	for i := range lives.Lists().IndexesIn(r.fewOwnLists) {
		r.shared = append(r.shared, r.fewOwnLists[i])
	}
	return r.numbers.Clone(r.shared)
}

func commonLists(a, b *roaring.Bitmap) locations.List {
	if !a.Intersects(b) {
		return nil
	}
	return roaring.And(a, b).ToArray()
}

// withhold takes the view's withheld repositories out of the masks of the runs of the shard, before the caller's own docs are found.
// One that has been made public needs none of this: it is access.Opening, and the caller lacks its list.
func (s *shardView) withhold() {
	for _, repo := range s.view.Withheld {
		if !s.hasListOf(repo) {
			continue
		}
		for i, run := range s.Stack {
			for _, position := range run.With(locations.ByRepo, repo) {
				if !s.spend(costOfTest) {
					return
				}
				if s.runMasks[i].Has(position) {
					s.runMasks[i].Remove(run, position)
				}
			}
		}
	}
}

// hasListOf reports whether a repository's reader list is one of the caller's.
func (s *shardView) hasListOf(repo uint32) bool {
	own := s.run.Ranker.Lists
	return own != nil && own.Contains(s.filedWord(repo).List())
}

// maskOf takes a run of the shard.
func (s *shardView) maskOf(in *locations.Run) *locations.Mask {
	return s.runMasks[slices.Index(s.Stack, in)]
}

// seen returns the positions in the caller's mask of a run of the shard.
func (s *shardView) seen(in *locations.Run) segment.Iterator { return in.Seen(s.maskOf(in)) }

func (s *shardView) seenWithPath(in *locations.Run, q *segment.Query) segment.Iterator {
	return in.WithPath(s.maskOf(in), q, &s.scratch)
}
