package catalogclient

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// member is a catalog that takes some time over a write if it leads, and otherwise refuses it.
type member struct {
	wire.CatalogClient
	takes         time.Duration
	leads, paused atomic.Bool
	refusals      atomic.Int64
}

func (m *member) Submit(ctx context.Context, _ *wire.Command, _ ...grpc.CallOption) (*wire.Result, error) {
	if !m.leads.Load() {
		m.refusals.Add(1)
		return nil, rpc.Unavailable("this catalog doesn't lead")
	}
	wait.Sleep(ctx, m.takes)
	if m.paused.Load() {
		<-ctx.Done()
	}
	return &wire.Result{}, ctx.Err()
}

func newMembers(writeTakes time.Duration) (*Client, [3]*member) {
	members := [3]*member{{takes: writeTakes}, {takes: writeTakes}, {takes: writeTakes}}
	members[0].leads.Store(true)
	return NewFromStubs([]wire.CatalogClient{members[0], members[1], members[2]}, 0), members
}

// writeAtPeak makes 500 writes a second for five seconds, and returns how long it took until all were answered.
func writeAtPeak(t *testing.T, c *Client) time.Duration {
	began := time.Now()
	var writes sync.WaitGroup
	for range 2500 {
		writes.Go(func() {
			_, err := c.Submit(t.Context(), &wire.Command{})
			assert.NoError(t, err)
		})
		time.Sleep(2 * time.Millisecond)
	}
	writes.Wait()
	return time.Since(began)
}

func TestASlowLeadersWritesLeaveTheFollowersAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, members := newMembers(1400 * time.Millisecond)
		writeAtPeak(t, c)
		// Until the first write is answered, the leader may as well be dead.
		require.Less(t, members[1].refusals.Load()+members[2].refusals.Load(), int64(150))
	})
}

func TestThousandsOfWritesFindANewLeaderWithFewCalls(t *testing.T) {
	tier.Integration(t)
	for name, end := range map[string]func(*member){
		"paused": func(m *member) { m.paused.Store(true) },
		"killed": func(m *member) { m.leads.Store(false) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const elected = 6 * time.Second
				c, members := newMembers(10 * time.Millisecond)
				time.AfterFunc(time.Second, func() { end(members[0]) })
				time.AfterFunc(elected, func() { members[2].leads.Store(true) })
				require.Less(t, writeAtPeak(t, c), elected+leaderHedge)
				require.Less(t, members[1].refusals.Load()+members[2].refusals.Load(), int64(500))
			})
		})
	}
}

func TestAWriteThatGivesUpSaysWhatTheCatalogsSaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, members := newMembers(0)
		members[0].leads.Store(false)
		var writes sync.WaitGroup
		for range 100 {
			writes.Go(func() {
				_, err := c.Submit(t.Context(), &wire.Command{})
				assert.ErrorContains(t, err, "doesn't lead")
			})
		}
		writes.Wait()
	})
}

// repoReader answers every read of a repository, and says whether it leads.
type repoReader struct {
	wire.CatalogClient
	leads bool
	takes time.Duration
	reads atomic.Int32
}

func (r *repoReader) GetRepo(ctx context.Context, _ *wire.GetRepoRequest, _ ...grpc.CallOption) (*wire.GetRepoResponse, error) {
	r.reads.Add(1)
	wait.Sleep(ctx, r.takes)
	return &wire.GetRepoResponse{}, ctx.Err()
}

func (r *repoReader) Begin(context.Context, *wire.BeginRequest, ...grpc.CallOption) (*wire.BeginResponse, error) {
	return &wire.BeginResponse{FromLeader: r.leads}, nil
}

func TestPushesReadsLeaveTheLeaderWithoutAnySearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &repoReader{leads: true}
		c := NewFromStubs([]wire.CatalogClient{leader, new(repoReader), new(repoReader)}, 0)
		for range 10 {
			_, err := c.GetRepo(t.Context(), &wire.GetRepoRequest{})
			require.NoError(t, err)
			synctest.Wait()
		}
		require.LessOrEqual(t, leader.reads.Load(), int32(1))
	})
}

func TestPushesReadsAddLittleToCatalogsThatAreAllSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pushes, takes = 1000, 3 * readHedge
		all := []*repoReader{{leads: true, takes: takes}, {takes: takes}, {takes: takes}}
		c := NewFromStubs([]wire.CatalogClient{all[0], all[1], all[2]}, 1)
		var reads errgroup.Group
		for range pushes {
			reads.Go(func() error {
				_, err := c.GetRepo(t.Context(), &wire.GetRepoRequest{})
				return err
			})
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, reads.Wait())
		calls := all[0].reads.Load() + all[1].reads.Load() + all[2].reads.Load()
		require.LessOrEqual(t, calls, int32(pushes+pushes/hedge.CallsPerHedge+savedHedges))
	})
}

func TestASlowFollowersReadsGoToTheOtherFollower(t *testing.T) {
	for slow := 1; slow <= 2; slow++ {
		synctest.Test(t, func(t *testing.T) {
			all := []*repoReader{{leads: true}, {}, {}}
			all[slow].takes = time.Hour
			c := NewFromStubs([]wire.CatalogClient{all[0], all[1], all[2]}, slow)
			for range 10 {
				_, err := c.GetRepo(t.Context(), &wire.GetRepoRequest{})
				require.NoError(t, err)
			}
			require.Equal(t, []int32{0, 1, 10}, []int32{all[0].reads.Load(), all[slow].reads.Load(), all[3-slow].reads.Load()})
		})
	}
}
