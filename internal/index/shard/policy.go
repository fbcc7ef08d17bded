package shard

import (
	"cmp"
	"slices"
	"time"
)

// A merge rewrites a part together with all smaller (for runs, newer) ones. What it gains is
// its waste: their bytes, and the dead and misplaced share of its own. The less the gain,
// the longer the merge waits, so that a trickle of pushes can't keep a large part rewriting.
const (
	// fanIn sets the write cost of a bulk load: a byte is rewritten once for each factor of it.
	fanIn = 8
	// A part of a shard that keeps changing is merged for a quarter of waste, but at most
	// at busyRate bytes a second, about a tenth of a core.
	busyShare = 4
	busyRate  = 4 << 20
	// In a quiet shard, for a 64th or if it is small; after about as long as the merge takes.
	quietShare = 64
	quietRate  = 64 << 20
	smallPart  = 256 << 10
	// Any dead byte goes in the end: within 20 s from a part of 1 MB, and two days from 10 GB.
	sweepRate = 64 << 10
	// minWait is longer than the gaps in a bulk load.
	minWait = time.Second

	// A run costs this many times as much to merge as a segment of its size, and being
	// one more to look in costs a search as much.
	runWeight = 2
	// maxBuffered segments in memory cost a search some 20 µs.
	maxBuffered = 12
)

// weight is what the policy knows of a part.
type weight struct {
	size, dead, misplaced int64
	age                   time.Duration
	mapped                bool
}

func waitFor(size, rate int64) time.Duration {
	return minWait + time.Duration(float64(size)/float64(rate)*float64(time.Second))
}

// chooseSuffix returns the index from which parts should be merged now, or their count.
func chooseSuffix(parts []weight, quiet time.Duration) int {
	from := tieredSuffix(len(parts), func(i int) int64 { return parts[i].size })
	var rest int64
	for i, p := range slices.Backward(parts) {
		waste := rest + p.dead + p.misplaced
		isQuiet := quiet >= waitFor(p.size, quietRate)
		switch {
		case isQuiet && !p.mapped, // An idle shard keeps nothing on the heap.
			isQuiet && waste > 0 && (waste >= p.size/quietShare || p.size <= smallPart),
			waste > 0 && waste >= p.size/busyShare && p.age >= waitFor(p.size, busyRate),
			p.dead > 0 && p.age >= waitFor(p.size, sweepRate):
			from = min(from, i)
		}
		rest += p.size
	}
	return from
}

// tieredSuffix returns the first of n parts that the later ones dwarf, or n.
func tieredSuffix(n int, size func(int) int64) int {
	from := n
	var rest int64
	for i := n - 1; i >= 0; i-- {
		if rest >= (fanIn-1)*size(i) {
			from = i
		}
		rest += size(i)
	}
	return from
}

// freeContents returns the segments that no merge has claimed, largest first. The caller holds write.
func (s *Shard) freeContents() ([]content, []weight) {
	free := slices.DeleteFunc(slices.Clone(s.current.contents), func(c content) bool { return c.claimed })
	slices.SortFunc(free, func(a, b content) int { return cmp.Compare(b.Size(), a.Size()) })
	weights := make([]weight, len(free))
	for i, c := range free {
		// A search pays for a promoted doc about as much as for 16 that are in order.
		misplaced := 16 * int64(c.promoted.count()) * (c.Size() / int64(c.Len()))
		weights[i] = weight{c.Size(), c.dead, misplaced, s.now().Sub(c.made), c.mapped}
	}
	return free, weights
}

// chooseBuffered returns the segments in memory that should be merged now: all if their
// text passes limit, or the smaller ones if they are many. The caller holds write.
func (s *Shard) chooseBuffered(limit int64) []content {
	buffered, _ := s.freeContents()
	buffered = slices.DeleteFunc(buffered, func(c content) bool { return c.mapped })
	var text int64
	for _, c := range buffered {
		text += c.TextBytes()
	}
	switch n := len(buffered); {
	case text > limit:
		return buffered
	case n > maxBuffered:
		return buffered[min(tieredSuffix(n, func(i int) int64 { return buffered[i].Size() }), n-fanIn):]
	}
	return nil
}

// freeRuns returns the runs that are newer than any that a merge has claimed. The caller holds write.
func (s *Shard) freeRuns() ([]run, []weight) {
	all := s.current.runs
	first := len(all)
	for first > 0 && !all[first-1].claimed {
		first--
	}
	free := all[first:]
	weights := make([]weight, len(free))
	for i, r := range free {
		weights[i] = weight{size: runWeight * r.Size(), age: s.now().Sub(r.made), mapped: r.mapped}
	}
	if first == 0 && len(all) > 0 { // Tombstones go only with the oldest run.
		weights[0].dead = int64(expired(all, s.progress.Horizon)) * (weights[0].size / int64(max(1, all[0].Len())))
	}
	return free, weights
}

func expired(runs []run, horizon uint64) (events int) {
	for _, r := range runs {
		events += r.Expired(horizon)
	}
	return events
}

// unsettled reports whether a merge is running, or would be if the shard stayed quiet. The caller holds write.
func (s *Shard) unsettled() bool {
	const forever = time.Duration(1<<63 - 1)
	contents, contentWeights := s.freeContents()
	runs, runWeights := s.freeRuns()
	return chooseSuffix(contentWeights, forever) < len(contents) || len(contents) < len(s.current.contents) ||
		chooseSuffix(runWeights, forever) < len(runs) || len(runs) < len(s.current.runs)
}
