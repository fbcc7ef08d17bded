package scan

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/wire"
)

func TestOnlyAFewScansHaveLongQueuesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queueUp := func(entries int) *request {
			r := &request{ctx: t.Context(), buffers: new(buffers), run: Run{Disk: new(disk.Meter)}}
			r.meter = meter{work: new(wire.Work), deadline: time.Now().Add(time.Second)}
			s := scan{job: &job{request: r}}
			for range entries {
				s.queue = s.appendEntry(s.queue, entry{})
			}
			return r
		}
		first := queueUp(longQueue + 1)
		require.NoError(t, first.err)
		var others int64
		for longQueues().TryAcquire(1) {
			others++
		}
		defer longQueues().Release(others)

		require.NoError(t, queueUp(longQueue).err)
		require.ErrorIs(t, queueUp(longQueue+1).err, errLate)
		time.AfterFunc(time.Second/2, first.close)
		next := queueUp(4 * longQueue)
		defer next.close()
		require.NoError(t, next.err)
	})
}
