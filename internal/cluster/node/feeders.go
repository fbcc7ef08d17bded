package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// returnEvery is about how often a process that is away from its own feeder tries to return.
	returnEvery = 15 * time.Second
	// detourFor is how long a process stays away from a feeder that can't reach the store. A change of feeder
	// has bundles read twice, so a slice that no feeder can read must not cause more of them.
	detourFor = time.Minute
	// changePause keeps a process from spinning while no feeder is up.
	changePause = 30 * time.Millisecond
	// discoverEvery spaces the questions to the leader while no known feeder works.
	discoverEvery = 500 * time.Millisecond
	// mostPinged is how many other gateways one search for a feeder pings. So many in a row are hardly ever all of one zone.
	mostPinged = 12
	// pingGap is how long a ping may go unanswered before the next gateway is pinged too. All are pinged well within feeder.Silence.
	pingGap = 40 * time.Millisecond
	// After strandedAfter searches in a row have found no fit feeder, the process asks the leader for others. Those searches outlast an election.
	strandedAfter = 3
	// missLife is how long a search that found no fit feeder counts. A process that still has none searches again sooner.
	missLife = 5 * time.Second
)

var (
	feederChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "spur_shard_feeder_failures_total", Help: "Streams of the log or of reports that failed or fell silent, and moved to another gateway.",
	})
	changeLog = rate.Sometimes{Interval: missLife}
)

// fitness is how much a gateway can do for a process, by its answer to a ping.
type fitness int32

const (
	silent fitness = iota
	outOfTouch
	// hasLog can feed the log, but can't pass reports to the leader.
	hasLog
	fit
)

var errUnfit = errors.New("the gateway is out of touch with the catalogs")

// feeders chooses the one gateway that gives a process the log and slices, and takes its reports.
//
// A process leaves its feeder when a stream fails, and only for a gateway that has just answered a ping and is fit, or at
// least fitter. So during an election, when no gateway reaches a leader, no process moves. From time to time, and
// whenever a briefing names another feeder, the process returns to the first gateway in the briefing's order that is fit.
// If none has been fit for longer than an election, it waits at its own. A zone's gateways don't lose the others at the same
// instant, so all of its processes would otherwise wait at the last that did, and catch up through that one alone.
//
// A feeder whose line for the store moves reads only for the processes that it feeds. So a process whose own feeder
// can't reach the store takes a detour: for a time, a feeder that has shown that it can comes first in the order.
type feeders struct {
	dial func(address string) wire.FeederClient
	// changed fires when current or misses has changed, and firstChanged when another gateway has come first in the order.
	changed, firstChanged wait.Signal
	// leaving is held by leave.
	leaving sync.Mutex

	mu    sync.Mutex
	order []string
	// current is empty until a gateway is known.
	current string
	// detour comes first in order until detourEnds.
	detour     string
	detourEnds time.Time
	// misses counts the last searches that found no fit feeder. The latest ended at missedAt.
	misses   int
	missedAt time.Time
	// trusting ends when the process leaves a feeder that has failed.
	trusting context.Context
	distrust context.CancelFunc
}

func newFeeders(dial func(string) wire.FeederClient) *feeders {
	f := &feeders{dial: dial}
	f.trusting, f.distrust = context.WithCancel(context.Background())
	return f
}

// settle takes the order of a briefing.
func (f *feeders) settle(order []string) {
	if len(order) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current == "" {
		f.current = order[0]
		f.changed.Fire()
	} else if order[0] != f.order[0] {
		f.firstChanged.Fire()
	}
	f.order = order
}

// discover asks the leader for the gateways whenever no known one works, until ctx ends.
// Until the leader has answered once, the question carries started, which voids the reports of this process's last life.
func (f *feeders) discover(ctx context.Context, started *wire.NodeReport, ask func(context.Context, *wire.Reports) (*wire.Feeders, error)) {
	started.Unreached = true // No gateway has called this life yet.
	question := &wire.Reports{List: []*wire.NodeReport{started}}
	pauses := wait.Doubling(changePause, discoverEvery)
	for ctx.Err() == nil {
		if f.changed.Until(ctx, f.noneWorks) != nil {
			return
		}
		listed, err := ask(ctx, question) // After a failure it asks again.
		if err == nil {
			question = &wire.Reports{}
		}
		f.forgetMisses() // While there is no leader, thousands of processes must not keep asking for it.
		known := f.inTurn()
		unknown := slices.DeleteFunc(listed.GetAddresses(), func(address string) bool { return slices.Contains(known, address) })
		if len(unknown) > 0 {
			rand.Shuffle(len(unknown), func(i, j int) { unknown[i], unknown[j] = unknown[j], unknown[i] })
			f.settle(append(unknown, known...))
		}
		wait.Sleep(ctx, pauses.NextBackOff())
	}
}

func (f *feeders) noneWorks() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.current == "" || f.recentMisses() >= strandedAfter
}

// recentMisses needs mu.
func (f *feeders) recentMisses() int {
	if time.Since(f.missedAt) > missLife {
		return 0
	}
	return f.misses
}

// split returns the gateways that the order has before and after the current feeder. If the order lacks it, all are before.
func (f *feeders) split() (before []string, current string, after []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	order := slices.Clone(f.order)
	if i := slices.Index(order, f.detour); i >= 0 && time.Now().Before(f.detourEnds) {
		order = slices.Insert(slices.Delete(order, i, i+1), 0, f.detour)
	}
	i := slices.Index(order, f.current)
	if i < 0 {
		return order, f.current, nil
	}
	return order[:i], f.current, order[i+1:]
}

// inTurn returns the current feeder, and then the others in order from there on. It is empty if none is known.
func (f *feeders) inTurn() []string {
	before, current, after := f.split()
	if current == "" {
		return nil
	}
	return slices.Concat([]string{current}, after, before)
}

// pick returns the feeder for so many attempts after the first, or "" if none is known.
func (f *feeders) pick(attempt int) string {
	order := f.inTurn()
	if len(order) == 0 {
		return ""
	}
	return order[attempt%len(order)]
}

// readSlice asks the feeder of an attempt, and returns how much of the timeout is left. While feeders are busy with
// the store it asks the first, with a new timeout each time, since one read there serves all of that feeder's processes.
// If the first fails just after another was busy, the fault isn't the store's, and the process takes a detour.
//
// When the process leaves a feeder that has failed, the read goes on at its new one. It would otherwise wait out its
// timeout, and then try the next gateway, which may be behind the same cut link.
func (f *feeders) readSlice(ctx context.Context, req *wire.SliceRequest, attempt int, timeout time.Duration) (*wire.SliceResponse, time.Duration, error) {
	var lastBusy string
	for ; ; attempt = 0 {
		trusting := f.trust() // Before the pick, so that no move falls between the two.
		address, deadline := f.pick(attempt), time.Now().Add(timeout)
		call, cancel := context.WithDeadline(ctx, deadline)
		stop := context.AfterFunc(trusting, cancel)
		resp, err := f.dial(address).ReadSlice(call, req)
		hasMoved := !stop()
		cancel()
		if err != nil && hasMoved && ctx.Err() == nil {
			continue
		}
		if resp.GetBusy() {
			lastBusy = address
			continue
		}
		if err != nil && ctx.Err() == nil && lastBusy != "" && lastBusy != address {
			f.takeDetour(lastBusy)
		}
		return resp, time.Until(deadline), err
	}
}

func (f *feeders) trust() context.Context {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.trusting
}

// redirectReads has the reads that are under way begin again, at the current feeder.
func (f *feeders) redirectReads() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.distrust()
	f.trusting, f.distrust = context.WithCancel(context.Background())
}

func (f *feeders) takeDetour(address string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Now().Before(f.detourEnds) {
		return
	}
	f.current, f.detour, f.detourEnds = address, address, time.Now().Add(detourFor)
	f.changed.Fire()
	feederChanges.Inc()
	slog.Warn("a gateway can't read from the object store while another can, so that one is used", "gateway", address)
}

// stream runs listen on the current feeder, and looks for another if listen fails.
// It ends listen's context when the process moves, so that all of a process's streams use one feeder.
func (f *feeders) stream(ctx context.Context, listen func(context.Context, wire.FeederClient) error) {
	if f.changed.Until(ctx, func() bool { return f.pick(0) != "" }) != nil {
		return
	}
	address := f.pick(0)
	staying, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_ = f.changed.Until(staying, func() bool { return f.pick(0) != address })
	}()
	if err := listen(staying, f.dial(address)); err != nil && staying.Err() == nil {
		f.leave(staying, address, err)
		wait.Sleep(ctx, changePause)
	}
}

// leave moves from a feeder whose stream has failed to the next that is fit. If none is, it moves only to one that is fitter.
func (f *feeders) leave(ctx context.Context, failed string, cause error) {
	if !f.leaving.TryLock() {
		return // Another stream is looking.
	}
	defer f.leaving.Unlock()
	next, found := f.fittest(ctx, f.candidatesAfter(failed))
	if ctx.Err() != nil {
		return
	}
	if found == fit {
		f.forgetMisses()
	} else {
		f.noteMiss()
	}
	if f.move(failed, next) {
		f.redirectReads()
		feederChanges.Inc()
		changeLog.Do(func() {
			slog.Warn("a gateway failed or fell silent, so another is used", "gateway", failed, "error", cause, "next", next)
		})
	}
}

// candidatesAfter lists the gateways to ping when one has failed. The last is where the process waits if none is fitter.
func (f *feeders) candidatesAfter(failed string) []string {
	f.mu.Lock()
	misses := f.recentMisses()
	f.mu.Unlock()
	last := []string{failed}
	if before, _, _ := f.split(); len(before) > 0 && before[0] != failed && misses+1 >= strandedAfter {
		last = append(last, before[0])
	}
	others := slices.DeleteFunc(f.inTurn(), func(address string) bool { return slices.Contains(last, address) })
	// Each search that misses goes on where the last one ended.
	tried := misses * mostPinged % max(1, len(others))
	return append(slices.Concat(others[tried:], others[:tried])[:min(mostPinged, len(others))], last...)
}

func (f *feeders) noteMiss() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.misses, f.missedAt = f.recentMisses()+1, time.Now()
	f.changed.Fire()
}

func (f *feeders) forgetMisses() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.misses = 0
}

// keepReturning brings the process back to the first fit gateway in its order, until ctx ends.
func (f *feeders) keepReturning(ctx context.Context) {
	for ctx.Err() == nil {
		firstChanged := f.firstChanged.Next()
		if before, current, _ := f.split(); len(before) > 0 {
			if better, found := f.fittest(ctx, before[:min(mostPinged, len(before))]); found == fit {
				f.move(current, better)
			}
		}
		select {
		case <-firstChanged:
		case <-time.After(jitter(returnEvery)):
		case <-ctx.Done():
		}
	}
}

// move changes the feeder, unless the process has moved meanwhile. It reports whether it did.
func (f *feeders) move(from, to string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current != from || from == to {
		return false
	}
	f.current = to
	f.changed.Fire()
	return true
}

// fittest pings some gateways in order, each once the last has failed or is slow, and returns the first that is fit.
// If none is, it returns the fittest, and among equals the last.
func (f *feeders) fittest(ctx context.Context, candidates []string) (string, fitness) {
	answers := make([]atomic.Int32, len(candidates))
	policy := hedge.Policy{Peers: len(candidates), Favourite: new(atomic.Int32), Once: true, Delay: pingGap, Limit: feeder.Silence}
	first, err := hedge.Call(ctx, policy, func(ctx context.Context, i int) (string, error) {
		found := f.ping(ctx, candidates[i])
		answers[i].Store(int32(found))
		if found != fit {
			return "", errUnfit
		}
		return candidates[i], nil
	})
	if err == nil {
		return first, fit
	}
	best := 0
	for i := range answers {
		if answers[i].Load() >= answers[best].Load() {
			best = i
		}
	}
	return candidates[best], fitness(answers[best].Load())
}

func (f *feeders) ping(ctx context.Context, address string) fitness {
	pong, err := f.dial(address).Ping(ctx, &wire.Empty{})
	switch {
	case err != nil:
		return silent
	case pong.LacksLog:
		return outOfTouch
	case pong.LacksLeader:
		return hasLog
	}
	return fit
}
