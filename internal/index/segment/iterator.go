package segment

import (
	"cmp"
	"math"
	"slices"
)

// End is what Seek returns when no doc is left.
const End = math.MaxUint32

// Iterator yields doc numbers of one segment in increasing order.
type Iterator interface {
	// Seek returns the first doc at or after doc, or End. Its argument must never decrease.
	Seek(doc uint32) uint32
	// Estimate guesses how many docs the iterator has in all. Zero means surely none.
	Estimate() int
}

// And yields the docs that all of kids yield. There must be at least one.
// It keeps and reorders the slice.
func And(kids ...Iterator) Iterator {
	if len(kids) == 1 {
		return kids[0]
	}
	slices.SortStableFunc(kids, func(a, b Iterator) int { return cmp.Compare(a.Estimate(), b.Estimate()) })
	if kids[0].Estimate() == 0 {
		return Empty
	}
	return &and{kids: kids}
}

// Or yields the docs that any of kids yields. It keeps the slice.
func Or(kids ...Iterator) Iterator {
	switch len(kids) {
	case 0:
		return Empty
	case 1:
		return kids[0]
	}
	return &or{kids: kids, at: make([]uint32, len(kids))}
}

// prober is an Iterator that can tell about one doc without looking for the next.
type prober interface{ Has(doc uint32) bool }

// Has reports whether an iterator yields a doc. Its argument must never decrease, as for Seek.
func Has(it Iterator, doc uint32) bool {
	if p, ok := it.(prober); ok {
		return p.Has(doc)
	}
	return it.Seek(doc) == doc
}

// A kid that is farCommoner than the rarest is only asked about the docs of that. Its next one could take long to find.
const farCommoner = 16

type and struct {
	kids []Iterator // rarest first
	past uint32     // one more than the last answer
}

func (a *and) Estimate() int { return a.kids[0].Estimate() }

func (a *and) Seek(doc uint32) uint32 {
	if doc < a.past {
		return a.past - 1
	}
	for i := 0; i < len(a.kids); i++ {
		if kid, ok := a.kids[i].(prober); ok && a.kids[i].Estimate() > farCommoner*a.Estimate() {
			if !kid.Has(doc) {
				doc, i = doc+1, -1
			}
			continue
		}
		found := a.kids[i].Seek(doc)
		if found == End {
			a.past, a.kids = 0, nothing
			return End
		}
		if found != doc && i > 0 {
			i = -1
		}
		doc = found
	}
	a.past = doc + 1
	return doc
}

func (a *and) Has(doc uint32) bool {
	if doc < a.past {
		return doc == a.past-1
	}
	return !slices.ContainsFunc(a.kids, func(kid Iterator) bool { return !Has(kid, doc) })
}

type or struct {
	kids []Iterator
	at   []uint32 // each kid's last answer
}

func (o *or) Estimate() (n int) {
	for _, kid := range o.kids {
		n += kid.Estimate()
	}
	return n
}

func (o *or) Seek(doc uint32) uint32 {
	least := uint32(End)
	for i, at := range o.at {
		if at < doc || at == 0 {
			at = o.kids[i].Seek(doc)
			o.at[i] = at
		}
		least = min(least, at)
	}
	return least
}

func (o *or) Has(doc uint32) bool {
	return slices.ContainsFunc(o.kids, func(kid Iterator) bool { return Has(kid, doc) })
}

// Below yields every number under itself.
type Below uint32

// Empty yields nothing, and may be shared.
const Empty = Below(0)

var nothing = []Iterator{Empty}

// Estimate implements Iterator.
func (b Below) Estimate() int { return int(b) }

// Seek implements Iterator.
func (b Below) Seek(doc uint32) uint32 {
	if doc < uint32(b) {
		return doc
	}
	return End
}
