package segment

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"github.com/spur-search/spur/internal/base/blob"
)

// idTable finds a doc by its id, whichever tier it is in. It is a hash table with linear probing, and takes 6 bytes a doc.
//
// Ids are hashes already, so their first bytes give the place. Whoever looks for ids in order then reads the table in order too.
// If the ids lie in narrow ranges, as those of a batch of a large push do, later bytes give the place.
// An entry has a doc's number plus one. Its other bits are more of the id, so that a wrong doc's row is seldom read.
type idTable struct {
	entries []uint32
	docBits uint32 // a mask
	// skipped counts the first bytes of an id that have no say in its place.
	skipped uint8
}

func (t *idTable) home(id *blob.ID) uint64 {
	place, _ := bits.Mul64(binary.BigEndian.Uint64(id[t.skipped:]), uint64(len(t.entries)))
	return place
}

func (t *idTable) after(place uint64) uint64 {
	if place+1 == uint64(len(t.entries)) {
		return 0
	}
	return place + 1
}

func (t *idTable) tag(id *blob.ID) uint32 { return le.Uint32(id[8:]) &^ t.docBits }

func (st *stored) id(doc uint32) *blob.ID { return (*blob.ID)(st.docRow(doc)[1:]) }

func (st *stored) buildIDs() {
	// Evenly spread ids pass over one entry each on average.
	const mostStepsPerDoc, unsortedFrom = 8, 4
	table := idTable{entries: make([]uint32, st.docs+st.docs/2+1), docBits: 1<<bits.Len32(st.docs) - 1}
	if !table.fill(st, mostStepsPerDoc*int(st.docs)) {
		clear(table.entries)
		table.skipped = unsortedFrom
		table.fill(st, math.MaxInt)
	}
	st.ids = table
}

// fill enters all docs. It gives up, and reports false, once it has passed over so many entries.
func (t *idTable) fill(st *stored, steps int) bool {
	for doc := range st.docs {
		place := t.home(st.id(doc))
		for t.entries[place] != 0 {
			place = t.after(place)
			steps--
		}
		if steps < 0 {
			return false
		}
		t.entries[place] = t.tag(st.id(doc)) | (doc + 1)
	}
	return true
}

// Find returns the doc that has an id. If several tiers have it, that is the lowest tier's.
// The first call takes about 10 ms for a million docs.
func (s *Segment) Find(id blob.ID) (doc uint32, ok bool) {
	for doc := range s.Copies(id) {
		return doc, true
	}
	return 0, false
}

// Copies yields each doc that has an id, by tier.
func (s *Segment) Copies(id blob.ID) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		s.stored.idsBuilt.Do(s.stored.buildIDs)
		table := &s.stored.ids
		for place, tag := table.home(&id), table.tag(&id); table.entries[place] != 0; place = table.after(place) {
			entry := table.entries[place]
			if doc := entry&table.docBits - 1; entry&^table.docBits == tag && *s.stored.id(doc) == id && !yield(doc) {
				return
			}
		}
	}
}
