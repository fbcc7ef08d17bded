package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStoreThatIsSlowAfterAPauseHoldsAnswersOnlyOnce(t *testing.T) {
	for _, listingTime := range []time.Duration{(longSilence + lookWait) / 2, time.Hour} {
		t.Run(listingTime.String(), func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				m, _ := c.roles()
				m.pause(true)
				time.Sleep(2 * longSilence)
				c.archiveListingTime.Store(int64(listingTime))
				m.pause(false)
				require.True(t, m.refusesToAnswer())
				time.Sleep(lookWait)
				for range 100 {
					require.False(t, m.refusesToAnswer())
					time.Sleep(longSilence / 10)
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
			time.Sleep(10 * longSilence)
			require.False(t, leads.refusesToAnswer())
			require.False(t, follows.refusesToAnswer())
		}
	})
}
