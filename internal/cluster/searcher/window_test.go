package searcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// wave fills the window with searches that take this long.
func wave(t *testing.T, w *window, takes time.Duration, plain bool) {
	time.Sleep(time.Millisecond)
	began, n := time.Now(), int(w.size)
	for range n {
		require.True(t, w.enter(t.Context(), 0))
	}
	require.False(t, w.enter(t.Context(), takes))
	for range n {
		w.leave(began, plain)
	}
}

func TestWindowShrinksOnceForEachSlowWaveAndGrowsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		wave(t, w, congested, false)
		require.EqualValues(t, firstWindow, w.size, "a regex may be slow by itself")
		wave(t, w, congested, true)
		require.EqualValues(t, firstWindow*3/4, w.size)
		for range 20 {
			wave(t, w, congested, true)
		}
		require.EqualValues(t, minWindow, w.size)
		for range 4 * maxWindow {
			wave(t, w, time.Millisecond, true)
		}
		require.EqualValues(t, maxWindow, w.size)
	})
}

func TestIdleWindowIsNotMovedByOneSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		for _, takes := range []time.Duration{0, 2 * congested} {
			require.True(t, w.enter(t.Context(), 0))
			w.leave(time.Now().Add(-takes), true)
			require.EqualValues(t, firstWindow, w.size)
		}
	})
}

func TestFullWindowAdmitsTheNewestAndShedsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, admitted := newWindow(), make(chan int, maxWaiting)
		w.running = firstWindow
		for i := range maxWaiting {
			require.False(t, w.full())
			go func() {
				if w.enter(t.Context(), time.Second) {
					admitted <- i
				}
			}()
			synctest.Wait()
		}
		require.False(t, w.full(), "this may be only a stall")
		time.Sleep(stall)
		require.True(t, w.full())
		w.leave(time.Now(), true)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.Equal(t, []int{maxWaiting - 1, 0, 0, firstWindow}, []int{<-admitted, len(admitted), len(w.waiting), w.running})
	})
}

func TestAStallsQueueIsBounded(t *testing.T) {
	w := newWindow()
	w.waiting, w.queued = make([]chan struct{}, maxStalled), time.Now()
	require.True(t, w.full())
}
