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

// runMergeMemory allows for the builder, which spills what a large run would add, and for the new run's masks.
func runMergeMemory(inputs []run) int64 {
	const mostForBuilder, perPosition = 256 << 20, 48
	var size, positions int64
	for _, r := range inputs {
		size, positions = size+r.Size(), positions+int64(r.Positions())
	}
	return min(2*size, mostForBuilder+perPosition*positions)
}
