package shard

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/visibility"
	"github.com/spur-search/spur/internal/wire"
)

// Step is what one log entry means to a shard. Its lists take effect in the order given here.
type Step struct {
	Position
	Horizon uint64
	// Accepted and Published name only pushes that touch this shard.
	Accepted []*wire.Push
	// Access holds every change in the entry. The table must have applied them.
	Access []*wire.AccessChange
	// Cleared names repositories whose locations all end. Their pending pushes stay.
	Cleared   []uint32
	Published []uint64
}

func (s *Step) deletes(repo uint32) bool {
	return slices.ContainsFunc(s.Access, func(a *wire.AccessChange) bool { return a.Repo == repo && a.Word == 0 })
}

// Apply takes the next step, whole or not at all. Each push that it publishes must be fully
// staged. A step that is not past Position does nothing.
func (s *Shard) Apply(step Step) error {
	s.state.write.Lock()
	defer s.state.write.Unlock()
	if s.state.current == nil {
		return ErrClosed
	}
	if step.Epoch <= s.state.progress.Epoch {
		return nil
	}
	if len(step.Access)+len(step.Cleared)+len(step.Published) == 0 {
		s.state.mu.Lock()
		defer s.state.mu.Unlock()
		s.advance(step)
		return nil
	}
	s.preparer.expire()
	c := change{shard: s, state: &s.state, ctx: context.Background(), step: step}
	defer func() { letGo(c.made) }()
	if err := locations.Guard(c.prepare); err != nil {
		return fmt.Errorf("epoch %d: %w", step.Epoch, s.state.current.stack.Diagnose(err))
	}
	c.commit()
	return nil
}

// PassOver is Apply for a step that changes no location here. It waits for no lock. It reports false,
// and does nothing, if the step may change one or the shard is busy.
func (s *Shard) PassOver(step Step) bool {
	if len(step.Cleared)+len(step.Published) > 0 || !s.state.write.TryLock() {
		return false
	}
	defer s.state.write.Unlock()
	if s.state.current == nil || step.Epoch <= s.state.progress.Epoch {
		return false
	}
	concerned := false
	damage := locations.Guard(func() error {
		concerned = slices.ContainsFunc(step.Access, s.isConcernedBy)
		return nil
	})
	if concerned || damage != nil {
		return false
	}
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	s.advance(step)
	return true
}

// isConcernedBy reports whether a change's repository has locations here, or may have a staged push that it ends, or a preparation. The caller holds write.
func (s *Shard) isConcernedBy(a *wire.AccessChange) bool {
	hasLocations := func(r run) bool { return r.Lists.With(locations.ByRepo, a.Repo).Len() > 0 }
	return a.IsDeferred() || len(s.preparer.list) > 0 || a.Word == 0 && len(s.Staging.staged) > 0 || slices.ContainsFunc(s.state.current.runs, hasLocations)
}

// advance moves progress and pending on. The caller holds write and mu.
func (s *Shard) advance(step Step) {
	hadGap := s.state.progress.hasGap()
	s.state.progress.Position = step.Position
	s.state.progress.Horizon = max(s.state.progress.Horizon, step.Horizon)
	for _, push := range step.Accepted {
		s.state.pending[push.Seq] = push
		s.state.progress.LastPush = max(s.state.progress.LastPush, push.Seq)
	}
	if hadGap && !s.state.progress.hasGap() {
		s.Retention.suspects.addAll()
	}
	for _, seq := range step.Published {
		delete(s.state.pending, seq)
	}
	for _, c := range step.Access {
		if c.Word == 0 {
			maps.DeleteFunc(s.state.pending, func(_ uint64, push *wire.Push) bool { return push.Repo == c.Repo })
		}
	}
}

// change works out a step's version without touching the shard, whose write lock is held.
// A preparation makes its runs with one too, which has neither a step nor the lock.
type change struct {
	shard *Shard
	state *state
	ctx   context.Context
	step  Step

	loose []locations.Event // not yet in added
	added []run             // in order
	made  []run             // those that the change must let go of
	// pushedTo has the repositories of the pushes that it publishes.
	pushedTo []uint32

	// prepared is the preparation whose outlook spares the step most work, by so many events. It may be nil.
	prepared *preparation
	spared   int

	contents []content
	runs     []run
	masks    *visibility.Masks
}

func (c *change) prepare() error {
	if err := c.changeAllAccess(); err != nil {
		return err
	}
	c.shard.merger.noteRefiled(eventCount(c.added) + len(c.loose))
	for _, repo := range c.step.Cleared {
		if err := c.clear(repo); err != nil {
			return err
		}
	}
	for _, seq := range c.step.Published {
		if err := c.publish(seq); err != nil {
			return fmt.Errorf("push %d: %w", seq, err)
		}
	}
	if err := c.seal(); err != nil || len(c.added) == 0 {
		return err
	}
	c.contents = slices.Clone(c.state.current.contents)
	for i := range c.contents {
		c.contents[i] = c.promote(c.contents[i])
	}
	before := stacksOf(c.state.current.runs)
	for i, stack := range stacksOf(stacked(c.state.current.runs, c.added)) {
		if len(stack) > len(before[i]) {
			merged, err := c.mergeNewest(stack)
			if err != nil {
				return err
			}
			stack = merged
		}
		c.runs = append(c.runs, stack...)
	}
	var prepared []*visibility.Masks
	if c.prepared != nil {
		prepared = append(prepared, c.prepared.outlook.masks.Dated(c.step.Epoch))
	}
	c.masks = c.state.nextMasks(c.contents, c.runs, prepared...)
	return nil
}

// promote returns a segment with the promotions that the added runs call for.
func (c *change) promote(in content) content {
	var covered []run
	hadDemotions := in.demoted != nil
	if c.prepared != nil {
		if gained, isKnown := c.prepared.outlook.gained[in.Segment]; isKnown {
			in, covered = in.with(gained), c.prepared.runs
		}
	}
	for _, r := range c.added {
		if slices.Contains(covered, r) {
			in.demoted = in.demotionsAfter(r.Run)
		} else {
			in = in.promote(r.Run)
		}
	}
	c.shard.merger.demotionsDue = c.shard.merger.demotionsDue || hadDemotions && in.demoted == nil
	return in
}

// rewrite adds one of any number of events. Their memory is bounded, since they become a run whenever they are many.
func (c *change) rewrite(e locations.Event) error {
	c.loose = append(c.loose, e)
	if len(c.loose) < eventsPerRun {
		return nil
	}
	return c.seal()
}

// pendingPush returns a push if it is still pending after the step's changes of access.
func (c *change) pendingPush(seq uint64) *wire.Push {
	push := c.state.pending[seq]
	if i := slices.IndexFunc(c.step.Accepted, func(p *wire.Push) bool { return p.Seq == seq }); i >= 0 {
		push = c.step.Accepted[i]
	}
	if push == nil || c.step.deletes(push.Repo) {
		return nil
	}
	return push
}

func (c *change) publish(seq uint64) error {
	if c.pendingPush(seq) == nil {
		return nil
	}
	p := c.shard.Staging.staged[seq]
	if p == nil {
		return fmt.Errorf("%w: published but never staged", ErrDamaged)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for id := range p.unclassified {
		return &NoContentError{seq, scan.NoContent(id)}
	}
	to := c.filingOfPush(p)
	c.pushedTo = append(c.pushedTo, p.repo)
	p.leavesWaste = p.word.IsPublic() && !to.Word.IsPublic()
	runs := p.runs
	if r := c.readyPreparationOf(p); r != nil {
		runs = runs[r.pushRuns:]
		if err := c.perform(r); err != nil {
			return err
		}
	}
	stamp(runs, to.Epoch)
	if err := c.publishRuns(p, runs, to); err != nil {
		return err
	}
	for _, e := range p.loose {
		c.loose = append(c.loose, to.OfStaged(e))
	}
	return nil
}

// publishRuns adds one run for each of some that a push has staged, and that have the filing's epoch as their stamp.
func (c *change) publishRuns(p *stagedPush, runs []run, to locations.Filing) error {
	for _, r := range runs {
		if to.Word != p.word || to.Owner != p.owner { // A reader list's id may have gone to another owner meanwhile.
			if err := c.refileStaged(r, to); err != nil {
				return err
			}
			continue
		}
		if err := c.seal(); err != nil {
			return err
		}
		c.added = append(c.added, r)
	}
	return nil
}

func (c *change) allowance() allowance {
	return allowance{evenIfFull: true, held: bytesInMemory(c.made)}
}

// seal turns the loose events into a run, or one for each stack.
func (c *change) seal() error {
	if len(c.loose) == 0 {
		return nil
	}
	built, err := c.shard.maker.buildRuns(c.ctx, c.loose, c.allowance())
	if err != nil {
		return err
	}
	c.loose = nil
	c.added = append(c.added, built...)
	c.made = append(c.made, built...)
	return nil
}

// mergeNewest keeps a stack's newest runs few. Searches may be waiting for the step, so it leaves all but the
// smallest merges to Maintain. If that is busy or behind, it takes a few milliseconds at most.
func (c *change) mergeNewest(stack []run) ([]run, error) {
	from := newestToMerge(stack, c.shard.clock.now(), maxLooseEvents)
	if len(stack)-from <= maxWaitingRuns {
		from = newestToMerge(stack, c.shard.clock.now(), tinyRun)
	}
	if from == len(stack)-1 {
		return stack, nil
	}
	merged, err := c.shard.maker.mergeRuns(c.ctx, stack[from:], c.state.progress.Horizon, from == 0, false)
	if isFailedWrite(err) {
		return stack, nil
	}
	if err != nil {
		return nil, err
	}
	c.made = append(c.made, merged)
	ended, err := suspectsOfMerge(c.ctx, stack[from:], merged)
	c.shard.Retention.suspects.join(ended)
	return replaced(stack, stack[from:], merged), err
}

func (c *change) commit() {
	if len(c.added) == 0 {
		c.state.mu.Lock()
		c.shard.advance(c.step)
		c.state.mu.Unlock()
	} else {
		c.shard.policy.touch()
		for _, r := range c.added {
			c.state.pushed.Add(r.Size())
		}
		c.keepFormer()
		c.state.installWith(c.masks, c.contents, c.runs, func() {
			c.shard.advance(c.step)
			if horizon := c.state.table.Horizon(); horizon > c.step.Epoch {
				c.state.progress.Floor = max(c.state.progress.Floor, horizon)
			}
		})
	}
	for _, a := range c.step.Access {
		if a.Word != 0 {
			continue
		}
		for seq, p := range c.shard.Staging.staged {
			// A replica that is far behind may have staged a push of the next ref to have this id.
			isLater := wire.IsRef(p.repo) && seq > c.state.progress.LastPush
			if p.repo == a.Repo && !isLater {
				c.shard.Staging.discard(seq)
			}
		}
	}
	for _, seq := range c.step.Published {
		c.shard.Staging.unstage(seq)
	}
	c.shard.preparer.replan(c.step, append(c.pushedTo, c.step.Cleared...))
}
