package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

// Requests wait up to catchUpWait for a replica that has just fallen behind, by at most
// closeBehind entries. Any other is left out at once, so that its twin is asked.
const (
	catchUpWait = 200 * time.Millisecond
	closeBehind = 8
)

// ready returns those of these shards' replicas that have applied an epoch.
func (n *Node) ready(ctx context.Context, shards []uint32, epoch uint64) []*replica {
	hosted, replicas := *n.hosted.Load(), make([]*replica, 0, len(shards))
	for _, number := range shards {
		if h := hosted[number]; h != nil {
			if r := h.open.Load(); r != nil && r.reach(ctx, epoch) {
				replicas = append(replicas, r)
			}
		}
	}
	return replicas
}

func (r *replica) reach(ctx context.Context, epoch uint64) bool {
	if r.applied.Load()+closeBehind < epoch {
		return false
	}
	if r.applied.Load() < epoch {
		r.behindSince.CompareAndSwap(nil, new(time.Now()))
		since := r.behindSince.Load()
		if since == nil {
			since = new(time.Now())
		}
		ctx, cancel := fanout.Earlier(ctx)
		defer cancel()
		ctx, cancel = context.WithDeadline(ctx, since.Add(catchUpWait))
		defer cancel()
		if r.moved.Until(ctx, func() bool { return r.applied.Load() >= epoch }) != nil {
			return false
		}
	}
	if r.behindSince.Load() != nil {
		r.behindSince.Store(nil)
	}
	return r.ctx.Err() == nil
}

// readerCache holds long reader lists by their hash.
type readerCache = lru.Cache[string, *roaring.Bitmap]

func newReaderCache() *readerCache {
	cache, _ := lru.New[string, *roaring.Bitmap](256) // At most 200 KB each, for 100,000 lists.
	return cache
}

func (n *Node) reader(c *wire.Caller) (access.Reader, error) {
	if len(c.GetListsHash()) > 0 {
		if lists, ok := n.readers.Get(string(c.ListsHash)); ok {
			return access.Reader{Lists: lists}, nil
		}
		if len(c.Lists) == 0 {
			return access.Reader{}, fanout.ErrUnknownLists
		}
	}
	if len(c.GetLists()) == 0 {
		return access.Reader{Admin: c.GetAdmin()}, nil
	}
	lists, err := wire.DecodeBitmap(c.Lists)
	if err == nil && len(c.ListsHash) > 0 {
		n.readers.Add(string(c.ListsHash), lists)
	}
	return access.Reader{Lists: lists}, err
}

// evaluate runs a query's work on the replicas that are ready, in its turn. A
// damaged one is retired, and the work is done again without it.
func evaluate[Resp any](ctx context.Context, n *Node, view *wire.View, shards []uint32, stop time.Time, work func([]*shard.Shard, scan.Run, *turn) (*Resp, error)) (resp *Resp, err error) {
	var run scan.Run
	if run.Reader, err = n.reader(view.Reader); err != nil {
		return nil, err
	}
	if run.Ranker = run.Reader; view.Ranker != nil {
		if run.Ranker, err = n.reader(view.Ranker); err != nil {
			return nil, err
		}
	}
	replicas := slices.DeleteFunc(n.ready(ctx, shards, view.AccessEpoch), func(r *replica) bool { return r.mayMislead(view.AccessEpoch) })
	turn, err := n.scheduler.begin(ctx, view, stop)
	if err != nil {
		return nil, err
	}
	defer turn.end()
	run.Yield = func(time.Duration) error { return turn.yield() }
	for len(replicas) > 0 {
		engines := make([]*shard.Shard, len(replicas))
		for i, r := range replicas {
			engines[i] = r.engine
		}
		resp, err = work(engines, run, turn)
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

// Search implements wire.ShardsServer.
func (n *Node) Search(ctx context.Context, req *wire.SearchRequest) (*wire.SearchResponse, error) {
	var stop time.Time
	if req.BudgetMs > 0 {
		stop = time.Now().Add(time.Duration(req.BudgetMs) * time.Millisecond)
		// A hedge arrives late, and must still answer before its caller gives up.
		if deadline, ok := ctx.Deadline(); ok && time.Until(deadline)*7/8 < time.Until(stop) {
			stop = time.Now().Add(time.Until(deadline) * 7 / 8)
		}
	}
	return evaluate(ctx, n, req.View, req.Shards, stop, func(engines []*shard.Shard, run scan.Run, t *turn) (*wire.SearchResponse, error) {
		if req.BudgetMs > 0 {
			req.BudgetMs = uint32(max(1, time.Until(stop).Milliseconds()+1))
		}
		req.BudgetUs *= uint64(len(engines))
		resp, err := scan.Search(ctx, engines, req, run)
		if err == nil && req.BudgetUs > 0 {
			resp.Work.BusyUs = uint64(t.busy().Microseconds())
		}
		return resp, err
	})
}

func shardsOf(wants []*wire.Want) []uint32 {
	shards := make([]uint32, len(wants))
	for i, want := range wants {
		shards[i] = want.Shard
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// Fetch implements wire.ShardsServer.
func (n *Node) Fetch(ctx context.Context, req *wire.FetchRequest) (*wire.FetchResponse, error) {
	return evaluate(ctx, n, req.View, shardsOf(req.Wants), time.Time{}, func(engines []*shard.Shard, run scan.Run, _ *turn) (*wire.FetchResponse, error) {
		return scan.Fetch(ctx, engines, req, run)
	})
}

// Lookup implements wire.ShardsServer.
func (n *Node) Lookup(ctx context.Context, req *wire.LookupRequest) (*wire.LookupResponse, error) {
	resp, wants := &wire.LookupResponse{}, map[uint32][]*wire.Want{}
	for _, want := range req.Wants {
		wants[want.Shard] = append(wants[want.Shard], want)
	}
	for _, r := range n.ready(ctx, shardsOf(req.Wants), req.Epoch) {
		found, err := r.engine.Lookup(&wire.LookupRequest{Epoch: req.Epoch, Wants: wants[r.number], Text: req.Text})
		if r.retire(err); err == nil {
			resp.Answered, resp.Found = append(resp.Answered, r.number), append(resp.Found, found...)
		}
	}
	return resp, nil
}

// Digest implements wire.ShardsServer.
func (n *Node) Digest(ctx context.Context, req *wire.DigestRequest) (*wire.DigestResponse, error) {
	resp := &wire.DigestResponse{}
	for _, r := range n.ready(ctx, req.Shards, req.Epoch) {
		digests, err := r.engine.Digest(req)
		if r.retire(err); err == nil {
			resp.Answered, resp.Digests = append(resp.Answered, r.number), append(resp.Digests, digests...)
		}
	}
	return resp, nil
}
