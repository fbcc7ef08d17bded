package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// avoidFor is how long a relay that failed is passed over.
	avoidFor = 5 * time.Second
	// fewRelays can each go to the store.
	fewRelays = 2
	// changePause keeps a process from spinning while no relay is up.
	changePause = 30 * time.Millisecond
)

var (
	relayChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "spur_shard_relay_failures_total", Help: "Streams of the log or of reports that failed or fell silent, and moved to another relay.",
	})
	changeLog = rate.Sometimes{Interval: avoidFor}
)

type relayClient struct {
	wire.RelayClient
	wire.BriefingsClient
}

// relays picks the relay for the log, slices and reports: the first in order that hasn't failed lately.
type relays struct {
	// self is this process's address. It is its own relay until it is told of others, and when they all fail.
	self string
	// dedicated lists the operator's relays, which take the place of the briefing's feeders.
	dedicated []string
	dial      func(address string) relayClient

	mu     sync.Mutex
	order  []string
	failed map[string]time.Time
	// moved fires when the first in order has changed.
	moved wait.Signal
}

func newRelays(self string, dedicated []string, dial func(string) relayClient) *relays {
	r := &relays{self: self, dedicated: dedicated, dial: dial, failed: map[string]time.Time{}}
	// Until it is told its shards, any range will do.
	r.settle(&wire.Briefing{Assignment: &wire.Assignment{Shards: []uint32{uint32(xxhash.Sum64String(self))}}})
	return r
}

// settle takes the order of relays from a briefing.
func (r *relays) settle(b *wire.Briefing) {
	order, a := slices.Clone(b.Feeders), b.Assignment
	switch {
	case len(r.dedicated) > 0 && len(a.GetShards()) == 0:
		return
	case len(r.dedicated) > 0:
		home := fanout.DedicatedRelay(len(r.dedicated), a.Shards[0], a.ReplicaIndex)
		order = slices.Concat(r.dedicated[home:], r.dedicated[:home])
	case !slices.Contains(order, r.self):
		order = append(order, r.self)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.order) > 0 && r.order[0] != order[0] {
		r.moved.Fire()
	}
	r.order = order
	for address, at := range r.failed {
		if time.Since(at) > avoidFor {
			delete(r.failed, address)
		}
	}
}

// pick returns a relay's address. If all have failed lately, it is the one that did so first.
// A stand-in is to be left after a while. A dedicated relay never is, since no map says when the first is well again.
func (r *relays) pick() (address string, standIn bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	best := r.order[0]
	for _, next := range r.order {
		if time.Since(r.failed[best]) < avoidFor && r.failed[next].Before(r.failed[best]) {
			best = next
		}
	}
	return best, best != r.order[0] && len(r.dedicated) == 0
}

func (r *relays) fail(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed[address] = time.Now()
}

// stream runs listen on a relay, and avoids that relay if listen fails. It ends listen's
// context when another relay is to be preferred, or else failures would leave every process on a relay of its own.
func (r *relays) stream(ctx context.Context, listen func(context.Context, relayClient) error) {
	moved := r.moved.Next()
	address, standIn := r.pick()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var retry <-chan time.Time
	if standIn {
		retry = time.After(jitter(3 * avoidFor))
	}
	go func() {
		defer cancel()
		select {
		case <-moved:
		case <-retry:
		case <-ctx.Done():
		}
	}()
	if err := listen(ctx, r.dial(address)); err != nil && ctx.Err() == nil {
		relayChanges.Inc()
		changeLog.Do(func() {
			slog.Warn("a relay failed or fell silent, so another is tried", "relay", address, "error", err)
		})
		r.fail(address)
		wait.Sleep(ctx, changePause)
	}
}

// loader returns the dedicated relay that reads a bundle from the store for all the others.
// Each reading its own ranges would cost a large push hundreds of requests a bundle.
func (r *relays) loader(ref *wire.BundleRef) string {
	if len(r.dedicated) <= fewRelays {
		return ""
	}
	return r.dedicated[xxhash.Sum64String(ref.Object)%uint64(len(r.dedicated))]
}
