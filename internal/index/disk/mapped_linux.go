package disk

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An experiment: with SPUR_TRY_MAPPED set, searches read mapped files, and copy and check a page at each use.
var tryMapped = os.Getenv("SPUR_TRY_MAPPED") != ""

var pageBuffers = sync.Pool{New: func() any { return new([PageSize]byte) }}

func (f *File) mapBody() {
	file, err := os.Open(f.raw.Name)
	if err != nil || !tryMapped {
		_ = file.Close()
		return
	}
	defer file.Close()
	f.mapped, _ = unix.Mmap(int(file.Fd()), 0, int(f.raw.Size), unix.PROT_READ, unix.MAP_SHARED)
	_ = unix.Madvise(f.mapped, unix.MADV_RANDOM)
}

func (f *File) unmapBody() { _ = unix.Munmap(f.mapped) }

func (f *File) readMapped(dst []byte, at int64, likely Span, meter *Meter) error {
	buffer := pageBuffers.Get().(*[PageSize]byte)
	defer pageBuffers.Put(buffer)
	if meter != nil && likely.To-likely.From > PageSize && likely.To-likely.From <= maxRead && !meter.advised[likely.From] {
		if meter.advised == nil {
			meter.advised = map[int64]bool{}
		}
		meter.advised[likely.From] = true
		var resident [1]byte
		if unixMincore(f.mapped[at-at%PageSize:][:1], resident[:]); resident[0]&1 == 0 {
			_ = f.raw.file.Prefetch(likely.From, likely.To-likely.From)
			meter.Slow++
			meter.Reads++
		}
	}
	for len(dst) > 0 {
		start := at - at%PageSize
		page := buffer[:copy(buffer[:], f.mapped[start:min(start+PageSize, f.sums.body)])]
		if _, bad := f.sums.firstBad(page, start); bad {
			return f.raw.Damaged("bad checksum for the page at %d", start)
		}
		n := copy(dst, page[at-start:])
		dst, at = dst[n:], at+int64(n)
	}
	return nil
}

func unixMincore(page, resident []byte) {
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident[0])))
}
