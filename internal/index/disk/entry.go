package disk

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

// entry says where in the cache a page of a file is. The zero entry says that it isn't there.
//
//	bits 0 to 30   its frame, or noFrame
//	bit 31         with a frame: it has been used again. Without: the kernel has been asked to read it ahead
//	bits 32 to 63  when it was put or asked for, by Cache.puts
//
// Readers take no lock. They copy from the frame, and then look whether the page's entry is still the same. The cache
// clears an entry before it changes the frame, and no two puts have the same time. So an entry that has lasted proves the copy whole.
type entry uint64

const (
	// noFrame is never used, so that a File's table starts empty.
	noFrame         = 0
	used, requested = entry(1 << 31), entry(1 << 31)
)

func newEntry(frame, now uint32) entry { return entry(now)<<32 | entry(frame) }

func (e entry) frame() uint32  { return uint32(e &^ used) }
func (e entry) time() uint32   { return uint32(e >> 32) }
func (e entry) isCached() bool { return e.frame() != noFrame }

// slot holds a page's entry. Its frame changes only under Cache.mu.
type slot struct{ bits atomic.Uint64 }

func (s *slot) load() entry { return entry(s.bits.Load()) }

// replace does nothing if the entry has changed meanwhile.
func (s *slot) replace(old, next entry) { s.bits.CompareAndSwap(uint64(old), uint64(next)) }

// reload is load after a copy, which it must not overtake. Only amd64 keeps loads in order; elsewhere that takes a write.
func (s *slot) reload() entry {
	if runtime.GOARCH == "amd64" {
		return s.load()
	}
	return entry(s.bits.Add(0))
}

// Peek is an unproven look at some cached bytes of a file.
type Peek struct {
	// Bytes may change at any time. A copy of them is right if Holds says so afterwards.
	Bytes unsafe.Pointer
	slot  *slot
	seen  entry
}

// Peek looks at the bytes from an offset of the body to the end of its page. It is not ok if that page isn't cached.
func (f *File) Peek(at int64) (_ Peek, ok bool) {
	s := &f.slots[uint64(at)/PageSize]
	e := s.load()
	if !e.isCached() {
		return Peek{}, false
	}
	return Peek{unsafe.Add(f.cache.addressOf(e.frame()), uint64(at)%PageSize), s, e}, true
}

// Holds reports whether a Peek's bytes have been the page's ever since it was taken, and counts that as a use of the page.
func (f *File) Holds(p Peek) bool {
	now := p.slot.reload()
	if now&used == 0 && now.isCached() && f.cache.puts.Load()-now.time() >= f.cache.visit.Load() {
		p.slot.replace(now, now|used)
	}
	return now|used == p.seen|used
}

// copyCached copies from an offset up to the end of its page, if that is cached, and returns how many bytes.
func (f *File) copyCached(dst []byte, at int64) int {
	p, ok := f.Peek(at)
	if !ok {
		return 0
	}
	copied := copy(dst, unsafe.Slice((*byte)(p.Bytes), PageSize-uint64(at)%PageSize))
	if !f.Holds(p) {
		return 0
	}
	return copied
}
