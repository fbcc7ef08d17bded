package disk

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/spur-search/spur/internal/base/pages"
)

const (
	// slabFrames is the step in which the cache takes memory and gives it back: 2 MB.
	slabFrames = 512
	// One frame in trialShare is kept for pages that have not yet been used again.
	trialShare = 8
	// A search reads the same page several times in quick succession, which doesn't show that later
	// searches will want it. So a read counts as a new use only if enough other pages have been loaded
	// in between: 1/visitShare of the cache, and at least leastVisit.
	visitShare, leastVisit = 256, 16
)

// Cache keeps checked pages, off the Go heap. Readers copy from it with no lock, so nothing holds a page in place: see entry.
//
// A new page joins the trial queue, and is evicted from its end unless it was used again meanwhile.
// Then it joins the main queue, where it goes round for as long as it is used. So a scan
// replaces only the trial queue. Pages that an earlier process had kept need no second trial: see Warm.
type Cache struct {
	// addresses has each slab's. One is set before any of its frames is given out, and then stays
	// readable for as long as the cache lasts, since a reader may be late in finding that its page has gone.
	addresses []unsafe.Pointer
	puts      atomic.Uint32 // a clock, which may wrap
	visit     atomic.Uint32 // see visitShare
	// shortfall is the pages of the open files, less limit.
	shortfall atomic.Int64

	mu                sync.Mutex
	slabs             []*slab
	files             map[uint64]*File // the open ones, by id
	lastFile          uint64
	resident          int64  // bytes: see Residence
	made, limit, most uint32 // frames
	free, trial, main queue
}

// slab is the memory of some frames.
type slab struct {
	memory *Memory
	frames [slabFrames]frame
}

// frame describes the place for one page. It has no pointer, so the collector needn't go through a million of them.
type frame struct {
	// file is an id, or zero if the frame is free.
	file         uint64
	page         uint32
	inMain       bool
	older, newer uint32
}

// queue is a list of frames.
type queue struct{ oldest, newest, len uint32 }

// NewCache returns a cache of at most so many bytes, or of one page. It takes memory only as it fills.
func NewCache(size int64) *Cache {
	most := uint32(min(max(size/PageSize, 1), math.MaxInt32))
	c := &Cache{limit: most, most: most, files: map[uint64]*File{}}
	c.slabs, c.addresses = make([]*slab, most/slabFrames+1), make([]unsafe.Pointer, most/slabFrames+1)
	c.shortfall.Store(-int64(most))
	return c
}

// Outgrown reports whether the files that are open are larger than the cache may be.
func (c *Cache) Outgrown() bool { return c.shortfall.Load() > 0 }

// Capacity returns the bytes that the cache was made for. Unlike what it may be now, that doesn't depend on what is stored.
func (c *Cache) Capacity() int64 { return int64(c.most) * PageSize }

// Size returns the bytes that the cache has taken.
func (c *Cache) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.made) * PageSize
}

// full reports whether a new page would take another's place.
func (c *Cache) full() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.made >= c.limit && c.free.len == 0
}

// Resize limits the cache to about so many bytes, and at most what it was made for. It gives the rest back at once.
func (c *Cache) Resize(size int64) {
	slabs := max(1, size/(slabFrames*PageSize))
	limit := uint32(min(slabs*slabFrames-1, int64(c.most)))
	for c.shrinkTo(limit) {
	}
}

// shrinkTo sets the limit, frees one slab that is beyond it, and reports whether there was one.
func (c *Cache) shrinkTo(limit uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shortfall.Add(int64(c.limit) - int64(limit))
	c.limit = limit
	if c.made <= limit {
		return false
	}
	last := c.made / slabFrames
	for ; c.made >= last*slabFrames; c.made-- {
		c.remove(c.queueOf(c.frame(c.made)), c.made)
		c.vacate(c.made)
	}
	pages.Discard(c.slabs[last].memory.Bytes)
	return true
}

// queueOf returns the queue that a frame is in. The caller holds mu.
func (c *Cache) queueOf(f *frame) *queue {
	switch {
	case f.file == 0:
		return &c.free
	case f.inMain:
		return &c.main
	default:
		return &c.trial
	}
}

func (c *Cache) frame(n uint32) *frame { return &c.slabs[n/slabFrames].frames[n%slabFrames] }

func (c *Cache) addressOf(n uint32) unsafe.Pointer {
	return unsafe.Add(c.addresses[n/slabFrames], n%slabFrames*PageSize)
}

// slotOf returns that of the page in a frame that isn't free. The caller holds mu.
func (c *Cache) slotOf(n uint32) *slot {
	f := c.frame(n)
	return &c.files[f.file].slots[f.page]
}

// vacate takes a frame from its page, if it has one. The caller holds mu.
func (c *Cache) vacate(n uint32) {
	if f := c.frame(n); f.file != 0 {
		c.slotOf(n).bits.Store(0)
		f.file = 0
	}
}

// open gives a file its id.
func (c *Cache) open(f *File) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastFile++
	f.id, c.files[c.lastFile] = c.lastFile, f
	c.shortfall.Add(int64(len(f.slots)))
}

// close takes a file that has no page in the cache.
func (c *Cache) close(f *File) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.files, f.id)
	c.shortfall.Add(-int64(len(f.slots)))
}

// hasProven reports whether a page is cached, and not merely on trial. While the trial queue has far more than its share, the
// cache has room for such pages too, and all count.
func (c *Cache) hasProven(s *slot) bool {
	if !s.load().isCached() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	e := s.load()
	return e.isCached() && (c.frame(e.frame()).inMain || c.trial.len > 2*(c.made/trialShare))
}

// put keeps the page at the start of data, in the trial queue or the main one, unless it is cached.
func (c *Cache) put(file *File, page int64, data []byte, in *queue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if file.isCached(page) {
		return
	}
	n := c.takeFrame()
	c.push(in, n)
	c.frame(n).file, c.frame(n).page = file.id, uint32(page)
	now := c.puts.Add(1) // This also keeps the copy from overtaking the end of the frame's last entry.
	copy(unsafe.Slice((*byte)(c.addressOf(n)), PageSize), data)
	file.slots[page].bits.Store(uint64(newEntry(n, now)))
}

// forget frees a page's frame, if it has one.
func (c *Cache) forget(s *slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := s.load().frame(); n != noFrame {
		c.remove(c.queueOf(c.frame(n)), n)
		c.vacate(n)
		c.push(&c.free, n)
	}
}

// takeFrame returns a frame that is in no queue. The caller holds mu.
func (c *Cache) takeFrame() uint32 {
	if n := c.free.oldest; n != noFrame {
		c.remove(&c.free, n)
		return n
	}
	if c.grow() {
		return c.made
	}
	// Readers could keep every page in use for ever, so the search is bounded.
	for spared := uint32(0); ; spared++ {
		from := &c.main
		if c.trial.len > c.made/trialShare || c.main.len == 0 {
			from = &c.trial
		}
		n := from.oldest
		c.remove(from, n)
		if wasUsed := entry(c.slotOf(n).bits.And(^uint64(used)))&used != 0; !wasUsed || spared == c.made {
			c.vacate(n)
			return n
		}
		c.push(&c.main, n)
	}
}

// grow adds a frame, if there is room.
func (c *Cache) grow() bool {
	n := c.made + 1
	if n > c.limit {
		return false
	}
	i := n / slabFrames
	if c.slabs[i] == nil {
		memory := mapped(int(min(slabFrames, c.most+1-i*slabFrames)) * PageSize)
		runtime.AddCleanup(c, (*Memory).Free, memory)
		c.slabs[i], c.addresses[i] = &slab{memory: memory}, unsafe.Pointer(&memory.Bytes[0])
	}
	c.made = n
	c.visit.Store(max(leastVisit, n/visitShare))
	return true
}

func (c *Cache) push(q *queue, n uint32) {
	f := c.frame(n)
	f.older, f.newer, f.inMain = q.newest, noFrame, q == &c.main
	if q.newest == noFrame {
		q.oldest = n
	} else {
		c.frame(q.newest).newer = n
	}
	q.newest = n
	q.len++
}

func (c *Cache) remove(q *queue, n uint32) {
	f := c.frame(n)
	if f.older == noFrame {
		q.oldest = f.newer
	} else {
		c.frame(f.older).newer = f.newer
	}
	if f.newer == noFrame {
		q.newest = f.older
	} else {
		c.frame(f.newer).older = f.older
	}
	q.len--
}
