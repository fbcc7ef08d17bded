package fanout

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request is wide if it has at least wideRoutes routes.
	wideRoutes = 48
	// A gateway sends a packet of first calls in each packetEvery, on average. That is a few times as long as its machine spends on
	// the packet and its answer. It may save up savedPackets, so that requests which come together by chance don't wait.
	packetEvery  = 250 * time.Microsecond
	savedPackets = 800
	// longestGap is the longest wait for a batch, whatever that does to the rate of packets.
	longestGap = 25 * time.Millisecond
	// A brief request of crowdingRoutes is batched too, if a crowd of such requests is under way.
	crowdingRoutes, crowd = 16, 4
	// Early repeats leave at multiples of repeatStep, so that those of one batch's searches share a packet.
	repeatStep = time.Millisecond
	// They may add half as many packets as first calls have. What is saved covers a batch's calls to a few machines that stall.
	earlyRepeatEvery  = 2 * packetEvery
	savedEarlyRepeats = 200
	// Pings may add an eighth. What is saved covers a lost zone.
	pingEvery, savedPings = 8 * packetEvery, 400
)

// batcher bounds the packets of a gateway's wide requests, however many those are.
//
// While there are packets to spare, each request leaves at once, as a batch of its own. Otherwise it waits until the earlier packets
// are paid for, with all that come meanwhile. The requests of a batch go to the same replicas by the same relays, and so share their packets.
type batcher struct {
	// underWay counts the brief requests of at least crowdingRoutes.
	underWay atomic.Int32

	mu sync.Mutex
	// last is the time of the latest batch, as a reading of clock. It may be in the future.
	last time.Duration
	// count numbers the batches.
	count uint64
	// paidUntil is when the budget of first calls will be full again.
	paidUntil           time.Duration
	earlyRepeats, pings budget
}

// budget is a token bucket, whose zero value is full.
type budget struct {
	// fullAt is a reading of clock.
	fullAt time.Duration
}

// spend takes some tokens if it has them all. It gains one in each interval, up to saved.
func (b *budget) spend(tokens int, interval time.Duration, saved int) bool {
	now := clock()
	fullAt := max(b.fullAt, now) + time.Duration(tokens)*interval
	if fullAt > now+time.Duration(saved)*interval {
		return false
	}
	b.fullAt = fullAt
	return true
}

func (b *batcher) mayPing() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.pings.spend(1, pingEvery, savedPings)
}

// join returns how long a request is to wait, and its batch's number.
func (b *batcher) join() (wait time.Duration, number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	const saved = savedPackets * packetEvery
	now := clock()
	if b.last <= now {
		b.paidUntil = min(max(b.paidUntil, now), now+saved+longestGap)
		b.last = max(now, b.paidUntil-saved)
		b.count++
	}
	return b.last - now, b.count
}

// charge counts those of a request's packets that its batch doesn't have yet.
func (b *batcher) charge(number uint64, packets [][]*call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, calls := range packets {
		if to := calls[0].link(); to.batch != number {
			to.batch = number
			b.paidUntil += packetEvery
		}
	}
}

// forRepeats returns how long so many packets of hedges or retries are to wait.
//
// A search waits for its slowest call, so a repeat that waited for the next batch would add most of a gap to it. But
// repeats grow with the searches and with faults, and packets must not. So they go early only within a budget, and otherwise once a gap.
func (b *batcher) forRepeats(packets int) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := clock()
	switch {
	case b.earlyRepeats.spend(packets, earlyRepeatEvery, savedEarlyRepeats):
		return repeatStep - now%repeatStep
	case b.last > now:
		return b.last - now
	default:
		return longestGap - now%longestGap
	}
}
