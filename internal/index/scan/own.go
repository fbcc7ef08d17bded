package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
)

// A doc with a private location may rank better for its readers than for others. A scan finds it in time in one of two ways.
//
//   - It walks the partition by its private bound. That meets every visible doc there at the best tier of its role,
//     so it suits the admin, and a member in private partitions, where their mask leaves little but their own docs.
//   - It walks the partition by its public bound, and has the caller's own docs there as a source to themselves.
//     So a page stops early among the public docs, and it makes no difference to anyone who else has a copy of those.

// ownFrom returns the first partition of a content that is walked by its private bound.
func (s *shardView) ownFrom(index int) uint8 {
	if s.request.run.Ranker.Admin {
		return tiering.PublicPartitions
	}
	if s.visible.IsMostlyPublic(index) {
		return tiering.RefPartition
	}
	return tiering.PrivatePartitions
}

// ownDocs are a content's docs that have a private location in the caller's mask, in the partitions that are walked by their public bounds.
type ownDocs struct {
	within segment.DocRange
	// They are those in listed, and those within the range that are in one of kept.
	listed locations.List
	kept   []*segment.Mask
	// cursors keep to those. They are nil if there are none.
	cursors *cursors
}

// ownDocsOf finds them once in a request.
func (s *shardView) ownDocsOf(index int) *ownDocs {
	all := s.passCursors(index)
	if all.own != nil {
		return all.own
	}
	content := &s.parts.Contents[index]
	own := &ownDocs{within: segment.DocRange{First: content.FirstIn(tiering.SharedPartitions), End: content.FirstIn(s.ownFrom(index))}}
	extents, kept := s.visible.AppendOwnDocs(s.request.buffers.extents[:0], index, own.within)
	s.request.buffers.extents, all.own = extents, own
	if len(extents)+len(kept) == 0 {
		return own
	}
	sets := make([]segment.DocSet, 1, 1+len(kept))
	own.listed, sets[0] = segment.SetOfExtents(extents)
	for _, mask := range kept {
		sets = append(sets, mask.AsSet())
	}
	own.kept, own.cursors = kept, s.newCursors(index, append(slices.Clip(all.within), sets))
	return own
}

// next returns the first from a doc on, or segment.End.
func (o *ownDocs) next(doc uint32) uint32 {
	listed := o.listed
	next := listed.Seek(doc)
	for _, mask := range o.kept {
		next = min(next, mask.NextDoc(max(doc, o.within.First)))
	}
	if next >= o.within.End {
		return segment.End
	}
	return next
}

// ownIterator is a segment.Iterator over ownDocs, which looks no further than its pass goes.
type ownIterator struct {
	*ownDocs
	owner *cursors
}

func (o ownIterator) Seek(doc uint32) uint32 {
	if next := o.next(doc); next < o.owner.end {
		return next
	}
	return segment.End
}

func (o ownIterator) Estimate() int {
	count := len(o.listed)
	for _, mask := range o.kept {
		count += mask.Len()
	}
	return count
}

// ownSource is a contentSource's candidates among ownDocs.
type ownSource struct {
	*contentSource
	docs *ownDocs
}

// newOwnSource is not ok if there is surely none.
func (s *shardView) newOwnSource(all *contentSource) (src ownSource, ok bool) {
	own := s.ownDocsOf(all.index)
	if own.cursors == nil {
		return src, false
	}
	docs := func(c *cursors) segment.Iterator { return segment.And(ownIterator{own, c}, c.orSeen(all.docs(c))) }
	src = ownSource{s.newSourceOn(own.cursors, all.index, docs), own}
	return src, src.estimate() > 0
}

func (s ownSource) appendPartitions(dst []partition, _ bool) []partition {
	for _, t := range s.Tiers() {
		if first := s.docs.next(t.First); first < t.End {
			dst = append(dst, partition{first, t.End, s.Bound(t.Number, true)})
		}
	}
	return dst
}
