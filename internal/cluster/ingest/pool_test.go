package ingest

import (
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
)

func TestOneSendersSlowLargePushesLeaveMemoryForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.budget.large = newPool(2 * memoryPerPush)
		lines := bulk("v", 200, 8000)
		whole := body(repoNumber(1), lines...).Bytes()
		var brokenOff atomic.Int32
		for c.budget.large.free() > 0 {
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

func (p *pool) free() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.size - p.held
}

func (p *pool) countHolders() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.holders)
}

// fill takes all of a pool for a push that never gives way.
func (p *pool) fill(t *testing.T) *claim {
	c := p.claim(party{token: "others"})
	require.True(t, c.take(t.Context(), p.size))
	return c
}

func (c *cluster) requireAllGivenBack() {
	c.t.Helper()
	b := c.budget
	for _, p := range []*pool{b.line, b.arriving, b.small, b.large, b.disk} {
		require.Equal(c.t, p.size, p.free())
	}
	require.Empty(c.t, b.turns)
	require.Zero(c.t, b.places.taken+len(b.places.byToken)+len(b.places.byOwner))
	require.Nil(c.t, b.ahead.file)
}

// ask begins a claim's wait, and returns a function that reports whether it has been granted.
func ask(t *testing.T, c *claim, amount int64) (granted func() bool) {
	var done atomic.Bool
	go func() { done.Store(c.take(t.Context(), amount)) }()
	synctest.Wait()
	return func() bool {
		synctest.Wait()
		return done.Load()
	}
}

// sharedPool is a pool of 100 whose claims have clients.
type sharedPool struct {
	*pool
	t      *testing.T
	claims []*claim
	// dropped holds places in claims. The pool's lock guards it.
	dropped []int
}

func newSharedPool(t *testing.T) *sharedPool { return &sharedPool{pool: newPool(100), t: t} }

func (p *sharedPool) newClaim(token string) *claim {
	place := len(p.claims)
	client := admit.NewClient(func() { p.dropped = append(p.dropped, place) })
	p.claims = append(p.claims, p.claim(party{token: token, client: client, cancel: func() {}}))
	return p.claims[place]
}

// begin reports whether a new push gets its memory in time.
func (p *sharedPool) begin(token string, need int64) bool {
	return reserve(p.t.Context(), p.newClaim(token), int(need), "pushes") == nil
}

func TestOnlyTheNewestPushesPastASendersShareGiveWay(t *testing.T) {
	for name, test := range map[string]struct {
		held    []int64
		need    int64
		dropped []int
	}{
		"no more than needed":        {[]int64{20, 20, 20, 20, 20}, 30, []int{4}},
		"down to the same share":     {[]int64{25, 25, 50}, 50, []int{2}},
		"none if that isn't enough":  {[]int64{5, 5, 140}, 20, nil},
		"never a sender's only push": {[]int64{100}, 1, nil},
		"nor one within its share":   {[]int64{50, 50}, 51, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := newSharedPool(t)
			for _, held := range test.held {
				require.True(t, pool.begin("importer", held))
			}
			require.Equal(t, test.dropped != nil, pool.begin("hook", test.need), name)
			require.Equal(t, test.dropped, pool.dropped, name)
		})
	}
}

func TestAPushThatGivesWayLeavesItsMemoryToTheOtherSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSharedPool(t)
		for range 10 {
			require.True(t, pool.begin("importer", 10))
		}
		importerGoesOn := ask(t, pool.newClaim("importer"), 10)
		require.True(t, pool.begin("hook", 30))
		require.Equal(t, []int{9}, pool.dropped)
		require.False(t, importerGoesOn())
	})
}

func TestAPushThatNeedsMoreGetsItsShareToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSharedPool(t)
		require.True(t, pool.begin("hook", 10))
		for _, need := range []int64{40, 40, 40} {
			require.True(t, pool.begin("importer", need))
		}
		require.NoError(t, reserve(t.Context(), pool.claims[0], 30, "pushes"))
		require.Equal(t, []int{3}, pool.dropped)
	})
}

func TestTokensTakeTurnsAndSoDoATokensOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(1)
		first := pool.fill(t)
		served := make(chan string, 10)
		for _, who := range strings.Fields("admin/import admin/import admin/import admin/other admin/person hook/person") {
			token, owner, _ := strings.Cut(who, "/")
			c := pool.claim(party{token: token, owner: owner})
			go func() {
				c.take(t.Context(), 1)
				served <- who
				c.end()
			}()
			synctest.Wait()
		}
		first.end()
		for _, who := range strings.Fields("admin/import hook/person admin/other admin/person admin/import admin/import") {
			require.Equal(t, who, <-served)
		}
	})
}

func TestAPushThatCannotFitBlocksNoneThatCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSharedPool(t)
		first, second, third := pool.newClaim("admin"), pool.newClaim("admin"), pool.newClaim("admin")
		require.True(t, ask(t, second, 1)())
		require.True(t, ask(t, third, 30)())
		require.True(t, ask(t, first, 100)())

		secondGoesOn := ask(t, second, 65)
		require.False(t, secondGoesOn())
		require.True(t, ask(t, first, 65)(), "a push that asks later passes it")
		thirdGoesOn := ask(t, third, 10)
		require.False(t, thirdGoesOn())
		first.give(165 - 80)
		require.True(t, thirdGoesOn(), "so does one that waited behind it")
		require.False(t, secondGoesOn())
		first.end()
		require.True(t, secondGoesOn())
	})
}

func TestSmallerPushesCannotKeepALargerOneOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newSharedPool(t)
		others := pool.fill(t)
		largerBegins := ask(t, pool.newClaim("admin"), 1000)
		smallerBegins := ask(t, pool.newClaim("admin"), 1)
		others.give(1)
		require.True(t, largerBegins())
		require.False(t, smallerBegins())
	})
}

func TestPushesThatKeepAskingForMoreAllEndAndOverdrawByOneAtMost(t *testing.T) {
	const steps, mostEach = 6, 40
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(100)
			var pushes sync.WaitGroup
			for i := range uint64(30) {
				random, c := rand.New(rand.NewPCG(seed, i)), pool.claim(party{})
				pushes.Go(func() {
					defer c.end()
					for range steps {
						assert.NoError(t, reserve(t.Context(), c, 1+random.IntN(mostEach), "pushes"), "seed %d", seed)
						assert.Greater(t, pool.free(), int64(-steps*mostEach), "seed %d", seed)
						giveBack := pool.borrow(random.Int64N(mostEach))
						time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
						if giveBack != nil {
							giveBack()
						}
						c.give(random.Int64N(mostEach / 2))
					}
				})
			}
			pushes.Wait()
			require.Equal(t, pool.size, pool.free())
		})
	}
}
