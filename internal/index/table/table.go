// Package table holds arrays of fixed-size rows that may be larger than memory.
//
// A Table is read from memory, or from a file through the checked cache. A Stream gathers the rows of a
// table that is being built, and a Sorter orders them; both keep only a little in memory, and the rest in a Spill.
//
// Rows hold no pointers, and are stored as the processor lays them out. Any read may meet damage, so it must be
// inside segment.Guard. An index that is out of range panics, as a slice's does.
package table

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"unsafe"

	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

// Table is immutable rows. It is safe for concurrent use, unless it came from InOrder.
type Table[T any] struct {
	// window has the rows from first on that can be read in place. For a table in memory, those are all.
	window     []T
	first, len int
	// stored is nil for a table in memory.
	stored *stored
	// Meter, unless it is nil, counts the reads from disk. Set it only in a copy that is one request's.
	Meter *disk.Meter
}

// stored is where a table's rows are.
type stored struct {
	file *disk.File
	at   int64
	// isPrivate means that the table is one goroutine's, so its window may move.
	isPrivate bool
	// trail is for reads through the cache, which are made unless there is a scanner.
	trail   disk.Trail
	scanner *disk.Scanner
}

// Of returns a table in memory. It keeps the rows.
func Of[T any](rows []T) Table[T] { return Table[T]{window: rows, len: len(rows)} }

// InFile returns the table of so many rows at an offset. The file must stay open while it is used.
func InFile[T any](file *disk.File, at int64, rows int) Table[T] {
	return Table[T]{len: rows, stored: &stored{file: file, at: at}}
}

// Size returns the bytes of a row.
func Size[T any]() int {
	var row T
	return int(unsafe.Sizeof(row))
}

// Bytes returns the memory of some rows.
func Bytes[T any](rows []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(rows))), len(rows)*Size[T]())
}

// Rows views aligned bytes as rows.
func Rows[T any](data []byte) []T {
	if len(data) < Size[T]() {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), len(data)/Size[T]())
}

// Len counts the rows.
func (t *Table[T]) Len() int { return t.len }

// InMemory reports whether no read of the table needs a file.
func (t *Table[T]) InMemory() bool { return t.stored == nil }

// At returns a row.
func (t *Table[T]) At(n uint32) T {
	if i := uint(int(n) - t.first); i < uint(len(t.window)) {
		return t.window[i]
	}
	return t.fetchOne(int(n))
}

// Preload asks the processor for what a read of a row will touch, unless that would wait for the disk.
func (t *Table[T]) Preload(n uint32) {
	if t.stored != nil {
		t.stored.file.Preload(t.offsetOf(int(n)), Size[T]())
	} else if int(n) < len(t.window) {
		prefetch.Value(&t.window[n])
	}
}

// PreloadAll is Preload for several rows.
func (t *Table[T]) PreloadAll(rows []uint32) {
	if t.stored != nil {
		for _, n := range rows {
			t.stored.file.PreloadPlace(t.offsetOf(int(n)))
		}
	}
	for _, n := range rows {
		t.Preload(n)
	}
}

func (t *Table[T]) fetchOne(n int) T {
	var row [1]T
	t.checkRange(n, n+1)
	if at := t.offsetOf(n); !t.stored.isPrivate && int(at%disk.PageSize) <= disk.PageSize-Size[T]() {
		if peek, isCached := t.stored.file.Peek(at); isCached {
			row[0] = *(*T)(peek.Bytes)
			if t.stored.file.Holds(peek) {
				return row[0]
			}
		}
	}
	return t.fetch(n, n+1, row[:])[0]
}

// Slice returns the rows in [first, end), which the caller must not change. They are the table's own memory, which lasts
// as long as it does, or else a copy. The copy is in buffer if that has room, and buffer may be nil.
func (t *Table[T]) Slice(first, end int, buffer []T) []T {
	if first >= t.first && end-t.first <= len(t.window) {
		return t.window[first-t.first : end-t.first : end-t.first]
	}
	return t.fetch(first, end, buffer)
}

func (t *Table[T]) checkRange(first, end int) {
	if first < 0 || first > end || end > t.len {
		panic(outOfRange{first, end, t.len})
	}
}

type outOfRange struct{ first, end, len int }

func (e outOfRange) Error() string {
	return fmt.Sprintf("rows [%d:%d] are out of range with length %d", e.first, e.end, e.len)
}

func (t *Table[T]) fetch(first, end int, buffer []T) []T {
	t.checkRange(first, end)
	if t.stored.scanner != nil || t.stored.isPrivate && first >= t.first {
		t.moveWindow(first, end)
		return t.window[first-t.first : end-t.first : end-t.first]
	}
	if cap(buffer) < end-first {
		buffer = make([]T, end-first)
	}
	buffer = buffer[:end-first]
	segment.Must(t.stored.file.ReadAlong(Bytes(buffer), t.offsetOf(first), &t.stored.trail, t.Meter))
	runtime.KeepAlive(t.stored) // See Derive.
	return buffer
}

func (t *Table[T]) offsetOf(n int) int64 { return t.stored.at + int64(n)*int64(Size[T]()) }

// Route says how a pass reads a table's file.
type Route uint8

// The routes.
const (
	ThroughCache Route = iota
	// PastCache reads as a disk.Scanner does.
	PastCache
)

// InOrder returns the table for one goroutine, which reads it roughly in order. Most reads are then as quick as in memory.
func (t *Table[T]) InOrder(route Route) Table[T] {
	if t.InMemory() {
		return *t
	}
	own := &stored{file: t.stored.file, at: t.stored.at, isPrivate: true}
	if route == PastCache {
		own.scanner = own.file.Scan()
	}
	return Table[T]{len: t.len, stored: own, Meter: t.Meter}
}

// moveWindow takes new memory, since the caller may still hold slices of the last window.
func (t *Table[T]) moveWindow(first, end int) {
	const windowBytes, rowsBehind = 32 << 10, 16
	first = max(0, first-rowsBehind)
	end = max(end, min(t.len, first+windowBytes/Size[T]()))
	window := make([]T, end-first)
	if t.stored.scanner == nil {
		segment.Must(t.stored.file.ReadAlong(Bytes(window), t.offsetOf(first), &t.stored.trail, t.Meter))
	} else {
		checked, err := t.stored.scanner.Bytes(t.offsetOf(first), t.offsetOf(end)-t.offsetOf(first))
		segment.Must(err)
		copy(Bytes(window), checked)
	}
	t.first, t.window = first, window
}

// Chunks yields the rows in [first, end), up to so many at a time. Each chunk lasts until the next.
func (t *Table[T]) Chunks(first, end, rows int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		var buffer []T
		if !t.InMemory() {
			buffer = make([]T, min(rows, end-first))
		}
		for ; first < end; first += rows {
			if !yield(t.Slice(first, min(first+rows, end), buffer)) {
				return
			}
		}
	}
}

// All yields the rows in [first, end), each with its index.
func (t *Table[T]) All(first, end int) iter.Seq2[uint32, T] {
	const rowsAtOnce = 128
	return func(yield func(uint32, T) bool) {
		n := uint32(first)
		for chunk := range t.Chunks(first, end, rowsAtOnce) {
			for _, row := range chunk {
				if !yield(n, row) {
					return
				}
				n++
			}
		}
	}
}

// BytesAtHand returns the table's size, and how much of that can be read with no wait for a disk.
func (t *Table[T]) BytesAtHand() (atHand, size int64) {
	size = int64(t.len) * int64(Size[T]())
	if t.InMemory() {
		return size, size
	}
	return min(size, t.stored.file.CachedBytes(disk.Span{From: t.stored.at, To: t.stored.at + size})), size
}

// Warm reads a share of the table, from 0 to 1, into the cache.
func (t *Table[T]) Warm(ctx context.Context, share float64) error {
	if t.InMemory() {
		return nil
	}
	return t.stored.file.WarmSpan(ctx, disk.Span{From: t.stored.at, To: t.offsetOf(int(share * float64(t.len)))})
}
