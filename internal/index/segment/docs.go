package segment

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/base/blob"
)

// maxGuesses is how often a search for an id interpolates before it bisects.
// Ids are hashes, so four guesses narrow a million docs to a handful.
const maxGuesses = 5

func (st *stored) docRow(doc uint32) *[docSize]byte {
	if doc >= st.docs {
		st.fail("no doc %d", doc)
	}
	if st.isPaged {
		return (*[docSize]byte)(st.readPaged(st.docsAt+uint64(doc)*docSize, docSize, &st.docTrail))
	}
	return (*[docSize]byte)(st.docTable[uint64(doc)*docSize:])
}

func rowKey(row *[docSize]byte) Key { return Key{Tier: row[0], ID: blob.ID(row[1:])} }

func appendDocRow(dst []byte, info Info, firstBlock uint32) []byte {
	row := [docSize]byte{0: info.Tier, docFlags: byte(info.Flags)}
	copy(row[1:], info.ID[:])
	le.PutUint16(row[docGrammars:], uint16(info.Grammars))
	le.PutUint32(row[docRawSize:], info.RawSize)
	le.PutUint32(row[docFirstBlock:], firstBlock)
	return append(dst, row[:]...)
}

// Key returns a doc's key.
func (s *Segment) Key(doc uint32) Key { return rowKey(s.stored.docRow(doc)) }

// Info returns all of a doc but its text.
func (s *Segment) Info(doc uint32) Info {
	row := s.stored.docRow(doc)
	return Info{Key: rowKey(row), Flags: Flags(row[docFlags]), RawSize: le.Uint32(row[docRawSize:]), Grammars: Grammars(le.Uint16(row[docGrammars:]))}
}

// Blocks returns the range of a doc's blocks. An empty text has none.
func (s *Segment) Blocks(doc uint32) (first, end uint32) { return s.stored.blocksOf(doc) }

func (st *stored) blocksOf(doc uint32) (first, end uint32) {
	first, end = st.firstBlock(doc), st.firstBlock(doc+1)
	if first > end || first < end && (st.blockEntry(first).doc() != doc || st.blockEntry(end-1).doc() != doc) {
		st.fail("doc %d has blocks %d to %d", doc, first, end)
	}
	return first, end
}

func (st *stored) firstBlock(doc uint32) uint32 {
	if st.ofLines {
		return doc
	}
	if doc == st.docs {
		return st.blocks
	}
	return le.Uint32(st.docRow(doc)[docFirstBlock:])
}

// Tiers returns each tier in use, in order. The caller must not change them.
func (s *Segment) Tiers() []Tier { return s.stored.tierList }

// Tier is the docs in [First, End), whose keys have this Number.
type Tier struct {
	Number     uint8
	First, End uint32
}

// readTiers takes the table of their first docs.
func (st *stored) readTiers(table []byte) {
	st.tierList = make([]Tier, st.tiers)
	end := st.docs
	for i := range slices.Backward(st.tierList) {
		first := le.Uint32(table[i*4:])
		if first >= end {
			st.fail("tier %d has no docs", i)
		}
		st.tierList[i], end = Tier{st.docRow(first)[0], first, end}, first
	}
}

// SeekKey returns the first doc whose key is not less than key, or Len.
func (s *Segment) SeekKey(key Key) uint32 {
	for _, tier := range s.stored.tierList {
		if tier.Number == key.Tier {
			return s.SeekID(tier.First, tier.End, key.ID)
		}
		if tier.Number > key.Tier {
			return tier.First
		}
	}
	return s.stored.docs
}

// SeekID returns the first doc in a range of one tier whose id is not less than id.
func (s *Segment) SeekID(first, end uint32, id blob.ID) uint32 {
	want := binary.BigEndian.Uint64(id[:])
	low, high := uint64(0), uint64(math.MaxUint64) // Those of the range lie between these.
	for guesses := 0; guesses < maxGuesses && first < end; guesses++ {
		hi, lo := bits.Mul64(want-low, uint64(end-first-1))
		step, _ := bits.Div64(hi, lo, high-low)
		guess := first + uint32(step)
		if found := binary.BigEndian.Uint64(s.stored.docRow(guess)[1:]); found < want {
			first, low = guess+1, found
		} else if found > want {
			end, high = guess, found
		} else if s.Key(guess).ID == id {
			return guess
		}
	}
	return first + uint32(sort.Search(int(end)-int(first), func(i int) bool {
		return string(s.stored.docRow(first + uint32(i))[1:1+len(id)]) >= string(id[:])
	}))
}
