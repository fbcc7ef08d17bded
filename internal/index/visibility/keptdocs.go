package visibility

import (
	"fmt"
	"iter"
	"slices"
	"weak"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

const (
	// The docs of a segment with fewer than manyDocs aren't kept. Such segments come and go with each push.
	manyDocs = 256
	// keptDocsBytes holds those of as many groups as keptGroupBytes does.
	keptDocsBytes = 64 << 20
	// costOfChangedDoc is that of finding out whether a blob still has a visible position.
	costOfChangedDoc = 1000
	// An entry keeps an Own in memory, most of whose pages it shares with about sharersOfOwn other entries.
	sharersOfOwn = 8
)

var docsOfGroups = lru.New[docsKey, *keptDocs](keptDocsBytes)

// docsKey names the docs that a group's positions have in a segment.
type docsKey struct {
	lineage *lineage
	segment weak.Pointer[segment.Segment]
	// labels, unless it is empty, keeps to the positions that have one of some labels.
	labels string
}

// keptDocs is immutable. It has a mask, or with labels a set.
type keptDocs struct {
	// own has the positions that it is right for.
	own  *locations.Own
	mask segment.Mask
	// withPublic is the mask's union with the segment's public one, unless only searches of refs have used it.
	withPublic *segment.Union
	labelled   segment.DocSet
	bytes      int
}

// docsOf returns a segment's docs that have a visible position in a part. They aren't whole if the request must stop.
func (v *View) docsOf(part *keptPart, in *contentMasks) *keptDocs {
	key := docsKey{lineage: part.lineage, segment: weak.Make(in.segment)}
	known, isKept := docsOfGroups.Get(key)
	if isKept && known.own == part.own && (v.withRefs || known.withPublic.IsOf(&in.public, &known.mask)) {
		return known
	}
	docs := &keptDocs{own: part.own}
	if isKept && !part.hasChangedMuchSince(known.own) {
		docs.mask, docs.withPublic, docs.bytes = known.mask.Fork(nil), known.withPublic, known.bytes
		v.updateDocs(&docs.mask, part, in.segment, known.own)
	} else {
		docs.mask = in.segment.NewMask()
		v.addOwnDocs(func() *segment.Mask { return &docs.mask }, in, part.run, part.lists)
		docs.bytes = docs.mask.Bytes()*3/2 + part.bytes/sharersOfOwn // The union shares about half of its pages.
	}
	if !v.withRefs { // Their public mask lasts only as long as the request.
		docs.withPublic = docs.withPublic.Of(&in.public, &docs.mask)
	}
	if v.request.meter.Err() == nil {
		docsOfGroups.Add(key, docs, docs.bytes)
	}
	return docs
}

// updateDocs turns the docs of an earlier Own into those of a part.
func (v *View) updateDocs(docs *segment.Mask, part *keptPart, seg *segment.Segment, earlier *locations.Own) {
	for doc, isVisible := range v.changedDocs(part, seg, earlier, func(locations.Ref) bool { return true }) {
		switch {
		case v.request.meter.Err() != nil:
			return
		case isVisible:
			docs.Add(seg.Extent(doc))
		default:
			docs.Remove(seg.Extent(doc))
		}
	}
}

// labelledOf returns those of docsOf that have one of some labels at such a position.
// It finds them all even if the request must stop, since a scan trusts its streams after that.
func (v *View) labelledOf(part *keptPart, in *contentMasks, labels []locations.Label) segment.DocSet {
	const bytesPerDoc = 8
	key := docsKey{part.lineage, weak.Make(in.segment), fmt.Sprint(labels)}
	known, isKept := docsOfGroups.Get(key)
	if isKept && known.own == part.own {
		return known.labelled
	}
	docs := &keptDocs{own: part.own}
	if isKept && !part.hasChangedMuchSince(known.own) {
		docs.labelled, docs.bytes = v.relabelled(part, in.segment, known, labels), known.bytes
	} else {
		found := v.appendOwnLabelled(nil, in, part.run, part.lists, labels)
		docs.bytes = min(len(found)*bytesPerDoc, int(in.segment.Len())) + part.bytes/sharersOfOwn
		docs.labelled = in.segment.SetOf(found)
	}
	docsOfGroups.Add(key, docs, docs.bytes)
	return docs.labelled
}

func (part *keptPart) hasChangedMuchSince(earlier *locations.Own) bool {
	return locations.AreManyChanges(part.own.ChangesSince(earlier), part.own.Len())
}

// relabelled brings some labelled docs up to date.
func (v *View) relabelled(part *keptPart, seg *segment.Segment, known *keptDocs, labels []locations.Label) segment.DocSet {
	var gained, lost []uint32
	hasLabel := func(at locations.Ref) bool { return slices.ContainsFunc(labels, at.Labels().Has) }
	for doc, isVisible := range v.changedDocs(part, seg, known.own, hasLabel) {
		switch was := seg.Holds(known.labelled, doc); {
		case isVisible && !was:
			gained = append(gained, doc)
		case was && !isVisible:
			lost = append(lost, doc)
		}
	}
	if len(gained)+len(lost) == 0 {
		return known.labelled
	}
	return seg.Changed(known.labelled, gained, lost)
}

// changedDocs yields a segment's docs at the positions that pass a test, and in which a part differs from an earlier Own.
// With each, it says whether the part has a visible position of it that passes.
func (v *View) changedDocs(part *keptPart, seg *segment.Segment, earlier *locations.Own, passes func(locations.Ref) bool) iter.Seq2[uint32, bool] {
	return func(yield func(uint32, bool) bool) {
		run := v.parts.Stack[part.run]
		var last blob.ID
		for position := range part.own.ChangesSince(earlier) {
			v.request.meter.Spend(costOfChangedDoc)
			at := run.At(position)
			id := at.Blob()
			if id == last || !passes(at) {
				continue
			}
			last = id
			for doc := range seg.Copies(id) {
				if !yield(doc, part.own.HasBlob(run, id, passes)) {
					return
				}
			}
		}
	}
}
