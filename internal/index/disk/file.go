package disk

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Slack is the spare capacity after the bytes that Load and a Scanner return. It lets a decoder
	// read whole words. What is in it means nothing.
	Slack = 64
	// maxRead bounds one read into the cache.
	maxRead = 64 * PageSize
	// slowRead is ten times what a page takes from the kernel's memory, and less than any disk does.
	slowRead = 40 * time.Microsecond
	// maxAhead is how much of what a reader may want next is asked for after a slow read.
	maxAhead = 16 * PageSize
)

var readBuffers = sync.Pool{New: func() any { return new([maxRead]byte) }}

// Meter counts the reading of one request. It belongs to one goroutine.
type Meter struct {
	// Hits counts the pieces of pages that came from the cache.
	Hits uint64
	// Reads counts the calls to the file system, and Bytes what they gave. The kernel may have had them in memory.
	Reads, Bytes uint64
}

// File gives out the checked bytes of a file's body. It is safe for concurrent use.
type File struct {
	raw   *Raw
	sums  *Checksums
	cache *Cache
	id    uint64
	// frames says where in the cache each page was last put. Another page may have taken its place since.
	frames []atomic.Uint32
}

// Checked returns the file for reading through the cache. Close that in place of r.
func (r *Raw) Checked(sums *Checksums) *File {
	cache := r.Disk.Cache
	return &File{raw: r, sums: sums, cache: cache, id: cache.lastFile.Add(1), frames: make([]atomic.Uint32, PagesIn(sums.body))}
}

// Close closes the file, and frees its part of the cache. No read may be in progress.
func (f *File) Close() {
	for page := range f.frames {
		if frame := f.frames[page].Load(); frame != noFrame {
			f.cache.forget(frame, f.key(int64(page)))
		}
	}
	_ = f.raw.Close() // Nothing was written to it.
}

// key is never zero, and is unique in the cache for files of up to 1 TB.
func (f *File) key(page int64) uint64 { return f.id<<28 | uint64(page) }

func (f *File) checkRange(at, size int64) error {
	if at < 0 || size < 0 || size > f.sums.body-at {
		return f.raw.Damaged("%d bytes at %d are out of range", size, at)
	}
	return nil
}

// Read fills dst from an offset, through the cache. The caller may go on to want the ahead bytes
// that follow. meter may be nil.
func (f *File) Read(dst []byte, at, ahead int64, meter *Meter) error {
	if err := f.checkRange(at, int64(len(dst))); err != nil {
		return err
	}
	for len(dst) > 0 {
		page := at / PageSize
		n := f.cache.get(dst, f.frames[page].Load(), f.key(page), int(at%PageSize))
		if n == 0 {
			var err error
			if n, err = f.load(dst, at, ahead, meter); err != nil {
				return err
			}
		} else if meter != nil {
			meter.Hits++
		}
		dst, at = dst[n:], at+int64(n)
	}
	return nil
}

// load fills the start of dst with one read from the file, and caches the pages that it touches.
func (f *File) load(dst []byte, at, ahead int64, meter *Meter) (int, error) {
	buffer := readBuffers.Get().(*[maxRead]byte)
	defer readBuffers.Put(buffer)
	start, wanted := at-at%PageSize, at+int64(len(dst))
	end := min(PagesIn(wanted)*PageSize, start+maxRead, f.sums.body)
	pages := buffer[:end-start]

	began := time.Now()
	if err := f.readPages(pages, start); err != nil {
		return 0, err
	}
	if next := min(wanted+ahead-end, maxAhead); next > 0 && time.Since(began) > slowRead {
		f.Prefetch(end, next)
	}
	if meter != nil {
		meter.Reads++
		meter.Bytes += uint64(len(pages))
	}
	for from := start; from < end; from += PageSize {
		page := from / PageSize
		if !f.isCached(page) {
			f.frames[page].Store(f.cache.put(f.key(page), pages[from-start:]))
		}
	}
	return copy(dst, pages[at-start:]), nil
}

func (f *File) isCached(page int64) bool { return f.cache.has(f.frames[page].Load(), f.key(page)) }

// readPages reads whole pages of the body, and checks them.
func (f *File) readPages(dst []byte, at int64) error {
	if err := f.raw.ReadUnchecked(dst, at); err != nil {
		return err
	}
	if page, bad := f.sums.firstBad(dst, at); bad {
		return f.raw.Damaged("bad checksum for the page at %d", page)
	}
	return nil
}

// Prefetch starts to read a range from disk, unless the cache has both its ends, and doesn't wait for it.
func (f *File) Prefetch(at, size int64) {
	size = min(size, f.sums.body-at)
	if at < 0 || size <= 0 || f.isCached(at/PageSize) && f.isCached((at+size-1)/PageSize) {
		return
	}
	_ = f.raw.file.Prefetch(at, size) // Only advice.
}

// Load reads a range into memory of its own, with Slack, past the cache.
func (f *File) Load(at, size int64) (*Memory, error) {
	if err := f.checkRange(at, size); err != nil {
		return nil, err
	}
	start := at - at%PageSize
	end := min(PagesIn(at+size)*PageSize, f.sums.body)
	memory := Allocate(int(end-start) + Slack)
	if err := f.readPages(memory.Bytes[:end-start], start); err != nil {
		memory.Free()
		return nil, err
	}
	memory.Bytes = memory.Bytes[at-start:][:size]
	return memory, nil
}
