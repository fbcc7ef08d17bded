package shard

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
)

// Maintain does one piece of background work, if any is due: a merge, which also collects
// what died at or before the horizon, or a count of dead content. Call it again at once
// if it worked, and about every second otherwise. Several calls may run at once.
func (s *Shard) Maintain(ctx context.Context) (worked bool, err error) {
	err = s.state.call(ctx, func(ctx context.Context) error {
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

// nextJob returns the most pressing job, or nil.
func (s *Shard) nextJob() job {
	s.state.write.Lock()
	defer s.state.write.Unlock()
	s.expireFormer()
	if next := s.preparer.nextOutlook(); next != nil {
		return next
	}
	return s.merger.nextJob()
}

// nextJob claims the parts of the most pressing merge or audit. Runs come first: they are quick, and
// content is known to be dead only once they have let go of it. The caller holds write.
func (m *merger) nextJob() job {
	if m.demotionsDue {
		m.demotionsDue = false
		return m.demote
	}
	quiet := m.policy.clock.now().Sub(m.policy.changed)
	m.policy.unsettled.Store(m.isAuditing || !m.retention.suspects.isEmpty() || m.policy.wouldMerge())
	if !m.policy.unsettled.Load() {
		return nil
	}
	for _, choose := range []func(time.Duration) job{m.nextRunMerge, m.nextIndexing, m.nextAudit, m.nextContentMerge} {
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

func (m *merger) nextRunMerge(quiet time.Duration) job {
	for _, stack := range stacksOf(m.state.current.runs) {
		if merge := m.nextMergeIn(stack, quiet); merge != nil {
			return merge
		}
	}
	return nil
}

func (m *merger) nextMergeIn(stack []run, quiet time.Duration) job {
	runs, weights := m.policy.freeRuns(stack)
	merge := mergeSuffix(weights, quiet, func(from int) job { return m.runMerge(runs[from:], quiet >= minWait) })
	if merge != nil {
		return merge
	}
	if from := newestToMerge(runs, m.policy.clock.now(), maxLooseEvents); from < len(runs)-1 {
		return m.runMerge(runs[from:], false)
	}
	return nil
}

func (m *merger) nextIndexing(quiet time.Duration) job {
	if buffered := m.policy.chooseUnindexed(m.policy.unindexedLimit()); len(buffered) > 0 {
		return m.contentMerge(m.policy.withNextMerge(buffered, quiet), quiet >= idleAfter)
	}
	if old, ok := m.policy.nextOutdated(); ok && !m.policy.clock.now().Before(m.upgrader.notBefore) {
		return m.reindex(old)
	}
	return nil
}

func (m *merger) nextContentMerge(quiet time.Duration) job {
	for contents, weights := range m.policy.contentGroups() {
		contents, weights = m.policy.withoutComingPiece(contents, weights, quiet)
		if merge := m.nextMergeAmong(contents, weights, quiet); merge != nil {
			return merge
		}
	}
	return nil
}

func (m *merger) nextMergeAmong(contents []content, weights []weight, quiet time.Duration) job {
	return mergeSuffix(weights, quiet, func(from int) job {
		for _, stack := range stacksOf(m.state.current.runs) {
			switch runs, runWeights := m.policy.freeRuns(stack); {
			case len(runs) == len(stack) && sweepRunsFirst(runWeights, weights[from:]):
				return m.runMerge(runs, quiet >= minWait)
			case len(runs) < len(stack) && weights[from].size > largePart:
				return nil // The merge of runs that is under way may show more to be dead.
			}
		}
		return m.contentMerge(m.policy.fitting(contents[from:]), quiet >= minWait)
	})
}

// mergeBuffered bounds the segments in memory while Maintain is busy or behind.
// Only one small push at a time does it, or on busy cores all would come to be held up by merges of their own.
// It leaves the text of a large push to that.
func (m *merger) mergeBuffered(ctx context.Context, lane sched.Lane) error {
	if lane == sched.Staging {
		if !m.mergingBuffered.CompareAndSwap(false, true) {
			return nil
		}
		defer m.mergingBuffered.Store(false)
	}
	m.state.write.Lock()
	var merge job
	buffered := m.policy.chooseUnindexed(2 * m.policy.piece())
	isAnothers := lane == sched.Staging && m.largeStages.Load() > 0 && textBytes(buffered) > searchedText
	if len(buffered) > 0 && !isAnothers {
		merge = m.contentMerge(buffered, false)
	}
	m.state.write.Unlock()
	if merge == nil {
		return nil
	}
	return merge(ctx)
}
