package admit

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/knownbug"
)

func requireAdmittedSearchesEndInTime(t *testing.T, perSecond int) {
	synctest.Test(t, func(t *testing.T) {
		answers, _ := offerThroughMany(t, &modelGateway{}, perSecond, 3)
		require.Less(t, slices.Max(answers), time.Second)
	})
}

func TestASurgeOfThreeTimesTheCapacityIsRefusedInTime(t *testing.T) {
	requireAdmittedSearchesEndInTime(t, 3*capacity)
}

func TestASurgeOfTenTimesTheCapacityIsRefusedInTime(t *testing.T) {
	knownbug.Expect(t, "a steep surge's first searches are admitted, and fail only at their timeout")
	requireAdmittedSearchesEndInTime(t, 10*capacity)
}

func TestNoSearchIsHeldBackForPushesThatFillTheShardsCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const roomInAStep = 30
	in, now := newIntake(), time.Now()
	in.delay = func() time.Duration { return 0 }
	var lately []time.Time
	for range 10_000 {
		now = now.Add(time.Millisecond)
		if in.pushes.turns == nil || in.pushes.turns.AllowN(now, 1) {
			in.pushes.begin(now)
			lately = append(lately, now)
		}
		lately = slices.DeleteFunc(lately, func(began time.Time) bool { return now.Sub(began) > throttleStep })
		var load Load
		if len(lately) > roomInAStep {
			load.BusierWait = 4 * toleratedWait
		}
		in.report(load, now)
		in.observe(now)
		require.True(t, in.hasTurn(now))
		in.take(now)
	}
}

func TestNoSearchIsHeldBackForPushesOnCoresThatWereNearlyFull(t *testing.T) {
	knownbug.Expect(t, "on a gateway whose cores are nearly full, a flood of pushes gets searches refused")
	_, heldBack := playPushes(func(_ time.Duration, lately int) time.Duration {
		if lately > 1 {
			return 5 * toleratedDelay
		}
		return time.Millisecond
	})
	require.Zero(t, heldBack)
}
