// Package pacing keeps upkeep from slowing the object store for pushes. The catalog's leader
// grants checkpoints, restores and deletes their turns at one rate for the whole cluster. It lowers that
// rate when writes are slow, and raises it while they are quick and upkeep is waiting.
//
// Nothing here affects what is stored. A new leader starts afresh.
package pacing

import (
	"sync"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// usualRate, in bytes a second, is a third of what three small Garage hosts take in bulk.
	usualRate = 24 << 20
	// leastRate keeps upkeep going in a store that is slow for other reasons.
	leastRate = 2 << 20
	// Restores may read readsPerWrite times that rate, since a store syncs each write on three hosts. They queue apart from
	// writes, so a missing shard never waits for another's checkpoint.
	readsPerWrite = 8
	// The rate is reviewed once a period.
	period = time.Second
	// slowWrite is half of the second within which a push should be acknowledged.
	slowWrite = 500 * time.Millisecond
	// The store is congested if more than one write in slowShare is slow.
	slowShare = 30
	// A congested period cuts the rate by cut. After any other it may grow by growth and
	// by growthBytes, which takes it from leastRate to usualRate in half a minute.
	cut, growth, growthBytes = 0.6, 1.02, 512 << 10
	// lowRate is above leastRate so that what counts as slow ends clear of the store's own delay.
	lowRate = 3 * leastRate
	// Slowness that lasts at lowRate or less isn't upkeep's doing. What counts as slow then rises by
	// tolerance each period, and so doubles in six minutes. It falls again while writes take under half of it.
	tolerance = 1.002
)

// Governor is the leader's side. Its zero value is ready, and it is safe for concurrent use.
type Governor struct {
	mu               sync.Mutex
	rate             float64
	slow             time.Duration
	writing, reading queue
	seniority        seniority

	// These describe the period that began at reviewed.
	reviewed           time.Time
	writes, slowWrites int
	slowest            time.Duration
	heldBack           bool
}

// queue gives each grant its time after the earlier ones.
type queue struct{ busyUntil time.Time }

func (q *queue) wait(now time.Time) time.Duration { return max(0, q.busyUntil.Sub(now)) }

func (q *queue) grant(now time.Time, bytes uint64, rate float64) *wire.PaceResponse {
	wait := q.wait(now)
	q.busyUntil = now.Add(wait + time.Duration(float64(bytes)/rate*float64(time.Second)))
	return &wire.PaceResponse{WaitMs: uint64(wait.Milliseconds())}
}

// Rate returns the bytes a second that upkeep may now take.
func (g *Governor) Rate() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rate
}

// Pace takes note of a caller's writes, and grants the bytes that it asks for. New work is
// refused while earlier work waits, so few checkpoints are under way at once, and each ends soon.
func (g *Governor) Pace(now time.Time, req *wire.PaceRequest) *wire.PaceResponse {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.reviewed.IsZero() {
		g.rate, g.slow, g.reviewed = usualRate, slowWrite, now
	}
	for _, ms := range req.WritesMs {
		g.writes++
		took := time.Duration(ms) * time.Millisecond
		g.slowest = max(g.slowest, took)
		if took > g.slow {
			g.slowWrites++
		}
	}
	if now.Sub(g.reviewed) >= period {
		g.review(now)
	}
	switch {
	case req.ReadBytes > 0:
		return g.paceRead(now, req)
	case req.Bytes > 0:
		return g.paceWrite(now, req)
	}
	return &wire.PaceResponse{}
}

func (g *Governor) paceWrite(now time.Time, req *wire.PaceRequest) *wire.PaceResponse {
	isFree := g.writing.wait(now) == 0
	g.heldBack = g.heldBack || !isFree
	if req.Begins && !g.seniority.admits(now, time.Duration(req.WaitedMs)*time.Millisecond, isFree) {
		return &wire.PaceResponse{Refused: true}
	}
	return g.writing.grant(now, req.Bytes, g.rate)
}

func (g *Governor) paceRead(now time.Time, req *wire.PaceRequest) *wire.PaceResponse {
	isFree := g.reading.wait(now) == 0
	g.heldBack = g.heldBack || !isFree
	if req.Begins && !isFree {
		return &wire.PaceResponse{Refused: true}
	}
	return g.reading.grant(now, req.ReadBytes, readsPerWrite*g.rate)
}

func (g *Governor) review(now time.Time) {
	congested := g.slowWrites*slowShare > g.writes
	switch {
	case congested && g.rate <= lowRate:
		g.rate, g.slow = max(leastRate, g.rate*cut), time.Duration(float64(g.slow)*tolerance)
	case congested:
		g.rate = max(leastRate, g.rate*cut)
	case g.heldBack || g.rate < usualRate:
		g.rate = g.rate*growth + growthBytes
	default:
		// A rate that isn't used is no longer known to be harmless.
		g.rate = max(usualRate, g.rate/growth)
	}
	if 2*g.slowest < g.slow {
		g.slow = max(slowWrite, time.Duration(float64(g.slow)/tolerance))
	}
	g.reviewed, g.writes, g.slowWrites, g.slowest, g.heldBack = now, 0, 0, 0, false
}
