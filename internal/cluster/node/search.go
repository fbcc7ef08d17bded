package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// evaluate runs a query's work on the replicas that are ready, in its turn. A
// damaged one is retired, and the work is done again without it.
func evaluate[Resp any](ctx context.Context, n *Node, view *wire.View, shards []uint32, job sched.Job, work func([]*shard.Shard, scan.Run) (*Resp, error)) (resp *Resp, err error) {
	run := scan.Run{Deadline: job.Deadline, MemoryPerShard: disk.Local().Cache.Capacity() / int64(max(1, n.servingReplicas()))}
	if run.Reader, err = n.reader(view.Reader); err != nil {
		return nil, err
	}
	if view.Ranker != nil {
		if run.Ranker, err = n.reader(view.Ranker); err != nil {
			return nil, err
		}
	}
	run.FirstPageReader = run.Reader
	if view.FirstPageReader != nil {
		run.FirstPageReader, err = n.reader(view.FirstPageReader)
		if err != nil {
			return nil, err
		}
	}
	if run.Damaged, err = n.decodeSet(view.Damaged.GetRepos(), view.Damaged.GetHash()); err != nil {
		return nil, err
	}
	if len(view.DamagedSince) > 0 {
		if run.DamagedSince, err = wire.DecodeBitmap(view.DamagedSince); err != nil {
			return nil, err
		}
	}
	replicas, err := n.readyAt(ctx, shards, view)
	if err != nil {
		return nil, err
	}
	replicas = slices.DeleteFunc(replicas, func(r *replica) bool { return r.mayMislead(view.AccessEpoch) })
	for len(replicas) > 0 {
		engines := make([]*shard.Shard, len(replicas))
		for i, r := range replicas {
			engines[i] = r.engine
		}
		turn := sched.Process.Begin(ctx, job)
		run.Yield, run.Rest = turn.Yield, turn.Rest
		if view.Background {
			run.Disk = &disk.Meter{Background: true}
			run.Yield = sparingTheDisk(turn, run.Disk)
		}
		err = panics.Catch(func() (err error) {
			resp, err = work(engines, run)
			return err
		})
		turn.End()
		// The table forgets a snapshot's access once the horizon has passed it, so nothing that was read since can be trusted.
		if err == nil && view.ContentEpoch < replicas[0].feed.table.Horizon() {
			break
		}
		var damage *scan.DamageError
		if !errors.As(err, &damage) {
			return resp, err
		}
		i := slices.IndexFunc(replicas, func(r *replica) bool { return r.number == damage.Shard })
		if i < 0 {
			return nil, err
		}
		replicas[i].life.fail(errors.Join(shard.ErrDamaged, err))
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
	return sched.Job{Owner: view.User, Allowance: cost.Allowance, LowPriority: view.Background || view.LowPriority}
}

// stopTime returns when to stop working on a request: after its budget, unless that is zero, and in time
// to answer before its caller gives up and calls the shards missing. It is zero if there is no such time.
func stopTime(ctx context.Context, budget time.Duration) time.Time {
	if deadline, ok := ctx.Deadline(); ok {
		left := time.Until(deadline)
		left = max(left-fanout.WayBack, left/2) // A hedge arrives late.
		if budget == 0 || left < budget {
			return time.Now().Add(left)
		}
	}
	if budget == 0 {
		return time.Time{}
	}
	return time.Now().Add(budget)
}

// Search implements wire.ShardsServer.
func (n *Node) Search(ctx context.Context, req *wire.SearchRequest) (*wire.Scans, error) {
	began := time.Now()
	job := jobFor(req.View)
	job.Allowance, job.OnLong = allowanceOf(req), func() { mux.StandAside(ctx) }
	job.Deadline = stopTime(ctx, time.Duration(req.BudgetMs)*time.Millisecond)
	scans, err := n.scanAll(ctx, divide(req, int(n.Cores+0.5)), job)
	if err != nil {
		return nil, err
	}
	n.recent.note(req.View)
	resp := &wire.Scans{List: scans}
	for _, scan := range scans {
		resp.Answered = append(resp.Answered, scan.Answered...)
	}
	asked := float64(len(resp.Answered)) / float64(max(1, n.servingReplicas()))
	resp.Load = &wire.Load{
		Cores: n.Cores * asked, HandlerUs: uint64(time.Since(began).Microseconds()), DiskWaitUs: uint64(disk.Wait().Microseconds()),
		HighPriorityWaitUs: uint64(n.probe.Wait().Microseconds()), LowPriorityWaitUs: uint64(sched.Process.LowPriorityWait().Microseconds()),
	}
	return resp, nil
}

// allowanceOf returns the work that a search's scan may do at high priority. A first round and a probe get their small budgets besides
// the usual work in the index. Otherwise one that used its budget would wait behind all long searches for its last few files.
// Planning has no pause and no meter, so its price is taken off first. A very long query then waits for a spare core before it is even parsed.
func allowanceOf(req *wire.SearchRequest) time.Duration {
	if req.FurtherUs > 0 {
		return 0
	}
	planning := cost.Lookups(len(req.View.GetQuery()), 0)
	return max(0, cost.Allowance+time.Duration(req.BudgetUs)*time.Microsecond-planning)
}

// scanAll runs a request's scans side by side.
func (n *Node) scanAll(ctx context.Context, requests []*wire.SearchRequest, job sched.Job) ([]*wire.SearchResponse, error) {
	scans := make([]*wire.SearchResponse, len(requests))
	run := func(ctx context.Context, i int) (err error) {
		req := requests[i]
		scans[i], err = evaluate(ctx, n, req.View, req.Shards, job, func(engines []*shard.Shard, run scan.Run) (*wire.SearchResponse, error) {
			began := time.Now()
			found, err := scan.Search(ctx, engines, req, run)
			n.speed.add(job, found.GetWork(), time.Since(began))
			return found, err
		})
		return err
	}
	if len(requests) == 1 {
		return scans, run(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := range requests {
		group.Go(func() error { return run(ctx, i) })
	}
	return scans, group.Wait()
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

// Fetch implements wire.ShardsServer.
func (n *Node) Fetch(ctx context.Context, req *wire.FetchRequest) (*wire.FetchResponse, error) {
	job := jobFor(req.View)
	if !req.View.Background {
		job.Deadline = stopTime(ctx, 0)
	}
	return evaluate(ctx, n, req.View, wire.ShardsOf(req.Wants), job, func(engines []*shard.Shard, run scan.Run) (*wire.FetchResponse, error) {
		return scan.Fetch(ctx, engines, req, run)
	})
}
