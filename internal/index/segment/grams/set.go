package grams

import (
	"math/bits"
	"slices"
)

// Set holds the slots of one block, in about two and a half bytes each.
//
// A slot's low 5 bits and some hashed ones choose its bucket, which stores the other 16. Buckets lie back to back, so
// that a counting sort builds them. A table with probing mispredicts a branch for most slots, and takes twice the memory.
type Set struct {
	// Bucket i is uppers[starts[i]:starts[i+1]]. Their number is a power of two.
	starts []uint32
	uppers []uint16
}

const (
	lowBits        = 5
	slotsPerBucket = 12
	// An upper part has room for every slot.
	_ = uint16((Slots - 1) >> lowBits)
)

// bucketOf mixes a slot's low bits with its upper part, from which they can be had again.
func bucketOf(slot, lastBucket uint32) uint32 {
	return (slot%(1<<lowBits) ^ mixUpper(uint16(slot>>lowBits))) & lastBucket
}

func mixUpper(upper uint16) uint32 { return uint32(upper) * (golden >> 32) >> 16 }

// NewSet returns the set of some slots.
func NewSet(slots []uint32) Set {
	buckets := uint32(1) << max(lowBits, bits.Len(uint(len(slots)/slotsPerBucket)))
	starts, uppers := make([]uint32, buckets+1), make([]uint16, len(slots))
	for _, slot := range slots {
		starts[bucketOf(slot, buckets-1)]++
	}
	var end uint32
	for i, count := range starts {
		end += count
		starts[i] = end
	}
	for _, slot := range slots {
		start := &starts[bucketOf(slot, buckets-1)]
		*start--
		uppers[*start] = uint16(slot >> lowBits)
	}
	return Set{starts, uppers}
}

// Has reports whether a slot is in the set.
func (set Set) Has(slot uint32) bool {
	bucket := bucketOf(slot, uint32(len(set.starts)-2))
	return slices.Contains(set.uppers[set.starts[bucket]:set.starts[bucket+1]], uint16(slot>>lowBits))
}

// AppendTo appends the set's slots, in no order.
func (set Set) AppendTo(dst []uint32) []uint32 {
	dst = slices.Grow(dst, len(set.uppers)+1)
	// The end of a bucket can't be predicted. So each first counts itself where it starts, and a running sum gives the buckets.
	added := dst[len(dst):][:len(set.uppers)+1]
	clear(added)
	for _, start := range set.starts[1:] {
		added[start]++
	}
	var bucket uint32
	for i, upper := range set.uppers {
		bucket += added[i]
		added[i] = uint32(upper)<<lowBits | (bucket^mixUpper(upper))%(1<<lowBits)
	}
	return dst[:len(dst)+len(set.uppers)]
}
