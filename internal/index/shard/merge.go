package shard

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
	"github.com/spur-search/spur/internal/store/durable"
)

// merger makes the jobs that rewrite a shard's parts, and those that find out what is worth rewriting.
type merger struct {
	state     *state
	maker     *partMaker
	retention *Retention
	upgrader  *Upgrader
	policy    *policy
	budget    *mergeBudget
	// account is nil if the disk's room is unlimited. nextGamble is under state.write: see claimRoom.
	account    *room.Account
	nextGamble time.Time

	// Under state.write. demotionsDue says that many docs may rank worse than their segments know. refiled counts towards that.
	demotionsDue bool
	refiled      int
	// Under state.write. auditLookups counts the docs that audits have looked up.
	isAuditing   bool
	auditLookups uint64
	// keepsOnly is set while Cut has the shard. Merges then drop all other blobs.
	keepsOnly func(blob.ID) bool

	// largeStages counts the calls of Stage that are at work on a large push of one bundle.
	largeStages atomic.Int32
	// mergingBuffered says that a small push is in mergeBuffered.
	mergingBuffered atomic.Bool
	reindexed       atomic.Uint64 // the bytes done of the outdated segment that is being merged
}

// claim reserves parts, memory and room for a job, which gets the current snapshot. It returns nil if
// those can't be had now. The caller holds write.
func (m *merger) claim(parts []*part, cost mergeCost, work func(context.Context, snapshot) error) job {
	releaseMemory, ok := m.budget.admit(cost.memory)
	if !ok {
		return nil
	}
	releaseRoom, ok := m.claimRoom(cost)
	if !ok {
		releaseMemory()
		return nil
	}
	mark := func(claimed bool) {
		for _, p := range parts {
			p.claimed = claimed
		}
	}
	mark(true)
	snap, err := m.state.snapshot()
	return func(ctx context.Context) error {
		defer releaseMemory()
		defer releaseRoom()
		if err != nil {
			return err
		}
		// Closing a removed file can be slow, so this usually last release is outside the lock.
		defer snap.Release()
		defer func() {
			m.state.write.Lock()
			defer m.state.write.Unlock()
			mark(false)
		}()
		return work(ctx, snap)
	}
}

func (m *merger) runMerge(inputs []run, quiet bool) job {
	return m.claim(partsOf(inputs), costOfRuns(inputs, m.state.progress.Horizon), func(ctx context.Context, snap snapshot) error {
		merged, err := m.maker.mergeRuns(ctx, inputs, snap.Horizon, snap.isOldest(inputs[0]), quiet)
		if err != nil {
			return err
		}
		defer merged.letGo()
		ended, err := suspectsOfMerge(ctx, inputs, merged)
		if err != nil {
			return err
		}
		masks, err := m.state.masksFor(ctx, func(v *version) ([]content, []run) { return v.contents, replaced(v.runs, inputs, merged) })
		if err != nil {
			return err
		}

		m.state.write.Lock()
		defer m.state.write.Unlock()
		m.state.install(m.state.current.contents, replaced(m.state.current.runs, inputs, merged), nil, masks)
		m.retention.suspects.join(ended)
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

func partsOf(runs []run) []*part {
	parts := make([]*part, len(runs))
	for i, r := range runs {
		parts[i] = r.part
	}
	return parts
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
	// These are for a merge whose one input is outdated. keepsPieces leaves joining them to later merges, and so needs half the room.
	asksTwins, keepsPieces bool
}

func (m *merger) contentMerge(inputs []content, quiet bool) job {
	m.policy.copied = m.policy.clock.now()
	return m.mergeContents(inputs, mergeOutput{unindexedLimit: m.policy.unindexedLimit(), quiet: quiet})
}

func (m *merger) mergeContents(inputs []content, output mergeOutput) job {
	parts := make([]*part, len(inputs))
	segments := make([]*segment.Segment, len(inputs))
	for i, c := range inputs {
		parts[i], segments[i] = c.part, c.Segment
	}
	isIndexedFile := func(c content) bool { return c.onDisk && c.Indexed() }
	// Past BufferedText it gets an index, and no later merge would be due to take it out of memory.
	large := textBytes(inputs) > min(output.unindexedLimit, segment.BufferedText) || docCount(inputs) > segment.BufferedDocs || slices.ContainsFunc(inputs, isIndexedFile)
	cost := costOfContents(inputs, output)
	return m.claim(parts, cost, func(ctx context.Context, snap snapshot) error {
		sources := reindexer{maker: m.maker, done: &m.reindexed, segments: segments}
		defer sources.close()
		if output.asksTwins {
			if err := sources.askTwins(ctx, m.upgrader); err != nil {
				return err
			}
		}
		kept, err := m.docsToKeep(ctx, snap, inputs)
		if err != nil {
			return err
		}
		order, err := sources.order(ctx, kept)
		if err != nil {
			return err
		}
		var merged []content
		if output.keepsPieces {
			merged = slices.Clone(sources.pieces)
		} else if len(order) > 0 {
			at := m.maker.mergedPlace(parts, large, output.quiet)
			at.ofHugePush = output.ofHugePush
			seg, err := segment.Merge(ctx, at.target(segmentExt), sources.inputs(), order)
			if durable.IsFull(err) && cost.reclaims && snap.unwritten+cost.disk.Peak <= m.policy.maxUnwritten() {
				at.onDisk = false // The next save can then free the inputs' room.
				seg, err = segment.Merge(ctx, disk.InMemory, sources.inputs(), order)
			}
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
		masks, err := m.state.masksFor(ctx, func(v *version) ([]content, []run) { return merged, v.runs })
		if err != nil {
			return err
		}

		m.state.write.Lock()
		defer m.state.write.Unlock()
		for _, r := range m.state.current.runs {
			for i := 0; i < len(merged) && r.LastEpoch() > snap.Epoch; i++ {
				merged[i] = merged[i].promote(r.Run)
			}
		}
		for _, c := range m.state.current.contents {
			if slices.Contains(parts, c.part) {
				m.demotionsDue = m.demotionsDue || c.demoted != nil
				m.suspectCopied(c)
			}
		}
		contents := slices.DeleteFunc(slices.Concat(merged, m.state.current.contents), func(c content) bool { return slices.Contains(parts, c.part) })
		slices.SortStableFunc(contents, func(a, b content) int { return int(b.Len()) - int(a.Len()) })
		m.state.install(contents, m.state.current.runs, nil, masks)
		return nil
	})
}

// docsToKeep lists a merge's output in order: each blob once, in the partition of its locations.
func (m *merger) docsToKeep(ctx context.Context, snap snapshot, inputs []content) ([]keptDoc, error) {
	var kept, unplaced []keptDoc
	var spans locations.Spans
	for i, c := range inputs {
		for doc := range c.Len() {
			if err := sched.Pause(ctx); err != nil {
				return nil, err
			}
			info := c.Info(doc)
			if m.isOtherHalfs(info.ID) {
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
		kept = append(kept, m.markDropped(inputs, unplaced)...)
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
func (m *merger) markDropped(inputs []content, docs []keptDoc) (kept []keptDoc) {
	m.state.write.Lock()
	defer m.state.write.Unlock()
	partitions := map[blob.ID]uint8{} // Copies of a blob must get the same key.
	dropping := map[*part]*roaring.Bitmap{}
	for _, c := range inputs {
		dropping[c.part] = roaring.New()
	}
	for _, d := range docs {
		if !m.retention.needs(d.key.ID) {
			dropping[inputs[d.input].part].Add(d.doc)
			continue
		}
		if partition, ok := partitions[d.key.ID]; ok {
			d.key.Tier = partition
		}
		partitions[d.key.ID] = d.key.Tier
		kept = append(kept, d)
	}
	contents := slices.Clone(m.state.current.contents)
	for i, c := range contents {
		if docs, ok := dropping[c.part]; ok {
			contents[i].dropping = docs
		}
	}
	m.state.install(contents, m.state.current.runs, nil)
	return kept
}
