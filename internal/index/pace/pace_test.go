package pace

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLongJobsLeaveCoresToSearchesAndTakeThemBack(t *testing.T) {
	for cores, whileSearched := range map[int]int32{1: 1, 2: 1, 5: 2, 8: 4} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			g := NewGate(cores)
			var working atomic.Int32
			for range 20 {
				go func() {
					assert.ErrorIs(t, g.Sliced(ctx, func(ctx context.Context) (err error) {
						for ; err == nil; err = Pause(ctx) {
							working.Add(1)
							time.Sleep(time.Millisecond)
							working.Add(-1)
						}
						return err
					}), context.Canceled)
				}()
			}
			after := func(wait time.Duration, searching bool) int32 {
				for range wait / slice {
					if searching {
						g.Searched()
					}
					time.Sleep(slice)
				}
				synctest.Wait()
				return working.Load()
			}
			require.EqualValues(t, cores, after(time.Second, false))
			require.Equal(t, whileSearched, after(2*slice, true))
			require.EqualValues(t, cores, after(quietAfter+2*slice, false))
			cancel()
			time.Sleep(slice)
			require.True(t, g.free.TryAcquire(int64(cores)), "a turn was kept")
		})
	}
}

func TestOnlyShortJobsPassAFullGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		g := NewGate(1)
		taking := func(d time.Duration) func(context.Context) error {
			return func(ctx context.Context) error {
				time.Sleep(d)
				return Pause(ctx)
			}
		}
		require.NoError(t, g.Whole(ctx, func() error {
			require.NoError(t, g.Sliced(ctx, taking(headStart/2)))
			require.ErrorIs(t, g.Sliced(ctx, taking(headStart)), context.DeadlineExceeded)
			return nil
		}))
	})
}
