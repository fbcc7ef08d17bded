package catalog

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/internal/wire"
)

func TestAStoreThatIsSlowAfterAPauseHoldsAnswersOnlyOnce(t *testing.T) {
	for _, listingTime := range []time.Duration{(follower.LongSilence + follower.LookWait) / 2, time.Hour} {
		t.Run(listingTime.String(), func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				m, _ := c.roles()
				m.pause(true)
				time.Sleep(2 * follower.LongSilence)
				c.archiveListingTime.Store(int64(listingTime))
				m.pause(false)
				require.True(t, m.refusesToAnswer())
				time.Sleep(follower.LookWait)
				for range 100 {
					require.False(t, m.refusesToAnswer())
					time.Sleep(follower.LongSilence / 10)
				}
			})
		})
	}
}

func TestAnIdleClustersAnswersDoNotWaitForTheStore(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		leads, follows := c.roles()
		c.archiveListingTime.Store(int64(time.Hour))
		for range 5 {
			time.Sleep(10 * follower.LongSilence)
			require.False(t, leads.refusesToAnswer())
			require.False(t, follows.refusesToAnswer())
		}
	})
}

func TestACatalogThatStartsDoesNotTrustALeaderThatMissedARecovery(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.create(nil, 1)
		leads, follows := c.roles()
		require.NoError(t, follows.stop())
		leads.pause(true)
		time.Sleep(2 * follower.LongSilence)
		old := c.log
		c.recoverBeside()
		c.log = old

		const listingTime = follower.LookWait / 2
		c.archiveListingTime.Store(int64(listingTime))
		leads.pause(false)
		follows.start()
		for woke := time.Now(); time.Since(woke) < follower.LookWait; time.Sleep(tick) {
			require.True(t, follows.refusesToAnswer(), "it answers from the old state after %v", time.Since(woke))
		}
		require.ErrorIs(t, follows.stop(), follower.ErrBehindStore)
	})
}

func TestALeaderThatMissedARecoveryAcknowledgesNoPushHoweverSlowlyItsStoreLists(t *testing.T) {
	for name, keepAway := range map[string]func(*member, bool){
		"paused":             (*member).pause,
		"cut from the store": func(m *member, cut bool) { m.cutFromStore.Store(cut); m.archiveUnlistable.Store(cut) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				stopReporting := c.report() // It reads c.log.
				c.pushBundle("o/a")
				m, old := c.members[0], c.log
				keepAway(m, true)
				time.Sleep(2 * follower.LongSilence)
				stopReporting()
				synctest.Wait()
				c.recoverBeside()
				c.log = old
				c.report()

				c.archiveListingTime.Store(int64(time.Hour))
				keepAway(m, false)
				time.Sleep(2 * follower.LookWait)
				require.Error(t, c.pushInto(c.store, "o/lost"))
			})
		})
	}
}

func TestACatalogThatJoinsWaitsForASlowStoreOnlyOnce(t *testing.T) {
	for listingTime, wait := range map[time.Duration]time.Duration{0: 0, (follower.LongSilence + follower.LookWait) / 2: follower.LookWait, time.Hour: follower.LookWait} {
		t.Run(listingTime.String(), func(t *testing.T) {
			run(t, 2, func(t *testing.T, c *cluster) {
				_, follows := c.roles()
				require.NoError(t, follows.stop())
				c.archiveListingTime.Store(int64(listingTime))
				follows.runFor(wait + 4*heartbeat)
				require.False(t, follows.refusesToAnswer())
			})
		})
	}
}

func TestAHostThatWasGivenUpStopsAnsweringOnceTheNewLeaderReachesIt(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.create(nil, 1)
		givenUp, kept := c.roles()
		require.NoError(t, kept.stop())
		givenUp.pause(true)
		time.Sleep(2 * follower.LongSilence)
		host, _, _ := strings.Cut(givenUp.address, ":")
		c.requireDecides(giveUp(c.machine("kept", kept.dir), host))
		c.log = memlog.New()
		kept.runFor(3 * time.Second)

		givenUp.cutFromStore.Store(true)
		givenUp.archiveUnlistable.Store(true)
		givenUp.pause(false)
		for range 100 {
			require.True(t, givenUp.refusesToAnswer())
			time.Sleep(follower.LookWait / 10)
		}
		require.False(t, kept.refusesToAnswer())
	})
}

func TestNewsOfARecoveryOnACopyOfTheStoreStopsNothing(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.create(nil, 1)
		server := c.members[0].server.Load()
		before := server.live.Load()
		_, err := server.TellOfRecovery(t.Context(), &wire.RecoveryNews{Cluster: before.state.Meta().Cluster.Id, GenerationStart: 3 * wire.GenerationGap})
		require.NoError(t, err)
		time.Sleep(2 * follower.LookWait)
		require.Same(t, before, server.live.Load())
	})
}
