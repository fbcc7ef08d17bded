package visibility

import (
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
)

// publicLabels has, for each language, extension and late-ranking property, a segment's docs that have it at a live public location.
// With it, lang:, path:*.c and is:fork narrow a term's posting lists before any location is read. It is immutable.
//
// A label belongs to a location, and a doc may have many. If a label that a doc has only where the caller can't
// read let it pass, the work on that doc would tell them so. So a doc leaves a label's set when its last public
// location with that label ends. A request adds what ended after its epoch, and its caller's own locations.
// What it then has is a function of the locations in its mask, and of no others.
type publicLabels map[locations.Label]*labelledDocs

// labelledDocs are those that have one label now, and those that lately lost it.
type labelledDocs struct {
	docs    segment.DocSet
	endings segment.Endings
}

var noLabelledDocs = new(labelledDocs)

func (all publicLabels) of(label locations.Label) *labelledDocs {
	if docs, ok := all[label]; ok {
		return docs
	}
	return noLabelledDocs
}

// labeller derives a segment's publicLabels from earlier ones.
type labeller struct {
	segment *segment.Segment
	// known has all that happened up to the epoch knownUntil.
	known      publicLabels
	knownUntil uint64
	changes    map[uint32]*labelChange // by label, since a map finds a key of 32 bits sooner
	periods    []locations.LabelPeriod
}

// labelChange is what has happened to one label's docs. They may repeat.
type labelChange struct {
	known        *labelledDocs
	gained, lost []uint32
	endings      []segment.Ending
}

// update takes a doc, its blob's events in a new run, all its blob's events, and their public period.
func (l *labeller) update(doc uint32, changed locations.Span, spans locations.Spans, ofBlob locations.Period) {
	if first, end := l.segment.Blocks(doc); first == end { // No list has it. The empty file has millions of paths.
		return
	}
	l.periods = spans.PublicLabels(changed, ofBlob, l.periods)
	for _, period := range l.periods {
		change := l.changeOf(period.Label)
		had := l.segment.Holds(change.known.docs, doc)
		switch {
		case period.IsOpen() && !had:
			change.gained = append(change.gained, doc)
		case !period.IsOpen() && (had || period.Until > l.knownUntil):
			change.lost = append(change.lost, doc)
			change.endings = append(change.endings, period.Ending(doc, l.knownUntil))
		}
	}
}

func (l *labeller) changeOf(label locations.Label) *labelChange {
	change := l.changes[uint32(label)]
	if change != nil {
		return change
	}
	if l.changes == nil {
		l.changes = map[uint32]*labelChange{}
	}
	change = &labelChange{known: l.known.of(label)}
	l.changes[uint32(label)] = change
	return change
}

// finish returns labels that are right for epochs from a horizon on.
func (l *labeller) finish(horizon uint64) publicLabels {
	maps.DeleteFunc(l.changes, func(_ uint32, change *labelChange) bool { return len(change.gained)+len(change.lost) == 0 })
	if len(l.changes) == 0 {
		return l.known
	}
	all := maps.Clone(l.known)
	if all == nil {
		all = publicLabels{}
	}
	for number, change := range l.changes {
		label, old := locations.Label(number), change.known
		next := &labelledDocs{l.segment.Changed(old.docs, change.gained, change.lost), old.endings.With(change.endings, horizon)}
		if next.docs.IsEmpty() && len(next.endings) == 0 {
			delete(all, label)
		} else {
			all[label] = next
		}
	}
	return all
}

// LabelledDocs returns the docs of one of the Contents that have, at a visible location, a label from each of some lists.
func (v *View) LabelledDocs(index int, labels [][]locations.Label) segment.Within {
	if len(labels) == 0 {
		return nil
	}
	in := &v.parts.Masks.contents[index]
	within := make(segment.Within, len(labels))
	for i, choices := range labels {
		var others []uint32
		for run := range in.private {
			lists := in.private[run].lists
			if v.ownLists != nil {
				lists = v.ownLists[run]
			}
			others = v.appendOwnLabelled(others, in, run, lists, choices)
		}
		for n := range v.kept {
			if part := &v.kept[n]; part.docs[index] == nil {
				others = v.appendOwnLabelled(others, in, part.run, part.lists, choices)
			} else {
				within[i] = append(within[i], v.labelledOf(part, in, choices))
			}
		}
		for _, label := range choices {
			for part := in; part != nil; part = part.joined {
				public := part.labelled.of(label)
				within[i] = append(within[i], public.docs)
				others = slices.AppendSeq(others, public.endings.At(v.request.view.ContentEpoch))
			}
		}
		v.request.meter.Spend(len(others) * meter.CostOfTest)
		within[i] = append(within[i], in.segment.SetOf(others))
		if v.hasExclusions {
			for j, set := range within[i] {
				within[i][j] = set.Masked(v.contentMasks[index])
			}
		}
	}
	return within
}

// appendOwnLabelled appends a segment's docs that have one of some labels at a visible position of some lists in a run.
// It finds them all even if the request must stop, since a scan trusts its streams after that.
func (v *View) appendOwnLabelled(docs []uint32, in *contentMasks, run int, lists locations.List, labels []locations.Label) []uint32 {
	const costOfDoc = 2
	mask := v.runMasks[run]
	for some := range in.private[run].of(lists, v.request.scratch.Meter) {
		for _, own := range some {
			if slices.ContainsFunc(labels, own.labels.Has) && mask.Has(own.position) {
				docs = append(docs, own.extent.Doc())
			}
		}
		v.request.meter.Spend(len(some) * len(labels) * costOfDoc)
	}
	return docs
}
