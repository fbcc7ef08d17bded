package visibility

import (
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// Glance tests a tiny shard's signatures under its caller's masks of the shard's Outline. It may admit too much, never too little.
//
// Those masks have only what is live and readable, and no other signature is looked at. So neither what is
// admitted, nor the work of finding that out, tells of the text or the paths that the caller can't read.
type Glance struct {
	request *Request
	own     ownLists
	// outline is that of the shard at hand, and mask the caller's there.
	outline *Outline
	mask    []uint64
}

// costOfGlance is that of the reads of memory for one part of a shard.
const costOfGlance = 100

// MayGlance reports whether outlines know all that the request needs to know of who can read what. They leave
// out refs, histories, and which repositories are withheld. The admin has no masks to be spared. All of a request's Views agree on it.
func (v *View) MayGlance() bool {
	r := v.request
	if r.view.Refs != nil || r.view.OfHistories || r.caller.Ranker.Admin {
		return false
	}
	return !v.hidesRepos()
}

// NewGlance returns a glance that has turned to no shard yet.
func (r *Request) NewGlance() Glance {
	return Glance{request: r, own: newOwnLists(r.caller.Ranker.Lists)}
}

// TurnTo starts on a shard, and reports whether its signatures can rule it out. They can't if the
// caller sees an oversized file there, or one of some obstacles, since an answer tells of those even if nothing matches.
func (g *Glance) TurnTo(o *Outline, obstacles query.Obstacles) bool {
	if o == NotTiny || !g.request.meter.Spend(costOfGlance*len(o.parts)) {
		return false
	}
	g.outline, g.mask = o, g.request.outlineWords.Make(o.maskWords)
	for i, readers := range o.readers {
		if readers.list != 0 && !g.own.has(readers.list) {
			continue
		}
		if readers.hasOversized || readers.obstacles&obstacles != 0 {
			return false
		}
		for word, bits := range o.mask(i) {
			g.mask[word] |= bits
		}
	}
	return true
}

// AdmitsText reports whether a visible block of the shard at hand may satisfy a plan.
func (g *Glance) AdmitsText(q *segment.Query) bool {
	return g.admit(g.outline.parts[:g.outline.firstRun], q)
}

// AdmitsPath is AdmitsText for its paths.
func (g *Glance) AdmitsPath(q *segment.Query) bool {
	return g.admit(g.outline.parts[g.outline.firstRun:], q)
}

func (g *Glance) admit(parts []outlinedPart, q *segment.Query) bool {
	for i := range parts {
		if parts[i].Admit(q, parts[i].in(g.mask), g.request.scratch) {
			return true
		}
	}
	return false
}

// ownLists are a caller's reader lists. A glance asks about every list of every shard, and few are theirs.
type ownLists struct {
	all *roaring.Bitmap
	// byLowBits has a bit for the low ten of each.
	byLowBits [16]uint64
}

func newOwnLists(all *roaring.Bitmap) ownLists {
	const fewLists = 512
	own := ownLists{all: all}
	switch {
	case all == nil:
	case all.GetCardinality() <= fewLists:
		for _, list := range all.ToArray() {
			own.byLowBits[list/64%16] |= 1 << (list % 64)
		}
	default:
		for i := range own.byLowBits {
			own.byLowBits[i] = math.MaxUint64
		}
	}
	return own
}

func (own *ownLists) has(list uint32) bool {
	return own.byLowBits[list/64%16]>>(list%64)&1 != 0 && own.all.Contains(list)
}
