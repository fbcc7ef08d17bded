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
	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// A report goes out on each change, once a tick at most, and at least every reportEvery.
const reportEvery = 300 * time.Millisecond

var (
	feedMessages = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_shard_feed_messages_total", Help: "Ticks received, reports sent, and slices asked for because no tick brought them.",
	}, []string{"kind"})
	ticksReceived = feedMessages.WithLabelValues("tick")
	reportsSent   = feedMessages.WithLabelValues("report")
	slicesFetched = feedMessages.WithLabelValues("slice")
)

var uploadingReplicas = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "spur_shard_uploading_replicas", Help: "Replicas here that upload their shard's checkpoints.",
})

// report reports progress and hears assignments, through one feeder after another.
func (n *Node) report(ctx context.Context) {
	var disk diskWatch
	go disk.run(ctx, n.probeDisk)
	for ctx.Err() == nil {
		n.feeders.stream(ctx, func(ctx context.Context, client wire.FeederClient) error {
			// However it ends, the cure is another feeder.
			return rpc.Listen(ctx, feeder.BriefingSilence, func(ctx context.Context) (grpc.BidiStreamingClient[wire.NodeReport, wire.Briefing], error) {
				stream, err := client.Brief(ctx)
				if err == nil {
					go n.sendReports(ctx, func(report *wire.NodeReport) error {
						if disk.isHung.Load() {
							return nil
						}
						return stream.Send(report)
					})
				}
				return stream, err
			}, n.accept)
		})
	}
}

func (n *Node) accept(b *wire.Briefing) error {
	otherHistory := b.Assignment != nil && b.Assignment.Cluster.History() != n.assignment.Load().GetCluster().History()
	signOfLife := b.MapEpoch == 0
	if signOfLife || b.MapEpoch < n.briefing.Load().GetMapEpoch() && !otherHistory {
		return nil
	}
	n.briefing.Store(b)
	n.feeders.settle(b.Feeders)
	n.Catalog.Learn(b.Catalogs)
	if b.Assignment != nil {
		n.assignment.Store(b.Assignment)
		n.assigned.Fire()
		uploadingReplicas.Set(float64(len(b.Assignment.Uploads)))
	}
	return nil
}

func (n *Node) sendReports(ctx context.Context, send func(*wire.NodeReport) error) {
	ticks := rate.NewLimiter(rate.Every(n.tick()), 2*topology.TickBurst)
	for ticks.Wait(ctx) == nil {
		ticks.SetLimit(rate.Every(n.tick()))
		n.awaitSettled(ctx)
		changed := n.progress.Next()
		report := n.emptyReport()
		report.ChargedUs, report.BusyUs = n.speed.read()
		for _, h := range *n.hosted.Load() {
			report.History = h.feed.history
			if h.shortage.hasLasted(lastingShortage) {
				report.WithoutRoom = append(report.WithoutRoom, h.number)
			}
			if r := h.open.Load(); r != nil && r.reports() {
				report.Replicas = append(report.Replicas, r.report())
			} else if h.unrestorable.Load() {
				report.Unrestorable = append(report.Unrestorable, h.number)
			} else if h.unbuilt.Load() {
				report.Unbuilt = append(report.Unbuilt, h.number)
			}
		}
		n.describeDisk(report) // Last, so that it knows of every replica that the report has.
		reportsSent.Inc()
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

func (n *Node) emptyReport() *wire.NodeReport {
	return &wire.NodeReport{Node: n.Self, Version: release.Version(), Format: release.Format, Started: release.Started()}
}

func (n *Node) tick() time.Duration { return topology.Tick(int(n.briefing.Load().GetProcesses())) }

// awaitSettled lets the work that a tick brought end, if it soon does, so that one report tells of all of it.
func (n *Node) awaitSettled(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, n.tick()/4)
	defer cancel()
	_ = n.progress.Until(ctx, func() bool {
		for _, h := range *n.hosted.Load() {
			if r := h.open.Load(); r != nil && !r.settled() {
				return false
			}
		}
		return true
	})
}

func (n *Node) uploads(shard uint32) bool {
	return slices.Contains(n.assignment.Load().GetUploads(), shard)
}
