package scan

import (
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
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
	return promotedSource{s.newContentSource(all.index, among(promoted, all.docs)), tier, promoted}
}

func (s promotedSource) appendPartitions(dst []partition, _ bool) []partition {
	for _, t := range s.Tiers() {
		if own := s.promoted.Within(t.First, t.End); len(own) > 0 {
			dst = append(dst, partition{own[0], own[len(own)-1] + 1, s.tier})
		}
	}
	return dst
}

// among narrows a contentSource's docs to a list.
func among(list locations.List, docs func(*cursors) segment.Iterator) func(*cursors) segment.Iterator {
	return func(c *cursors) segment.Iterator { return segment.And(&listedDocs{list, c}, c.orSeen(docs(c))) }
}

// orSeen takes nil for all docs.
func (c *cursors) orSeen(docs segment.Iterator) segment.Iterator {
	if docs == nil {
		return seenDocs{c.segment}
	}
	return docs
}

// listedDocs is a segment.Iterator over a list, which looks no further than its pass goes.
type listedDocs struct {
	locations.List
	owner *cursors
}

func (d *listedDocs) Seek(doc uint32) uint32 {
	doc = d.List.Seek(doc)
	if doc < d.owner.end {
		return doc
	}
	return segment.End
}

// seenDocs is a segment.Iterator over all docs in a view's mask.
type seenDocs struct{ view *segment.Segment }

func (d seenDocs) Seek(doc uint32) uint32 { return d.view.NextSeen(doc) }
func (d seenDocs) Estimate() int          { return d.view.Seen() }

// withoutDemoted divides a source into the docs that rank as they are filed, and lists of the others by tier.
func (s *shardView) withoutDemoted(all *contentSource) (*contentSource, tiering.Promotions) {
	demoted := all.Demoted
	if demoted == nil || s.request.view.ContentEpoch < demoted.From {
		return all, nil
	}
	return s.newContentSource(all.index, among(demoted.Others, all.docs)), demoted.ByTier
}
