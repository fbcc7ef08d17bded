package ingest

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
)

func TestOneSendersSlowLargePushesLeaveMemoryForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.memory = newMemoryPool(3 * memoryPerPush)
		lines := bulk("v", 150, 8000)
		whole := body(repoNumber(1), lines...).Bytes()
		var brokenOff atomic.Int32
		for c.freeMemory() >= memoryPerPush {
			// The client is never silent for long enough to count as stalled.
			arriving, client := io.Pipe()
			defer client.Close()
			ctx := admit.WithClient(t.Context(), admit.NewClient(func() {
				brokenOff.Add(1)
				client.Close()
			}))
			go func() { _, _ = client.Write(whole[:len(whole)-100]) }()
			go func() { _, _ = c.Push(ctx, Sender{TokenHash: []byte("slow")}, arriving, "", false) }()
			time.Sleep(time.Second)
		}
		_, err := c.Push(t.Context(), Sender{TokenHash: []byte("slow")}, body(full("c1"), lines...), "", false)
		require.Equal(t, api.CodeRateLimited, outcome(err))
		require.Zero(t, brokenOff.Load(), "none gives way to its own sender's")

		c.must(full("c1"), lines...)
		require.EqualValues(t, 1, brokenOff.Load())
	})
}

// sharedPool is a pool of 100 whose claims have clients.
type sharedPool struct {
	*memoryPool
	t      *testing.T
	claims []*claim
	// dropped holds places in claims. The pool's lock guards it.
	dropped []int
}

func newSharedPool(t *testing.T) *sharedPool {
	return &sharedPool{memoryPool: newMemoryPool(100), t: t}
}

func (p *sharedPool) newClaim(sender admit.Caller) *claim {
	place := len(p.claims)
	client := admit.NewClient(func() { p.dropped = append(p.dropped, place) })
	p.claims = append(p.claims, &claim{sender: sender, client: client, cancel: func() {}})
	return p.claims[place]
}

// begin reports whether a new push gets its memory in time.
func (p *sharedPool) begin(sender admit.Caller, need int64) bool {
	ctx, cancel := context.WithTimeout(p.t.Context(), limits.PushQueueTime)
	defer cancel()
	return p.holdAll(ctx, p.newClaim(sender), need)
}

func TestOnlyTheNewestPushesPastASendersShareGiveWay(t *testing.T) {
	for name, test := range map[string]struct {
		held    []int64
		need    int64
		dropped []int
	}{
		"no more than needed":        {[]int64{20, 20, 20, 20, 20}, 30, []int{4, 3}},
		"down to the same share":     {[]int64{25, 25, 25, 25}, 50, []int{3, 2}},
		"none if that isn't enough":  {[]int64{25, 25, 25, 25}, 51, nil},
		"never a sender's only push": {[]int64{100}, 1, nil},
		"nor one within its share":   {[]int64{5, 85, 10}, 20, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := newSharedPool(t)
			for _, held := range test.held {
				require.True(t, pool.begin("importer", held))
			}
			require.Equal(t, test.dropped != nil, pool.begin("hook", test.need), name)
			require.Equal(t, test.dropped, pool.dropped, name)
			require.GreaterOrEqual(t, pool.freeAfter(0), int64(0), name)
		})
	}
}

func TestAPushThatGivesWayLeavesItsMemoryToTheOtherSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSharedPool(t)
		for range 10 {
			require.True(t, pool.begin("importer", 10))
		}
		// All have been slow, and want to go on.
		for _, c := range pool.claims {
			pool.holdOnly(c, 10)
			ask(t, pool.memoryPool, c, 30)
		}
		require.True(t, pool.begin("hook", 30))
		require.Equal(t, []int{9, 8, 7}, pool.dropped)
		require.Equal(t, pool.claims[:7], pool.waiting)
	})
}

func TestAPushThatNeedsMoreGetsItsShareToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSharedPool(t)
		for range 4 {
			require.True(t, pool.begin("importer", 20))
			pool.holdOnly(pool.claims[len(pool.claims)-1], 20)
		}
		require.True(t, pool.begin("hook", 20))
		require.True(t, pool.holdMore(t.Context(), pool.claims[4], 40))
		require.Equal(t, []int{3}, pool.dropped)
	})
}

func TestANewPushOfTheSenderThatHoldsLeastGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSharedPool(t)
		for range 2 {
			require.True(t, pool.begin("importer", 50))
		}
		importerGoesOn := ask(t, pool.memoryPool, pool.newClaim("importer"), 50)
		hookBegins := ask(t, pool.memoryPool, pool.newClaim("hook"), 50)
		pool.holdOnly(pool.claims[0], 0)
		require.True(t, hookBegins())
		require.False(t, importerGoesOn())
		require.Empty(t, pool.dropped)
	})
}
