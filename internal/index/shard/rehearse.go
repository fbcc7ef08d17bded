package shard

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A push of so many events would take about 30 ms to publish.
	rehearsedPush = 4 * largeStep
	// Each rehearsal repeats the work of every large step or merge that comes before its own, so they are few. Pushes can't take all places.
	maxRehearsals, maxBesidePush = 8, 2
	// keepRehearsalFor outlasts a gateway's wait for the slowest replica, and a client's retry.
	keepRehearsalFor = time.Minute
)

var rehearsedSteps = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_rehearsed_steps_total", Help: "Huge pushes and changes of access that a replica had prepared before the log brought them.",
})

// rehearsal is the work of a large step, done before the log has it: a huge repository's change of access, or a huge push's publication.
//
// Such a step adds an event for each of very many locations, and every later step waits for it. It can't be put off. Ranks at its
// epoch must be the same on every replica, and code that a caller has lost must leave their sight at once. So it is done
// early instead, beside searches and other steps. The runs are made with the epoch segment.Undated, and the promotions and
// sights are derived as if those lay on top of the stack. The step then dates them, and adds what has come in between.
//
// No search sees a rehearsal, and a step comes to the same answers with or without one. So it may be dropped at any time.
// Its fields are under Shard.write.
type rehearsal struct {
	// repos has a push's repository, or a repository and its refs. It is sorted.
	repos []uint32
	// push is nil for a change of access.
	push *stagedPush
	// filing is what the runs give their locations. A step that gives another can't use them.
	filing locations.Filing
	// epoch is the shard's as the rehearsal began, and asked when it was last asked for.
	epoch uint64
	asked time.Time

	runs []run
	// outlook is nil until the runs are there, and it has been derived once.
	outlook *outlook
	// isBusy means that a job is at work on it.
	isBusy bool
	// cancel ends its first job, after which done is closed.
	cancel context.CancelFunc
	done   chan struct{}
}

// outlook is what one version would be with a rehearsal's runs. It is immutable, and reads none of that version's parts.
type outlook struct {
	stack  locations.Stack
	sights *scan.Sights
	// gained has the promotions that the runs call for, for each segment.
	gained map[*segment.Segment]scan.Promotions
}

// newEvents counts those in the runs of a version that the outlook doesn't know.
func (o *outlook) newEvents(v *version) (events int) {
	for _, r := range v.stack {
		if !slices.Contains(o.stack, r) {
			events += r.Len()
		}
	}
	return events
}

// isBehind reports whether going on from the outlook to a version would make a large step.
func (o *outlook) isBehind(v *version) bool {
	if o == nil {
		return true
	}
	unknown := o.newEvents(v)
	for _, c := range v.contents {
		if _, isKnown := o.gained[c.Segment]; !isKnown {
			unknown += int(c.Len())
		}
	}
	return unknown >= largeStep
}

// Rehearse prepares for a change of access that the log is about to bring, so that its step will be short. The table must know
// the owner of its Word. The work goes on if ctx ends, and another call for the same change waits for it.
func (s *Shard) Rehearse(ctx context.Context, refiling *wire.Refiling) error {
	to := s.filingOf(refiling.Word, segment.Undated)
	s.write.Lock()
	if r := s.rehearsalOf(refiling.Repos, nil, to); r != nil {
		r.asked = s.now()
		s.write.Unlock()
		select {
		case <-r.done:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	snap, err := s.snapshot()
	if err != nil {
		s.write.Unlock()
		return err
	}
	defer snap.Release()
	// Its caller is waiting, and the change may be a removal.
	urgent := sched.WithUrgency(context.WithoutCancel(ctx), func() float64 { return 1 })
	rehearse := s.beginRehearsal(urgent, &rehearsal{repos: refiling.Repos, filing: to}, maxRehearsals, func(c *change) error {
		return c.refileRepos(snap.stack, refiling.Repos, to)
	})
	s.write.Unlock()
	return rehearse()
}

// RehearsePublication does the same for a push, if that is large enough. All its calls of Stage must have returned, and Apply must wait for this one.
func (s *Shard) RehearsePublication(ctx context.Context, seq uint64) error {
	return s.rehearseIfPacked(ctx, seq, rehearsedPush)
}

// rehearseIfPacked rehearses a push's publication if its runs have at least so many events.
func (s *Shard) rehearseIfPacked(ctx context.Context, seq uint64, events int) error {
	s.write.Lock()
	p := s.staged[seq]
	if p == nil || p.packedEvents() < events {
		s.write.Unlock()
		return nil
	}
	to := s.filingAt(p.repo, s.table.Epoch())
	to.Epoch = segment.Undated
	rehearse := s.beginRehearsal(ctx, &rehearsal{repos: []uint32{p.repo}, push: p, filing: to}, maxBesidePush, func(c *change) error {
		staged := p.retainedRuns()
		c.made = append(c.made, staged...)
		return c.publishRuns(p, staged, to)
	})
	s.write.Unlock()
	return rehearse()
}

// beginRehearsal lists one, unless there are so many already, and returns its first job. The caller holds write, and calls the job without.
func (s *Shard) beginRehearsal(ctx context.Context, r *rehearsal, limit int, addRuns func(*change) error) (rehearse func() error) {
	if len(s.rehearsals) >= limit {
		return func() error { return nil }
	}
	r.epoch, r.asked, r.isBusy, r.done = s.progress.Epoch, s.now(), true, make(chan struct{})
	ctx, r.cancel = context.WithCancel(ctx)
	s.rehearsals = append(s.rehearsals, r)
	work := func(ctx context.Context) error {
		c := change{Shard: s, ctx: ctx}
		defer func() { letGo(c.made) }()
		if err := addRuns(&c); err != nil {
			return err
		}
		if err := c.seal(); err != nil {
			return err
		}
		return s.lookAhead(ctx, r, c.added, nil)
	}
	return func() error {
		defer close(r.done)
		defer s.endJob(r)
		return s.call(ctx, func(ctx context.Context) error { return sched.Process.Sliced(ctx, sched.Bulk, work) })
	}
}

// nextOutlook returns a job for a rehearsal that large steps or merges have left behind. The caller holds write.
func (s *Shard) nextOutlook() job {
	for _, r := range s.rehearsals {
		if r.isBusy || !r.outlook.isBehind(s.current) {
			continue
		}
		r.isBusy = true
		runs, known := retained(r.runs), r.outlook
		return func(ctx context.Context) error {
			defer s.endJob(r)
			defer letGo(runs)
			return s.lookAhead(ctx, r, runs, known)
		}
	}
	return nil
}

// endJob drops a rehearsal whose first job has failed.
func (s *Shard) endJob(r *rehearsal) {
	s.write.Lock()
	defer s.write.Unlock()
	r.isBusy = false
	s.dropRehearsals(func(other *rehearsal) bool { return other == r && r.outlook == nil })
}

// lookAhead derives a rehearsal's outlook, going on from one that may be nil, until it isn't behind the current version.
func (s *Shard) lookAhead(ctx context.Context, r *rehearsal, runs []run, known *outlook) (err error) {
	for isBehind := true; isBehind; {
		known, err = s.deriveOutlook(ctx, runs, known)
		if err != nil {
			return err
		}
		isBehind = s.keepOutlook(r, runs, known)
	}
	return nil
}

func (s *Shard) deriveOutlook(ctx context.Context, runs []run, known *outlook) (*outlook, error) {
	snap, err := s.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	if known == nil {
		known = &outlook{sights: snap.sights}
	}
	pacer := sched.NewPacer(ctx)
	next := &outlook{stack: slices.Concat(snap.stack, stackOf(runs)), gained: map[*segment.Segment]scan.Promotions{}}
	for _, c := range snap.contents {
		gained, isKnown := known.gained[c.Segment]
		if !isKnown {
			gained = c.promotionsFor(stackOf(runs), pacer)
		}
		next.gained[c.Segment] = gained
	}
	next.sights = scan.NewSights(snap.searchable, next.stack, snap.Horizon, pacer, known.sights, snap.sights)
	return next, ctx.Err()
}

// keepOutlook reports whether the rehearsal is still wanted, and is behind again.
func (s *Shard) keepOutlook(r *rehearsal, runs []run, derived *outlook) (isBehind bool) {
	s.write.Lock()
	defer s.write.Unlock()
	if !slices.Contains(s.rehearsals, r) {
		return false
	}
	if r.outlook == nil {
		r.runs = retained(runs)
	}
	r.outlook = derived
	return derived.isBehind(s.current)
}

// rehearsalOf returns that of a push, or of a change of access if push is nil. It returns nil if there is none. The caller holds write.
func (s *Shard) rehearsalOf(repos []uint32, push *stagedPush, to locations.Filing) *rehearsal {
	to.Epoch = segment.Undated
	for _, r := range s.rehearsals {
		if r.push == push && r.filing == to && slices.Equal(r.repos, repos) {
			return r
		}
	}
	return nil
}

func (r *rehearsal) has(repo uint32) bool {
	_, found := slices.BinarySearch(r.repos, repo)
	return found
}

// isReady reports whether a step can use a rehearsal, which may be nil.
func (r *rehearsal) isReady() bool { return r != nil && r.outlook != nil }

// expireRehearsals drops those whose steps didn't come in time. The caller holds write.
func (s *Shard) expireRehearsals() {
	s.dropRehearsals(func(r *rehearsal) bool {
		// Behind the horizon, a merge may drop a tombstone that the rehearsal never met.
		return r.epoch < s.progress.Horizon || r.push == nil && s.now().Sub(r.asked) >= keepRehearsalFor
	})
}

// outdateRehearsals drops a repository's changes of access, once a step gives very many of its locations newer events. The caller holds write.
func (s *Shard) outdateRehearsals(repo uint32) {
	s.dropRehearsals(func(r *rehearsal) bool { return r.push == nil && r.has(repo) })
}

// dropRehearsals frees some. The caller holds write.
func (s *Shard) dropRehearsals(isOver func(*rehearsal) bool) {
	s.rehearsals = slices.DeleteFunc(s.rehearsals, func(r *rehearsal) bool {
		if !isOver(r) {
			return false
		}
		r.cancel()
		letGo(r.runs)
		return true
	})
}

// perform adds the runs of a rehearsal that is ready, and uses it up.
func (c *change) perform(r *rehearsal) error {
	if err := c.seal(); err != nil {
		return err
	}
	for _, rehearsed := range r.runs {
		rehearsed.SetStamp(c.step.Epoch)
	}
	c.added, c.made = append(c.added, r.runs...), append(c.made, retained(r.runs)...)
	// Sights can go on from only one outlook. If that has just missed a large merge, the current ones are nearer.
	if spared := eventCount(r.runs) - r.outlook.newEvents(c.current); spared > c.spared {
		c.rehearsed, c.spared = r, spared
	}
	c.dropRehearsals(func(other *rehearsal) bool { return other == r })
	rehearsedSteps.Inc()
	return nil
}
