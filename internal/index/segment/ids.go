package segment

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/spur-search/spur/internal/base/blob"
)

// idTable finds a doc by its id, whichever tier it is in. It is a hash table with linear probing, and takes 6 bytes a doc.
//
// Ids are hashes already, so their first bytes give the place. Whoever looks for ids in order then reads the table in order too.
// An entry has a doc's number plus one. Its other bits are more of the id, so that a wrong doc's row is seldom read.
type idTable struct {
	entries []uint32
	docBits uint32 // a mask
}

func (t *idTable) home(id *blob.ID) uint64 {
	place, _ := bits.Mul64(binary.BigEndian.Uint64(id[:]), uint64(len(t.entries)))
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
	table := idTable{entries: make([]uint32, st.docs+st.docs/2+1), docBits: 1<<bits.Len32(st.docs) - 1}
	for doc := range st.docs {
		place := table.home(st.id(doc))
		for table.entries[place] != 0 {
			place = table.after(place)
		}
		table.entries[place] = table.tag(st.id(doc)) | (doc + 1)
	}
	st.ids = table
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
