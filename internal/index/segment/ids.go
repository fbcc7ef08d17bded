package segment

import (
	"encoding/binary"
	"io"
	"iter"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/disk"
)

// idTable finds a doc by its id, whichever tier it is in. It is a hash table with linear probing, and takes 6 bytes a doc.
//
// Ids are hashes already, so their first bytes give the place. Whoever looks for ids in order then reads the table in order too.
// If the ids lie in narrow ranges, as those of a batch of a large push do, later bytes give the place.
// An entry has a doc's number plus one. Its other bits are more of the id, so that a wrong doc's row is seldom read.
type idTable struct {
	// The entries are in memory, or for a segment that isPaged, in a temporary file if that could be written.
	entries []uint32
	file    *disk.File
	trail   disk.Trail
	len     uint64
	docBits uint32 // a mask
	// skipped counts the first bytes of an id that have no say in its place.
	skipped uint8

	building sync.Mutex
	isBuilt  atomic.Bool
}

func (t *idTable) home(id *blob.ID) uint64 {
	place, _ := bits.Mul64(binary.BigEndian.Uint64(id[t.skipped:]), t.len)
	return place
}

func (t *idTable) after(place uint64) uint64 {
	if place+1 == t.len {
		return 0
	}
	return place + 1
}

func (t *idTable) tag(id *blob.ID) uint32 { return le.Uint32(id[8:]) &^ t.docBits }

func (st *stored) id(doc uint32) *blob.ID { return (*blob.ID)(st.docRow(doc)[1:]) }

// builtIDs tries again after a failed read, since half a table would miss docs.
func (st *stored) builtIDs() *idTable {
	if !st.ids.isBuilt.Load() {
		st.buildIDs()
	}
	return &st.ids
}

func (st *stored) buildIDs() {
	// Evenly spread ids pass over one entry each on average.
	const mostStepsPerDoc, unsortedFrom = 8, 4
	table := &st.ids
	table.building.Lock()
	defer table.building.Unlock()
	if table.isBuilt.Load() {
		return
	}
	table.len, table.docBits = st.idEntries(), 1<<bits.Len32(st.docs)-1
	table.entries = make([]uint32, table.len)
	if !table.fill(st, mostStepsPerDoc*int(st.docs)) {
		clear(table.entries)
		table.skipped = unsortedFrom
		table.fill(st, math.MaxInt)
	}
	if st.isPaged {
		table.moveTo(st.path.Beside())
	}
	table.isBuilt.Store(true)
}

func (f *footer) idEntries() uint64 { return uint64(f.docs+f.docs/2) + 1 }

// idTableBytes is zero for an index of lines, which has no ids.
func (f *footer) idTableBytes() int64 {
	if f.ofLines {
		return 0
	}
	return 4 * int64(f.idEntries())
}

// moveTo leaves the entries in memory if the disk is full.
func (t *idTable) moveTo(path disk.Path) {
	file, err := path.Temporary(4*int64(t.len), func(w io.Writer) error { return binary.Write(w, le, t.entries) })
	if err == nil {
		t.entries, t.file = nil, file
	}
}

func (t *idTable) at(place uint64) uint32 {
	if t.file == nil {
		return t.entries[place]
	}
	var entry [4]byte
	Must(t.file.ReadAlong(entry[:], 4*int64(place), &t.trail, nil))
	return le.Uint32(entry[:])
}

func (t *idTable) close() {
	if t.file != nil {
		t.file.Close()
	}
}

// fill enters all docs. It gives up, and reports false, once it has passed over so many entries.
func (t *idTable) fill(st *stored, steps int) bool {
	for doc := range st.docs {
		id := st.id(doc)
		place := t.home(id)
		for t.entries[place] != 0 {
			place = t.after(place)
			steps--
		}
		if steps < 0 {
			return false
		}
		t.entries[place] = t.tag(id) | (doc + 1)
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

// AppendFound appends what Find gives for some ids. Their reads wait for memory together.
func (s *Segment) AppendFound(docs []uint32, ids []blob.ID) []uint32 {
	if table := s.stored.builtIDs(); table.file == nil {
		for i := range ids {
			prefetch.Value(&table.entries[table.home(&ids[i])])
		}
		for i := range ids {
			if entry := table.entries[table.home(&ids[i])]; entry != 0 && entry&^table.docBits == table.tag(&ids[i]) {
				prefetch.Range(prefetch.Address(s.stored.docTable)+uintptr(entry&table.docBits-1)*docSize, 2*docSize)
			}
		}
	}
	for i := range ids {
		if doc, ok := s.Find(ids[i]); ok {
			docs = append(docs, doc)
		}
	}
	return docs
}

// Copies yields each doc that has an id, by tier.
func (s *Segment) Copies(id blob.ID) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		table := s.stored.builtIDs()
		for place, tag := table.home(&id), table.tag(&id); ; place = table.after(place) {
			entry := table.at(place)
			if entry == 0 {
				return
			}
			if doc := entry&table.docBits - 1; entry&^table.docBits == tag && *s.stored.id(doc) == id && !yield(doc) {
				return
			}
		}
	}
}
