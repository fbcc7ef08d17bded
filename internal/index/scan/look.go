package scan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// How long a search takes must tell no more than its answer does. So a request reads every index through a sight, which
// takes out what its caller can't read before anything is counted, intersected or planned. Above that, no code meets it.
//
// A request makes its own sights from the shard's Sights, in a few nanoseconds for each private file that the caller
// reads, and in at most a few bits for each file of the shard. Nothing of them outlasts it.

// look finds the sights of every shard. They are those of the content epoch, which ranks go by. If the request must
// stop first, it is left blind: it has an error, and must read no index even after it resumes.
func (r *request) look() {
	// No query could spare this work, so it doesn't make a round less brief.
	spendLimit := r.spendLimit
	r.spendLimit = 0
	for _, s := range r.shards {
		s.runSights, s.contentSights = r.runSightLists.Make(len(s.Stack)), r.contentSightLists.Make(len(s.Contents))
		if !r.run.Ranker.Admin && r.err == nil {
			s.guard(s.lookAt)
		}
		var seen int64
		for i, in := range s.Contents {
			seen += in.TextInSight(s.contentSights[i])
		}
		s.fromDisk = r.run.MemoryPerShard > 0 && seen > r.run.MemoryPerShard
	}
	if spendLimit > 0 {
		r.spendLimit = spendLimit + time.Duration(r.work.IndexNs)
	}
	r.blind = r.err != nil
}

func (s *shardView) lookAt() {
	runSights, contentSights := s.runSightArena.Make(len(s.Stack)), s.contentSightArena.Make(len(s.Contents))
	ownLists := s.listArena.Make(len(s.Stack))
	s.ownLists = ownLists
	for i := range s.Contents {
		contentSights[i] = s.publicSightOf(&s.Sights.contents[i])
	}
	for i, run := range s.Stack {
		lives := s.Sights.lives[i]
		ownLists[i] = s.ownListsAmong(lives.Lists())
		runSights[i] = lives.SightAt(run, s.view.ContentEpoch, ownLists[i], &s.scratch, s.scratch.Spend)
	}
	s.withhold(runSights)
	for i, run := range s.Stack {
		sight, lists := &runSights[i], ownLists[i]
		for j := range contentSights {
			s.addOwnDocs(&contentSights[j], &s.Sights.contents[j].private[i], lists, sight)
		}
		if sight.Estimate() < int(run.Positions()) || run.BorrowsIndex() {
			s.runSights[i] = sight
		}
	}
	for i, in := range s.Contents {
		if contentSights[i].Len() < int(in.Len()) {
			s.contentSights[i] = &contentSights[i]
		}
	}
}

// publicSightOf returns the docs that have a public location at the content epoch. It also has those that gained one later, and have it still.
func (r *request) publicSightOf(in *contentSights) segment.Sight {
	sight := in.public.Fork(&r.scratch)
	for doc := range in.endings.At(r.view.ContentEpoch) {
		if !r.spend(costOfTest) {
			break
		}
		sight.Add(in.segment.Extent(doc))
	}
	return sight
}

// ownListsAmong returns the caller's reader lists that are among some.
func (r *request) ownListsAmong(lists *roaring.Bitmap) locations.List {
	own := r.run.Ranker.Lists
	if own == nil || !own.Intersects(lists) {
		return nil
	}
	return roaring.And(own, lists).ToArray()
}

// withhold takes the view's withheld repositories out of the sights of the runs of the shard, before the caller's own docs are found.
// One that has been made public needs none of this: it is access.Opening, and the caller lacks its list.
func (s *shardView) withhold(sights []locations.Sight) {
	for _, repo := range s.view.Withheld {
		if own := s.run.Ranker.Lists; own == nil || !own.Contains(s.Table.Word(repo, s.view.ContentEpoch).List()) {
			continue
		}
		for i, run := range s.Stack {
			for _, position := range run.With(locations.ByRepo, repo) {
				if !s.spend(costOfTest) {
					return
				}
				if sights[i].Has(position) {
					sights[i].Remove(run, position)
				}
			}
		}
	}
}

// addOwnDocs adds those of a run's private docs whose positions are in the caller's sight of it, given their lists.
func (r *request) addOwnDocs(sight *segment.Sight, private *privateDocs, lists locations.List, positions *locations.Sight) {
	const costOfDoc, docsAtOnce = 5, 4096
	for first, end := range private.rangesOf(lists) {
		for docs := range slices.Chunk(private.docs[first:end], docsAtOnce) {
			if !r.spend(len(docs) * costOfDoc) {
				return
			}
			positions.AddDocs(sight, docs)
		}
	}
}

// sightOf takes a run of the shard.
func (s *shardView) sightOf(in *locations.Run) *locations.Sight {
	return s.runSights[slices.Index(s.Stack, in)]
}

// seen returns the positions in the caller's sight of a run of the shard.
func (s *shardView) seen(in *locations.Run) segment.Iterator { return in.Seen(s.sightOf(in)) }

// seenOf returns what is in sight of one of a run's own lists. It narrows each only once, whatever the query.
func (s *shardView) seenOf(in *locations.Run, list locations.List) segment.Iterator {
	sight := s.sightOf(in)
	if sight == nil || len(list) == 0 {
		return s.iteratorOf(list)
	}
	seen, ok := s.seenLists[&list[0]]
	if !ok {
		if s.seenLists == nil {
			s.seenLists = map[*uint32]locations.SeenList{}
		}
		seen = in.Narrow(sight, list)
		s.seenLists[&list[0]] = seen
	}
	if seen.Estimate() == 0 {
		return segment.Empty
	}
	own := s.seenListArena.New()
	*own = seen
	return own
}

func (s *shardView) seenWithPath(in *locations.Run, q *segment.Query) segment.Iterator {
	return in.WithPath(s.sightOf(in), q, &s.scratch)
}
