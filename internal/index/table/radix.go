package table

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
)

// sortPairs sorts numbers whose lower halves are in order already. It overwrites them and spare, which must
// have as much room, and returns whichever holds the result. It is a radix sort of the upper halves.
func sortPairs(pairs, spare []uint64, pacer *sched.Pacer) []uint64 {
	const (
		fewPairs = 128 // A pass costs as much as comparing these.
		step     = 4096
		perPair  = 3 * time.Nanosecond
	)
	if len(pairs) <= fewPairs {
		slices.Sort(pairs)
		return pairs
	}
	spare = spare[:len(pairs)]
	var differing uint64
	for _, pair := range pairs {
		differing |= pair ^ pairs[0]
	}
	for shift := 32; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var next [256]int
		for part := range slices.Chunk(pairs, step) {
			for _, pair := range part {
				next[byte(pair>>shift)]++
			}
			pacer.Did(time.Duration(len(part)) * perPair)
		}
		start := 0
		for digit, count := range next {
			next[digit] = start
			start += count
		}
		for part := range slices.Chunk(pairs, step) {
			for _, pair := range part {
				digit := byte(pair >> shift)
				spare[next[digit]] = pair
				next[digit]++
			}
			pacer.Did(time.Duration(len(part)) * perPair)
		}
		pairs, spare = spare, pairs
	}
	return pairs
}
