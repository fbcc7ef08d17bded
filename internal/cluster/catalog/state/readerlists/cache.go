package readerlists

import (
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

// cachedPrincipals takes about 50 MB. A miss costs a scan of one row for each list.
const cachedPrincipals = 200_000

// keptEntries is several seconds of the log.
const keptEntries = 256

// Cache maps a principal to the reader lists that name it. Its bitmaps are replaced, never changed.
//
// A View may get a bitmap that is newer than the View. No answer changes by it, since a list is added before any
// repository uses it, and removed only after none does.
type Cache struct {
	mu      sync.Mutex
	bitmaps *simplelru.LRU[string, *roaring.Bitmap]
	// recent has the last entries that made or dropped lists, and forgotten is the epoch of the one before them. A principal
	// with millions of lists takes seconds to read, and would never be kept if no entry could come meanwhile.
	recent    []entryEdits
	forgotten uint64
}

type entryEdits struct {
	epoch       uint64
	byPrincipal map[string][]listEdit
}

// NewCache returns an empty Cache.
func NewCache() *Cache {
	bitmaps, _ := simplelru.NewLRU[string, *roaring.Bitmap](cachedPrincipals, nil)
	return &Cache{bitmaps: bitmaps}
}

// listEdit says that a list that names a principal was made or dropped.
type listEdit struct {
	list uint32
	made bool
}

// apply must come before any View of this epoch.
func (c *Cache) apply(epoch uint64, byPrincipal map[string][]listEdit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(byPrincipal) == 0 {
		return
	}
	c.recent = append(c.recent, entryEdits{epoch, byPrincipal})
	if len(c.recent) > keptEntries {
		c.forgotten = c.recent[0].epoch
		c.recent = slices.Delete(c.recent, 0, 1)
	}
	for principal, edits := range byPrincipal {
		if lists, ok := c.bitmaps.Peek(principal); ok {
			c.bitmaps.Add(principal, edited(lists.Clone(), edits))
		}
	}
}

// edited changes a bitmap, and returns it.
func edited(lists *roaring.Bitmap, edits []listEdit) *roaring.Bitmap {
	for _, edit := range edits {
		if edit.made {
			lists.Add(edit.list)
		} else {
			lists.Remove(edit.list)
		}
	}
	return lists
}

// Naming returns the ids of the lists that name a principal. The caller must not change the bitmap.
func (v *View) Naming(principal string) *roaring.Bitmap {
	c := v.cache
	c.mu.Lock()
	lists, ok := c.bitmaps.Get(principal)
	c.mu.Unlock()
	if ok {
		return lists
	}
	lists = roaring.New()
	for id := range v.rows.Under(rows.In(rows.TableListsOf).Text(principal)) {
		lists.Add(rows.ReadID(id))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.forgotten > v.meta.Epoch {
		return lists
	}
	newest := lists.Clone()
	for _, entry := range c.recent {
		if entry.epoch > v.meta.Epoch {
			edited(newest, entry.byPrincipal[principal])
		}
	}
	c.bitmaps.Add(principal, newest)
	return lists
}
