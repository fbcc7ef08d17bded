package fanout

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// process answers for the shards that it is asked for, once it has the caller's lists.
type process struct {
	wire.UnimplementedShardsServer
	server *rpc.Server
	// answers counts the calls that it served, and wholeLists those that brought the lists.
	answers, wholeLists atomic.Int32
}

func (p *process) Search(_ context.Context, req *wire.SearchRequest) (*wire.Scans, error) {
	if len(req.View.Reader.GetLists()) > 0 {
		p.wholeLists.Add(1)
	} else if req.View.Reader != nil && p.wholeLists.Load() == 0 {
		return nil, ErrUnknownLists
	}
	p.answers.Add(1)
	return &wire.Scans{Answered: req.Shards}, nil
}

// newCluster starts processes of four shards each, and returns a gateway's way to them.
func newCluster(t *testing.T, count int) (gateway *Router, processes []*process, shards []uint32) {
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	pool := trust.NewPool()
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	t.Cleanup(pool.Close)
	m := &wire.Map{Cluster: &wire.Cluster{Shards: uint32(2 * count), Replicas: 2}}
	for i := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		p := &process{server: trust.NewServer()}
		wire.RegisterShardsServer(p.server, p)
		serving.Go(func() { _ = p.server.Serve(listener) })
		t.Cleanup(p.server.Stop)
		processes = append(processes, p)
		m.Nodes = append(m.Nodes, &wire.Node{Name: fmt.Sprint(i), Machine: fmt.Sprint(i), Address: listener.Addr().String()})
	}
	for shard := range m.Cluster.Shards {
		shards = append(shards, shard)
		m.Placements = append(m.Placements, &wire.Placement{Shard: shard, Nodes: []string{fmt.Sprint(shard / 4), fmt.Sprint(int(shard/4) + count/2)}})
	}
	gateway = NewRouter(pool)
	gateway.Adopt(m)
	return gateway, processes, shards
}

func searchAll(t *testing.T, gateway *Router, shards []uint32, view *wire.View) {
	view.Background = true // A busy machine then adds no calls, and moves none.
	resp, _ := gateway.Search(t.Context(), &wire.SearchRequest{View: view, Shards: shards, Limit: 10}, 0)
	require.Equal(t, shards, slices.Sorted(slices.Values(resp.Answered)))
}

func TestLongReaderListsReachEachProcessOnce(t *testing.T) {
	gateway, processes, shards := newCluster(t, 50)
	const searches = 40
	for user := range uint64(searches) {
		searchAll(t, gateway, shards, &wire.View{User: user, Reader: &wire.Caller{Lists: make([]byte, 200_000), ListsHash: []byte("hash")}})
	}
	for _, p := range processes {
		require.EqualValues(t, 1, p.wholeLists.Load())
		require.EqualValues(t, searches/2, p.answers.Load(), "twins share the searches evenly")
	}
}

func TestALongSetOfDamagedRepositoriesIsSentOnlyIfAskedFor(t *testing.T) {
	whole := &wire.View{Damaged: &wire.RepoSet{Repos: make([]byte, 200_000), Hash: []byte("hash")}}
	sent := 0
	for range 10 {
		_, err := withView(newViews(whole), func(view *wire.View) (*wire.View, error) {
			require.Equal(t, whole.Damaged.Hash, view.Damaged.Hash)
			sent += len(view.Damaged.Repos)
			if sent == 0 {
				return nil, ErrUnknownLists
			}
			return view, nil
		})
		require.NoError(t, err)
	}
	require.Equal(t, len(whole.Damaged.Repos), sent)
}

func TestNoShardIsMissingWithHalfTheProcessesDead(t *testing.T) {
	gateway, processes, shards := newCluster(t, 50)
	for _, p := range processes[:25] {
		p.server.Stop()
	}
	for user := range uint64(20) {
		searchAll(t, gateway, shards, &wire.View{User: user})
	}
}

func TestRequestsWaitBrieflyForTheFirstMap(t *testing.T) {
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	unplaced := &wire.Map{Cluster: &wire.Cluster{Shards: 3, Replicas: 1}}
	synctest.Test(t, func(t *testing.T) {
		pool := trust.NewPool()
		defer pool.Close()
		soon, never := NewRouter(pool), NewRouter(pool)
		time.AfterFunc(firstMapWait/4, func() { soon.Adopt(unplaced) })

		require.Equal(t, judged{missing: all, took: firstMapWait / 4}, judge(t, soon, time.Minute, 0))
		require.Equal(t, judged{late: all, took: firstMapWait / 4}, judge(t, never, firstMapWait/4, 0), "it returns by its deadline")
		require.Equal(t, judged{late: all, took: firstMapWait / 2}, judge(t, never, time.Minute, 0))
	})
}

func TestASurveyBeforeTheFirstMapFindsNoShard(t *testing.T) {
	pool := rpc.NewPool(nil)
	defer pool.Close()
	require.Empty(t, NewRouter(pool).Survey(t.Context(), wire.Point{}))
}
