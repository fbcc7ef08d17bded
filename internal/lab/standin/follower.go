package standin

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// These are as in a real shard process.
const (
	reportEvery = 300 * time.Millisecond
	avoidFor    = 5 * time.Second
	changePause = 30 * time.Millisecond
)

var errBriefed = errors.New("a briefing names another feeder, or other shards")

// follower puts on a gateway the load that feeding a shard process does. It takes the log with its slices,
// and answers each tick with a report that all of it is applied.
type follower struct {
	*process
	self *wire.Node
	pool *rpc.Pool
	// feeders is in order of preference, and failed says when each last failed.
	feeders []string
	failed  map[string]time.Time
}

func (f *follower) run(ctx context.Context) {
	f.failed = map[string]time.Time{}
	for wait.Sleep(ctx, changePause) {
		address := f.preferred()
		if err := f.follow(ctx, address); !errors.Is(err, errBriefed) {
			f.failed[address] = time.Now()
		}
	}
}

func (f *follower) preferred() string {
	first := slices.IndexFunc(f.feeders, func(address string) bool { return time.Since(f.failed[address]) > avoidFor })
	return f.feeders[max(0, first)]
}

// follow keeps both streams to one feeder, until either ends.
func (f *follower) follow(ctx context.Context, address string) error {
	client := wire.NewFeederClient(f.pool.Conn(address))
	shards := f.assignment.Load().GetShards()
	streams, ctx := errgroup.WithContext(ctx)
	if len(shards) > 0 {
		streams.Go(func() error { return f.takeTicks(ctx, client, shards) })
	}
	open := func(ctx context.Context) (grpc.BidiStreamingClient[wire.NodeReport, wire.Briefing], error) {
		stream, err := client.Brief(ctx)
		if err == nil {
			go f.report(ctx, stream.Send)
		}
		return stream, err
	}
	streams.Go(func() error {
		return rpc.Listen(ctx, feeder.BriefingSilence, open, func(b *wire.Briefing) error {
			if b.Assignment == nil {
				return nil
			}
			f.feeders = b.Feeders
			f.assignment.Store(b.Assignment)
			if f.preferred() != address || !slices.Equal(shards, b.Assignment.Shards) {
				return errBriefed
			}
			return nil
		})
	})
	return streams.Wait()
}

func (f *follower) takeTicks(ctx context.Context, client wire.FeederClient, shards []uint32) error {
	open := func(ctx context.Context) (grpc.ServerStreamingClient[wire.Tick], error) {
		return client.Follow(ctx, &wire.FollowRequest{After: f.applied.epoch.Load(), Shards: shards})
	}
	return rpc.Listen(ctx, feeder.Silence, open, func(tick *wire.Tick) error {
		if len(tick.Updates) == 0 {
			return nil
		}
		if f.machine != nil && len(tick.Updates) >= farBehind {
			return f.catchUp(ctx, client, tick, shards)
		}
		if f.machine != nil {
			done, _ := f.machine.Book(2*PacketCost + time.Duration(len(tick.Slices))*sliceWork)
			sleepUntil(done)
		}
		f.applied.advance(tick.Updates[len(tick.Updates)-1].Epoch)
		return nil
	})
}

func (f *follower) report(ctx context.Context, send func(*wire.NodeReport) error) {
	for ctx.Err() == nil {
		ticked := f.applied.moved.Next()
		assignment, epoch := f.assignment.Load(), f.applied.epoch.Load()
		report := &wire.NodeReport{Node: f.self, History: assignment.GetCluster().History()}
		for _, shard := range assignment.GetShards() {
			report.Replicas = append(report.Replicas, &wire.ReplicaReport{Shard: shard, Received: epoch, Applied: epoch})
		}
		if send(report) != nil {
			return
		}
		select {
		case <-ticked:
		case <-time.After(reportEvery):
		case <-ctx.Done():
		}
	}
}
