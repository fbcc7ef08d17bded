package shard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment"
)

// pieceBytes of text are indexed at a time, which takes about three times as much memory.
const pieceBytes = 32 << 20

// reindexer indexes docs anew from their stored text, for a merge: those that an earlier release
// indexed, and those whose copies were read by different grammars. It makes temporary segments,
// or has them from a twin, which the merge takes as further inputs.
type reindexer struct {
	maker *partMaker
	// done counts the bytes that it has indexed of an outdated segment.
	done *atomic.Uint64
	// segments are the merge's own inputs. One that is outdated is the only one.
	segments []*segment.Segment
	pieces   []content
	// borrowed counts the first pieces, which a twin has made.
	borrowed int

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
	var own, twins int64
	for i, d := range kept {
		from := x.segments[d.input]
		order[i] = segment.Source{Segment: int(d.input), Doc: d.doc, Tier: d.key.Tier}
		if !from.Outdated() && from.Info(d.doc).Grammars == d.grammars {
			continue
		}
		size := int64(from.Info(d.doc).RawSize)
		if source, found := x.findBorrowed(d); found {
			order[i], twins = source, twins+size
			x.done.Add(uint64(size))
			if err := sched.Pause(ctx); err != nil {
				return nil, err
			}
			continue
		}
		own += size
		order[i], err = x.add(ctx, d)
		if err != nil {
			return nil, err
		}
	}
	if x.segments[0].Outdated() {
		slog.Info("upgrading a segment", "indexed_bytes", own, "bytes_from_twin", twins)
	}
	return order, x.flush(ctx)
}

// askTwins comes first, if at all.
func (x *reindexer) askTwins(ctx context.Context, u *Upgrader) (err error) {
	x.pieces, err = u.fetch(ctx, x.segments[0])
	x.borrowed = len(x.pieces)
	return err
}

// findBorrowed returns a twin's copy of a doc, if that is what add would make, or has the definitions of more grammars.
func (x *reindexer) findBorrowed(d keptDoc) (segment.Source, bool) {
	own := x.segments[d.input].Info(d.doc)
	for i, piece := range x.pieces[:x.borrowed] {
		for doc := range piece.Copies(own.ID) {
			theirs := piece.Info(doc)
			if theirs.Grammars.Covers(d.grammars) && theirs.Flags == own.Flags && theirs.RawSize == own.RawSize {
				return segment.Source{Segment: i, Doc: doc, Tier: d.key.Tier}, true
			}
		}
	}
	return segment.Source{}, false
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

// reindex returns the merge of an outdated segment. The caller holds write.
func (m *merger) reindex(old content) job {
	m.policy.copied = m.policy.clock.now()
	inputs, output := []content{old}, mergeOutput{unindexedLimit: m.policy.unindexedLimit(), quiet: true, asksTwins: true}
	if m.account.Lacking(costOfContents(inputs, output).disk) > 0 {
		output.asksTwins, output.keepsPieces = false, true
	}
	merge := m.mergeContents(inputs, output)
	if merge == nil {
		return nil
	}
	return func(ctx context.Context) error {
		err := merge(ctx)
		if !errors.Is(err, errTwinAtWork) {
			m.upgrader.failing.Store(err != nil)
			return err
		}
		m.state.write.Lock()
		defer m.state.write.Unlock()
		m.upgrader.notBefore = m.policy.clock.now().Add(twinPause)
		return nil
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
