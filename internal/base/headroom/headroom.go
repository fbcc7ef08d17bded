// Package headroom paces the garbage collector by how fast a process allocates.
// Go's default lets the heap double, which collects a small, busy heap many times
// a second and gives a large one far too much room.
//
// Room beyond Go's goes only to a busy process, and is at most half a minute's garbage.
// So the processes of a machine take it in proportion to its cores, however many they are.
package headroom

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// maxBytes of garbage between collections is about a thousand searches' worth.
	maxBytes = 128 << 20
	// wideBytes takes its place after Widen. It is several seconds' garbage for the owner of a range.
	wideBytes = 512 << 20
	// apart is the time between collections that the room aims for. A search waits for the slowest of hundreds
	// of processes, so it meets a collection unless each of them seldom has one.
	apart = 30 * time.Second
	// minPercent is cheap, because a large heap here is mostly bytes and numbers, which hold no pointers to follow.
	minPercent = 25
	// Near a limit on memory, the room shrinks to one part in leastRoomShare of what is used.
	leastRoomShare = 16
	// runtimeFloor is the live heap that the runtime assumes when it is smaller.
	runtimeFloor = 4 << 20
)

// Keep sets the collector's pace after each collection, for the life of the process. Call it once.
func Keep() {
	if memory, isKnown := ReadMemory(); isKnown {
		allowed.Store(uint64(memory.Limit))
	}
	pace(reading{})
}

// allowed is the memory past which the process is killed, or 0 if that isn't known.
var allowed atomic.Uint64

var widened atomic.Bool

// Widen gives a busy process more room, from its next collection on. It is for a catalog, or a gateway that owns a range: searches
// wait for all of those, and most would meet a collection if each had one a second.
func Widen() { widened.Store(true) }

func mostRoom() uint64 {
	if widened.Load() {
		return wideBytes
	}
	return maxBytes
}

// reading is how many bytes had been allocated by some time.
type reading struct {
	at        time.Time
	allocated uint64
}

func pace(last reading) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(heap)
	now := reading{time.Now(), heap[1].Value.Uint64()}
	perSecond := float64(now.allocated-last.allocated) / max(now.at.Sub(last.at), time.Millisecond).Seconds()
	setPace(heap[0].Value.Uint64(), uint64(perSecond))
	// This object is garbage at once, so its cleanup follows the next collection.
	runtime.AddCleanup(new(*byte), pace, now)
}

// operatorsLimit is GOMEMLIMIT.
var operatorsLimit = debug.SetMemoryLimit(-1)

// setPace also sets a limit, at half as much room again. If the next call comes a collection late, a percentage that suits a small
// heap would otherwise multiply one that a burst has made large. And the holes that huge buffers leave go back to the system.
func setPace(live, perSecond uint64) {
	debug.SetGCPercent(percent(live, perSecond))
	used, room := besidesHeap()+live, max(mostRoom(), live*minPercent/100)*3/2
	debug.SetMemoryLimit(min(operatorsLimit, int64(used+roomWithin(allowed.Load(), used, room))))
}

// roomWithin keeps garbage from getting a process killed whose live memory would fit. It leaves half of what is free for a burst.
// With next to nothing free, the process is better killed than left to do nothing but collect.
func roomWithin(allowed, used, wanted uint64) uint64 {
	if allowed == 0 {
		return wanted
	}
	return min(wanted, max((allowed-min(allowed, used))/2, used/leastRoomShare))
}

// besidesHeap returns the memory that counts toward the runtime's limit, and has no room for objects.
func besidesHeap() uint64 {
	classes := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(classes)
	rest := classes[0].Value.Uint64()
	for _, class := range classes[1:] {
		rest -= class.Value.Uint64()
	}
	return rest
}

func percent(live, perSecond uint64) int {
	live = max(live, runtimeFloor)
	return int(max(minPercent, 100*min(max(live, perSecond*uint64(apart.Seconds())), mostRoom())/live))
}
