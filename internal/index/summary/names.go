package summary

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/search/rank"
)

// entry gives the best place of the files of one family that have a name in one spelling and one role.
// From the top, it holds 36 bits of the folded name's hash, 8 of the spelling's, the role, the family and the place.
type entry uint64

const (
	placeBits                 = 14
	familyShift, roleShift    = placeBits, placeBits + 4
	spellingShift, nameShift  = roleShift + 2, roleShift + 10
	shortestWord, longestWord = 3, 64
)

// role is the way in which a file has a name.
type role uint8

const (
	majorDefinition role = iota
	minorDefinition
	fileName
	word
)

func roleFor(class rank.Class) role {
	switch {
	case class.Basis() == rank.ByPath:
		return fileName
	case class.Basis() == rank.ByWords:
		return word
	case class.Major():
		return majorDefinition
	}
	return minorDefinition
}

func newEntry(name, folded []byte, r role) entry {
	return entry(xxhash.Sum64(folded)<<nameShift | xxhash.Sum64(name)&0xff<<spellingShift | uint64(r)<<roleShift)
}

// bestPlace returns the best place of a name in its role, among some families.
func (s *Summary) bestPlace(name entry, exactCase bool, among familySet) place {
	best := nowhere
	first, _ := slices.BinarySearch(s.names, name>>nameShift<<nameShift)
	for _, e := range s.names[first:] {
		differs := e ^ name
		if differs>>nameShift != 0 {
			break
		}
		fits := differs>>roleShift&3 == 0 && (!exactCase || differs>>spellingShift == 0)
		if fits && among>>(e>>familyShift&15)&1 != 0 {
			best = min(best, place(e)&nowhere)
		}
	}
	return best
}
