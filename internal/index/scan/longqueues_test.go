package scan

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/meter"
)

func TestOnlyAFewScansHaveLongQueuesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queueUp := func(entries int) *request {
			r := &request{buffers: new(buffers)}
			r.meter = meter.New(t.Context(), meter.Options{Deadline: time.Now().Add(time.Second), Disk: new(disk.Meter)})
			s := scan{request: r, meter: &r.meter}
			for range entries {
				s.queue = s.appendEntry(s.queue, entry{})
			}
			return r
		}
		first := queueUp(longQueue + 1)
		require.NoError(t, first.meter.Err())
		var others int64
		for longQueues().TryAcquire(1) {
			others++
		}
		defer longQueues().Release(others)

		require.NoError(t, queueUp(longQueue).meter.Err())
		require.ErrorIs(t, queueUp(longQueue+1).meter.Err(), meter.ErrLate)
		time.AfterFunc(time.Second/2, first.close)
		next := queueUp(4 * longQueue)
		defer next.close()
		require.NoError(t, next.meter.Err())
	})
}
