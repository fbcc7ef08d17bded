package postings

import (
	"math"
	"slices"

	"golang.org/x/sys/cpu"
)

// Decoding and intersecting are a quarter of a search in a full shard, and these do them several times as fast as their plain twins.
// The assembly checks no bounds, so each function here leaves to its twin what garbage has put out of range.

var (
	hasAVX512 = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2
	// decodesPerProbe values of a list are decoded and intersected in the time that it takes to look for one.
	decodesPerProbe uint = DecodesPerProbe
	// leastForVectors is the length from which a whole list is quicker to decode with them.
	leastForVectors uint32 = math.MaxUint32
)

func init() {
	if hasAVX512 {
		decodesPerProbe, leastForVectors = 16, lanes
	}
}

const (
	// lanes is the number of values that one instruction takes.
	lanes = 16
	// A low part of up to widestLow bits lies within four bytes, wherever it begins.
	widestLow = 25
)

func appendOnes(dst []uint32, data []byte, start, end uint, first uint32) []uint32 {
	// A bitmap's ones may be far fewer than its bits, so room is made for a part at a time.
	const bitsAtOnce = 64 * span
	if !hasAVX512 || end/8+8 > uint(len(data)) {
		return appendOnesPlain(dst, data, start, end, first)
	}
	for ; start < end; start, first = start+bitsAtOnce, first+bitsAtOnce {
		bits := min(end-start, bitsAtOnce)
		dst = slices.Grow(dst, int(bits)+4*lanes)
		dst = dst[:len(dst)+onesAVX512(&dst[:len(dst)+1][len(dst)], &data[0], start, start+bits, first)]
	}
	return dst
}

func addLows(positions []uint32, lows []byte, at, width uint, from, to uint32) int {
	lastByte := (at + uint(len(positions))*width) / 8
	if !hasAVX512 || len(positions) == 0 || width > widestLow || lastByte+vectorSlack > uint(cap(lows)) {
		return addLowsPlain(positions, lows, at, width, from, to)
	}
	return lowsAVX512(&positions[0], len(positions), &lows[0], at, width, from, to)
}

// appendShared is appendSharedPlain, which it leaves the last few of many to.
func appendShared(dst, few, many []uint32) []uint32 {
	// A binary search costs as much as passing so many.
	const passedPerSearch = 512
	if cpu.X86.HasAVX2 && len(many) >= lanes && len(many) <= len(few)*passedPerSearch {
		found, fewDone, manyDone := sharedAVX2(&dst[:1][0], &few[0], len(few), &many[0], len(many))
		dst, few, many = dst[:found], few[fewDone:], many[manyDone:]
	}
	return appendSharedPlain(dst, few, many)
}

// onesAVX512 returns how many it found. It may write 4*lanes more.
//
//go:noescape
func onesAVX512(dst *uint32, data *byte, start, end uint, first uint32) int

// lowsAVX512 stops at values that are out of order.
//
//go:noescape
func lowsAVX512(positions *uint32, count int, lows *byte, at, width uint, from, to uint32) int

// sharedAVX2 stops once few have ended, or fewer than lanes of many are left.
//
//go:noescape
func sharedAVX2(dst, few *uint32, fewLen int, many *uint32, manyLen int) (found, fewDone, manyDone int)
