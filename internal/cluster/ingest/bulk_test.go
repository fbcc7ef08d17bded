package ingest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestOnlyLittlePushesGoOnWhileTheBacklogIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, roomPerSecond = 20, 4
		c := newCluster(t)
		c.pushRate, c.bulkRate = 0, new(float32(0))
		c.must(full("c1"))
		var pushes sync.WaitGroup
		var landed atomic.Int32
		send := func(repo string, lines ...api.PushLine) {
			pushes.Go(func() {
				assert.Equal(t, "ok", c.push(api.PushHeader{Repo: repo, Commit: "c", Full: true}, lines...))
				landed.Add(1)
			})
		}
		for i := range each {
			send(fmt.Sprint("importer/r", i), inline("a", "1"))
			send(fmt.Sprint("owner", i, "/r"), bulk("v", 20, 8000)...)
		}
		time.Sleep(10 * time.Second)
		require.LessOrEqual(t, landed.Load(), int32(2), "each line had one start left")

		began := time.Now()
		c.must(api.PushHeader{Repo: "person/r", Commit: "c", Full: true}, inline("a", "1"))
		require.Less(t, time.Since(began), time.Second)

		began = time.Now()
		c.change(func() { c.bulkRate = new(float32(roomPerSecond)) })
		pushes.Wait()
		require.InEpsilon(t, each/roomPerSecond, time.Since(began).Seconds(), 0.1)
		c.requireAllGivenBack()
	})
}
