package scan

import (
	"runtime/debug"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
)

const (
	// A text of largeSize or more that must be read at once, a long line or a whole file, is shared.
	largeSize = 512 << 10
	// largeMemory holds two of the largest files. Decoding one takes as much again for a moment.
	largeMemory = 224 << 20
	// Decoding a text of hugeSize takes longer than a collection.
	hugeSize = 64 << 20
	// largeLife is how long a text that nobody uses is kept for the next piece of an answer.
	largeLife = 5 * time.Second
	// largePoll is how often a request that waits for a text looks again.
	largePoll = time.Millisecond
)

// largeTexts bounds the memory that this process has in large texts, however many requests read them.
var largeTexts textCache

type textCache struct {
	mu sync.Mutex
	// texts is in order of last use.
	texts []*largeText
	bytes int
}

// textKey names a text by its content, so that it holds for every segment.
type textKey struct {
	blob blob.ID
	// line is the long line, or 0 for the whole file.
	line uint32
	// grammars are those whose definitions come with it.
	grammars segment.Grammars
}

// largeText never changes once it is ready.
type largeText struct {
	key         textKey
	size        int
	text        []byte
	definitions []segment.Definition

	// The cache's lock guards these.
	users int
	ready bool
	idle  *time.Timer
}

// take returns a text that the caller must release, and if it is new, first fill and publish.
// It returns nil while another request is filling it, or while there is no room.
func (c *textCache) take(key textKey, size int) (t *largeText, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.texts, func(t *largeText) bool { return t.key == key }); i >= 0 {
		t = c.texts[i]
		if !t.ready {
			return nil, false
		}
		t.users++
		c.texts = append(slices.Delete(c.texts, i, i+1), t)
		return t, false
	}
	for c.bytes > 0 && c.bytes+size > largeMemory {
		i := slices.IndexFunc(c.texts, func(t *largeText) bool { return t.users == 0 })
		if i < 0 {
			return nil, false
		}
		c.drop(c.texts[i])
	}
	t = &largeText{key: key, size: size, users: 1}
	c.texts = append(c.texts, t)
	c.bytes += size
	return t, true
}

func (c *textCache) publish(t *largeText) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t.ready = true
	size := max(t.size, len(t.text)) + len(t.definitions)*int(unsafe.Sizeof(segment.Definition{}))
	c.bytes += size - t.size
	t.size = size
}

func (c *textCache) release(t *largeText) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t.users--
	switch {
	case !t.ready: // Its reader met damage.
		c.drop(t)
	case t.idle == nil:
		t.idle = time.AfterFunc(largeLife, func() { c.expire(t) })
	default:
		t.idle.Reset(largeLife)
	}
}

func (c *textCache) expire(t *largeText) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.users == 0 {
		c.drop(t)
	}
}

// drop forgets a text. The caller holds the lock.
func (c *textCache) drop(t *largeText) {
	if i := slices.Index(c.texts, t); i >= 0 {
		c.texts = slices.Delete(c.texts, i, i+1)
		c.bytes -= t.size
	}
	if t.idle != nil {
		t.idle.Stop()
	}
}

// largeRead names a block of a doc, or its wholeText, if that is large. Otherwise size is 0.
func largeRead(seg *segment.Segment, doc, block uint32) (key textKey, size int) {
	if block != wholeText {
		size = seg.LongSize(block)
		if size < largeSize {
			return key, 0
		}
		key.line = seg.FirstLine(block)
	}
	info := seg.Info(doc)
	if block == wholeText {
		if info.RawSize < largeSize {
			return key, 0
		}
		size = seg.TextRoom(doc)
	}
	key.blob, key.grammars = info.ID, info.Grammars
	return key, size
}

// fill reads a new text.
func (t *largeText) fill(seg *segment.Segment, doc, block uint32) {
	if t.size >= hugeSize {
		debug.FreeOSMemory() // Or the texts that made room for this one would stay beside it.
	}
	if block == wholeText {
		t.text = seg.AppendDefiningText(make([]byte, 0, t.size), doc, &t.definitions)
	} else {
		t.text = seg.AppendDefining(nil, block, &t.definitions)
	}
	largeTexts.publish(t)
}

// readLarge lends the request a shared text, if the block is a large one, and reports whether it is.
// If the request is stopped while it waits, the text is one empty line.
func (f *file) readLarge(block uint32) bool {
	seg := f.cursors.segment
	key, size := largeRead(seg, f.doc, block)
	if size == 0 {
		return false
	}
	for f.meter.Err() == nil {
		t, isNew := largeTexts.take(key, size)
		if t == nil {
			// Waiting counts as work, so that the scheduler gives the cores to those who hold the texts.
			time.Sleep(largePoll)
			f.meter.Spend(int(largePoll))
			continue
		}
		f.large = t
		if isNew {
			f.meter.Spend(size)
			t.fill(seg, f.doc, block)
		}
		f.text = t.text
		f.definitions = nil
		if f.query.wantsDefinitions {
			f.definitions = t.definitions
		}
		return true
	}
	f.text, f.definitions = []byte("\n"), nil
	return true
}

// returnLarge gives back the shared text, if the request has one.
func (f *file) returnLarge() {
	if f.large != nil {
		largeTexts.release(f.large)
		f.large, f.text, f.definitions = nil, nil, nil
	}
}
