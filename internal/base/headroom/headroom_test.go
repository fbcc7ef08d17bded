package headroom

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPaceThatIsOutOfDateDoesNotMultiplyABurst(t *testing.T) {
	setPace(runtimeFloor, maxBytes)
	burst := make([]byte, maxBytes)
	runtime.GC()
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(goal)
	runtime.KeepAlive(burst)
	require.Less(t, goal[0].Value.Uint64(), uint64(5*maxBytes))
}

func TestPaceFollowsTheLiveHeap(t *testing.T) {
	reaches := func(low, high uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			pace := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(pace)
			return low <= pace[0].Value.Uint64() && pace[0].Value.Uint64() <= high
		}, time.Minute, time.Millisecond)
	}
	Keep()
	large := make([]byte, 5*maxBytes)
	reaches(minPercent, minPercent)
	runtime.KeepAlive(large)
	reaches(100, 100*maxBytes/runtimeFloor)
}

func TestWideningGivesMoreRoomOnlyWhileBusy(t *testing.T) {
	const live = 256 << 20
	Widen()
	defer widened.Store(false)
	require.Equal(t, []int{100, 100 * wideBytes / live}, []int{percent(live, 0), percent(live, live)})
}

func TestOnlyABusyProcessGetsMoreRoomThanGoGives(t *testing.T) {
	const mb = 1 << 20
	for _, c := range []struct{ live, perSecond, room uint64 }{
		{20, 0, 20}, {20, 2, 60}, {32, 10, 128}, {32, 1000, 128}, {256, 0, 128}, {256, 1000, 128}, {800, 1000, 200},
	} {
		require.EqualValues(t, c.room, c.live*uint64(percent(c.live*mb, c.perSecond*mb))/100, "%+v", c)
	}
}

func TestGarbageGetsOnlyHalfOfWhatALimitLeavesFree(t *testing.T) {
	const used, wanted = 800, 768
	for allowed, room := range map[uint64]uint64{0: wanted, 8000: wanted, 1024: 112, 810: used / leastRoomShare, 500: used / leastRoomShare} {
		require.Equal(t, room, roomWithin(allowed, used, wanted), allowed)
	}
}
