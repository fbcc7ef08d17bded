//go:build !amd64

package postings

import "math"

// decodesPerProbe values of a list are decoded and intersected in the time that it takes to look for one.
const decodesPerProbe = DecodesPerProbe

// leastForVectors is longer than any list.
const leastForVectors = math.MaxUint32

func appendOnes(dst []uint32, data []byte, start, end uint, first uint32) []uint32 {
	return appendOnesPlain(dst, data, start, end, first)
}

func addLows(positions []uint32, lows []byte, at, width uint, from, to uint32) int {
	return addLowsPlain(positions, lows, at, width, from, to)
}

func appendShared(dst, few, many []uint32) []uint32 { return appendSharedPlain(dst, few, many) }
