package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// promotedSource is a contentSource's candidates among the docs that were promoted to one tier.
//
// A repository that is made public, or gains stars, promotes all its docs until their segment is merged. So they may be
// many, and are read as any source is: intersected with the lists, and only as far as the page needs.
type promotedSource struct {
	*contentSource
	tier     uint8
	promoted locations.List
}

func (s *shardView) newPromotedSource(all *contentSource, tier uint8, promoted locations.List) promotedSource {
	docs := func(c *cursors) segment.Iterator {
		candidates := all.docs(c)
		if candidates == nil {
			candidates = seenDocs{c.segment}
		}
		return segment.And(new(promoted), candidates)
	}
	return promotedSource{s.newContentSource(all.index, docs), tier, promoted}
}

func (s promotedSource) appendPartitions(dst []partition, _ bool) []partition {
	for _, t := range s.Tiers() {
		if own := s.promoted.Within(t.First, t.End); len(own) > 0 {
			dst = append(dst, partition{own[0], own[len(own)-1] + 1, s.tier})
		}
	}
	return dst
}

// ownFrom returns the first partition of a content that a scan walks for the sake of the caller's private locations.
// Such a walk meets every doc in sight there at the best tier of its role. So a member walks only the private
// partitions, and not even those if most of what they would meet there has become public.
func (s *shardView) ownFrom(index int) uint8 {
	if s.run.Ranker.Admin {
		return publicPartitions
	}
	public, seen := s.Sights.contents[index].public.InNarrow(), s.Contents[index].NarrowInSight(s.contentSights[index])
	if 2*public > seen {
		return allPartitions
	}
	return privatePartitions
}

// ownPromotions returns a content's docs that have a private location in the caller's sight, and that no walk
// finds in time for it. For that caller they are as if promoted.
func (s *shardView) ownPromotions(index int) Promotions {
	const costOfDoc = 2
	content, own := &s.Contents[index], s.passCursors(index)
	if own.promotions != nil {
		return own.promotions
	}
	own.promotions = Promotions{}
	from, to := content.SeekKey(segment.Key{Tier: sharedPartitions}), content.SeekKey(segment.Key{Tier: s.ownFrom(index)})
	for run, lists := range s.ownLists {
		private := &s.Sights.contents[index].private[run]
		for first, end := range private.rangesOf(lists) {
			for _, placed := range private.docs[first:end] {
				if doc := placed.Extent.Doc(); from <= doc && doc < to && s.runSights[run].Has(placed.Position) {
					tier := content.bound(content.Key(doc).Tier, true)
					own.promotions[tier] = append(own.promotions[tier], doc)
				}
			}
			s.spend(int(end-first) * costOfDoc)
		}
	}
	for tier, docs := range own.promotions {
		slices.Sort(docs)
		own.promotions[tier] = slices.Compact(docs)
	}
	return own.promotions
}

// seenDocs is a segment.Iterator over all docs in a view's sight.
type seenDocs struct{ view *segment.Segment }

func (d seenDocs) Seek(doc uint32) uint32 { return d.view.NextSeen(doc) }
func (d seenDocs) Estimate() int          { return d.view.Seen() }
