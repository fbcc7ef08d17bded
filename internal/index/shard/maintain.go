package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
)

// Maintain does one piece of background work, if any is due: a merge, which also collects
// what died at or before the horizon, or a count of dead content. Call it again at once
// if it worked, and about every second otherwise. Several calls may run at once.
func (s *Shard) Maintain(ctx context.Context) (worked bool, err error) {
	err = s.call(ctx, func(ctx context.Context) error {
		// The job is chosen only once it can start, since it holds parts and memory until it has run.
		return sched.Process.Sliced(ctx, sched.Merging, func(ctx context.Context) error {
			job := s.nextJob()
			worked = job != nil
			if worked {
				return job(ctx)
			}
			return nil
		})
	})
	return worked, err
}

type job func(context.Context) error

// nextJob claims the parts of the most pressing job. Runs come first: they are quick, and
// content is known to be dead only once they have let go of it.
func (s *Shard) nextJob() job {
	s.write.Lock()
	defer s.write.Unlock()
	s.expireFormer()
	if next := s.nextOutlook(); next != nil {
		return next
	}
	if s.demotionsDue {
		s.demotionsDue = false
		return s.demote
	}
	quiet := s.now().Sub(s.changed)
	s.unsettled.Store(s.auditDue || s.wouldMerge())
	if !s.unsettled.Load() {
		return nil
	}
	for _, choose := range []func(time.Duration) job{s.nextRunMerge, s.nextIndexing, s.nextAudit, s.nextContentMerge} {
		if next := choose(quiet); next != nil {
			return next
		}
	}
	return nil
}

// mergeSuffix starts the merge that chooseSuffix calls for. If that can't start, it tries again without its first part.
func mergeSuffix(weights []weight, quiet time.Duration, start func(from int) job) job {
	from := chooseSuffix(weights, quiet)
	for from < len(weights) {
		if merge := start(from); merge != nil {
			return merge
		}
		from++
		from += chooseSuffix(weights[from:], quiet)
	}
	return nil
}

func (s *Shard) nextRunMerge(quiet time.Duration) job {
	for _, stack := range stacksOf(s.current.runs) {
		if merge := s.nextMergeIn(stack, quiet); merge != nil {
			return merge
		}
	}
	return nil
}

func (s *Shard) nextMergeIn(stack []run, quiet time.Duration) job {
	runs, weights := s.freeRuns(stack)
	merge := mergeSuffix(weights, quiet, func(from int) job { return s.runMerge(runs[from:], quiet >= minWait) })
	if merge != nil {
		return merge
	}
	if from := newestToMerge(runs, s.now(), maxLooseEvents); from < len(runs)-1 {
		return s.runMerge(runs[from:], false)
	}
	return nil
}

func (s *Shard) nextIndexing(quiet time.Duration) job {
	if buffered := s.chooseUnindexed(s.unindexedLimit()); len(buffered) > 0 {
		return s.contentMerge(s.withNextMerge(buffered, quiet), quiet >= idleAfter)
	}
	if old, ok := s.nextOutdated(); ok {
		return s.contentMerge([]content{old}, true)
	}
	return nil
}

func (s *Shard) nextAudit(time.Duration) job {
	if !s.auditDue {
		return nil
	}
	s.auditDue = false
	return s.audit
}

func (s *Shard) nextContentMerge(quiet time.Duration) job {
	contents, weights := s.freeContents()
	return mergeSuffix(weights, quiet, func(from int) job {
		for _, stack := range stacksOf(s.current.runs) {
			switch runs, runWeights := s.freeRuns(stack); {
			case len(runs) == len(stack) && sweepRunsFirst(runWeights, weights[from:]):
				return s.runMerge(runs, quiet >= minWait)
			case len(runs) < len(stack) && weights[from].size > largePart:
				return nil // The merge of runs that is under way may show more to be dead.
			}
		}
		return s.contentMerge(contents[from:], quiet >= minWait)
	})
}

// mergeBuffered bounds the segments in memory while Maintain is busy or behind.
// Only one small push at a time does it, or on busy cores all would come to be held up by merges of their own.
// It leaves the text of a large push to that.
func (s *Shard) mergeBuffered(ctx context.Context, lane sched.Lane) error {
	if lane == sched.Staging {
		if !s.mergingBuffered.CompareAndSwap(false, true) {
			return nil
		}
		defer s.mergingBuffered.Store(false)
	}
	s.write.Lock()
	var merge job
	buffered := s.chooseUnindexed(2 * segment.BufferedText)
	isAnothers := lane == sched.Staging && s.largeStages.Load() > 0 && textBytes(buffered) > searchedText
	if len(buffered) > 0 && !isAnothers {
		merge = s.contentMerge(buffered, false)
	}
	s.write.Unlock()
	if merge == nil {
		return nil
	}
	return merge(ctx)
}

// claim reserves parts and memory for a job, which gets the current snapshot. It returns nil if
// the memory can't be had now. The caller holds write.
func (s *Shard) claim(parts []*part, memory int64, work func(context.Context, snapshot) error) job {
	release, ok := s.budget.admit(memory)
	if !ok {
		return nil
	}
	mark := func(claimed bool) {
		for _, p := range parts {
			p.claimed = claimed
		}
	}
	mark(true)
	snap, err := s.snapshot()
	return func(ctx context.Context) error {
		defer release()
		if err != nil {
			return err
		}
		// Closing a removed file can be slow, so this usually last release is outside the lock.
		defer snap.Release()
		defer func() {
			s.write.Lock()
			defer s.write.Unlock()
			mark(false)
		}()
		return work(ctx, snap)
	}
}

func (s *Shard) runMerge(inputs []run, quiet bool) job {
	return s.claim(partsOf(inputs), runMergeMemory(inputs), func(ctx context.Context, snap snapshot) error {
		merged, err := s.mergeRuns(ctx, inputs, snap.Horizon, snap.isOldest(inputs[0]), quiet)
		if err != nil {
			return err
		}
		defer merged.letGo()
		masks, err := s.masksFor(ctx, func(v *version) ([]content, []run) { return v.contents, replaced(v.runs, inputs, merged) })
		if err != nil {
			return err
		}

		s.write.Lock()
		defer s.write.Unlock()
		s.install(s.current.contents, replaced(s.current.runs, inputs, merged), nil, masks)
		s.auditDue = s.auditDue || expired(inputs, snap.Horizon) > 0
		return nil
	})
}

// replaced returns runs with a merge's output in place of its inputs.
func replaced(runs, inputs []run, merged run) []run {
	first := slices.Index(runs, inputs[0])
	runs = slices.Delete(slices.Clone(runs), first, first+len(inputs))
	if merged.Len() > 0 {
		runs = slices.Insert(runs, first, merged)
	}
	return runs
}

func (s *Shard) mergeRuns(ctx context.Context, inputs []run, horizon uint64, oldest, quiet bool) (run, error) {
	var size int64
	for _, r := range inputs {
		size += r.Size()
	}
	isLargeFile := func(r run) bool { return r.onDisk && r.Len() > maxLooseEvents }
	at := s.mergedPlace(partsOf(inputs), size > maxRunInMemory || slices.ContainsFunc(inputs, isLargeFile), quiet)
	merged, err := locations.Merge(ctx, at.target(""), stackOf(inputs), horizon, oldest)
	if err != nil {
		return run{}, err
	}
	return at.run(merged), nil
}

func partsOf(runs []run) []*part {
	parts := make([]*part, len(runs))
	for i, r := range runs {
		parts[i] = r.part
	}
	return parts
}

// audit counts each segment's dead bytes, for the policy.
func (s *Shard) audit(ctx context.Context) error {
	snap, err := s.snapshot()
	if err != nil {
		return err
	}
	defer snap.Release()

	var spans locations.Spans
	for i, c := range snap.contents {
		var unplaced []segment.Info
		withdrawn := false
		for doc := range c.Len() {
			if err := sched.Pause(ctx); err != nil {
				return err
			}
			info := c.Info(doc)
			spans = snap.stack.Find(info.ID, spans)
			if spans.Tiers() == 0 {
				unplaced = append(unplaced, info)
			} else if spans.DefaultTiers()&^locations.Private == 0 {
				withdrawn = withdrawn || snap.searchable[i].IsFiledAsPublic(doc)
			}
		}
		s.countDead(c, unplaced, withdrawn)
	}
	return nil
}

// countDead also calls for a sweep if some doc has left the public default branches, whose searches must step over it until then.
func (s *Shard) countDead(c content, unplaced []segment.Info, withdrawn bool) {
	s.write.Lock()
	defer s.write.Unlock()
	var raw float64 // An empty doc counts as a byte.
	if withdrawn {
		raw++
	}
	for _, info := range unplaced {
		if !s.needs(info.ID) {
			raw += float64(info.RawSize) + 1
		}
	}
	s.noteDead(c.part, int64(math.Ceil(float64(c.Size())*raw/float64(c.RawBytes()+int64(c.Len())))))
	// A merge that has ended meanwhile may have copied what is dead, and didn't see this count.
	isMerged := !slices.ContainsFunc(s.current.contents, func(now content) bool { return now.part == c.part })
	s.auditDue = s.auditDue || isMerged && raw > 0
}

// needs reports whether a blob is pinned or may have a location at some kept epoch. The caller holds write.
func (s *Shard) needs(id blob.ID) bool {
	return s.isHeld(id) || s.progress.hasGap() || s.pins[id] > 0 || s.current.stack.Find(id, nil).Tiers() != 0
}

// keptDoc is a doc of a merge's output.
type keptDoc struct {
	key   segment.Key
	input uint32
	doc   uint32
	// grammars are those whose definitions it must have.
	grammars segment.Grammars
}

// mergeOutput says what becomes of a merge's segment.
type mergeOutput struct {
	// With more text than unindexedLimit, it goes to a file.
	unindexedLimit    int64
	quiet, ofHugePush bool
}

func (s *Shard) contentMerge(inputs []content, quiet bool) job {
	s.copied = s.now()
	return s.mergeContents(inputs, mergeOutput{unindexedLimit: s.unindexedLimit(), quiet: quiet})
}

func (s *Shard) mergeContents(inputs []content, output mergeOutput) job {
	parts := make([]*part, len(inputs))
	segments := make([]*segment.Segment, len(inputs))
	for i, c := range inputs {
		parts[i], segments[i] = c.part, c.Segment
	}
	isIndexedFile := func(c content) bool { return c.onDisk && c.Indexed() }
	large := textBytes(inputs) > output.unindexedLimit || docCount(inputs) > segment.BufferedDocs || slices.ContainsFunc(inputs, isIndexedFile)
	return s.claim(parts, contentMergeMemory(inputs), func(ctx context.Context, snap snapshot) error {
		kept, err := s.docsToKeep(ctx, snap, inputs)
		if err != nil {
			return err
		}
		sources := reindexer{shard: s, segments: segments}
		defer sources.close()
		order, err := sources.order(ctx, kept)
		if err != nil {
			return err
		}
		var merged []content
		if len(order) > 0 {
			at := s.mergedPlace(parts, large, output.quiet)
			at.ofHugePush = output.ofHugePush
			seg, err := segment.Merge(ctx, at.target(segmentExt), sources.inputs(), order)
			if err != nil {
				return err
			}
			merged = []content{at.content(seg)}
			defer merged[0].letGo()
			if err := sched.Pause(ctx); err != nil {
				return err
			}
			seg.Find(blob.ID{}) // The first call builds a table, which a search or Apply would otherwise wait for.
		}
		masks, err := s.masksFor(ctx, func(v *version) ([]content, []run) { return merged, v.runs })
		if err != nil {
			return err
		}

		s.write.Lock()
		defer s.write.Unlock()
		for _, r := range s.current.runs {
			if len(merged) > 0 && r.LastEpoch() > snap.Epoch {
				merged[0] = merged[0].promote(r.Run)
			}
		}
		hadDemotions := func(c content) bool { return c.demoted != nil && slices.Contains(parts, c.part) }
		s.demotionsDue = s.demotionsDue || slices.ContainsFunc(s.current.contents, hadDemotions)
		contents := slices.DeleteFunc(slices.Concat(merged, s.current.contents), func(c content) bool { return slices.Contains(parts, c.part) })
		slices.SortStableFunc(contents, func(a, b content) int { return int(b.Len()) - int(a.Len()) })
		s.install(contents, s.current.runs, nil, masks)
		// An audit that ran meanwhile counted for the inputs.
		s.auditDue = s.auditDue || slices.ContainsFunc(parts, func(p *part) bool { return p.dead > 0 })
		return nil
	})
}

// docsToKeep lists a merge's output in order: each blob once, in the partition of its locations.
func (s *Shard) docsToKeep(ctx context.Context, snap snapshot, inputs []content) ([]keptDoc, error) {
	var kept, unplaced []keptDoc
	var spans locations.Spans
	for i, c := range inputs {
		for doc := range c.Len() {
			if err := sched.Pause(ctx); err != nil {
				return nil, err
			}
			info := c.Info(doc)
			if s.isOtherHalfs(info.ID) {
				continue
			}
			d := keptDoc{info.Key, uint32(i), doc, info.Grammars}
			spans = snap.stack.Find(d.key.ID, spans)
			if c.Outdated() {
				d.key.Tier = tiering.PartitionFor(0)
				for language := range spans.Languages() {
					d.grammars |= grammarsOf(language)
				}
			}
			if spans.Tiers() != 0 {
				d.key.Tier = tiering.PartitionFor(spans.DefaultTiers())
				kept = append(kept, d)
			} else {
				unplaced = append(unplaced, d)
			}
		}
	}
	if len(unplaced) > 0 {
		kept = append(kept, s.markDropped(inputs, unplaced)...)
	}
	// A blob's copy in the largest segment goes first. That is usually its oldest, which alone may know how version 4 read it.
	inOrder := func(a, b keptDoc) int { return cmp.Or(a.key.Compare(b.key), cmp.Compare(a.input, b.input)) }
	slices.SortFunc(kept, sched.Paced(sched.NewPacer(ctx), inOrder))
	return joinCopies(kept), nil
}

// joinCopies leaves one of each run of docs with the same key. It has the grammars of all.
func joinCopies(sorted []keptDoc) []keptDoc {
	joined := sorted[:0]
	for _, d := range sorted {
		last := len(joined) - 1
		switch {
		case last < 0 || joined[last].key != d.key:
			joined = append(joined, d)
		case d.grammars.Covers(joined[last].grammars):
			joined[last] = d
		default:
			joined[last].grammars |= d.grammars
		}
	}
	return joined
}

// markDropped takes the docs in which a merge found no location, and returns those that must be
// kept after all, because a push has pinned or published them since. It marks the rest as being
// dropped. A later push that adds such a blob finds it absent and indexes it afresh, so a merge
// never removes a blob that a push relies on.
func (s *Shard) markDropped(inputs []content, docs []keptDoc) (kept []keptDoc) {
	s.write.Lock()
	defer s.write.Unlock()
	partitions := map[blob.ID]uint8{} // Copies of a blob must get the same key.
	dropping := map[*part]*roaring.Bitmap{}
	for _, c := range inputs {
		dropping[c.part] = roaring.New()
	}
	for _, d := range docs {
		if !s.needs(d.key.ID) {
			dropping[inputs[d.input].part].Add(d.doc)
			continue
		}
		if partition, ok := partitions[d.key.ID]; ok {
			d.key.Tier = partition
		}
		partitions[d.key.ID] = d.key.Tier
		kept = append(kept, d)
	}
	contents := slices.Clone(s.current.contents)
	for i, c := range contents {
		if docs, ok := dropping[c.part]; ok {
			contents[i].dropping = docs
		}
	}
	s.install(contents, s.current.runs, nil)
	return kept
}
