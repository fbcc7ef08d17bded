package scan

import (
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
)

// glance rules tiny shards out of a search before their visibility masks are made.
//
// A wide cluster that is still filling has thousands of them, and few hold a match. Those masks, a cover and cursors would
// take several times as long as the signatures that show that. So a search first tests the signatures alone, under its
// caller's masks of each shard's outline. It may keep too many shards, never too few.
//
// Those masks have only what is live and readable, and no other signature is looked at. So neither which shards
// are kept, nor the work of finding that out, tells of the text or the paths that the caller can't read.
type glance struct {
	*request
	own ownLists
	// outline is that of the shard at hand, and mask the caller's there.
	outline *outline
	mask    []uint64
}

// costOfGlance is that of the reads of memory for one part of a shard.
const costOfGlance = 100

// ruleOutShards leaves in shards only those that may add something to a search's answer.
func (r *request) ruleOutShards() {
	if len(r.held) == 0 || !r.mayGlance() {
		return
	}
	outlines := r.findOutlines()
	if !slices.ContainsFunc(outlines, func(o *outline) bool { return o != notTiny }) {
		return
	}
	r.preloadSignatures(outlines)
	g := glance{request: r, own: newOwnLists(r.run.Ranker.Lists)}
	r.shards = make([]*shardView, 0, len(r.held))
	for i, s := range r.held {
		s.isRuledOut = g.rulesOut(outlines[i])
		if !s.isRuledOut {
			r.shards = append(r.shards, s)
		}
	}
}

// mayGlance reports whether outlines know all that the request needs. They leave out refs, files
// with too many definitions, and which repositories are withheld. The admin has no visibility masks to be spared.
func (r *request) mayGlance() bool {
	if r.view.Refs != nil || r.readsCode() || r.run.Ranker.Admin {
		return false
	}
	return !slices.ContainsFunc(r.view.Withheld, r.held[0].hasListOf) && len(r.excludedRepos()) == 0
}

// lookAtRuledOut brings those shards back, for work that needs all of their locations.
func (r *request) lookAtRuledOut() {
	ruledOut := slices.DeleteFunc(slices.Clone(r.held), func(s *shardView) bool { return !s.isRuledOut })
	r.look(ruledOut)
	r.shards = r.held
}

// findOutlines returns those of the held shards. Each loop reads what the one before has asked the processor for.
func (r *request) findOutlines() []*outline {
	for _, s := range r.held {
		prefetch.Value(s.Outlines.kept[0].Load())
	}
	outlines := r.outlineLists.Make(len(r.held))
	for i, s := range r.held {
		outlines[i] = s.outline()
		prefetch.Slice(outlines[i].parts)
		prefetch.Slice(outlines[i].readers)
	}
	return outlines
}

func (r *request) preloadSignatures(outlines []*outline) {
	// A caller reads only a few of more masks than these.
	const mostMaskWords = 64
	for _, o := range outlines {
		prefetch.Slice(o.masks[:min(len(o.masks), mostMaskWords)])
		if len(r.lineTerms) == 0 {
			continue
		}
		first := &r.patterns[r.lineTerms[0]]
		for i := range o.parts {
			if i < o.firstRun {
				o.parts[i].Preload(first.inContent)
			} else {
				o.parts[i].Preload(first.inPaths)
			}
		}
	}
}

func (g *glance) rulesOut(o *outline) bool {
	if o == notTiny || !g.spend(costOfGlance*len(o.parts)) {
		return false
	}
	g.outline, g.mask = o, g.outlineWords.Make(o.maskWords)
	for i, readers := range o.readers {
		if readers.list != 0 && !g.own.has(readers.list) {
			continue
		}
		if readers.hasOversized || readers.obstacles&g.obstacles != 0 {
			return false
		}
		for word, bits := range o.mask(i) {
			g.mask[word] |= bits
		}
	}
	return !g.mayHold(g.Root)
}

// mayHold reports whether an expression may hold at some location of the shard at hand.
func (g *glance) mayHold(e *query.Expr) bool {
	switch e.Op {
	case query.Leaf:
		return g.mayMatch(e.Term)
	case query.And:
		return !slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return !g.mayHold(kid) })
	case query.Or:
		return slices.ContainsFunc(e.Kids, g.mayHold)
	default:
		return true
	}
}

func (g *glance) mayMatch(term int) bool {
	p, segments, runs := &g.patterns[term], g.outline.parts[:g.outline.firstRun], g.outline.parts[g.outline.firstRun:]
	switch g.Terms[term].Kind {
	case query.Text:
		return g.admit(segments, p.inContent) || g.admit(runs, p.inPaths)
	case query.Content:
		return g.admit(segments, p.inContent)
	case query.Path:
		return g.admit(runs, p.inPaths)
	default:
		return true
	}
}

func (g *glance) admit(parts []outlinedPart, q *segment.Query) bool {
	for i := range parts {
		if parts[i].Admit(q, parts[i].in(g.mask), &g.scratch) {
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
