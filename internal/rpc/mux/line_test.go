package mux

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/workers"
)

func TestJobsInALineTakeTurnsButWaitOnlyBriefly(t *testing.T) {
	const ms = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		l := line{workers: workers.NewPool(maxIdle)}
		defer l.workers.Close()
		// starts returns when each of some jobs begins, which come together.
		starts := func(lengths ...time.Duration) []time.Duration {
			defer synctest.Wait()
			came, began := time.Now(), make([]time.Duration, len(lengths))
			var jobs sync.WaitGroup
			jobs.Add(len(lengths))
			for i, length := range lengths {
				l.add(func(int) {
					defer jobs.Done()
					began[i] = time.Since(came)
					time.Sleep(length)
				})
			}
			jobs.Wait()
			return began
		}
		for range 2 {
			require.Equal(t, []time.Duration{0, ms, 2 * ms}, starts(ms, ms, time.Second))
			require.Equal(t, []time.Duration{0, ms, lineWait, lineWait}, starts(ms, time.Second, ms, ms))
		}

		l.add(func(int) { <-t.Context().Done() })
		require.Equal(t, []time.Duration{lineWait}, starts(ms))
		require.Equal(t, []time.Duration{0, ms}, starts(ms, ms), "a job that is stuck holds up no later ones")
	})
}
