package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// Every answer must hold each entry that was in the log when it was asked for.
func TestNoReadIsStaleWhileLinksStall(t *testing.T) {
	tier.Integration(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			run(t, 3, func(t *testing.T, c *cluster) {
				ctx, cancel := context.WithCancel(c.t.Context())
				c.witnessDelay.Store(int64(witnessesTake) * int64(seed%2))
				var readers sync.WaitGroup
				var answers atomic.Int64
				for _, m := range c.members {
					readers.Go(func() {
						for wait.Sleep(ctx, 23*time.Millisecond) {
							answers.Add(m.checkReads(ctx))
						}
					})
				}
				rng := rand.New(rand.NewPCG(seed, 0))
				for range 40 {
					m := c.members[rng.IntN(len(c.members))]
					[]*gate{&m.toLog, &m.fromLog}[rng.IntN(2)].set(rng.IntN(5) < 2)
					time.Sleep(time.Duration(rng.IntN(1200)) * time.Millisecond)
				}
				cancel()
				readers.Wait()
				require.Positive(t, answers.Load())
			})
		})
	}
}

// checkReads returns how many answers it got within a moment.
func (m *member) checkReads(ctx context.Context) (answers int64) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
	defer cancel()
	head, visible := m.head(), m.visible.Load()
	if resp, err := m.server.Load().Begin(ctx, &wire.BeginRequest{}); err == nil {
		answers++
		assert.GreaterOrEqual(m.t, resp.View.AccessEpoch, visible, m.address)
	}
	if resp, err := m.beginAndConfirm(ctx); err == nil {
		answers++
		assert.GreaterOrEqual(m.t, resp.Head, head, m.address)
		assert.GreaterOrEqual(m.t, resp.View.AccessEpoch, visible, m.address)
	}
	if resp, err := m.server.Load().GetRepo(ctx, &wire.GetRepoRequest{}); err == nil {
		answers++
		assert.GreaterOrEqual(m.t, resp.Head, head, m.address)
	}
	return answers
}

// beginAndConfirm returns the answer that a search would go by.
func (m *member) beginAndConfirm(ctx context.Context) (*wire.BeginResponse, error) {
	first, err := m.server.Load().Begin(ctx, hastyRequest(admin))
	if first.GetProvisional() == nil {
		return first, err
	}
	second, err := m.server.Load().Begin(ctx, confirmationOf(first))
	if second.GetConfirms() {
		return first, nil
	}
	return second, err
}

// refusesToAnswer reports whether a replica stays silent for a moment, or refuses.
func (m *member) refusesToAnswer() bool {
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Millisecond)
	defer cancel()
	_, err := m.server.Load().Begin(ctx, &wire.BeginRequest{})
	return err != nil
}

func TestLeaderThatHasNotHeardOfItsOwnEntryDoesNotAnswer(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		leads, _ := c.roles()
		leads.fromLog.set(true)
		for head := c.head(); c.head() == head; {
			time.Sleep(time.Millisecond)
		}
		require.True(t, leads.refusesToAnswer())
	})
}

// useFirst gives the cluster a client whose reads begin at a member.
func (c *cluster) useFirst(m *member) {
	time.Sleep(catalogclient.SeekEvery)
	c.Client = catalogclient.NewFromStubs(c.stubs, slices.Index(c.members, m))
}

func TestSearchesMoveToAFollowerWhichAsksTheLogEachTime(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		leads, dead := c.roles()
		c.useFirst(leads)
		dead.pause(true)
		follows := c.members[3-slices.Index(c.members, leads)-slices.Index(c.members, dead)]
		require.True(t, c.begin(admin, 0).FromLeader)
		time.Sleep(time.Millisecond)
		began, leadersCalls, reads := time.Now(), leads.calls.Load(), follows.heads.Load()
		for range 100 {
			require.False(t, c.begin(admin, 0).FromLeader)
		}
		require.Zero(t, time.Since(began))
		require.Equal(t, leadersCalls, leads.calls.Load())
		require.GreaterOrEqual(t, follows.heads.Load(), reads+100)
	})
}

func TestLosingTheLeaderCostsSearchesAtMostOneHedge(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		leads, _ := c.roles()
		c.useFirst(leads)
		leads.pause(true)
		var waited time.Duration
		for range 100 {
			began := time.Now()
			c.begin(admin, 0)
			waited += time.Since(began)
			time.Sleep(50 * time.Millisecond)
		}
		require.LessOrEqual(t, waited, catalogclient.SearchHedge)
		c.set(&wire.SetRepo{Name: "o/r"}) // Another has taken the lead meanwhile.
	})
}

func TestLosingACatalogCostsSearchesOneHedge(t *testing.T) {
	for _, replicas := range []int{2, 3} {
		run(t, replicas, func(t *testing.T, c *cluster) {
			_, follows := c.roles()
			c.useFirst(follows)
			follows.pause(true)
			var waited time.Duration
			for range 100 {
				began := time.Now()
				c.begin(admin, 0)
				waited += time.Since(began)
				time.Sleep(50 * time.Millisecond)
			}
			require.Equal(t, catalogclient.SearchHedge, waited)
			require.Equal(t, replicas == 2, c.begin(admin, 0).FromLeader)
		})
	}
}
