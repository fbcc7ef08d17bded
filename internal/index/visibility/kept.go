package visibility

import (
	"fmt"
	"slices"
	"weak"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// A caller who reads many of a run's private files would spend milliseconds of each search on adding them to the masks.
// So the process keeps those parts of their masks, as bitmaps, for all callers who have the same reader lists in that run.
// Large lists are kept apart from small ones, so that the members of a team share them whatever else each may read.
//
// What is kept may be of any epoch. A request compares it with what is live at its own, changes the few positions and
// docs that differ, and keeps the result. So no push ends an entry, and no entry decides what a request sees.
// Only a merge of the run or the segment, or another set of lists, starts anew, at about the cost of keeping nothing.

const (
	// The docs of a segment with fewer than manyDocs aren't kept. Such segments come and go with each push.
	manyDocs = 256
	// keptOwnBytes holds about fifty sets of lists that are spread over a full shard.
	keptOwnBytes = 64 << 20
	// costOfChangedDoc is that of finding out whether a blob still has a visible position.
	costOfChangedDoc = 1000
)

var keptOwn = lru.New[ownKey, *ownEntry](keptOwnBytes)

// ownKey names the entry of a run, or with a segment, the entry of the docs that those positions have there.
type ownKey struct {
	run weak.Pointer[locations.Run]
	// hash is of the lists. It only finds an entry, whose own lists must then be compared.
	hash    uint64
	segment weak.Pointer[segment.Segment]
	// labels, unless it is empty, names the entry of those docs that have one of some labels.
	labels string
}

// ownEntry is immutable.
type ownEntry struct {
	// lists is shared by the entries of one run and set of lists, so only the run's entry needs a comparison.
	lists *locations.List
	// own has the positions that the entry is right for.
	own      *locations.Own
	docs     segment.Mask
	labelled segment.DocSet
}

// keptPart is some of a caller's reader lists in one of the Stack, whose part of the masks is kept.
type keptPart struct {
	run   int
	key   ownKey
	entry *ownEntry
	// docs is by content. It has nil for a segment whose docs aren't kept.
	docs []*segment.Mask
}

// splitKept divides the caller's lists in one of the Stack into the groups that are worth keeping, and the rest.
func (v *View) splitKept(index int, lists locations.List) (groups []locations.List, rest locations.List) {
	run, lives := v.parts.Stack[index], v.parts.Masks.lives[index]
	if !lives.HasManyOwn(run, lists) {
		return nil, lists
	}
	// What is kept must depend on nothing but the lists and what is live.
	if run.LastEpoch() > v.request.view.ContentEpoch || v.hidesRepos() {
		return nil, lists
	}
	large, small := lives.SplitBySize(lists)
	if len(large) > 0 {
		groups = append(groups, large)
	}
	if lives.HasManyOwn(run, small) {
		return append(groups, small), nil
	}
	return groups, small
}

// addKept adds the positions of some lists to the mask of one of the Stack. It doesn't if the request must stop.
func (v *View) addKept(index int, lists locations.List) {
	r, run, lives := v.request, v.parts.Stack[index], v.parts.Masks.lives[index]
	key := ownKey{run: run.Key(), hash: hashOf(lists)}
	entry, isKept := keptOwn.Get(key)
	isKept = isKept && slices.Equal(*entry.lists, lists)
	if !isKept {
		entry = &ownEntry{lists: new(slices.Clone(lists)), own: lives.NewOwn(run, lists, r.scratch.Spend)}
	}
	if entry.own == nil {
		return
	}
	own := lives.OwnAt(run, r.view.ContentEpoch, entry.own, r.scratch)
	if own == nil {
		return
	}
	if !isKept || own != entry.own {
		entry = &ownEntry{lists: entry.lists, own: own}
		keptOwn.Add(key, entry, own.Bytes()+4*len(lists))
	}
	v.runMasks[index].AddOwn(own)
	v.kept = append(v.kept, keptPart{run: index, key: key, entry: entry, docs: r.contentMaskLists.Make(len(v.parts.Contents))})
}

func hashOf(lists locations.List) (hash uint64) {
	const prime = 1099511628211 // of FNV
	for _, list := range lists {
		hash = (hash ^ uint64(list)) * prime
	}
	return hash
}

// keptDocs returns a segment's docs that have a visible position in a part. They aren't whole if the request must stop.
func (v *View) keptDocs(part *keptPart, in *contentMasks) *segment.Mask {
	key := part.key
	key.segment = weak.Make(in.segment)
	known, isKept := keptOwn.Get(key)
	isKept = isKept && known.lists == part.entry.lists
	if isKept && known.own == part.entry.own {
		return &known.docs
	}
	entry := &ownEntry{lists: part.entry.lists, own: part.entry.own}
	if isKept {
		entry.docs = known.docs.Fork(nil)
		v.updateDocs(&entry.docs, in.segment, v.parts.Stack[part.run], known.own, entry.own)
	} else {
		entry.docs = in.segment.NewMask()
		v.addOwnDocs(func() *segment.Mask { return &entry.docs }, in, part.run, *entry.lists)
	}
	if v.request.meter.Err() == nil {
		keptOwn.Add(key, entry, entry.docs.Bytes()+entry.own.Bytes()/sharersOfOwn)
	}
	return &entry.docs
}

// keptLabelled returns those of keptDocs that have one of some labels at such a position.
// They are found anew whenever any position of the part has changed.
func (v *View) keptLabelled(part *keptPart, in *contentMasks, labels []locations.Label) segment.DocSet {
	const bytesPerDoc = 8
	key := part.key
	key.segment, key.labels = weak.Make(in.segment), fmt.Sprint(labels)
	if known, isKept := keptOwn.Get(key); isKept && known.own == part.entry.own {
		return known.labelled
	}
	found := v.appendOwnLabelled(nil, in, part.run, *part.entry.lists, labels)
	entry := &ownEntry{own: part.entry.own, labelled: in.segment.SetOf(found)}
	keptOwn.Add(key, entry, min(len(found)*bytesPerDoc, int(in.segment.Len()))+entry.own.Bytes()/sharersOfOwn)
	return entry.labelled
}

// An entry of docs keeps an Own in memory, most of whose pages it shares with about sharersOfOwn other entries.
const sharersOfOwn = 8

// updateDocs turns the docs of one Own into those of another.
func (v *View) updateDocs(docs *segment.Mask, seg *segment.Segment, run *locations.Run, from, to *locations.Own) {
	for position := range to.ChangesSince(from) {
		if !v.request.meter.Spend(costOfChangedDoc) {
			return
		}
		id := run.At(position).Blob()
		for doc := range seg.Copies(id) {
			if to.HasBlob(run, id) {
				docs.Add(seg.Extent(doc))
			} else {
				docs.Remove(seg.Extent(doc))
			}
		}
	}
}
