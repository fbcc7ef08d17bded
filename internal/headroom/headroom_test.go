package headroom

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
	large := make([]byte, 5*minBytes)
	reaches(minPercent, minPercent)
	runtime.KeepAlive(large)
	reaches(800, 1600)
}
