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
	docs locations.List
	// cursors keep to those.
	cursors *cursors
}

// ownDocsOf finds them once in a request.
func (s *shardView) ownDocsOf(index int) *ownDocs {
	all := s.passCursors(index)
	if all.own != nil {
		return all.own
	}
	content := &s.parts.Contents[index]
	within := segment.DocRange{First: content.FirstIn(tiering.SharedPartitions), End: content.FirstIn(s.ownFrom(index))}
	extents := s.visible.AppendOwnDocs(s.request.buffers.extents[:0], index, within)
	s.request.buffers.extents, all.own = extents, new(ownDocs)
	if len(extents) > 0 {
		var set segment.DocSet
		all.own.docs, set = segment.SetOfExtents(extents)
		all.own.cursors = s.newCursors(index, append(slices.Clip(all.within), []segment.DocSet{set}))
	}
	return all.own
}

// ownSource is a contentSource's candidates among ownDocs.
type ownSource struct {
	*contentSource
	docs locations.List
}

// newOwnSource is not ok if there is surely none.
func (s *shardView) newOwnSource(all *contentSource) (src ownSource, ok bool) {
	own := s.ownDocsOf(all.index)
	if len(own.docs) == 0 {
		return src, false
	}
	src = ownSource{s.newSourceOn(own.cursors, all.index, among(own.docs, all.docs)), own.docs}
	return src, src.estimate() > 0
}

func (s ownSource) appendPartitions(dst []partition, _ bool) []partition {
	for _, t := range s.Tiers() {
		if own := s.docs.Within(t.First, t.End); len(own) > 0 {
			dst = append(dst, partition{own[0], own[len(own)-1] + 1, s.Bound(t.Number, true)})
		}
	}
	return dst
}
