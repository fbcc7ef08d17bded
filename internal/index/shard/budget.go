package shard

import "golang.org/x/sync/semaphore"

// mergeBudget bounds the memory that the merges of all a process's shards take at once.
type mergeBudget struct {
	// A merge that takes up to free bytes is always admitted, so small merges go on during large ones.
	free, total int64
	taken       *semaphore.Weighted
}

// processBudget has room for two merges of a full shard's content, or for one of its locations.
var processBudget = newMergeBudget(16<<20, 512<<20)

// largestMerge bounds the memory of one merge of segments. It holds ten gigabytes of ordinary files twice over, or nearly four million tiny ones.
const largestMerge = 512 << 20

func newMergeBudget(free, total int64) *mergeBudget {
	return &mergeBudget{free, total, semaphore.NewWeighted(total)}
}

// admit doesn't wait. A merge that is larger than the whole budget runs alone.
func (b *mergeBudget) admit(bytes int64) (release func(), ok bool) {
	if bytes <= b.free {
		return func() {}, true
	}
	bytes = min(bytes, b.total)
	return func() { b.taken.Release(bytes) }, b.taken.TryAcquire(bytes)
}

// contentMergeMemory is what segment.Merge says that it takes, and the lists of docs that lead up to it.
func contentMergeMemory(inputs []content) (bytes int64) {
	const perDoc, textPerByte = 130, 80
	for _, c := range inputs {
		bytes += int64(c.Len())*perDoc + c.TextBytes()/textPerByte
	}
	return bytes
}

// runMergeMemory allows for the builder, which spills what a large run would add, for joining its index of paths, and for its masks.
func runMergeMemory(inputs []run) int64 {
	const mostForBuilder, perPosition = 256 << 20, 12
	var size, positions int64
	for _, r := range inputs {
		size, positions = size+r.Size(), positions+int64(r.Positions())
	}
	return min(2*size, mostForBuilder+perPosition*positions)
}

// isFull reports whether a segment is merged with no other. Any two that aren't full fit in one merge, and so does what they make.
func (pol *policy) isFull(c content) bool {
	return contentMergeMemory([]content{c}) > pol.largestMerge/2
}

// fitting returns as many of the first of some segments as one merge may take.
func (pol *policy) fitting(contents []content) []content {
	var memory int64
	for i := range contents {
		memory += contentMergeMemory(contents[i : i+1])
		if i > 0 && memory > pol.largestMerge {
			return contents[:i]
		}
	}
	return contents
}
