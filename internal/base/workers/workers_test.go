package workers

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// The bubble fails the test if any goroutine outlasts it.
func TestNoJobWaitsAndFewGoroutinesStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxIdle = 3
		p := NewPool(maxIdle)
		begin := func(jobs int) (end func()) {
			var begun atomic.Int32
			ended := make(chan struct{})
			for range jobs {
				p.Go(func() {
					begun.Add(1)
					<-ended
				})
			}
			synctest.Wait()
			require.EqualValues(t, jobs, begun.Load())
			return func() {
				close(ended)
				synctest.Wait()
			}
		}
		begin(10)()
		require.Len(t, p.idle, maxIdle)
		end := begin(2)
		require.Len(t, p.idle, maxIdle-2)
		p.Close()
		end()
		begin(1)()
		require.Empty(t, p.idle)
	})
}
