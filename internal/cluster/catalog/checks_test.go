package catalog

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/cluster/storeproof"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// The times in these tests are on the virtual clock.
const (
	slowRequest = 9 * time.Second
	// refusalTime is what the manual gives a push without a leader, or without an answer from the store.
	refusalTime = 15 * time.Second
)

// pinObjects does what a gateway does for a long push, since these outlast objectAge.
func (c *cluster) pinObjects() {
	require.NoError(c.t, c.HoldPin(c.t.Context(), &wire.PinRequest{Objects: c.head()}))
}

func TestAPushLandsThoughEachRequestToTheStoreTakesSeconds(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		run(t, replicas, func(t *testing.T, c *cluster) {
			c.report()
			c.pinObjects()
			c.storeDelay.Store(int64(slowRequest))
			began := time.Now()
			require.NoError(t, c.pushInto(c.store, "o/a"))
			require.Less(t, time.Since(began), 4*slowRequest, "no check is made twice")
		})
	}
}

func TestATermBeginsThoughEachRequestToTheStoreTakesSeconds(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.pinObjects()
		require.NoError(t, c.pushInto(c.store, "o/a"))
		only := c.members[0]
		require.NoError(t, only.stop())
		c.store = c.copyOfStore() // Pushes then wait for all of the term's checks.
		c.storeDelay.Store(int64(slowRequest))
		only.start()
		time.Sleep(8 * slowRequest)
		require.ErrorContains(t, c.pushInto(c.store, "o/early"), "the object store is too slow")
		time.Sleep(10 * slowRequest)
		require.NoError(t, c.pushInto(c.store, "o/b"))

		pushed := c.head()
		time.Sleep(4 * slowRequest)
		listing, err := archive.List(t.Context(), c.store)
		require.NoError(t, err)
		require.GreaterOrEqual(t, listing.Newest().Last, pushed)
	})
}

func TestAPushThatTheStoreHoldsUpIsToldSoInTime(t *testing.T) {
	for name, fault := range map[string]func(c *cluster, bundle string){
		"silent": func(c *cluster, _ string) { c.storeDelay.Store(int64(time.Hour)) },
		"silent about the bundle": func(c *cluster, bundle string) {
			for _, m := range c.members {
				m.afterGet.Store(new(func(name string) {
					if name == bundle {
						<-c.t.Context().Done()
					}
				}))
			}
		},
		"failing": func(c *cluster, bundle string) { c.unreadable.Store(bundle, true) },
		"failing just before it counts as silent": func(c *cluster, _ string) {
			c.storeDelay.Store(int64(storeguard.StoreSilence/2 - time.Second)) // The marker has two objects.
			for _, m := range c.members {
				m.cutFromStore.Store(true)
			}
		},
		"failing slowly": func(c *cluster, bundle string) {
			c.storeDelay.Store(int64(4800 * time.Millisecond))
			c.unreadable.Store(bundle, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, func(t *testing.T, c *cluster) {
				c.report()
				c.pinObjects()
				bundle := c.upload(c.store, "bundle")
				fault(c, bundle)
				began := time.Now()
				err := c.submitFrom(c.store, acceptOf("o/a", bundle))
				require.True(t, api.HasCode(err, api.CodeUnavailable), err)
				require.ErrorContains(t, err, "object store")
				if strings.HasPrefix(name, "silent") {
					require.ErrorContains(t, err, "the object store is too slow")
				}
				require.LessOrEqual(t, time.Since(began), refusalTime)
				c.storeDelay.Store(0)
			})
		})
	}
}

func TestAPushThatLosesItsLeaderDuringASlowCheckIsToldSoInTime(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.pinObjects()
		c.storeDelay.Store(int64(slowRequest))
		const pausedAt = 2*slowRequest - time.Second
		time.AfterFunc(pausedAt, func() { c.members[0].pause(true) })
		defer c.members[0].pause(false)
		began := time.Now()
		require.ErrorContains(t, c.pushInto(c.store, "o/a"), "no catalog answered")
		require.LessOrEqual(t, time.Since(began), pausedAt+storeguard.AnswerWithin+refusalTime)
	})
}

func TestALeaderThatIsPausedDuringASlowCheckIsLeft(t *testing.T) {
	run(t, 3, func(t *testing.T, c *cluster) {
		c.report()
		c.pinObjects()
		leads, _ := c.roles()
		leads.afterGet.Store(new(func(string) { <-t.Context().Done() }))
		const pausedAt = storeguard.AnswerWithin + time.Second
		time.AfterFunc(pausedAt, func() { leads.pause(true) })
		defer leads.pause(false)
		began := time.Now()
		require.NoError(t, c.pushInto(c.store, "o/a"))
		require.Less(t, time.Since(began), pausedAt+unfitElectionAfter)
	})
}

func TestAPushWhoseCallerLeavesDuringASlowCheckDoesNotLand(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.pinObjects()
		c.storeDelay.Store(int64(slowRequest))
		// The check passes before it counts as abandoned.
		ctx, cancel := context.WithTimeout(t.Context(), 2*slowRequest-time.Second)
		defer cancel()
		cmd := acceptOf("o/a", c.upload(c.store, "bundle"))
		_, err := storeproof.New(c.store).Submit(ctx, storeproof.Catalog{Marker: c.marker, Submit: c.Submit}, cmd)
		require.True(t, api.HasCode(err, api.CodeUnavailable), err)
		require.ErrorContains(t, err, "the object store is too slow")

		time.Sleep(3 * slowRequest)
		only := c.members[0]
		require.Nil(t, only.repo("o/a"))
	})
}

func TestALeaderThatLosesEtcdDuringASlowCheckDoesNotBlameTheStore(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.pinObjects()
		c.storeDelay.Store(int64(2 * time.Second))
		// That is after the leader's first answer, and before the check's two requests have ended.
		const lostAt = storeguard.AnswerWithin + time.Second/2
		time.AfterFunc(lostAt, func() { c.members[0].toLog.set(true) })
		defer c.members[0].toLog.set(false)
		ctx, cancel := context.WithTimeout(t.Context(), lostAt+storeguard.AnswerWithin+refusalTime)
		defer cancel()
		cmd := acceptOf("o/a", c.upload(c.store, "bundle"))
		_, err := storeproof.New(c.store).Submit(ctx, storeproof.Catalog{Marker: c.marker, Submit: c.Submit}, cmd)
		require.ErrorContains(t, err, "no catalog answered")
		require.NoError(t, ctx.Err())
	})
}

func TestAPushDoesNotBlameASoundStoreWhileItsCopyIsRead(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.pinObjects()
		for i := range 1000 {
			require.NoError(t, c.pushInto(c.store, fmt.Sprint("o/r", i)))
		}
		only := c.members[0]
		require.NoError(t, only.stop())
		c.store = c.copyOfStore()
		c.storeDelay.Store(int64(200 * time.Millisecond))
		only.start()
		refusal := c.pushInto(c.store, "o/early")
		require.ErrorContains(t, refusal, "has read all of the copy")
		require.NotContains(t, refusal.Error(), "too slow")
	})
}
