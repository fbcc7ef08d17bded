package feeder

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// forwardsPerTick keeps a report's wait here to a small part of a tick.
	forwardsPerTick = 4
	// leastForward paces the reports of a small cluster, whose ticks are short.
	leastForward = 20 * time.Millisecond
	// forwardBurst lets the reports on a lone push through without pacing.
	forwardBurst = 16
	// reportSilence is four missed reports, and leaves a process time to move before the leader takes it for down.
	reportSilence = 1200 * time.Millisecond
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

// forwardReports passes reports to the leader. It calls with none too, which is how the leader knows the feeders.
func (r *Feeder) forwardReports(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(leastForward), forwardBurst)
	listed := map[string]time.Time{}
	for limiter.Wait(ctx) == nil {
		arrived := r.reports.arrived.Next()
		attempt, cancel := context.WithTimeout(ctx, forwardTimeout)
		// A lost report is made up for by the next, which says all that it did.
		feeders, err := r.config.Catalog.Report(attempt, &wire.Reports{List: r.reports.take(), Feeder: r.config.Address})
		cancel()
		noteFailure(ctx, "report", err)
		if err == nil {
			r.reports.forwarded.mark()
			r.noteFellows(listed, feeders.Addresses)
		}
		limiter.SetLimit(rate.Every(max(leastForward, r.tick()/forwardsPerTick)))
		select {
		case <-arrived:
		case <-time.After(signOfLife):
		case <-ctx.Done():
		}
	}
}

// noteFellows keeps the feeders that a leader has lately listed, with the times. A new leader
// knows only some at first, and processes shouldn't all move because of that.
func (r *Feeder) noteFellows(listed map[string]time.Time, addresses []string) {
	now := time.Now()
	for _, address := range addresses {
		listed[address] = now
	}
	maps.DeleteFunc(listed, func(_ string, at time.Time) bool { return now.Sub(at) > 2*outOfTouch })
	fellows := slices.Sorted(maps.Keys(listed))
	if known := r.fellows.Load(); known == nil || !slices.Equal(*known, fellows) {
		r.fellows.Store(&fellows)
		r.rebriefed.Fire()
	}
}

// briefing returns what to tell a process, or nil if that isn't known yet.
func (r *Feeder) briefing(name string) *wire.Briefing {
	shape, fellows := r.topology.Load(), r.fellows.Load()
	if shape == nil || fellows == nil {
		return nil
	}
	return shape.Briefing(name, *fellows)
}

// Brief implements wire.FeederServer.
func (r *Feeder) Brief(stream grpc.BidiStreamingServer[wire.NodeReport, wire.Briefing]) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	var heard touch
	heard.mark()
	go func() {
		for report, err := first, error(nil); err == nil; report, err = stream.Recv() {
			heard.mark()
			r.reports.add(report)
		}
	}()
	var told *wire.Briefing
	var spoke time.Time
	for began := time.Now(); r.reports.forwarded.within(outOfTouch) || time.Since(began) < Silence; {
		// The link may be cut in one direction only, which the process can't tell.
		if !heard.within(reportSilence) {
			return rpc.Unavailable("this gateway no longer hears the process")
		}
		changed := r.rebriefed.Next()
		briefing := r.briefing(first.Node.GetName())
		switch {
		case briefing != nil && !proto.Equal(briefing, told):
			told, spoke = briefing, time.Now()
			err = stream.Send(briefing)
		case time.Since(spoke) >= briefingLife:
			spoke = time.Now()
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
	return rpc.Unavailable("this gateway can't pass reports to the catalog's leader")
}
