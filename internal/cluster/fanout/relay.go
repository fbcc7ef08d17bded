package fanout

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/hedge"
)

const (
	// A part is late once it has taken some times as long as its request's median part, as a call is, and at least leastLatePart.
	// A sound one may take that long, with the wait for its batch.
	leastLatePart = longestGap
	// Until there is a median, a part with little work is late after surelyLatePart. That leaves a search of the default timeout the
	// time to find out which shards are missing, even if most parts wait for some.
	surelyLatePart = 200 * time.Millisecond
	// A part that has taken that long is looked at again after a share of its age, within these bounds.
	// In an overload every part is old, and a fixed pause would give each search a thousand timers.
	reviewShare               = 6
	soonestReview, lastReview = 5 * time.Millisecond, 25 * time.Millisecond
	// An owner that answers a ping within promptPing is running, and the way to it is clear. That is a few round trips between busy machines.
	promptPing = 10 * time.Millisecond
	// savedRaces covers the parts that are in flight when an owner stalls.
	savedRaces = 20
	// trialTimeout is longer than any trial that passes.
	trialTimeout = 2 * time.Second
)

// relay takes one request's parts to their owners. A part ends in one of three ways:
//
//   - Its owner answers for all of it.
//   - Its owner fails, or leaves some shards out, and those are then asked directly.
//   - It is late, its owner may be the cause, and the whole part is asked directly as well. This is a race. The owner
//     wins it only with a whole answer, and otherwise the direct answer is the part's.
//
// So no shard's scan is taken twice, which would double its work in the search's estimate of its cost.
type relay[A response] struct {
	*Owners
	plan     plan
	askOwner func(context.Context, *owner, []uint32) (A, error)
	direct   func(context.Context, plan, []uint32) (A, Verdict)

	// began is a reading of clock, and the other times count from it.
	began, lastChance time.Duration
	// lateAfter is zero while that isn't known, since a query that is slow everywhere is left alone.
	lateAfter atomic.Int64
	anyEnded  atomic.Bool
	// refund is what the budget gets back for a race that beats the owner.
	refund int
}

// delivery is all that a part brought.
type delivery[A response] struct {
	answers []A
	verdict Verdict
}

func (r *relay[A]) run(ctx context.Context, parts division) (answers []A, verdict Verdict) {
	portions := parts.portions
	r.began, r.lastChance = clock(), r.plan.lastChance(ctx)
	r.plan.isPart = true
	if r.plan.work == 0 {
		r.lateAfter.Store(int64(surelyLatePart))
	}
	r.races.Earn(1)
	r.refund = hedge.CallsPerHedge * (len(portions) - 1) / len(portions)
	deliveries := make(chan delivery[A], len(portions))
	for _, p := range portions {
		go func() { deliveries <- r.deliver(ctx, p) }()
	}
	for _, p := range parts.forgone {
		bypassedParts.Inc()
		r.beginTrial(ctx, p)
	}
	for ended := range len(portions) {
		d := <-deliveries
		r.anyEnded.Store(true)
		partSeconds.Observe((clock() - r.began).Seconds())
		answers, verdict.Late = append(answers, d.answers...), append(verdict.Late, d.verdict.Late...)
		if isMedian := ended == (len(portions)-1)/2; isMedian {
			r.lateAfter.Store(int64(max(leastLatePart, r.plan.lateFactor()*(clock()-r.began))))
		}
	}
	roundSeconds.Observe((clock() - r.began).Seconds())
	return answers, verdict
}

// isLate allows for the owner's slowest twinless machine. A race would wait in the same line, and lengthen it.
func (r *relay[A]) isLate(o *owner) bool {
	lateAfter, now := time.Duration(r.lateAfter.Load()), clock()
	return lateAfter > 0 && now-r.began >= max(lateAfter, r.plan.lateFactor()*o.twinless.at(now))
}

// mayBeTheDelay reports whether a late part may be late because of its owner, and pings the owner if that isn't known.
//
// Most late parts wait for a few slow processes. A race would ask those again, in packets of their own, just when their lines are
// longest. If it won by luck, a sound owner would be bypassed, and the gateways that disagreed about that would send more packets still.
func (r *relay[A]) mayBeTheDelay(o *owner, hadServed int64) bool {
	now := clock()
	if o.leastDelay.at(now) >= leastLatePart {
		return true
	}
	ranAt := time.Duration(o.ranAt.Load())
	hasJustRun := now-ranAt < leastLatePart
	// An old part is reviewed so seldom that the ping of its last review is no longer recent.
	if (hasJustRun || ranAt > r.began) && !r.isAtWork(o, hadServed) {
		return true
	}
	if hasJustRun {
		return false
	}
	o.ping()
	pingedAt := o.pingedAt.Load()
	return pingedAt != nil && now-*pingedAt >= promptPing
}

// isAtWork reports whether some process has answered an owner since the request began.
func (r *relay[A]) isAtWork(o *owner, hadServed int64) bool {
	return o.served.Load() != hadServed || time.Duration(o.lastAnswer.Load()) > r.began
}

// spendRace reports whether the budget allows a late part a race. On busy gateways many parts are a little late, and
// would use it all up. An owner that then stalled would lose no race, and so not be bypassed. So half is kept for parts that are well overdue.
func (r *relay[A]) spendRace() bool {
	if wellOverdue := clock()-r.began >= time.Duration(r.lateAfter.Load())*3/2; wellOverdue {
		return r.races.Spend(savedRaces)
	}
	return r.races.Spend(savedRaces / 2)
}

func (r *relay[A]) isBypassed(o *owner) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return o.reputation.use != inUse
}

func (r *relay[A]) deliver(ctx context.Context, p portion) delivery[A] {
	if p.owner == nil {
		return r.deliverDirectly(ctx, r.plan, p.shards)
	}
	sentParts.Inc()
	return r.deliverByOwner(ctx, p)
}

func (r *relay[A]) deliverDirectly(ctx context.Context, by plan, shards []uint32) delivery[A] {
	answer, verdict := r.direct(ctx, by, shards)
	return delivery[A]{[]A{answer}, verdict}
}

// reply is what came of a call to an owner.
type reply[A response] struct {
	answer A
	err    error
}

func (p portion) isAnsweredBy(answer response) bool {
	return len(answer.GetAnswered()) == len(p.shards)
}

func (r *relay[A]) call(ctx context.Context, p portion) reply[A] {
	answer, err := r.askOwner(ctx, p.owner, p.shards)
	if len(answer.GetAnswered()) > 0 {
		p.owner.serve()
	}
	return reply[A]{answer, err}
}

func (r *relay[A]) deliverByOwner(ctx context.Context, p portion) delivery[A] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hadServed := p.owner.served.Load()
	replies := make(chan reply[A], 1)
	go func() { replies <- r.call(ctx, p) }()
	review := time.NewTimer(leastLatePart)
	defer review.Stop()
	for {
		select {
		case got := <-replies:
			return r.complete(ctx, p, got)
		case <-review.C:
		}
		if r.seemsLost(p.owner, hadServed) {
			r.judge(p.owner, (*reputation).fail)
		}
		if r.isBypassed(p.owner) || r.isLate(p.owner) && r.mayBeTheDelay(p.owner, hadServed) && r.spendRace() {
			return r.race(ctx, p, replies)
		}
		review.Reset(untilReview(clock()-r.began, time.Duration(r.lateAfter.Load())))
	}
}

// untilReview returns when to look again at a part of some age. That is no later than it becomes late, or its owner is due a ping.
func untilReview(age, lateAfter time.Duration) time.Duration {
	pause := min(age/reviewShare, lastReview)
	for _, due := range []time.Duration{lateAfter, pingAfter} {
		if due > age {
			pause = min(pause, due-age)
		}
	}
	return max(pause, soonestReview)
}

// seemsLost reports whether an owner ignores a ping, or is stuck: it has delivered nothing, and no process has answered it.
// One that only waits for a slow pair isn't. Whoever took its range would wait for that pair too, and ask all the others again.
func (r *relay[A]) seemsLost(o *owner, hadServed int64) bool {
	now := clock()
	if now-max(r.began, o.read().quietSince) >= pingAfter {
		o.ping()
	}
	stuck := now-r.began >= r.lastChance && !r.isAtWork(o, hadServed) && r.anyEnded.Load()
	return stuck || o.judge(terms{patience: r.plan.patience}).ruling != ask
}

// complete asks directly for what an owner's reply lacks.
func (r *relay[A]) complete(ctx context.Context, p portion, got reply[A]) delivery[A] {
	if p.isAnsweredBy(got.answer) {
		r.judge(p.owner, (*reputation).win)
		return delivery[A]{answers: []A{got.answer}}
	}
	if isOwnersFault(got.err) && ctx.Err() == nil {
		r.judge(p.owner, (*reputation).fail)
	}
	answered := roaring.BitmapOf(got.answer.GetAnswered()...)
	rest := slices.DeleteFunc(slices.Clone(p.shards), answered.Contains)
	if got.err == nil {
		r.pingReplicas(rest)
	}
	d := r.deliverDirectly(ctx, r.plan, rest)
	if foundMore := len(d.answers[0].GetAnswered()) > 0; foundMore {
		r.judgeBeaten(p.owner, r.began)
	}
	if got.err == nil {
		d.answers = append(d.answers, got.answer)
	}
	return d
}

// pingReplicas begins to count the silence of processes that an owner has given up, since it has used some of the time for that.
func (r *relay[A]) pingReplicas(shards []uint32) {
	for _, shard := range shards {
		for _, peer := range r.Route(shard).peers() {
			peer.ping()
		}
	}
}

// isOwnersFault is false for an owner that is full, or whose request ran out of time.
func isOwnersFault(err error) bool {
	code := status.Code(err)
	return code != codes.OK && code != codes.ResourceExhausted && code != codes.DeadlineExceeded
}

func (r *relay[A]) race(ctx context.Context, p portion, replies <-chan reply[A]) delivery[A] {
	racedParts.Inc()
	own := make(chan delivery[A], 1)
	// Races are few, and this one has waited long enough. It would also stretch the gap after its batch.
	atOnce := r.plan
	atOnce.isPart, atOnce.mayBatch = false, false
	go func() { own <- r.deliverDirectly(ctx, atOnce, p.shards) }()
	for {
		select {
		case got := <-replies:
			if p.isAnsweredBy(got.answer) {
				return r.complete(ctx, p, got)
			}
		case d := <-own:
			if p.isAnsweredBy(d.answers[0]) {
				r.races.Earn(r.refund)
				r.judgeBeaten(p.owner, r.began)
			}
			return d
		}
	}
}

// beginTrial sends a part to an owner that is bypassed, if a trial is due and the part is cheap to do twice.
func (r *relay[A]) beginTrial(ctx context.Context, p portion) {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := r.plan.work == 0 && p.owner.reputation.beginTrial(clock())
	if !due {
		return
	}
	if onlyStandsAside := p.owner.reputation.use == inUse; onlyStandsAside {
		p.owner.ping() // Its answer says when it is quiet again, and costs the shards nothing.
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), trialTimeout)
		defer cancel()
		end := r.try(ctx, p)
		r.judge(p.owner, func(s *reputation) { s.endTrial(end, clock(), r.maySpareAnother()) })
	}()
}

func (r *relay[A]) try(ctx context.Context, p portion) trialEnd {
	got := r.call(ctx, p)
	switch {
	case len(got.answer.GetAnswered()) == 0:
		return undelivered
	case r.isLate(p.owner), !p.isAnsweredBy(got.answer):
		return deliveredLate
	default:
		return deliveredInTime
	}
}
