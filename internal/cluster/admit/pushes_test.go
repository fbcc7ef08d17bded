package admit

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// playPushes offers a gateway with one core 1,000 searches and 2,000 pushes a second, for ten seconds. delay is given the pushes
// that began in the last tenth of a second. It returns the pushes a second of the last five, and when searches were first held back, or 0.
func playPushes(delay func(at time.Duration, lately int) time.Duration) (perSecond int, heldBack time.Duration) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	began := time.Now()
	in := newIntake()
	in.byGateways.since = began
	var begun []time.Duration
	late, waiting := 0, false
	var turnAt time.Time
	for at := time.Duration(0); at < 10*time.Second; at += time.Millisecond / 2 {
		now := began.Add(at)
		if !waiting {
			waiting, turnAt = true, now
			if turns := in.pushes.begin(now); turns != nil {
				turnAt = now.Add(turns.ReserveN(now, 1).DelayFrom(now))
			}
		}
		if !turnAt.After(now) {
			waiting, begun = false, append(begun, at)
			if at >= 5*time.Second {
				late++
			}
		}
		for len(begun) > 0 && at-begun[0] > throttleStep {
			begun = begun[1:]
		}
		if at%time.Millisecond == 0 {
			in.delay = func() time.Duration { return delay(at, len(begun)) }
			in.observe(now)
			in.take(now)
		}
		if in.byGateways.turns != nil && heldBack == 0 {
			heldBack = at
		}
	}
	return late / 5, heldBack
}

func TestNoSearchIsHeldBackForPushesThatFillTheCores(t *testing.T) {
	for _, room := range []int{50, 300, 1500} {
		perSecond, heldBack := playPushes(func(_ time.Duration, lately int) time.Duration {
			if 10*lately > room {
				return 5 * toleratedDelay
			}
			return time.Millisecond
		})
		require.Zero(t, heldBack, room)
		require.Greater(t, perSecond, room/2)
	}
}

func TestSearchesAreHeldBackOncePushesHaveGivenAllTheWay(t *testing.T) {
	perSecond, heldBack := playPushes(func(time.Duration, int) time.Duration { return 2 * toleratedDelay })
	require.InDelta(t, leastPushesPerCore, perSecond, 1)
	require.Greater(t, heldBack, 700*time.Millisecond, "pushes first get the time to give way, and to end")
	require.LessOrEqual(t, heldBack, 1200*time.Millisecond)
}

func TestBriefStallsAndShortDelaysSlowNoPush(t *testing.T) {
	perSecond, _ := playPushes(func(at time.Duration, _ int) time.Duration {
		if at%time.Second < 3*throttleStep/2 {
			return time.Second
		}
		return pushDelay
	})
	require.Equal(t, 2000, perSecond)
}

func TestPushesHaveNoCeilingOnceSearchesHaveGone(t *testing.T) {
	var pushes pushCeiling
	now := time.Now()
	for range lastingSteps {
		pushes.endStep(time.Second, throttleStep, false, now)
	}
	require.NotNil(t, pushes.begin(now.Add(searchesGone)))
	require.Nil(t, pushes.begin(now.Add(2*searchesGone)))
}

func TestPushesDoNotTakeTheRoomThatRefusedSearchesLeave(t *testing.T) {
	perSecond, heldBack := playPushes(func(at time.Duration, _ int) time.Duration {
		if at < 4*time.Second {
			return 5 * toleratedDelay
		}
		return time.Millisecond
	})
	require.NotZero(t, heldBack)
	require.InDelta(t, leastPushesPerCore, perSecond, 1)
}

// The intake would refuse none of so few searches, so there is nothing to give way to.
func TestBesideFewSearchesPushesKeepTheirUsualLeastRate(t *testing.T) {
	var pushes pushCeiling
	now := time.Now()
	for range 20 {
		pushes.endStep(time.Second, throttleStep, false, now)
	}
	require.InDelta(t, leastPushesPerCore*runtime.GOMAXPROCS(0), float64(pushes.begin(now).Limit()), 1)
}
