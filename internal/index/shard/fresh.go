package shard

import (
	"context"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment"
)

// What small pushes bring is fresh: it stays on the heap, where parts are merged by copying, with no index of text and no file.
// Only Save writes it. Merging a whole part for each push would cost more than searches save by having one part fewer.
// So only the smallest fresh parts are merged at once, and others when the rest have grown to an eighth of them.
const (
	// A part is fresh until the shard is idle, or at most for maxInMemory. Writing it out sooner would leave more small files for each search to look in.
	idleAfter   = 10 * time.Second
	maxInMemory = 2 * time.Minute

	// Apply merges runs of up to tinyRun events in all, which takes 0.2 ms.
	tinyRun = 64
	// Up to smallRun events, or smallCopy bytes of text, are merged to save one part. They cost about as much as any merge does.
	smallRun, smallCopy = 16, 32 << 10
	// maxWaitingRuns in memory may wait for Maintain to merge them.
	maxWaitingRuns = 4

	// maxBuffered segments in memory cost a search some 20 µs.
	maxBuffered = 12
	// Fewer than that are merged at most every copyEvery.
	copyEvery = 400 * time.Millisecond
	// Copying joinedText takes about as long as making a file.
	joinedText = 128 << 10
)

func (p weight) isFresh(quiet time.Duration) bool {
	return !p.onDisk && quiet < idleAfter && p.age < maxInMemory
}

// chooseUnindexed returns the segments without an index that should be merged now. If their text
// passes limit, that is all of them, and the merge builds an index. Otherwise a merge only copies.
// It then leaves out a segment that is far larger than the rest and its own dead bytes. The caller holds write.
func (pol *policy) chooseUnindexed(limit int64) []content {
	for _, ofPatches := range filesAndPatches {
		if chosen := pol.chooseUnindexedOf(ofPatches, limit); len(chosen) > 0 {
			return chosen
		}
	}
	return nil
}

func (pol *policy) chooseUnindexedOf(ofPatches bool, limit int64) []content {
	waiting, _ := pol.freeContents(ofPatches)
	waiting = slices.DeleteFunc(waiting, content.Indexed)
	if textBytes(waiting) > limit {
		return waiting
	}
	for pol.piece() > segment.BufferedText && textBytes(waiting) > segment.BufferedText { // A larger copy would get an index.
		waiting = waiting[1:]
	}
	anyInMemory := slices.ContainsFunc(waiting, func(c content) bool { return !c.onDisk })
	switch n := len(waiting); {
	case n < 2 || !anyInMemory:
	case n > maxBuffered:
		return waiting[min(tieredSuffix(n, func(i int) int64 { return waiting[i].Size() }), n-fanIn):]
	case pol.clock.now().Sub(pol.copied) < copyEvery:
	case !pol.searchedLately() && pol.clock.now().Sub(waiting[1].made) < copyEvery: // More may come, and waiting costs nothing.
	case waiting[0].TextBytes() <= max(smallCopy, fanIn*(textBytes(waiting[1:])+waiting[0].dead)):
		return waiting
	case n > 2:
		return waiting[1:]
	}
	return nil
}

// JoinFresh copies the small segments that have no file yet into one. Call it before a routine Save, which would
// otherwise write and sync a file for each of the last pushes.
func (s *Shard) JoinFresh(ctx context.Context) error {
	return s.state.call(ctx, func(ctx context.Context) error {
		return sched.Process.Sliced(ctx, sched.Staging, func(ctx context.Context) error {
			for _, ofPatches := range filesAndPatches {
				join := s.merger.nextJoin(ofPatches)
				if join == nil {
					continue
				}
				if err := join(ctx); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (m *merger) nextJoin(ofPatches bool) job {
	m.state.write.Lock()
	defer m.state.write.Unlock()
	small := slices.DeleteFunc(m.policy.unclaimed(false, ofPatches), func(c content) bool { return c.written.Load() || c.TextBytes() > joinedText })
	if len(small) < 2 || textBytes(small) > searchedText { // More would need an index.
		return nil
	}
	return m.mergeContents(small, mergeOutput{unindexedLimit: searchedText})
}

// newestToMerge returns the first of the newest runs that are worth merging in memory, and have at most maxEvents.
// The result is the last run if no other is. The caller holds write.
func newestToMerge(runs []run, now time.Time, maxEvents int) int {
	if len(runs) == 0 {
		return 0
	}
	from := len(runs) - 1
	if runs[from].onDisk {
		return from
	}
	events := runs[from].Len()
	for ; from > 0; from-- {
		older := runs[from-1]
		needsFile := !older.onDisk && now.Sub(older.made) >= maxInMemory
		if older.claimed || needsFile || older.Len() > max(smallRun, fanIn*events) || events+older.Len() > maxEvents {
			break
		}
		events += older.Len()
	}
	return from
}
