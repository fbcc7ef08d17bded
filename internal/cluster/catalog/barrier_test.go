package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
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
	if resp, err := m.server.Load().GetRepo(ctx, &wire.GetRepoRequest{}); err == nil {
		answers++
		assert.GreaterOrEqual(m.t, resp.Head, head, m.address)
	}
	return answers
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

func TestSearchesMoveToTheLeaderWhichAsksTheLogEachTime(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		leads, _ := c.roles()
		time.Sleep(catalogclient.SeekEvery)
		for i, m := range c.members {
			if m != leads {
				c.Client = catalogclient.NewFromStubs(c.stubs, i)
			}
		}
		require.False(t, c.begin(admin, 0).FromLeader)
		time.Sleep(time.Millisecond)
		before := leads.heads.Load()
		for range 100 {
			require.True(t, c.begin(admin, 0).FromLeader)
		}
		require.GreaterOrEqual(t, leads.heads.Load(), before+100)
	})
}

func TestLosingTheLeaderCostsASearchOneHedge(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		leads, _ := c.roles()
		time.Sleep(catalogclient.SeekEvery)
		leads.pause(true)
		var waited time.Duration
		for range 100 {
			began := time.Now()
			c.begin(admin, 0)
			waited += time.Since(began)
			time.Sleep(50 * time.Millisecond)
		}
		require.Equal(t, catalogclient.SearchHedge, waited)
		require.True(t, c.begin(admin, 0).FromLeader)
	})
}
