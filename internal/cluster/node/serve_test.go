package node

import (
	"context"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

// advance applies the next entry, which is empty.
func advance(t *testing.T, r *replica) {
	epoch := r.position.applied.Load() + 1
	r.feed.table.Apply(&wire.Update{Epoch: epoch})
	require.True(t, r.apply(step{Step: shard.Step{Position: shard.Position{Cluster: r.host.cluster, Shard: r.number, Epoch: epoch}}}))
}

const catchUpWait = fanout.CatchUpWait

// Such a replica may not have heard that a repository became public, and its answer would lack that repository's files.
func TestReplicaBehindTheAccessEpochStaysOutOfTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{Config: Config{Dir: t.TempDir()}, readers: newReaderCache()}
		f, hosted := newFeed(n, access.NewCache("", access.NewTable()), 0), map[uint32]*host{}
		for number := range uint32(2) {
			h := newHost(t.Context(), f, "cluster", number)
			engine, err := shard.Open(h.dir, f.table)
			require.NoError(t, err)
			defer engine.Close()
			h.open.Store(replicaOf(t, h, engine, 0))
			advance(t, h.open.Load())
			hosted[number] = h
		}
		n.hosted.Store(&hosted)
		laterPage := func() (answered []uint32, took time.Duration) {
			began := time.Now()
			resp, err := n.Search(t.Context(), &wire.SearchRequest{View: &wire.View{Query: "needle", ContentEpoch: 1, AccessEpoch: 2}, Shards: []uint32{0, 1}, Limit: 1})
			require.NoError(t, err)
			return resp.Answered, time.Since(began)
		}

		advance(t, hosted[0].open.Load())
		for _, wait := range []time.Duration{catchUpWait, 0} { // Only the first request waits for it.
			answered, took := laterPage()
			require.Equal(t, []any{[]uint32{0}, wait}, []any{answered, took})
		}

		// With nobody else to ask, it is waited for longer, and is late if the request's time ends first.
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := n.Search(brief, &wire.SearchRequest{View: &wire.View{Query: "needle", ContentEpoch: 1, AccessEpoch: 2, Twinless: true}, Shards: []uint32{0, 1}, Limit: 1})
		require.ErrorIs(t, err, fanout.ErrBehind)
		require.NoError(t, brief.Err())
		twinless := make(chan *wire.Scans)
		go func() {
			view := &wire.View{Query: "needle", ContentEpoch: 1, AccessEpoch: 2, Twinless: true}
			resp, _ := n.Search(t.Context(), &wire.SearchRequest{View: view, Shards: []uint32{0, 1}, Limit: 1})
			twinless <- resp
		}()
		time.Sleep(2 * catchUpWait)
		advance(t, hosted[1].open.Load())
		require.Equal(t, []uint32{0, 1}, (<-twinless).GetAnswered())
		answered, _ := laterPage()
		require.Equal(t, []uint32{0, 1}, answered)
	})
}

// Such an update may have lost a push that the replica has yet to apply.
func TestAReplicaRefusesAnUpdateThatIsKeptForOtherShards(t *testing.T) {
	f := newFeed(&Node{Config: Config{Dir: t.TempDir()}}, access.NewCache("", access.NewTable()), 0)
	h := newHost(t.Context(), f, "cluster", 1)
	engine, err := shard.Open(h.dir, f.table)
	require.NoError(t, err)
	defer engine.Close()
	r := replicaOf(t, h, engine, 0)
	r.receive(update{Update: &wire.Update{Epoch: 1, OnlyFor: []uint32{0, 1}}})
	r.receive(update{Update: &wire.Update{Epoch: 2, OnlyFor: []uint32{0}}})
	require.EqualValues(t, 1, r.position.received.Load())
	require.ErrorIs(t, context.Cause(r.life.ctx), errTooOld)
}

// expiring is a replica whose snapshot the horizon passes as soon as a scan has begun.
type expiring struct {
	*shard.Shard
	scan.Holder
	table *access.Table
}

func (e *expiring) Snapshot(view *wire.View) (scan.Snapshot, error) {
	snap, err := e.Shard.Snapshot(view)
	e.Holder, snap.Holder = snap.Holder, e
	return snap, err
}

func (e *expiring) Answers(content, access uint64) bool {
	defer e.table.Apply(&wire.Update{Epoch: content + 1, SnapshotHorizon: content + 1})
	return e.Holder.Answers(content, access)
}

func TestAScanThatTheHorizonOvertakesGivesNothing(t *testing.T) {
	h := newTestHost(t)
	engine := openWith(t, h, "needle\n")
	h.open.Store(replicaOf(t, h, engine, 0))
	h.feed.hosted.Store(&map[uint32]*host{0: h})
	req := &wire.SearchRequest{View: &wire.View{Query: "needle", ContentEpoch: 1, AccessEpoch: 1, Reader: &wire.Caller{}}, Limit: 1}

	resp, err := evaluate(t.Context(), h.feed.Node, req.View, []uint32{0}, jobFor(req.View), func(_ []*shard.Shard, run scan.Run) (*wire.SearchResponse, error) {
		resp, err := scan.Search(t.Context(), []*expiring{{Shard: engine, table: h.feed.table}}, req, run)
		require.Len(t, resp.GetHits(), 1)
		return resp, err
	})
	require.NoError(t, err)
	require.Empty(t, resp.Answered)
	require.Empty(t, resp.Hits)
}

func TestNoRequestWaitsForAReplicaThatIsStillReplaying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t.Context(), newFeed(&Node{Config: Config{Dir: t.TempDir()}}, access.NewCache("", access.NewTable()), 0), "cluster", 0)
		engine, err := shard.Open(h.dir, h.feed.table)
		require.NoError(t, err)
		defer engine.Close()
		const head = 1
		r := replicaOf(t, h, engine, head)
		for _, wait := range []time.Duration{0, catchUpWait} {
			began := time.Now()
			reached, err := r.reach(t.Context(), fanout.Demand{Epoch: head + 1, Asked: began})
			require.NoError(t, err)
			require.False(t, reached)
			require.Equal(t, wait, time.Since(began))
			advance(t, r)
		}
	})
}

func TestARoundWithABudgetUsesItAllWithoutWaitingForASpareCore(t *testing.T) {
	random, text := rand.New(rand.NewPCG(1, 2)), make([]byte, 900<<10)
	for i := range text {
		text[i] = "abcdefghijklmnopqrstuvwxyz     \n"[random.IntN(32)]
	}
	h := newTestHost(t)
	h.open.Store(replicaOf(t, h, openWith(t, h, string(text)), 0))
	h.feed.hosted.Store(&map[uint32]*host{0: h})
	sched.Process.SetCores(0)
	defer sched.Process.SetCores(runtime.GOMAXPROCS(0))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	const budget = 3 * cost.Allowance
	view := &wire.View{Query: `/[a-m][a-z ]{18}[n-z] [a-f]{3}\W{3}[a-z]{9}q/`, ContentEpoch: 1, AccessEpoch: 1, Reader: &wire.Caller{}}
	found, err := h.feed.Search(ctx, &wire.SearchRequest{View: view, Shards: []uint32{0}, Limit: 1, BudgetUs: uint64(budget.Microseconds())})
	require.NoError(t, err)
	require.True(t, found.List[0].OutOfBudget)
	require.GreaterOrEqual(t, cost.Charged(found.List[0].Work), budget)
}

func TestAQueryThatIsCostlyToPlanHasNoAllowance(t *testing.T) {
	allowanceFor := func(names int) time.Duration {
		source := "/" + strings.Repeat("0123abcd|", names) + "name/"
		return allowanceOf(&wire.SearchRequest{View: &wire.View{Query: source}, BudgetUs: uint64(cost.Allowance.Microseconds())})
	}
	require.Greater(t, allowanceFor(20), cost.Allowance)
	require.Zero(t, allowanceFor(250))
}

func TestAPanicInAScanFailsOnlyItsRequest(t *testing.T) {
	h := newTestHost(t)
	h.open.Store(replicaOf(t, h, openWith(t, h, "word\n"), 0))
	h.feed.hosted.Store(&map[uint32]*host{0: h})
	req := &wire.SearchRequest{View: &wire.View{Query: "word", ContentEpoch: 1, AccessEpoch: 1, Reader: &wire.Caller{}}, Shards: []uint32{0}, Limit: 1}

	_, err := evaluate(t.Context(), h.feed.Node, req.View, req.Shards, jobFor(req.View), func([]*shard.Shard, scan.Run) (*wire.SearchResponse, error) {
		panic("a bug")
	})
	require.ErrorIs(t, err, panics.ErrCaught)
	found, err := h.feed.Search(t.Context(), req)
	require.NoError(t, err)
	require.Len(t, found.List[0].Hits, 1)
}

func replicaOf(t *testing.T, h *host, engine *shard.Shard, head uint64) *replica {
	return newReplica(h, engine, sliceLogAt(t, t.TempDir(), head), head)
}
