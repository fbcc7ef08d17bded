package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

// evaluate runs a query's work on the replicas that are ready, in its turn. A
// damaged one is retired, and the work is done again without it.
func evaluate[Resp any](ctx context.Context, n *Node, view *wire.View, shards []uint32, job sched.Job, work func([]*shard.Shard, scan.Run) (*Resp, error)) (resp *Resp, err error) {
	run := scan.Run{Deadline: job.Deadline, FromDisk: disk.Local().Cache.Outgrown()}
	if run.Reader, err = n.reader(view.Reader); err != nil {
		return nil, err
	}
	if view.Ranker != nil {
		if run.Ranker, err = n.reader(view.Ranker); err != nil {
			return nil, err
		}
	}
	if run.Damaged, err = n.decodeSet(view.Damaged.GetRepos(), view.Damaged.GetHash()); err != nil {
		return nil, err
	}
	replicas := slices.DeleteFunc(n.ready(ctx, shards, view.History, view.AccessEpoch), func(r *replica) bool { return r.mayMislead(view.AccessEpoch) })
	for len(replicas) > 0 {
		engines := make([]*shard.Shard, len(replicas))
		for i, r := range replicas {
			engines[i] = r.engine
		}
		turn := sched.Process.Begin(ctx, job)
		run.Yield = turn.Yield
		if view.Background {
			run.Disk = &disk.Meter{Background: true}
			run.Yield = sparingTheDisk(turn, run.Disk)
		}
		resp, err = work(engines, run)
		turn.End()
		var damage *scan.DamageError
		if !errors.As(err, &damage) {
			return resp, err
		}
		i := slices.IndexFunc(replicas, func(r *replica) bool { return r.number == damage.Shard })
		if i < 0 {
			return nil, err
		}
		replicas[i].fail(errors.Join(shard.ErrDamaged, err))
		replicas = slices.Delete(replicas, i, i+1)
	}
	return new(Resp), nil
}

// sparingTheDisk is a turn's Yield for background work, which rests after its reads while searches need the disk.
func sparingTheDisk(turn *sched.Turn, meter *disk.Meter) func(time.Duration) error {
	var counted uint64
	return func(worked time.Duration) error {
		if delay := disk.BackgroundDelay(meter.Slow - counted); delay > 0 {
			turn.Rest(delay)
		}
		counted = meter.Slow
		return turn.Yield(worked)
	}
}

// jobFor describes a view's work to the scheduler.
func jobFor(view *wire.View) sched.Job {
	if view.Background {
		return sched.Job{Owner: view.User, Low: true}
	}
	return sched.Job{Owner: view.User, Free: cost.Allowance}
}

// timeToAnswer returns when to stop, so as to answer before ctx's caller gives up and calls the shards missing.
func timeToAnswer(ctx context.Context) time.Time {
	deadline, ok := ctx.Deadline()
	if !ok {
		return time.Time{}
	}
	return time.Now().Add(time.Until(deadline) * 7 / 8)
}

// Search implements wire.ShardsServer.
func (n *Node) Search(ctx context.Context, req *wire.SearchRequest) (*wire.SearchResponse, error) {
	began, queued := time.Now(), sched.Queued()
	job := jobFor(req.View)
	if req.FurtherUs > 0 {
		job.Free = 0
	}
	if req.BudgetMs > 0 {
		job.Deadline = began.Add(time.Duration(req.BudgetMs) * time.Millisecond)
		if latest := timeToAnswer(ctx); !latest.IsZero() && latest.Before(job.Deadline) {
			job.Deadline = latest // A hedge arrives late.
		}
	}
	resp, err := n.scanAll(ctx, req, job)
	if err != nil || len(resp.Answered) == 0 {
		return resp, err
	}
	resp.Load = &wire.Load{
		Processes: 1, Queued: queued, Cores: n.Cores * float64(len(resp.Answered)) / float64(max(1, len(*n.hosted.Load()))),
		SlowestProcess: n.Self.GetName(), SlowestUs: uint64(time.Since(began).Microseconds()),
	}
	return resp, nil
}

// scanAll runs a request's scans side by side.
func (n *Node) scanAll(ctx context.Context, req *wire.SearchRequest, job sched.Job) (*wire.SearchResponse, error) {
	scans := divide(req, int(n.Cores+0.5))
	if len(scans) == 1 {
		return n.scan(ctx, scans[0], job)
	}
	parts := make([]*wire.SearchResponse, len(scans))
	group, ctx := errgroup.WithContext(ctx)
	for i, part := range scans {
		group.Go(func() (err error) {
			parts[i], err = n.scan(ctx, part, job)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return fanout.Merge(req, parts), nil
}

// divide returns a scan for each key that shards begin after. A search that is past its allowance is spread over the cores too.
func divide(req *wire.SearchRequest, cores int) (scans []*wire.SearchRequest) {
	byKey := map[string][]uint32{}
	for _, shard := range req.Shards {
		key, resumed := req.Resume[shard]
		if !resumed {
			key = req.After
		}
		byKey[string(key)] = append(byKey[string(key)], shard)
	}
	size := len(req.Shards)
	if req.FurtherUs > 0 && cores > 1 {
		size = (size + cores - 1) / cores
	}
	for key, all := range byKey {
		for shards := range slices.Chunk(all, size) {
			part := fanout.Narrow(req, shards)
			part.After, part.BudgetMs = []byte(key), 0 // The job has the deadline.
			if req.FurtherUs > 0 {
				part.BudgetUs = req.FurtherUs * uint64(len(shards))
			}
			scans = append(scans, part)
		}
	}
	return scans
}

func (n *Node) scan(ctx context.Context, req *wire.SearchRequest, job sched.Job) (*wire.SearchResponse, error) {
	resp, err := evaluate(ctx, n, req.View, req.Shards, job, func(engines []*shard.Shard, run scan.Run) (*wire.SearchResponse, error) {
		return scan.Search(ctx, engines, req, run)
	})
	// A page takes all the other shards' hits, and resumes these alone. An export keeps its shards in step.
	if err == nil && resp.OutOfBudget && !req.Unranked {
		resp.Stopped = make(map[uint32][]byte, len(resp.Answered))
		for _, shard := range resp.Answered {
			resp.Stopped[shard] = resp.Covered
		}
		resp.Covered = nil
	}
	return resp, err
}

// Fetch implements wire.ShardsServer.
func (n *Node) Fetch(ctx context.Context, req *wire.FetchRequest) (*wire.FetchResponse, error) {
	job := jobFor(req.View)
	if !req.View.Background {
		job.Deadline = timeToAnswer(ctx)
	}
	return evaluate(ctx, n, req.View, shardsOf(req.Wants), job, func(engines []*shard.Shard, run scan.Run) (*wire.FetchResponse, error) {
		return scan.Fetch(ctx, engines, req, run)
	})
}
