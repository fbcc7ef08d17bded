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
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// forwardsPerTick keeps a report's wait here to a small part of a tick.
	forwardsPerTick = 4
	// leastForward paces the reports of a small cluster, whose ticks are short.
	leastForward = 20 * time.Millisecond
	// forwardsApart paces those of all feeders together, so that the leader gets no more calls from more gateways.
	forwardsApart = 4 * time.Millisecond
	// forwardBurst lets the reports on a lone push through without pacing.
	forwardBurst = 16
	// reportSilence is four missed reports, and leaves a process time to move before the leader takes it for down.
	reportSilence = 1200 * time.Millisecond
	// showReachEvery is what it adds to the time in which a leader behind a firewall is replaced.
	showReachEvery = 500 * time.Millisecond
	// forwardTimeout drops reports that fresher ones have overtaken.
	forwardTimeout = 1500 * time.Millisecond
)

// reports holds each process's newest report until it is forwarded.
type reports struct {
	arrived   wait.Signal
	forwarded lastTime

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

// forwardReports passes reports to the leader. It calls even if it has none, which is how the leader learns of the feeders.
func (f *Feeder) forwardReports(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(leastForward), forwardBurst)
	listed := map[string]listing{}
	for limiter.Wait(ctx) == nil {
		arrived := f.reports.arrived.Next()
		attempt, cancel := context.WithTimeout(ctx, forwardTimeout)
		// A report that is lost needn't be sent again, since the next one says all that it did.
		latest := &wire.Reports{List: f.reports.take(), Feeder: f.config.Address, Zone: f.config.Zone, Release: wire.OwnRelease()}
		answer, err := f.config.Catalog.Report(attempt, latest)
		cancel()
		noteFailure(ctx, "report", err)
		if err == nil {
			f.reports.forwarded.mark()
			f.noteCatalogs(answer.Catalogs)
			f.noteFeeders(listed, answer)
		}
		limiter.SetLimit(rate.Every(forwardEvery(f.tick(), len(listed))))
		select {
		case <-arrived:
		case <-time.After(signOfLife):
		case <-ctx.Done():
		}
	}
}

// showReach calls every catalog from time to time, until ctx ends.
func (f *Feeder) showReach(ctx context.Context) {
	for wait.Sleep(ctx, showReachEvery) {
		f.config.Catalog.ShowReach(ctx, f.config.Address)
	}
}

// forwardEvery returns the least average time between the calls of one of so many feeders. The leader must still hear that it runs.
func forwardEvery(tick time.Duration, feeders int) time.Duration {
	return min(signOfLife, max(leastForward, tick/forwardsPerTick, time.Duration(feeders)*forwardsApart))
}

// listing is when a leader last named a feeder, and the zone that it gave.
type listing struct {
	at   time.Time
	zone string
}

// noteFeeders updates the list of feeders from the leader's answer. A feeder stays listed for a while after the leader
// last named it, since a new leader knows only some at first, and processes shouldn't all move because of that.
func (f *Feeder) noteFeeders(listed map[string]listing, answer *wire.Feeders) {
	now := time.Now()
	for i, address := range answer.Addresses {
		named := listing{at: now}
		if i < len(answer.Zones) {
			named.zone = answer.Zones[i]
		}
		listed[address] = named
	}
	maps.DeleteFunc(listed, func(_ string, named listing) bool { return now.Sub(named.at) > 2*outOfTouch })
	zones := make(map[string]string, len(listed))
	for address, named := range listed {
		zones[address] = named.zone
	}
	if !f.feeders.Load().Are(zones) {
		feeders := topology.NewGateways(zones)
		f.feeders.Store(feeders)
		f.config.List(feeders.Addresses)
		f.briefingChanged.Fire()
	}
}

func (f *Feeder) noteCatalogs(addresses []string) {
	catalogs := f.config.Catalog.Learn(addresses)
	known := f.catalogs.Swap(&catalogs)
	if known == nil || !slices.Equal(*known, catalogs) {
		f.briefingChanged.Fire()
	}
}

// briefing returns what to tell a process, or nil if that isn't known yet.
func (f *Feeder) briefing(name string) *wire.Briefing {
	layout, feeders := f.topology.Load(), f.feeders.Load()
	if layout == nil || feeders == nil {
		return nil
	}
	briefing := layout.Briefing(name, feeders)
	if briefing != nil {
		briefing.Catalogs = *f.catalogs.Load()
	}
	return briefing
}

// Brief implements wire.FeederServer. It takes a process's reports, and sends its briefing whenever that changes.
// It fails once reports don't get through, so that the process moves to another feeder.
func (f *Feeder) Brief(stream grpc.BidiStreamingServer[wire.NodeReport, wire.Briefing]) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	var heard lastTime
	heard.mark()
	go func() {
		reached := f.watchReach(stream.Context(), first.Node)
		first.Unreached = !reached.Load()
		f.reports.add(first)
		for {
			report, err := stream.Recv()
			if err != nil {
				return
			}
			heard.mark()
			report.Unreached = !reached.Load()
			f.reports.add(report)
		}
	}()
	var told *wire.Briefing
	var spoke time.Time
	began := time.Now()
	changed := f.briefingChanged.Next()
	news := f.briefing(first.Node.GetName()) // It is nil once it has been dealt with.
	for f.reports.forwarded.within(outOfTouch) || time.Since(began) < Silence {
		// The link may be cut in one direction only, which the process can't tell.
		if !heard.within(reportSilence) {
			return rpc.Unavailable("this gateway no longer hears the process")
		}
		switch {
		case news != nil && !proto.Equal(news, told):
			told, spoke = news, time.Now()
			err = stream.Send(news)
		case time.Since(spoke) >= briefingLife:
			spoke = time.Now()
			err = stream.Send(&wire.Briefing{})
		}
		if err != nil {
			return err
		}
		select {
		case <-changed:
			changed = f.briefingChanged.Next()
			news = f.briefing(first.Node.GetName())
		case <-time.After(signOfLife):
			news = nil
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
	return rpc.Unavailable("this gateway can't pass reports to the catalog's leader")
}
