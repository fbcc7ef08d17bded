// Package summary tells from memory the best key that a set of files could have for a query. It is pure.
//
// A bound may be too good, and never too bad. A search that skips the shards whose bounds
// come after its page's last hit therefore gives the same page. In any doubt, the bound is the first key.
package summary

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/search/rank"
)

// Bound is a key's rank and a byte that stands for its id. A lower one is better.
type Bound uint32

// Nothing is the bound of files that have no hit.
const Nothing Bound = 1<<32 - 1

// BoundOf returns the bound that is exact for a hit's key.
func BoundOf(key []byte) Bound {
	return Bound(binary.BigEndian.Uint16(key))<<8 | Bound(idByte(blob.ID(key[2:])))
}

// Rank drops the id.
func (b Bound) Rank() int { return int(b >> 8) }

// Class returns the bound's class.
func (b Bound) Class() rank.Class { return rank.Class(b.Rank() / int(locations.Tiers)) }

// place is a tier and an id's byte: a file's position within any class.
type place uint16

const nowhere place = 1<<placeBits - 1

func (p place) in(class rank.Class) Bound {
	return Bound(class)*Bound(locations.Tiers)<<8 + Bound(p)
}

// idByte keeps the order of ids on a logarithmic scale, since the best id of a common name is very small.
func idByte(id blob.ID) uint8 {
	head := binary.BigEndian.Uint32(id[:]) >> 1
	return uint8(bits.Len32(head))<<3 | uint8(head<<bits.LeadingZeros32(head)>>28&7)
}

// Keys are kept apart for each family of languages, so that lang: narrows a bound. The first family has all other languages.
var families = [...]string{"", "Go", "Python", "Java", "Ruby", "Rust", "PHP", "JavaScript", "C", "C++", "C#", "TypeScript", "Markdown", "HTML", "XML", "JSON"}

func familyOf(language string) int { return max(0, slices.Index(families[:], language)) }

// familySet has a bit for each family.
type familySet uint16

// Summary is immutable.
type Summary struct {
	filters []filter
	// names is sorted. See entry.
	names []entry
	// hasWords says that names has every word, and not only definitions and the names of files.
	hasWords bool
	// best is the best place in each family that is present.
	best    [len(families)]place
	present familySet
	// byExtension has the families of the paths with each folded extension.
	byExtension map[string]familySet
}

// Bytes returns the memory of the filters and of the names.
func (s *Summary) Bytes() (filters, names int) {
	for _, f := range s.filters {
		filters += 8 * len(f.words)
	}
	return filters, 8 * len(s.names)
}

// Fill returns the share of each filter's bits that are set.
func (s *Summary) Fill() (shares []float64) {
	for _, f := range s.filters {
		set := 0
		for _, word := range f.words {
			set += bits.OnesCount64(word)
		}
		shares = append(shares, float64(set)/float64(64*len(f.words)))
	}
	return shares
}

func extensionOf(foldedPath []byte) []byte {
	return foldedPath[bytes.LastIndexByte(foldedPath, '.')+1:]
}
