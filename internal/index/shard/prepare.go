package shard

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/tiering"
	"github.com/spur-search/spur/internal/index/visibility"
	"github.com/spur-search/spur/internal/wire"
)

var preparedSteps = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_rehearsed_steps_total", Help: "Huge pushes and changes of access that a replica had prepared before the log brought them.",
})

// preparation is the work of a large step, done before the log has it: huge repositories' refiling, or a huge push's publication.
//
// Such a step adds an event for each of very many locations, and every later step waits for it. Ranks at its epoch must be the same on every
// replica, so its work can't come after it. Instead the log waits until replicas report that they have done it, beside searches and other steps.
// The runs are made with the epoch segment.Undated, and the promotions and masks are derived as if those lay on top of the stack. The step
// then dates them. If another step changes the same repositories first, the preparation starts again.
//
// No search sees a preparation, and a step comes to the same answers with or without one. So it may be dropped at any time.
// Its fields are under state.write.
type preparation struct {
	plan
	// epoch is the shard's as the preparation began. A push had so many runs then, which get a filing.
	epoch    uint64
	pushRuns int
	filing   locations.Filing

	runs []run
	// outlook is nil until the runs are there, and it has been derived once.
	outlook *outlook
	// isBusy means that a job is at work on it.
	isBusy bool
	// cancel ends its first job. It is nil until that has begun.
	cancel context.CancelFunc
}

// plan is what a preparation's step will do. It is immutable.
type plan struct {
	// filings has what becomes of some repositories' live locations. For a push, that is their end if it replaces them all.
	filings map[uint32]locations.Filing
	// push is nil for a refiling, whose changes came at deferredAt.
	push       *stagedPush
	deferredAt uint64
}

func (p plan) isRefiling() bool { return p.push == nil }

func (p plan) refiles(repo uint32) bool {
	_, found := p.filings[repo]
	return found
}

func (r *preparation) hasBegun() bool { return r.cancel != nil }

// isReady reports whether a step can use it.
func (r *preparation) isReady() bool { return r.outlook != nil }

// end frees it.
func (r *preparation) end() {
	if r.hasBegun() {
		r.cancel()
		letGo(r.runs)
	}
}

// outlook is what one version would be with a preparation's runs. It is immutable, and reads none of that version's parts.
type outlook struct {
	stack locations.Stack
	masks *visibility.Masks
	// gained has the promotions that the runs call for, for each segment.
	gained map[*segment.Segment]tiering.Promotions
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
	unknown := o.newEvents(v)
	for _, c := range v.contents {
		if _, isKnown := o.gained[c.Segment]; !isKnown {
			unknown += int(c.Len())
		}
	}
	return unknown >= largeStep
}

// Prepare does the next preparation that can begin, if there is one. One that fails is dropped.
func (s *Shard) Prepare(ctx context.Context) error {
	// Pushes and new readers are waiting, and code that has been withdrawn is still visible.
	urgent := sched.WithUrgency(ctx, func() float64 { return 1 })
	return s.state.call(urgent, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r, snap, staged := s.preparer.begin(cancel)
		if r == nil {
			return nil
		}
		defer snap.Release()
		defer letGo(staged)
		defer s.preparer.endJob(r)
		return sched.Process.Sliced(ctx, sched.Bulk, func(ctx context.Context) error {
			c := change{shard: s, state: &s.state, ctx: ctx}
			defer func() { letGo(c.made) }()
			if err := c.addRunsOf(r, snap.stack, staged); err != nil {
				return err
			}
			return s.preparer.lookAhead(ctx, r, c.added, nil)
		})
	})
}

// begin returns the next one, or nil. The caller must release what that starts from: a snapshot, and its push's runs.
func (pr *preparer) begin(cancel context.CancelFunc) (r *preparation, snap snapshot, staged []run) {
	pr.state.write.Lock()
	defer pr.state.write.Unlock()
	r = pr.next()
	if r == nil {
		return nil, snapshot{}, nil
	}
	r.epoch, r.isBusy, r.cancel = pr.state.progress.Epoch, true, cancel
	if r.push != nil {
		staged = r.push.retainedRuns()
		r.pushRuns, r.filing = len(staged), filingAt(pr.state.table, r.push.repo, pr.state.table.Epoch())
		r.filing.Epoch = segment.Undated
		if pr.isChained(r.push.repo) {
			r.filing = pr.chained[r.push.repo]
		}
		stamp(staged, segment.Undated) // Under the lock, since a step that doesn't wait for the preparation stamps them too.
	}
	pr.sumUp()
	snap, _ = pr.state.snapshot() // Close waits for this call.
	return r, snap, staged
}

func (c *change) addRunsOf(r *preparation, stack locations.Stack, staged []run) error {
	alike := map[locations.Filing][]uint32{}
	for repo, to := range r.filings {
		alike[to] = append(alike[to], repo)
	}
	for to, repos := range alike {
		if err := c.refileRepos(stack, repos, to); err != nil {
			return err
		}
	}
	if err := c.publishRuns(r.push, staged, r.filing); err != nil {
		return err
	}
	return c.seal()
}

func stamp(runs []run, epoch uint64) {
	for _, r := range runs {
		r.SetStamp(epoch)
	}
}

// nextOutlook returns a job for a preparation that large steps or merges have left behind. The caller holds write.
func (pr *preparer) nextOutlook() job {
	for _, r := range pr.list {
		if r.isBusy || !r.isReady() || !r.outlook.isBehind(pr.state.current) {
			continue
		}
		r.isBusy = true
		runs, known := retained(r.runs), r.outlook
		return func(ctx context.Context) error {
			defer pr.endJob(r)
			defer letGo(runs)
			return pr.lookAhead(ctx, r, runs, known)
		}
	}
	return nil
}

// endJob drops a preparation whose first job has failed.
func (pr *preparer) endJob(r *preparation) {
	pr.state.write.Lock()
	defer pr.state.write.Unlock()
	r.isBusy = false
	pr.drop(func(other *preparation) bool { return other == r && !r.isReady() })
}

// lookAhead derives a preparation's outlook, going on from one that may be nil, until it isn't behind the current version.
func (pr *preparer) lookAhead(ctx context.Context, r *preparation, runs []run, known *outlook) (err error) {
	for isBehind := true; isBehind; {
		known, err = pr.deriveOutlook(ctx, runs, known)
		if err != nil {
			return err
		}
		isBehind = pr.keepOutlook(r, runs, known)
	}
	return nil
}

func (pr *preparer) deriveOutlook(ctx context.Context, runs []run, known *outlook) (*outlook, error) {
	snap, err := pr.state.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	if known == nil {
		known = &outlook{masks: snap.masks}
	}
	pacer := sched.NewPacer(ctx)
	next := &outlook{stack: slices.Concat(snap.stack, stackOf(runs)), gained: map[*segment.Segment]tiering.Promotions{}}
	for _, c := range snap.contents {
		gained, isKnown := known.gained[c.Segment]
		if !isKnown {
			gained = c.promotionsFor(stackOf(runs), pacer)
		}
		next.gained[c.Segment] = gained
	}
	next.masks = visibility.NewMasks(snap.searchable, next.stack, snap.Horizon, pacer, known.masks, snap.masks)
	return next, ctx.Err()
}

// keepOutlook reports whether the preparation is still wanted, and is behind again.
func (pr *preparer) keepOutlook(r *preparation, runs []run, derived *outlook) (isBehind bool) {
	pr.state.write.Lock()
	defer pr.state.write.Unlock()
	if !slices.Contains(pr.list, r) {
		return false
	}
	if !r.isReady() {
		r.runs = retained(runs)
	}
	r.outlook = derived
	return derived.isBehind(pr.state.current)
}

// readyPreparationOf returns one by which the step can publish a push, or nil.
func (c *change) readyPreparationOf(p *stagedPush) *preparation {
	i := slices.IndexFunc(c.shard.preparer.list, func(r *preparation) bool { return !r.isRefiling() && r.push == p && r.isReady() })
	if i < 0 {
		return nil
	}
	r, to := c.shard.preparer.list[i], c.filingOfPush(p)
	to.Epoch = segment.Undated
	// If it ends the old files, those must be all that the step has to end.
	isFirstChange := !slices.ContainsFunc(c.step.Access, func(a *wire.AccessChange) bool { return a.Repo == p.repo && !a.IsDeferred() })
	if r.filing != to || r.refiles(p.repo) && (!isFirstChange || !slices.Contains(c.step.Cleared, p.repo)) {
		return nil
	}
	return r
}

// perform adds the runs of a preparation that is ready, and uses it up.
func (c *change) perform(r *preparation) error {
	if err := c.seal(); err != nil {
		return err
	}
	stamp(r.runs, c.step.Epoch)
	c.added, c.made = append(c.added, r.runs...), append(c.made, retained(r.runs)...)
	// Masks can go on from only one outlook. If that has just missed a large merge, the current ones are nearer.
	if spared := eventCount(r.runs) - r.outlook.newEvents(c.state.current); spared > c.spared {
		c.prepared, c.spared = r, spared
	}
	c.shard.preparer.drop(func(other *preparation) bool { return other == r })
	preparedSteps.Inc()
	return nil
}
