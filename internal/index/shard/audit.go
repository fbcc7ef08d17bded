package shard

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/tiering"
)

// An audit finds the docs that a merge would drop or move out of the public partitions, so that the policy can weigh that merge.
// Nothing is deleted on its word: the merge looks again.
//
// Whatever may leave a blob without a location, a pin or a hold names that blob as a suspect, and an audit looks up only the suspects.
// Each segment keeps the findings. Those aren't saved, so the first audit after Open looks up every blob.

// maxSuspects bounds their memory to a few megabytes. It is a sixteenth of a full shard, so looking up all blobs in their place is in proportion too.
const maxSuspects = 1 << 16

// suspects are the blobs that the next audit must look up. The zero value has none.
type suspects struct {
	ids []blob.ID
	// sets are those of pushes, which may be too large to copy during a step.
	sets []map[blob.ID]struct{}
	// count has each blob as often as it was added. Past maxSuspects it stands for all blobs, and none is kept.
	count int
}

func (s *suspects) isEmpty() bool { return s.count == 0 }

func (s *suspects) isAll() bool { return s.count > maxSuspects }

func (s *suspects) addAll() { *s = suspects{count: maxSuspects + 1} }

func (s *suspects) add(id blob.ID) { s.join(suspects{ids: []blob.ID{id}, count: 1}) }

// addSet keeps a set, which must not change afterwards.
func (s *suspects) addSet(ids map[blob.ID]struct{}) {
	if len(ids) > 0 {
		s.join(suspects{sets: []map[blob.ID]struct{}{ids}, count: len(ids)})
	}
}

func (s *suspects) join(other suspects) {
	if s.count+other.count > maxSuspects {
		s.addAll()
		return
	}
	s.ids, s.sets, s.count = append(s.ids, other.ids...), append(s.sets, other.sets...), s.count+other.count
}

// sorted returns each once. Runs are in the order of ids, so neighbours share their pages.
func (s *suspects) sorted(ctx context.Context) []blob.ID {
	ids := slices.Clone(s.ids)
	for _, set := range s.sets {
		ids = slices.AppendSeq(ids, maps.Keys(set))
	}
	slices.SortFunc(ids, sched.Paced(sched.NewPacer(ctx), func(a, b blob.ID) int { return bytes.Compare(a[:], b[:]) }))
	return slices.Compact(ids)
}

// addDocs adds some docs of a segment.
func (s *suspects) addDocs(c content, docs *roaring.Bitmap) {
	if docs.GetCardinality() > maxSuspects {
		s.addAll()
		return
	}
	for doc := range roaring.Values(docs) {
		s.add(c.Key(doc).ID)
	}
}

// suspectsOfMerge returns the blobs that a merge of runs has left with no location in its output, or has left only private ones after others.
func suspectsOfMerge(ctx context.Context, inputs []run, merged run) (found suspects, _ error) {
	if expired(inputs, latest) == 0 { // None ends or withdraws a location, as in an import.
		return found, nil
	}
	for _, r := range inputs {
		output := merged.InOrder()
		for id, before := range r.InOrder().Spans() {
			if err := sched.Pause(ctx); err != nil || found.isAll() {
				return found, err
			}
			after, _ := output.Span(id)
			if after.Tiers() == 0 || hasPublic(before.Tiers()) && !hasPublic(after.Tiers()) {
				found.add(id)
			}
		}
	}
	return found, nil
}

func hasPublic(tiers locations.TierSet) bool { return tiers&^locations.Private != 0 }

// findings are what audits know of one segment.
type findings struct {
	// needless has the docs that nothing keeps, and needlessText their size. An empty doc counts as a byte.
	needless     roaring.Bitmap
	needlessText int64
	// withdrawn has the docs that have left the public default branches, whose searches must step over them until a sweep.
	withdrawn roaring.Bitmap
}

// note records whether a doc of c is needless.
func (f *findings) note(c content, doc uint32, isNeedless bool) {
	switch {
	case isNeedless && f.needless.CheckedAdd(doc):
		f.needlessText += int64(c.Info(doc).RawSize) + 1
	case !isNeedless && f.needless.CheckedRemove(doc):
		f.needlessText -= int64(c.Info(doc).RawSize) + 1
	}
}

// deadBytes returns about how many of c's stored bytes a merge would drop. Any withdrawn docs count as one byte of text, which calls for a sweep.
func (f *findings) deadBytes(c content) int64 {
	text := f.needlessText
	if !f.withdrawn.IsEmpty() {
		text++
	}
	return int64(math.Ceil(float64(c.Size()) * float64(text) / float64(c.RawBytes()+int64(c.Len()))))
}

// nextAudit takes the suspects. Only one audit runs at a time, so findings are recorded in order. The caller holds write.
func (m *merger) nextAudit(time.Duration) job {
	if m.isAuditing || m.retention.suspects.isEmpty() {
		return nil
	}
	taken := m.retention.suspects
	m.retention.suspects, m.isAuditing = suspects{}, true
	return func(ctx context.Context) error {
		defer func() {
			m.state.write.Lock()
			defer m.state.write.Unlock()
			m.retention.suspects.join(taken)
			m.isAuditing = false
		}()
		err := m.audit(ctx, taken)
		if err == nil {
			taken = suspects{}
		}
		return err
	}
}

func (m *merger) audit(ctx context.Context, which suspects) error {
	snap, err := m.state.snapshot()
	if err != nil {
		return err
	}
	defer snap.Release()
	ids := which.sorted(ctx)
	for i, c := range snap.contents {
		segment := segmentAudit{stack: snap.stack, in: snap.searchable[i]}
		if which.isAll() {
			err = segment.lookUpAll(ctx)
		} else {
			err = segment.lookUp(ctx, ids)
		}
		if err != nil {
			return err
		}
		m.record(c, &segment)
	}
	return nil
}

// segmentAudit looks up some docs of one segment in a snapshot.
type segmentAudit struct {
	stack locations.Stack
	in    tiering.Content
	spans locations.Spans

	// Of the docs that it has judged, unplaced had no location, and withdrawn are as in findings.
	judged, unplaced, withdrawn roaring.Bitmap
}

func (a *segmentAudit) lookUpAll(ctx context.Context) error {
	for doc := range a.in.Len() {
		if err := sched.Pause(ctx); err != nil {
			return err
		}
		a.judge(doc)
	}
	return nil
}

func (a *segmentAudit) lookUp(ctx context.Context, ids []blob.ID) error {
	for _, id := range ids {
		if err := sched.Pause(ctx); err != nil {
			return err
		}
		for doc := range a.in.Copies(id) {
			a.judge(doc)
		}
	}
	return nil
}

func (a *segmentAudit) judge(doc uint32) {
	a.judged.Add(doc)
	a.spans = a.stack.Find(a.in.Key(doc).ID, a.spans)
	switch {
	case a.spans.Tiers() == 0:
		a.unplaced.Add(doc)
	case !hasPublic(a.spans.DefaultTiers()) && a.in.IsFiledAsPublic(doc):
		a.withdrawn.Add(doc)
	}
}

// record replaces a segment's findings for the docs that an audit has judged.
func (m *merger) record(c content, found *segmentAudit) {
	m.state.write.Lock()
	defer m.state.write.Unlock()
	m.auditLookups += found.judged.GetCardinality()
	if !slices.ContainsFunc(m.state.current.contents, func(now content) bool { return now.part == c.part }) {
		// A merge has ended meanwhile, and may have copied these docs.
		m.retention.suspects.addDocs(c, roaring.Or(&found.unplaced, &found.withdrawn))
		return
	}
	placed := roaring.AndNot(&found.judged, &found.unplaced)
	for doc := range roaring.Values(roaring.And(placed, &c.findings.needless)) {
		c.findings.note(c, doc, false)
	}
	c.findings.withdrawn.AndNot(&found.judged)
	c.findings.withdrawn.Or(&found.withdrawn)
	for doc := range roaring.Values(&found.unplaced) {
		c.findings.note(c, doc, !m.retention.needs(c.Key(doc).ID))
	}
	m.policy.noteDead(c.part, c.findings.deadBytes(c))
}

// suspectCopied has the next audit judge anew what was found of a merge's input, and yet is in its output. The caller holds write.
func (m *merger) suspectCopied(input content) {
	copied := roaring.Or(&input.findings.needless, &input.findings.withdrawn)
	if input.dropping != nil {
		copied.AndNot(input.dropping)
	}
	m.retention.suspects.addDocs(input, copied)
}
