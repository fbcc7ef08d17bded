package node

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/relay"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A report goes out on each change, at most every reportGap after a burst, and at least every reportEvery.
	reportGap   = 25 * time.Millisecond
	reportBurst = 12
	reportEvery = 300 * time.Millisecond
)

var uploadingReplicas = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "spur_shard_uploading_replicas", Help: "Replicas here that upload their shard's checkpoints.",
})

// report reports progress and hears assignments, through one relay after another.
func (n *Node) report(ctx context.Context) {
	for ctx.Err() == nil {
		n.relays.stream(ctx, func(ctx context.Context, client relayClient) error {
			// However it ends, the cure is another relay.
			return rpc.Listen(ctx, relay.Silence, func(ctx context.Context) (grpc.BidiStreamingClient[wire.NodeReport, wire.Briefing], error) {
				stream, err := client.Brief(ctx)
				if err == nil {
					go n.sendReports(ctx, stream.Send)
				}
				return stream, err
			}, n.accept)
		})
	}
}

func (n *Node) accept(b *wire.Briefing) error {
	otherHistory := b.Assignment != nil && b.Assignment.Cluster.History() != n.assignment.Load().GetCluster().History()
	if b.MapEpoch <= n.briefing.Load().GetMapEpoch() && !otherHistory {
		return nil
	}
	n.briefing.Store(b)
	n.relays.settle(b)
	if b.Assignment != nil {
		n.relay.RouteBy(b.Neighbours)
		n.assignment.Store(b.Assignment)
		n.assigned.Fire()
		uploadingReplicas.Set(float64(len(b.Assignment.Uploads)))
	}
	return nil
}

func (n *Node) sendReports(ctx context.Context, send func(*wire.NodeReport) error) {
	for limiter := rate.NewLimiter(rate.Every(reportGap), reportBurst); limiter.Wait(ctx) == nil; {
		changed := n.progress.Next()
		report := &wire.NodeReport{Node: n.Self, Version: release.Version()}
		for _, h := range *n.hosted.Load() {
			report.History = h.feed.history
			if r := h.provedReplica(); r != nil {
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
