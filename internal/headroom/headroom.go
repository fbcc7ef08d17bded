// Package headroom paces the garbage collector for a process whose live heap is
// sometimes tiny and sometimes large. Go's default lets the heap double, which
// collects a tiny one many times a second and gives a large one far too much room.
package headroom

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// minBytes of garbage between collections is a few hundred searches' worth.
	minBytes = 64 << 20
	// minPercent is cheap, because a large heap here is mostly file contents, which hold no pointers to follow.
	minPercent = 25
	// runtimeFloor is the live heap that the runtime assumes when it is smaller.
	runtimeFloor = 4 << 20
)

// Keep sets the collector's pace after each collection, for the life of the process. Call it once.
func Keep() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(percent(live[0].Value.Uint64()))
	// This object is garbage at once, so its cleanup follows the next collection.
	runtime.AddCleanup(new(*byte), func(struct{}) { Keep() }, struct{}{})
}

func percent(live uint64) int { return int(max(minPercent, 100*minBytes/max(live, runtimeFloor))) }
