package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/store/log"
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

func TestEntriesAreDatedByTheReadersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		checked := now.Add(-time.Second)
		for name, c := range map[string]struct{ current, stamp, want time.Time }{
			"clocks agree":                {checked, now.Add(-time.Millisecond), now.Add(-time.Millisecond)},
			"leader an hour behind":       {checked, now.Add(-time.Hour), checked},
			"leader an hour ahead":        {checked, now.Add(time.Hour), checked},
			"replaying an old entry":      {time.Time{}, now.Add(-time.Hour), now.Add(-time.Hour)},
			"replaying, and leader ahead": {time.Time{}, now.Add(time.Hour), now.Add(-10 * time.Second)},
		} {
			require.WithinDuration(t, c.want, (&barrier{current: c.current}).date(c.stamp), 0, name)
		}
	})
}

func TestSlowReadsOfTheHeadOverlapButStayFew(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		const takes = 20 * slowRead
		r, err := c.members[0].server.Load().replica()
		require.NoError(t, err)
		var shared sharedRead
		var underWay atomic.Int32
		fetch := func(context.Context) (log.Position, error) {
			assert.LessOrEqual(t, underWay.Add(1), int32(mostReads))
			defer underWay.Add(-1)
			time.Sleep(takes)
			return r.state.Position(), nil
		}
		var callers sync.WaitGroup
		for i := range 100 {
			callers.Go(func() {
				called := time.Now()
				read, err := r.share(c.t.Context(), &shared, fetch)
				assert.NoError(t, err)
				assert.False(t, read.began.Before(called), "its read began before it came")
				if i < mostReads {
					assert.Equal(t, takes, time.Since(called))
				}
			})
			time.Sleep(slowRead)
		}
		callers.Wait()
	})
}
