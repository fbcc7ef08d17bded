package fanout

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// packetsTo returns a packet for each of so many new peers.
func packetsTo(peers int) (packets [][]*call) {
	for range peers {
		packets = append(packets, []*call{{peer: &Peer{}}})
	}
	return packets
}

func TestRequestsLeaveAtOnceWhileThereArePacketsToSpareAndThenTogether(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const links = 50
		gap, packets := links*packetEvery, packetsTo(links)
		var b batcher
		next := func(after time.Duration) []any {
			time.Sleep(after)
			wait, number := b.join()
			b.charge(number, packets)
			return []any{wait, int(number)}
		}
		const alone = savedPackets/links + 1
		for i := range alone {
			require.Equal(t, []any{time.Duration(0), i + 1}, next(0))
		}
		require.Equal(t, []any{gap * 3 / 4, alone + 1}, next(gap/4))
		require.Equal(t, []any{gap / 2, alone + 1}, next(gap/4), "it shares the time and the twins")
		require.Equal(t, []any{gap * 3 / 4, alone + 2}, next(gap*3/4))
		require.Equal(t, []any{time.Duration(0), alone + 3}, next(2*gap))
	})
}

func TestNoRequestWaitsLongerThanTheLongestGap(t *testing.T) {
	bubble(t, func(t *testing.T) {
		var b batcher
		packets := packetsTo(500)
		for range time.Second / time.Millisecond {
			wait, number := b.join()
			b.charge(number, packets)
			require.LessOrEqual(t, wait, longestGap)
			time.Sleep(time.Millisecond)
		}
		require.InDelta(t, int(time.Second/longestGap), b.count, 3)
	})
}

func TestRepeatsGoEarlyOnlyWithinTheirBudget(t *testing.T) {
	bubble(t, func(t *testing.T) {
		var b batcher
		b.last = clock() + time.Hour
		early := 0
		for range time.Second / repeatStep {
			for range 10 {
				if wait := b.forRepeats(1); wait <= repeatStep {
					early++
				} else {
					require.Equal(t, b.last-clock(), wait)
				}
			}
			time.Sleep(repeatStep)
		}
		require.InDelta(t, int(savedEarlyRepeats+time.Second/earlyRepeatEvery), early, 2)

		b.last = 0
		require.Zero(t, (clock()+b.forRepeats(savedEarlyRepeats))%longestGap, "with no batch pending, they still leave together")
	})
}

func TestACancelledSearchDelaysNoOther(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		c.gateway.Search(ctx, &wire.SearchRequest{View: &wire.View{}, Shards: c.shards}, 0)
		require.Zero(t, c.gateway.batcher.count)
	})
}

func TestSearchesThatAreNotWideWaitForABatchOnlyInACrowd(t *testing.T) {
	bubble(t, func(t *testing.T) {
		p := newPairs()
		batchesFor := func(together int) uint64 {
			before := p.batcher.count
			var searches sync.WaitGroup
			for range together {
				searches.Go(func() { p.searchTimes(t, 1) })
			}
			searches.Wait()
			return p.batcher.count - before
		}
		require.EqualValues(t, 10, batchesFor(crowd+10), "each past the crowd is a batch, while there are packets to spare")
		time.Sleep(longestGap)
		require.Zero(t, batchesFor(crowd))
	})
}
