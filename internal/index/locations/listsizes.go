package locations

import (
	"math/bits"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
)

// longList is the length from which counting a list's visible positions, for each request, costs more than keeping their number.
const longList = 1024

// listSizes counts the live public positions in a run's long lists of languages, extensions and properties.
//
// A plan needs a list's size, but the stored one counts what the caller can't read. These counts are the same for every
// caller, and follow each death. A request uses one only if it is at least longList itself, so
// whether it does owes nothing to the stored size either.
type listSizes struct {
	// These give a list's index in counts: by its key, and by where it begins among the postings. They never change.
	byKey  map[listKey]int
	byHead map[uint32]int
	counts []int
}

// listKey is a number, which a map finds far sooner than a struct.
type listKey uint64

func keyOf(kind Kind, id uint32) listKey { return listKey(kind)<<32 | listKey(id) }

func newListSizes(r *Run, public *Mask, pacer *sched.Pacer) (sizes listSizes) {
	if r.Positions() < longList {
		return sizes
	}
	sizes.byKey, sizes.byHead = map[listKey]int{}, map[uint32]int{}
	for row := r.Lists.firstRows[byLanguage]; row < r.Lists.firstRows[kinds]; row++ {
		key, list := r.Lists.ofRow(row)
		if list.Len() < longList {
			continue
		}
		count := 0
		for some := range list.Chunks(longList) {
			pacer.Did(longList * time.Nanosecond)
			for _, position := range some {
				if public.Has(position) {
					count++
				}
			}
		}
		sizes.byKey[keyOf(Kind(key.kind), key.id)], sizes.byHead[list.start()] = len(sizes.counts), len(sizes.counts)
		sizes.counts = append(sizes.counts, count)
	}
	return sizes
}

// clone returns a copy that may be changed.
func (sizes listSizes) clone() listSizes {
	sizes.counts = slices.Clone(sizes.counts)
	return sizes
}

// remove takes out a public location.
func (sizes listSizes) remove(e Ref) {
	if len(sizes.counts) == 0 {
		return
	}
	uncount := func(kind Kind, id uint32) {
		if i, isLong := sizes.byKey[keyOf(kind, id)]; isLong {
			sizes.counts[i]--
		}
	}
	var buffer PathBuffer
	group, path := e.run.groupAndPath(e.row.group, buffer[:])
	uncount(byLanguage, uint32(group.language))
	if extension, ok := ExtensionLabel(path); ok {
		uncount(byExtension, uint32(extension))
	}
	for set := propertiesOf(group.flags, e.Word()); set != 0; set &= set - 1 {
		uncount(Kind(bits.TrailingZeros32(uint32(set))), 0)
	}
}

// of returns the count of a list that isn't empty, if that is at least longList.
func (sizes listSizes) of(list Postings) (count int, ok bool) {
	if i, isKept := sizes.byHead[list.start()]; isKept && list.stored != nil {
		count = sizes.counts[i]
	}
	return count, count >= longList
}
