package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
)

// These run on synctest's clock, which moves only when everything waits, so their times are exact.

// The shared compressor makes its channel on first use, which must be outside any of synctest's bubbles.
var _ = frame.Compress(nil, make([]byte, 1024))

func repoNumber(i int) api.PushHeader {
	return api.PushHeader{Repo: fmt.Sprint("o/", i), Commit: "c", Full: true}
}

func TestPeakTrafficMakesFewWrites(t *testing.T) {
	for putTime, most := range map[time.Duration]struct {
		groups int
		wait   time.Duration
	}{3 * time.Millisecond: {65, 40 * time.Millisecond}, 70 * time.Millisecond: {30, 140 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t)
			c.putTime = putTime
			var pushes sync.WaitGroup
			for i := range 1000 { // 500 a second.
				pushes.Go(func() {
					began := time.Now()
					assert.Equal(t, "ok", c.push(repoNumber(i), inline("own", fmt.Sprint(i)), inline("LICENSE", "shared")))
					assert.LessOrEqual(t, time.Since(began), putTime+most.wait)
				})
				time.Sleep(2 * time.Millisecond)
			}
			pushes.Wait()
			require.Less(t, len(c.Names()), 2*most.groups, "writes in two seconds")
			require.Equal(t, c.objects("bundle"), c.objects("tree"))
		})
	}
}

func TestOneOfManyGatewaysMakesFewWrites(t *testing.T) {
	for _, putTime := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 60
			c := newCluster(t)
			c.putTime = putTime
			var pushes sync.WaitGroup
			for i := range seconds * 500 / 11 {
				pushes.Go(func() {
					began := time.Now()
					assert.Equal(t, "ok", c.push(repoNumber(i), inline("own", fmt.Sprint(i))))
					assert.LessOrEqual(t, time.Since(began), putTime+smallInterval)
				})
				time.Sleep(22 * time.Millisecond)
			}
			pushes.Wait()
			t.Log(11 * len(c.Names()) / seconds)
			require.Less(t, 11*len(c.Names())/seconds, 120, "the writes a second of eleven such gateways")
		})
	}
}

func TestClientsThatWaitForTheirAnswerAreNotHeldBack(t *testing.T) {
	for _, clients := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t)
			c.putTime = time.Millisecond
			began := time.Now()
			var pushes sync.WaitGroup
			for client := range clients {
				pushes.Go(func() {
					for i := range 100 {
						assert.Equal(t, "ok", c.push(repoNumber(100*client+i), inline("a", "x")))
					}
				})
			}
			pushes.Wait()
			// Only a client's last push may wait, for others that have already finished.
			require.LessOrEqual(t, time.Since(began), 102*c.putTime+time.Duration(min(clients-1, 2))*leastInterval)
		})
	}
}

func TestSharedObjectTakesTheOldestEpoch(t *testing.T) {
	c := newCluster(t)
	var parts []*part
	for _, head := range []uint64{9, 4, 7} {
		before, _ := c.GetRepo(t.Context(), nil)
		before.Head = head
		out := c.newOutput(t.Context(), before)
		require.NoError(t, out.add(file{}))
		parts = append(parts, out.seal())
	}
	require.NoError(t, c.store(t.Context(), parts, false))
	_, _, begun, _ := objstore.ParseName(parts[0].bundleRef.Object)
	require.EqualValues(t, 4, begun)
}

func TestOnlyALongPushHoldsAPin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.must(full("c1"), inline("a", "1"))
		finish := c.stalled(body(full("c2"), inline("a", "2")), 1)
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Len(t, c.pins, 1)
		for pin, held := range c.pins {
			require.Equal(t, [2]uint64{2, 2}, [2]uint64{pin.Snapshot, pin.Objects})
			require.NoError(t, held.Err())
			require.Equal(t, "ok", finish())
			require.Error(t, held.Err())
		}
	})
}

func TestBacklogHoldsBackOnlyLargePushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.pendingBytes = minBacklog + 1
		began := time.Now()
		c.must(full("c1"), inline("a", "1"))
		require.Zero(t, time.Since(began))
		require.Equal(t, api.CodeRateLimited, c.push(full("c2"), bulk("v", 300, 8000)...))
		require.Equal(t, limits.PushQueueTime, time.Since(began))

		time.AfterFunc(5*time.Second, func() { c.change(func() { c.pendingBytes = 0 }) })
		c.must(full("c2"), bulk("v", 300, 8000)...)
	})
}

func TestAnotherOwnersBacklogRefusesNoLargePush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.pendingBytes, c.othersPendingBytes = minBacklog+1, minBacklog+1
		c.must(full("c1"), bulk("v", 300, 8000)...)
	})
}

func TestPushesBeginAtTheCatalogsRateAndNeverStop(t *testing.T) {
	for said, want := range map[float32]float64{100: 100, 0: leastRate} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 10
			c := newCluster(t)
			c.pushRate = said
			c.must(full("c1"))
			began := time.Now()
			var pushes sync.WaitGroup
			for i := range int((1 + seconds) * want) {
				pushes.Go(func() { assert.Equal(t, "ok", c.push(repoNumber(i))) })
			}
			time.Sleep(time.Second)
			c.must(api.PushHeader{Repo: "person/r", Commit: "c", Full: true})
			require.LessOrEqual(t, time.Since(began), time.Second+3*time.Second/leastRate, "another owner's push takes the next turn")
			pushes.Wait()
			require.InEpsilon(t, seconds, time.Since(began).Seconds(), 0.02)
		})
	}
}

func TestOnlyALineThatStandsGoesByTheRateForFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual, inFlood = 100, 20
		c := newCluster(t)
		c.pushRate, c.floodRate = usual, inFlood
		c.must(repoNumber(0), inline("a", "1"))
		var pushes sync.WaitGroup
		for i := range 4 * usual {
			pushes.Go(func() { _, _ = c.Push(t.Context(), Sender{}, body(repoNumber(1+i), inline("a", "1")), "", false) })
		}
		time.Sleep(floodAfter / 2)
		assert.EqualValues(t, usual, c.budget.starts.Limit())
		time.Sleep(floodAfter)
		assert.EqualValues(t, inFlood, c.budget.starts.Limit())
		pushes.Wait()
		c.must(full("c1"), inline("a", "1"))
		require.EqualValues(t, usual, c.budget.starts.Limit())
	})
}

func TestLargePushesShareABudgetOfMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		lines := bulk("v", 150, 8000)
		others := c.budget.large.fill(t)
		require.Equal(t, api.CodeRateLimited, c.push(full("c1"), lines...))
		c.must(full("c1"), inline("small", "1"))
		others.end()
		c.must(full("c2"), lines...)
		c.requireAllGivenBack()
	})
}

func TestSlowPushesHoldOnlyWhatTheyHaveSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		const slow = 2 * largeMemory / memoryPerPush
		lines := bulk("v", 190, 8000)
		var finishes []func() string
		for i := range slow {
			finishes = append(finishes, c.stalled(body(repoNumber(i), lines...), 185))
		}
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, c.budget.large.free(), int64(largeMemory-slow*(memoryWhileSlow+2*chunkBytes)))
		c.must(full("c1"), lines...)
		for _, finish := range finishes {
			require.Equal(t, "ok", finish())
		}
		c.requireAllGivenBack()
	})
}

func TestZstdWindowsShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		send := func(commit string, files int) string {
			var packed bytes.Buffer
			z, _ := zstd.NewWriter(&packed, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(8<<20))
			_, _ = body(full(commit), bulk("v", files, 8000)...).WriteTo(z)
			require.NoError(t, z.Close())
			defer func() { zstds = [len(zstds)]sync.Pool{} }() // A decoder must not leave this bubble.
			_, err := c.Push(t.Context(), Sender{}, &packed, "zstd", false)
			return outcome(err)
		}
		others := c.budget.small.fill(t)
		require.Equal(t, "ok", send("small", 5))
		require.Equal(t, api.CodeRateLimited, send("larger", 50))
		others.end()
		require.Equal(t, "ok", send("larger", 50))
		c.requireAllGivenBack()
	})
}

func TestWaitGivesUpWithoutFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		for _, c.shardsDown = range []bool{true, false} { // The second time it is a repeat.
			answer, err := c.Push(t.Context(), Sender{}, body(full("c1"), inline("a", "1")), "", true)
			require.NoError(t, err)
			require.Equal(t, &api.PushResponse{Repo: "o/r", Commit: "c1", Searchable: !c.shardsDown}, answer)
		}
	})
}

func TestNothingIsAcceptedUnlessItIsStored(t *testing.T) {
	c := newCluster(t)
	c.putError = errors.New("the disk is full")
	for _, files := range []int{1, 400, 4000} { // In a group, alone, and streamed.
		_, err := c.Push(t.Context(), Sender{}, body(full("c1"), bulk("v", files, 8000)...), "", false)
		require.Equal(t, api.CodeUnavailable, outcome(err))
		require.EqualError(t, err, "the push can't be stored: the object store didn't take the push: the disk is full")
	}
	require.Empty(t, c.accepts)
	c.requireAllGivenBack()
}

func TestATrickledPushIsRefusedAndLetsTheHorizonsGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		received, sent := io.Pipe()
		go func() {
			_, err := io.Copy(sent, body(full("c1"), inline("a", "1")))
			for minute := 0; err == nil && minute < 2*int(limits.PushTime.Minutes()); minute++ {
				time.Sleep(time.Minute)
				_, err = io.WriteString(sent, " ")
			}
			sent.Close()
		}()
		_, err := c.Push(t.Context(), Sender{}, received, "", false)
		received.Close()
		require.Equal(t, api.CodeTooLarge, outcome(err))
		require.Empty(t, c.accepts)
		synctest.Wait() // The pin is taken by a goroutine of its own.
		require.Len(t, c.pins, 1)
		for _, held := range c.pins {
			require.Error(t, held.Err())
		}
		time.Sleep(time.Minute) // The sender finds that no one reads.
	})
}
