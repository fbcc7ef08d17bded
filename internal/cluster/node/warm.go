package node

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// A replica that was just restored or cut has nothing in its cache, and every search would wait for its disk. So while another replica
// serves its range, it stays cold: it neither reports nor answers. It catches up, and then runs searches that the other's process has lately had.
//
// Queries are private. A process keeps only their text, only in memory, and gives it only to the cluster's other shard processes. They are run
// for an anonymous caller, behind all other work, and charged to no user. Their answers are thrown away. So no one's rights are borrowed, and
// neither a query nor private code can change what any caller is told.

const (
	// keptQueries is about a minute of a replica's peak, in which its cache turns over.
	keptQueries = 8000
	// longestKeptQuery is above nearly all that people type, and bounds their memory to 2 MB.
	longestKeptQuery = 256
	// A replica runs queriesPerMiB for each whole MiB of its files. So one of a gigabyte runs all, and a tiny one none.
	queriesPerMiB = 8
	// longestWarming bounds how long a shard is a replica short for the sake of speed.
	longestWarming = 2 * time.Minute
	// A round runs up to queriesPerRound, for warmingRound at most. Each begins by making sure that the other replica still serves.
	queriesPerRound = 200
	warmingRound    = 500 * time.Millisecond
	// warmingHits is about what a full cluster asks of one shard process for a page.
	warmingHits = 8
)

// recentQueries is a ring of what a process was last asked.
type recentQueries struct {
	mu    sync.Mutex
	ring  []string
	noted int
}

// note passes over queries that name repositories, owners or refs, since those names would mean nothing to the replica that runs them.
func (q *recentQueries) note(view *wire.View) {
	hasNames := view.GetRefs() != nil || slices.ContainsFunc(view.GetNames(), func(id uint32) bool { return id != 0 })
	if hasNames || view.GetBackground() || view.GetLowPriority() || len(view.GetQuery()) > longestKeptQuery {
		return
	}
	text := strings.Clone(view.GetQuery())
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.ring) < keptQueries {
		q.ring = append(q.ring, text)
	} else {
		q.ring[q.noted%keptQueries] = text
	}
	q.noted++
}

// newest returns up to limit, after the first skip.
func (q *recentQueries) newest(skip, limit int) (queries []string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for age := skip; age < min(skip+limit, len(q.ring)); age++ {
		queries = append(queries, q.ring[(q.noted-1-age)%keptQueries])
	}
	return queries
}

// RecentQueries implements wire.ReplicasServer.
func (n *Node) RecentQueries(ctx context.Context, req *wire.RecentQueriesRequest) (*wire.RecentQueriesResponse, error) {
	if len(n.ready(ctx, []uint32{req.Shard}, req.History, req.Epoch, req.Hash)) == 0 {
		return nil, rpc.Unavailable("shard %d isn't serving here", req.Shard)
	}
	return &wire.RecentQueriesResponse{Queries: n.recent.newest(int(req.Skip), int(req.Limit))}, nil
}

// warmingKey marks the context of a search that warms a replica.
type warmingKey struct{}

// isOpenTo reports whether the replica may answer a request.
func (r *replica) isOpenTo(ctx context.Context) bool {
	return !r.cold.Load() || ctx.Value(warmingKey{}) == r
}

// queriesToWarm returns how many queries a new folder is worth.
func (r *replica) queriesToWarm() int {
	return int(min(keptQueries, r.engine.Stats().IndexBytes>>20*queriesPerMiB))
}

// warmUp returns once the replica no longer needs to be cold, or can't afford to be.
func (r *replica) warmUp() {
	if !r.cold.Load() {
		return
	}
	defer r.feed.progress.Fire()
	defer r.cold.Store(false)
	sources := r.findSources()
	var began time.Time
	ran, answered, wanted := 0, 0, r.queriesToWarm()
	for ran < wanted && (began.IsZero() || time.Since(began) < longestWarming) {
		queries, othersServe := sources.ask(r, ran, min(queriesPerRound, wanted-ran))
		if !othersServe || len(queries) == 0 {
			break
		}
		if !r.awaitNearHead() {
			continue
		}
		if began.IsZero() {
			began = time.Now()
		}
		tried, worked := r.runQueries(queries)
		ran, answered = ran+tried, answered+worked
	}
	if answered > 0 {
		slog.Info("warmed a new replica", "shard", r.number, "queries", answered, "took", time.Since(began).Round(time.Millisecond))
	}
}

// awaitNearHead waits for one round at most.
func (r *replica) awaitNearHead() bool {
	ctx, cancel := context.WithTimeout(r.life.ctx, warmingRound)
	defer cancel()
	return r.position.moved.Until(ctx, func() bool {
		return r.position.proved.Load() && r.position.applied.Load()+nearEnough >= r.feed.table.Epoch()
	}) == nil
}

// runQueries returns how many it had the time for, and how many of those the replica answered.
func (r *replica) runQueries(queries []string) (ran, answered int) {
	ctx := context.WithValue(r.life.ctx, warmingKey{}, r)
	for began := time.Now(); ran < len(queries) && time.Since(began) < warmingRound; ran++ {
		epoch := r.position.applied.Load()
		hash, _ := r.feed.table.Hash(epoch) // Without it the search is declined, which is no harm.
		view := &wire.View{Query: queries[ran], History: r.feed.history, ContentEpoch: epoch, AccessEpoch: epoch, AccessHash: hash, Background: true}
		search, cancel := context.WithTimeout(ctx, warmingRound)
		// A query that fails, such as one of a later release's syntax, only warms nothing.
		resp, _ := r.feed.Search(search, &wire.SearchRequest{
			View: view, Shards: []uint32{r.number}, Limit: warmingHits, BudgetUs: uint64(cost.Allowance.Microseconds()),
		})
		cancel()
		answered += len(resp.GetAnswered())
	}
	return ran, answered
}

// warmSources are the other replicas that have all of one's range.
type warmSources struct {
	replicas  []warmSource
	favourite atomic.Int32
}

type warmSource struct {
	address string
	shard   uint32
}

// findSources returns none if the map can't be had at once.
func (r *replica) findSources() *warmSources {
	ctx, cancel := context.WithTimeout(r.life.ctx, doubtTimeout)
	defer cancel()
	sources := &warmSources{}
	layout, err := r.feed.Catalog.GetMap(ctx, &wire.GetMapRequest{})
	if err != nil {
		return sources
	}
	for _, number := range slices.Backward(r.host.lineage) { // A parent comes first, since a twin may be as cold.
		for _, process := range layout.UpWith(number) {
			if number != r.number || process.Name != r.feed.Self.Name {
				sources.replicas = append(sources.replicas, warmSource{process.Address, number})
			}
		}
	}
	return sources
}

// ask returns some queries, and whether any of the sources serves.
func (s *warmSources) ask(r *replica, skip, limit int) (queries []string, serves bool) {
	if len(s.replicas) == 0 {
		return nil, false
	}
	epoch, hash := r.feed.table.Position()
	policy := hedge.Policy{Peers: len(s.replicas), Favourite: &s.favourite, Once: true, Delay: warmingRound / 2, Limit: 2 * warmingRound}
	resp, err := hedge.Call(r.life.ctx, policy, func(ctx context.Context, i int) (*wire.RecentQueriesResponse, error) {
		req := &wire.RecentQueriesRequest{Shard: s.replicas[i].shard, History: r.feed.history, Epoch: epoch, Hash: hash, Skip: uint32(skip), Limit: uint32(limit)}
		return wire.NewReplicasClient(r.feed.Pool.Conn(s.replicas[i].address)).RecentQueries(ctx, req)
	})
	return resp.GetQueries(), err == nil
}
