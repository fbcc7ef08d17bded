package relay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// Reports are forwarded every forwardEvery, or perNode for each process of the cluster if
	// that is longer. With 1,000 processes and their 44 feeders, the leader then gets 730 calls a second.
	forwardEvery = 20 * time.Millisecond
	perNode      = 60 * time.Microsecond
	maxForward   = 150 * time.Millisecond
	// forwardBurst lets the reports on a lone push through without pacing.
	forwardBurst = 16
	// forwardTimeout drops reports that fresher ones have overtaken.
	forwardTimeout = 1500 * time.Millisecond
)

// reports holds each process's newest report until it is forwarded.
type reports struct {
	arrived   wait.Signal
	forwarded touch

	mu     sync.Mutex
	latest map[string]*wire.NodeReport
}

func (rs *reports) add(report *wire.NodeReport) {
	rs.mu.Lock()
	rs.latest[report.Node.GetName()] = report
	rs.mu.Unlock()
	rs.arrived.Fire()
}

func (rs *reports) take() []*wire.NodeReport {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	defer clear(rs.latest)
	return slices.Collect(maps.Values(rs.latest))
}

func (r *Relay) forwardReports(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(forwardEvery), forwardBurst)
	for limiter.Wait(ctx) == nil {
		var list []*wire.NodeReport
		if r.reports.arrived.Until(ctx, func() bool {
			list = r.reports.take()
			return len(list) > 0
		}) != nil {
			return
		}
		attempt, cancel := context.WithTimeout(ctx, forwardTimeout)
		// A lost report is made up for by the next, which says all that it did.
		_, err := r.config.Catalog.Report(attempt, &wire.Reports{List: list})
		if err == nil {
			r.reports.forwarded.mark()
		}
		noteFailure(ctx, "report", err)
		cancel()
		if l := r.layout.Load(); l != nil {
			limiter.SetLimit(rate.Every(min(max(forwardEvery, time.Duration(len(l.Nodes))*perNode), maxForward)))
		}
	}
}

// Brief implements wire.BriefingsServer.
func (r *Relay) Brief(stream grpc.BidiStreamingServer[wire.NodeReport, wire.Briefing]) error {
	defer r.demand.open(nil)()
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	go func() {
		for report, err := first, error(nil); err == nil; report, err = stream.Recv() {
			r.reports.add(report)
		}
	}()
	for told := (*layout)(nil); ; {
		changed := r.mapChanged.Next()
		if l := r.layout.Load(); l != told && l != nil {
			told = l
			if briefing := l.Briefing(first.Node.GetName()); briefing != nil {
				err = stream.Send(briefing)
			}
		} else if r.reports.forwarded.recent() {
			err = stream.Send(&wire.Briefing{})
		}
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(signOfLife):
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
