package readerlists

import (
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

// cachedPrincipals takes about 50 MB. A miss costs a scan of one row for each list.
const cachedPrincipals = 200_000

// Cache maps a principal to the reader lists that name it. Its bitmaps are replaced, never changed.
//
// A View may get a bitmap that is newer than the View. No answer changes by it, since a list is added before any
// repository uses it, and removed only after none does.
type Cache struct {
	mu      sync.Mutex
	bitmaps *simplelru.LRU[string, *roaring.Bitmap]
	// changed is the last epoch that made or dropped a list.
	changed uint64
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
	for principal, edits := range byPrincipal {
		c.changed = epoch
		lists, ok := c.bitmaps.Peek(principal)
		if !ok {
			continue
		}
		lists = lists.Clone()
		for _, edit := range edits {
			if edit.made {
				lists.Add(edit.list)
			} else {
				lists.Remove(edit.list)
			}
		}
		c.bitmaps.Add(principal, lists)
	}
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
	if c.changed <= v.meta.Epoch {
		c.bitmaps.Add(principal, lists)
	}
	return lists
}
