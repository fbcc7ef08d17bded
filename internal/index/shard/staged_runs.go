package shard

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// keep adds events to a staged push.
func (p *stagedPush) keep(events, unclassified []locations.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.over {
		return
	}
	p.loose = append(p.loose, events...)
	for i := range events {
		if events[i].Word == 0 {
			p.growth--
		} else {
			p.growth++
		}
	}
	for _, e := range unclassified {
		p.unclassified[e.Blob] = append(p.unclassified[e.Blob], e)
	}
}

// manyLoose returns the push's loose events if they are enough for a run. They stay in the push.
func (p *stagedPush) manyLoose() []locations.Event {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.loose) < maxLooseEvents || len(p.loose) < maxWaitingEvents && p.slicesToCome.Load() > 0 {
		return nil
	}
	return slices.Clip(p.loose)
}

// packEvents makes a run of a push's loose events if they are many, so that publishing only stamps it.
// The caller has no turn from the scheduler, since it may wait here for a job that needs one.
//
// Only a push's own staging may ask for its runs to be merged. At any other time Apply may be stamping them.
func (s *Stager) packEvents(ctx context.Context, p *stagedPush, mergeToo bool) error {
	if p.manyLoose() == nil {
		return nil
	}
	p.packing.Lock()
	defer p.packing.Unlock()
	events := p.manyLoose()
	if events == nil {
		return nil
	}
	return sched.Process.Sliced(ctx, sched.Bulk, func(ctx context.Context) error {
		if mergeToo { // This finds work only if it failed the last time, and then no further run must be added.
			if err := s.mergeStagedRuns(ctx, p); err != nil {
				return err
			}
		}
		built, err := s.maker.buildRun(ctx, events, p.allowance())
		if err != nil {
			return err
		}
		p.replace(len(events), 0, built)
		if !mergeToo {
			return nil
		}
		return s.mergeStagedRuns(ctx, p)
	})
}

// allowance lets a push that mostly deletes be staged on a full disk, since deleting is the way out.
func (p *stagedPush) allowance() allowance {
	p.mu.Lock()
	defer p.mu.Unlock()
	return allowance{evenIfFull: p.growth < 0, held: bytesInMemory(p.runs)}
}

// mergeStagedRuns keeps a push's runs few. The caller holds packing.
func (s *Stager) mergeStagedRuns(ctx context.Context, p *stagedPush) error {
	p.mu.Lock()
	from := tieredSuffix(len(p.runs), func(i int) int64 { return p.runs[i].Size() })
	inputs := slices.Clone(p.runs[from:])
	for _, r := range inputs {
		r.Retain()
		defer r.Release()
	}
	p.mu.Unlock()
	if len(inputs) == 0 {
		return nil
	}
	merged, err := s.maker.mergeRuns(ctx, inputs, 0, false, false)
	if isFailedWrite(err) && p.allowance().evenIfFull {
		return nil
	}
	if err != nil {
		return err
	}
	p.replace(0, len(inputs), merged)
	return nil
}

// replace puts a run in the place of the push's first so many loose events, and its last so many runs. The caller holds packing.
func (p *stagedPush) replace(events, runs int, with run) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.over {
		with.letGo()
		return
	}
	p.loose = slices.Clone(p.loose[events:])
	kept := len(p.runs) - runs
	letGo(p.runs[kept:])
	p.runs = append(p.runs[:kept], with)
}

func (p *stagedPush) packedEvents() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return eventCount(p.runs)
}

// retainedRuns returns the push's runs. The caller must let go of them.
func (p *stagedPush) retainedRuns() []run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return retained(p.runs)
}

// FinishStaging follows a push's last call of Stage. It lists a preparation if publishing the push would be a large step.
func (s *Stager) FinishStaging(push *wire.Push) { s.finishStaging(push, preparedPush) }

func (s *Stager) finishStaging(push *wire.Push, leastEvents int) {
	s.state.write.Lock()
	defer s.state.write.Unlock()
	p := s.staged[push.Seq]
	if p == nil {
		return
	}
	wanted, events := plan{push: p}, p.packedEvents()
	if push.Replaces {
		wanted.filings = map[uint32]locations.Filing{p.repo: {Epoch: segment.Undated}}
		for _, r := range s.state.current.runs {
			events += r.Lists.With(locations.ByRepo, p.repo).Len()
		}
	}
	if events < leastEvents {
		return
	}
	s.preparer.add(wanted)
}
