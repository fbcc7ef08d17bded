package node

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// avoidFor is how long a feeder that failed is passed over.
	avoidFor = 5 * time.Second
	// detourFor is how long a process stays away from a feeder that can't reach the store. A change of feeder
	// has bundles read twice, so a slice that no feeder can read must not cause more of them.
	detourFor = time.Minute
	// changePause keeps a process from spinning while no feeder is up.
	changePause = 30 * time.Millisecond
	// discoverEvery spaces the questions to the leader while no known feeder works.
	discoverEvery = 500 * time.Millisecond
	// lookAhead is how many feeders are pinged when one fails. So many in a row are hardly ever all of one zone.
	lookAhead = 12
)

var (
	feederChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "spur_shard_feeder_failures_total", Help: "Streams of the log or of reports that failed or fell silent, and moved to another gateway.",
	})
	changeLog = rate.Sometimes{Interval: avoidFor}
)

// feeders picks the gateway for the log, slices and reports: the first in order that hasn't failed lately.
//
// A feeder whose line for the store moves reads only for the processes that it feeds. So one whose own feeder
// can't reach the store takes a detour: for a time, a feeder that has shown that it can comes first.
type feeders struct {
	dial func(address string) wire.FeederClient

	mu     sync.Mutex
	order  []string
	failed map[string]time.Time
	// detour comes first in order until detourEnds.
	detour     string
	detourEnds time.Time
	// changed fires when the pick may have.
	changed wait.Signal

	// looking is held by passOverSilent.
	looking sync.Mutex
}

func newFeeders(dial func(string) wire.FeederClient) *feeders {
	return &feeders{dial: dial, failed: map[string]time.Time{}}
}

// settle takes the order of a briefing.
func (f *feeders) settle(order []string) {
	defer f.changed.Fire()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.order = order
	maps.DeleteFunc(f.failed, func(_ string, at time.Time) bool { return time.Since(at) > avoidFor })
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
		known := f.preferred()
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
	return !slices.ContainsFunc(f.order, func(address string) bool { return time.Since(f.failed[address]) >= avoidFor })
}

// preferred returns the feeders in order, with those that have failed lately at the end, the latest last.
func (f *feeders) preferred() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	forgiven := time.Now().Add(-avoidFor)
	lastFailure := func(address string) time.Time {
		if at := f.failed[address]; at.After(forgiven) {
			return at
		}
		return forgiven
	}
	order := slices.Clone(f.order)
	if i := slices.Index(order, f.detour); i >= 0 && time.Now().Before(f.detourEnds) {
		order = slices.Insert(slices.Delete(order, i, i+1), 0, f.detour)
	}
	slices.SortStableFunc(order, func(a, b string) int { return lastFailure(a).Compare(lastFailure(b)) })
	return order
}

// pick returns the feeder for so many attempts after the first, or "" if none is known.
func (f *feeders) pick(attempt int) string {
	order := f.preferred()
	if len(order) == 0 {
		return ""
	}
	return order[attempt%len(order)]
}

// readSlice asks the feeder of an attempt, and returns how much of the timeout is left. While feeders are busy with
// the store it asks the first, with a new timeout each time, since one read there serves all of that feeder's processes.
// If the first fails just after another was busy, the fault isn't the store's, and the process takes a detour.
func (f *feeders) readSlice(ctx context.Context, req *wire.SliceRequest, attempt int, timeout time.Duration) (*wire.SliceResponse, time.Duration, error) {
	var lastBusy string
	for address := f.pick(attempt); ; address = f.pick(0) {
		deadline := time.Now().Add(timeout)
		call, cancel := context.WithDeadline(ctx, deadline)
		resp, err := f.dial(address).ReadSlice(call, req)
		cancel()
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

func (f *feeders) takeDetour(address string) {
	defer f.changed.Fire()
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Now().Before(f.detourEnds) {
		return
	}
	f.detour, f.detourEnds = address, time.Now().Add(detourFor)
	feederChanges.Inc()
	slog.Warn("a gateway can't read from the object store while another can, so that one is used", "gateway", address)
}

func (f *feeders) fail(address string) {
	defer f.changed.Fire()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failed[address] = time.Now()
}

// stream runs listen on a feeder, and avoids that feeder if listen fails. It ends listen's context
// when another is to be preferred, so that all of a process's streams use one, and return to its own in time.
func (f *feeders) stream(ctx context.Context, listen func(context.Context, wire.FeederClient) error) {
	if f.changed.Until(ctx, func() bool { return f.pick(0) != "" }) != nil {
		return
	}
	address := f.pick(0)
	preferred, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		f.awaitBetter(preferred, address)
	}()
	if err := listen(preferred, f.dial(address)); err != nil && preferred.Err() == nil {
		feederChanges.Inc()
		changeLog.Do(func() {
			slog.Warn("a gateway failed or fell silent, so another is tried", "gateway", address, "error", err)
		})
		f.fail(address)
		go f.passOverSilent(ctx, address)
		wait.Sleep(ctx, changePause)
	}
}

// passOverSilent pings the next feeders at once, so that those of a lost zone cost one wait between them.
// If all are silent the fault may be this process's own, and none is blamed.
func (f *feeders) passOverSilent(ctx context.Context, failed string) {
	if !f.looking.TryLock() {
		return
	}
	defer f.looking.Unlock()
	next := slices.DeleteFunc(f.preferred(), func(address string) bool { return address == failed })
	next = next[:min(lookAhead, len(next))]
	silent := make([]bool, len(next))
	var pings sync.WaitGroup
	for i, address := range next {
		pings.Go(func() { silent[i] = f.isSilent(ctx, address) })
	}
	pings.Wait()
	if !slices.Contains(silent, false) {
		return
	}
	for i, address := range next {
		if silent[i] {
			f.fail(address)
		}
	}
}

// isSilent reports whether a ping times out. Any other failure counts as an answer, even that of a dial which has timed out before.
func (f *feeders) isSilent(ctx context.Context, address string) bool {
	call, cancel := context.WithTimeout(ctx, feeder.Silence)
	defer cancel()
	_, err := f.dial(address).Ping(call, &wire.Empty{})
	return status.Code(err) == codes.DeadlineExceeded && ctx.Err() == nil
}

// awaitBetter returns when ctx ends, or another feeder is to be preferred and isn't silent.
// A feeder that can't pass reports on may still have the log, which a process must not give up for none.
func (f *feeders) awaitBetter(ctx context.Context, address string) {
	for ctx.Err() == nil {
		changed := f.changed.Next()
		if better := f.pick(0); better != address {
			if !f.isSilent(ctx, better) {
				return
			}
			f.fail(better)
		}
		select {
		case <-changed:
		case <-time.After(jitter(3 * avoidFor)):
			// All streams return at once, since only the log's would notice in time that the feeder is still silent.
			f.changed.Fire()
		case <-ctx.Done():
		}
	}
}
