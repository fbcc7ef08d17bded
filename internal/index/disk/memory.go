package disk

import (
	"github.com/edsrzf/mmap-go"

	"github.com/spur-search/spur/internal/base/pages"
)

// minOffHeap keeps large tables off the Go heap,
// where they would raise the collector's goal in proportion.
const minOffHeap = 1 << 20

// Memory is bytes that no file stands behind, so they change only if the program changes them.
type Memory struct {
	Bytes   []byte
	mapping mmap.MMap // nil on the heap
}

// Allocate returns zeroed memory, aligned for any number. If it is large, the process's cache makes room first.
func Allocate(size int) *Memory {
	if size >= leastCache {
		fitCache(Local().Cache, int64(size))
	}
	return allocate(size)
}

func allocate(size int) *Memory {
	if size >= minOffHeap {
		return mapped(size)
	}
	return onHeap(size)
}

// mapped returns memory off the heap, if the system gives any.
func mapped(size int) *Memory {
	mapping, err := mmap.MapRegion(nil, size, mmap.COPY, mmap.ANON, 0)
	if err != nil {
		return onHeap(size)
	}
	pages.PreferHuge(mapping)
	return &Memory{mapping, mapping}
}

func onHeap(size int) *Memory {
	const align = 8 // Go aligns an allocation whose size is a multiple of this.
	return &Memory{Bytes: make([]byte, size, (size+align-1)&^(align-1))}
}

// Free gives the memory back. Nothing may use it afterwards. m may be nil.
func (m *Memory) Free() {
	if m != nil && m.mapping != nil {
		_ = m.mapping.Unmap() // It fails only for a range that isn't mapped.
	}
}
