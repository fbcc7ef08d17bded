package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/cluster/relay"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wait"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A report goes out on each change, at most every reportGap after a burst, and at least every reportEvery.
	reportGap   = 25 * time.Millisecond
	reportBurst = 12
	reportEvery = 300 * time.Millisecond
	// shunned is how long a relay that failed is passed over.
	shunned = 5 * time.Second
	// fewRelays can each go to the store.
	fewRelays = 2
	// changePause keeps a process from spinning while no relay is up.
	changePause = 30 * time.Millisecond
)

// relays picks the relay to use: this process's own, or the next that works.
type relays struct {
	list    fanout.RelayList
	addrs   []string
	clients []wire.RelayClient

	mu     sync.Mutex
	home   int
	failed []time.Time
}

func newRelays(pool *rpc.Pool, addrs []string, address string) *relays {
	r := &relays{addrs: addrs, list: fanout.NewRelayList(addrs), failed: make([]time.Time, len(addrs))}
	// Until it is told its shards, any range will do.
	r.home = r.list.For(address, uint32(xxhash.Sum64String(address)), 0)
	r.clients = make([]wire.RelayClient, len(addrs))
	for i, addr := range addrs {
		r.clients[i] = wire.NewRelayClient(pool.Conn(addr))
	}
	return r
}

func (r *relays) pick() (int, wire.RelayClient) {
	r.mu.Lock()
	defer r.mu.Unlock()
	best := r.home
	for i := range r.clients {
		if next := (r.home + i) % len(r.clients); time.Since(r.failed[best]) < shunned && r.failed[next].Before(r.failed[best]) {
			best = next
		}
	}
	return best, r.clients[best]
}

// keeper returns the relay that reads a bundle from the store for all the others.
// Each reading its own ranges would cost a large push hundreds of requests a bundle.
func (r *relays) keeper(ref *wire.BundleRef) string {
	if len(r.addrs) <= fewRelays {
		return ""
	}
	return r.addrs[xxhash.Sum64String(ref.Object)%uint64(len(r.addrs))]
}

func (r *relays) fail(i int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed[i] = time.Now()
}

func (r *relays) settle(address string, a *wire.Assignment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(a.Shards) > 0 {
		r.home = r.list.For(address, a.Shards[0], a.Side)
	}
}

// attend reports progress and hears assignments, through one relay after another.
func (n *Node) attend(ctx context.Context) {
	for ok := true; ok; ok = wait.Sleep(ctx, changePause) {
		i, client := n.relays.pick()
		// However it ends, the cure is another relay.
		_ = rpc.Listen(ctx, relay.Silence, func(ctx context.Context) (grpc.BidiStreamingClient[wire.NodeReport, wire.Assignment], error) {
			stream, err := client.Attend(ctx)
			if err == nil {
				go n.sendReports(ctx, stream.Send)
			}
			return stream, err
		}, func(a *wire.Assignment) error {
			if a.MapEpoch > n.assignment.Load().GetMapEpoch() {
				n.relays.settle(n.Self.Address, a)
				n.assignment.Store(a)
				n.assigned.Fire()
			}
			return nil
		})
		n.relays.fail(i)
	}
}

func (n *Node) sendReports(ctx context.Context, send func(*wire.NodeReport) error) {
	for limiter := rate.NewLimiter(rate.Every(reportGap), reportBurst); limiter.Wait(ctx) == nil; {
		changed := n.progress.Next()
		report := &wire.NodeReport{Node: n.Self}
		for _, h := range *n.hosted.Load() {
			if r := h.open.Load(); r != nil {
				report.Replicas = append(report.Replicas, r.report())
			} else if h.unrestorable.Load() {
				report.Unrestorable = append(report.Unrestorable, h.number)
			}
		}
		if send(report) != nil {
			return
		}
		select {
		case <-changed:
		case <-time.After(reportEvery):
		case <-ctx.Done():
		}
	}
}

func (n *Node) uploads(shard uint32) bool {
	return slices.Contains(n.assignment.Load().GetUploads(), shard)
}
