package disk

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/base/prefetch"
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
	// After the firstBytes of a read, the processor fetches ahead by itself.
	firstBytes = 512
	// noFrame is never used, so that a File's table starts empty.
	noFrame = 0
)

// Cache keeps checked pages, off the Go heap. Readers copy from it, so nothing holds a page in place.
//
// A new page joins the trial queue, and is evicted from its end unless it was used again meanwhile.
// Then it joins the main queue, where it goes round for as long as it is used. So a scan
// replaces only the trial queue. Pages that an earlier process had kept need no second trial: see Warm.
type Cache struct {
	slabs    []*slab // each is set before any of its frames is given out
	lastFile atomic.Uint64
	puts     atomic.Uint32 // a clock, which may wrap
	visit    atomic.Uint32 // see visitShare
	// shortfall is the pages of the open files, less limit.
	shortfall atomic.Int64

	mu                sync.Mutex // is taken before a frame's
	made, limit, most uint32     // frames
	free, trial, main queue
}

// slab is the memory of some frames.
type slab struct {
	memory *Memory // nil while none of the frames is made
	// address is that of memory, or was. It is for preloading, which takes no lock.
	address atomic.Uintptr
	frames  [slabFrames]frame
}

// frame describes the place for one page.
type frame struct {
	mu   sync.Mutex // covers the page's bytes too
	key  uint64     // zero if the frame is free
	born uint32     // as of Cache.puts
	used bool

	// Under Cache.mu.
	inMain       bool
	older, newer uint32
}

// queue is a list of frames.
type queue struct{ oldest, newest, len uint32 }

// NewCache returns a cache of at most so many bytes, or of one page. It takes memory only as it fills.
func NewCache(size int64) *Cache {
	most := uint32(min(max(size/PageSize, 1), math.MaxInt32))
	c := &Cache{limit: most, most: most, slabs: make([]*slab, most/slabFrames+1)}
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
		f := c.frame(c.made)
		f.mu.Lock()
		c.remove(c.queueOf(f), c.made)
		f.key = 0
		f.mu.Unlock()
	}
	c.slabs[last].memory.Free()
	c.slabs[last].memory = nil
	return true
}

// queueOf returns the queue that a frame is in. The caller holds mu, and the frame's lock.
func (c *Cache) queueOf(f *frame) *queue {
	switch {
	case f.key == 0:
		return &c.free
	case f.inMain:
		return &c.main
	default:
		return &c.trial
	}
}

func (c *Cache) frame(n uint32) *frame { return &c.slabs[n/slabFrames].frames[n%slabFrames] }

func (c *Cache) page(n uint32) []byte {
	return c.slabs[n/slabFrames].memory.Bytes[n%slabFrames*PageSize:][:PageSize]
}

func (c *Cache) addressOf(n uint32) uintptr {
	return c.slabs[n/slabFrames].address.Load() + uintptr(n%slabFrames*PageSize)
}

// get copies from an offset in a page, if frame n still has it, and returns how many bytes.
func (c *Cache) get(dst []byte, n uint32, key uint64, offset int) (copied int) {
	if !isFrame(n) {
		return 0
	}
	in, start := c.slabs[n/slabFrames], int(n%slabFrames)*PageSize
	f := &in.frames[n%slabFrames]
	prefetch.Range(in.address.Load()+uintptr(start+offset), min(len(dst), firstBytes)) // Taking the lock would hold that read back.
	f.mu.Lock()
	if f.key == key {
		copied = copy(dst, in.memory.Bytes[start+offset:start+PageSize])
		f.used = f.used || c.puts.Load()-f.born >= c.visit.Load()
	}
	f.mu.Unlock()
	return copied
}

func (c *Cache) has(n uint32, key uint64) bool {
	if !isFrame(n) {
		return false
	}
	f := c.frame(n)
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.key == key
}

// markUsed reports whether frame n still has a page, and if so spares it its next eviction.
func (c *Cache) markUsed(n uint32, key uint64) bool {
	if !isFrame(n) {
		return false
	}
	f := c.frame(n)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.used = f.used || f.key == key
	return f.key == key
}

// hasProven is has for a page that isn't merely on trial. While the trial queue has far more than its share, the
// cache has room for such pages too, and all count.
func (c *Cache) hasProven(n uint32, key uint64) bool {
	if !c.has(n, key) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.frame(n).inMain || c.trial.len > 2*(c.made/trialShare)
}

// put keeps the page at the start of data, in the trial queue or the main one, and returns its frame.
func (c *Cache) put(key uint64, data []byte, in *queue) uint32 {
	c.mu.Lock()
	n := c.takeFrame()
	c.push(in, n)
	f := c.frame(n)
	f.mu.Lock()
	c.mu.Unlock()
	f.key, f.born, f.used = key, c.puts.Add(1), false
	copy(c.page(n), data)
	f.mu.Unlock()
	return n
}

// forget frees frame n, if it still has this page.
func (c *Cache) forget(n uint32, key uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.frame(n)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.key != key {
		return
	}
	c.remove(c.queueOf(f), n)
	f.key = 0
	c.push(&c.free, n)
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
		if !c.frame(n).takeUsed() || spared == c.made {
			return n
		}
		c.push(&c.main, n)
	}
}

func (f *frame) takeUsed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	used := f.used
	f.used = false
	return used
}

// grow adds a frame, if there is room.
func (c *Cache) grow() bool {
	n := c.made + 1
	if n > c.limit {
		return false
	}
	i := n / slabFrames
	if c.slabs[i] == nil {
		c.slabs[i] = new(slab)
	}
	if c.slabs[i].memory == nil {
		frames := min(slabFrames, c.most+1-i*slabFrames)
		c.slabs[i].memory = allocate(int(frames) * PageSize)
		c.slabs[i].address.Store(prefetch.Address(c.slabs[i].memory.Bytes))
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
