package shard

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment"
)

// pieceBytes of text are indexed at a time, which takes about three times as much memory.
const pieceBytes = 32 << 20

// reindexer indexes docs anew from their stored text, for a merge: those that an earlier release
// indexed, and those whose copies were read by different grammars. It makes temporary segments,
// which the merge takes as further inputs.
type reindexer struct {
	maker *partMaker
	// done counts the bytes that it has indexed of an outdated segment.
	done *atomic.Uint64
	// segments are the merge's own inputs. One that is outdated is the only one.
	segments []*segment.Segment
	pieces   []content

	waiting []segment.Doc
	bytes   int
}

// inputs returns the segments that order refers to.
func (x *reindexer) inputs() (all []*segment.Segment) {
	if !x.segments[0].Outdated() {
		all = slices.Clone(x.segments)
	}
	for _, piece := range x.pieces {
		all = append(all, piece.Segment)
	}
	return all
}

// order returns the source of each doc of the merge's output.
func (x *reindexer) order(ctx context.Context, kept []keptDoc) (order []segment.Source, err error) {
	order = make([]segment.Source, len(kept))
	for i, d := range kept {
		from := x.segments[d.input]
		order[i] = segment.Source{Segment: int(d.input), Doc: d.doc, Tier: d.key.Tier}
		if !from.Outdated() && from.Info(d.doc).Grammars == d.grammars {
			continue
		}
		order[i], err = x.add(ctx, d)
		if err != nil {
			return nil, err
		}
	}
	return order, x.flush(ctx)
}

// add takes docs in order of their new keys, and returns where the doc will be.
func (x *reindexer) add(ctx context.Context, d keptDoc) (segment.Source, error) {
	from := x.segments[d.input]
	var space textSpace
	defer space.free()
	doc := space.read(from, d.doc)
	doc.Key, doc.Grammars = d.key, 0
	doc.Define(d.grammars)
	source := segment.Source{Segment: len(x.pieces), Doc: uint32(len(x.waiting)), Tier: d.key.Tier}
	if !from.Outdated() {
		source.Segment += len(x.segments)
	}
	x.waiting = append(x.waiting, doc)
	x.bytes += cap(doc.Text)
	if x.bytes >= pieceBytes || space.isLarge() {
		return source, x.flush(ctx)
	}
	return source, sched.Pause(ctx)
}

// flush makes a segment of the docs that wait.
func (x *reindexer) flush(ctx context.Context) error {
	if len(x.waiting) == 0 {
		return nil
	}
	at := x.maker.newPlace(x.bytes > segment.BufferedText)
	seg, err := buildSegment(ctx, at.target(segmentExt), x.waiting)
	if err != nil {
		return err
	}
	if x.segments[0].Outdated() {
		x.done.Add(uint64(seg.RawBytes()))
	}
	x.pieces = append(x.pieces, at.content(seg))
	x.waiting, x.bytes = nil, 0
	return nil
}

// close removes the temporary segments.
func (x *reindexer) close() {
	for _, piece := range x.pieces {
		piece.letGo()
	}
	if x.segments[0].Outdated() {
		x.done.Store(0)
	}
}

// nextOutdated returns a segment of an earlier release, unless one is being merged already. The caller holds write.
func (pol *policy) nextOutdated() (next content, ok bool) {
	for _, c := range pol.state.current.contents {
		if c.Outdated() && c.claimed {
			return content{}, false
		}
		if c.Outdated() {
			next, ok = c, true
		}
	}
	return next, ok
}
