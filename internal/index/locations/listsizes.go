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
	// These give a list's index in counts: by its key, and by the address of its first position. They never change.
	byKey  map[listKey]int
	byHead map[*uint32]int
	counts []int
}

// listKey is a number, which a map finds far sooner than a struct.
type listKey uint64

func keyOf(kind Kind, id uint32) listKey { return listKey(kind)<<32 | listKey(id) }

func (r *Run) newListSizes(public *Mask, pacer *sched.Pacer) (sizes listSizes) {
	if r.Positions() < longList {
		return sizes
	}
	sizes.byKey, sizes.byHead = map[listKey]int{}, map[*uint32]int{}
	for row := r.seekKeyRow(byLanguage, 0); row < len(r.keys)-1; row++ {
		key, list := r.keys[row], r.postings[r.keys[row].start:r.keys[row+1].start]
		if len(list) < longList {
			continue
		}
		count := 0
		for some := range slices.Chunk(list, longList) {
			pacer.Did(longList * time.Nanosecond)
			for _, position := range some {
				if public.Has(position) {
					count++
				}
			}
		}
		sizes.byKey[keyOf(Kind(key.kind), key.id)], sizes.byHead[&list[0]] = len(sizes.counts), len(sizes.counts)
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
	for set := e.properties() | 1<<byLanguage | 1<<byExtension; set != 0; set &= set - 1 {
		kind := Kind(bits.TrailingZeros32(uint32(set)))
		if id, has := e.key(kind); has {
			if i, isLong := sizes.byKey[keyOf(kind, id)]; isLong {
				sizes.counts[i]--
			}
		}
	}
}

// of returns the count of a list that isn't empty, if that is at least longList.
func (sizes listSizes) of(list List) (count int, ok bool) {
	if i, isKept := sizes.byHead[&list[0]]; isKept {
		count = sizes.counts[i]
	}
	return count, count >= longList
}
