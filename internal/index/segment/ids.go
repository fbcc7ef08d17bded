package segment

import (
	"iter"
	"math/bits"

	"github.com/spur-search/spur/internal/base/blob"
)

// idTable finds a doc by its id, whichever tier it is in. It is a hash table with linear probing,
// of doc numbers plus one, and takes 6 bytes a doc.
type idTable []uint32

func (t idTable) home(id *blob.ID) uint64 {
	place, _ := bits.Mul64(le.Uint64(id[:])*0x9e3779b97f4a7c15, uint64(len(t)))
	return place
}

func (t idTable) after(place uint64) uint64 {
	if place+1 == uint64(len(t)) {
		return 0
	}
	return place + 1
}

func (s *Segment) id(doc uint32) *blob.ID { return (*blob.ID)(s.docRow(doc)[1:]) }

func (s *Segment) buildIDs() {
	table := make(idTable, s.docs+s.docs/2+1)
	for doc := range s.docs {
		place := table.home(s.id(doc))
		for table[place] != 0 {
			place = table.after(place)
		}
		table[place] = doc + 1
	}
	s.ids = table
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
		s.idsBuilt.Do(s.buildIDs)
		for place := s.ids.home(&id); s.ids[place] != 0; place = s.ids.after(place) {
			if doc := s.ids[place] - 1; *s.id(doc) == id && !yield(doc) {
				return
			}
		}
	}
}
