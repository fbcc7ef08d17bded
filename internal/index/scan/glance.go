package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/visibility"
	"github.com/spur-search/spur/internal/search/query"
)

// glance rules tiny shards out of a search before their visibility masks are made.
//
// A wide cluster that is still filling has thousands of them, and few hold a match. Those masks, a cover and cursors would
// take several times as long as the signatures that show that. So a search first tests the query on the signatures alone.
// It may keep too many shards, never too few.
type glance struct {
	query      *compiled
	signatures visibility.Glance
}

// ruleOutShards leaves in shards only those that may add something to a search's answer.
func (r *request) ruleOutShards() {
	// Outlines leave out the files with too many definitions.
	if len(r.held) == 0 || r.query.readsCode() || !r.held[0].visible.MayGlance() {
		return
	}
	outlines := r.findOutlines()
	if !slices.ContainsFunc(outlines, func(o *visibility.Outline) bool { return o != visibility.NotTiny }) {
		return
	}
	r.preloadSignatures(outlines)
	g := glance{query: r.query, signatures: r.buffers.viewer.NewGlance()}
	r.shards = make([]*shardView, 0, len(r.held))
	for i, s := range r.held {
		s.isRuledOut = g.signatures.TurnTo(outlines[i], r.query.obstacles) && !g.mayHold(r.query.Root)
		if !s.isRuledOut {
			r.shards = append(r.shards, s)
		}
	}
}

// lookAtRuledOut brings those shards back, for work that needs all of their locations.
func (r *request) lookAtRuledOut() {
	ruledOut := slices.DeleteFunc(slices.Clone(r.held), func(s *shardView) bool { return !s.isRuledOut })
	r.look(ruledOut)
	r.shards = r.held
}

// findOutlines returns those of the held shards. Each loop reads what the one before has asked the processor for.
func (r *request) findOutlines() []*visibility.Outline {
	for _, s := range r.held {
		s.parts.Outlines.PreloadLatest()
	}
	outlines := r.buffers.outlineLists.Make(len(r.held))
	for i, s := range r.held {
		outlines[i] = s.outline()
		outlines[i].PreloadLists()
	}
	return outlines
}

// outline returns the shard's at the content epoch. The first request that needs it makes it.
func (s *shardView) outline() *visibility.Outline {
	o := s.visible.KeptOutline()
	if o == nil {
		o = visibility.NotTiny
		s.guard(func() { o = s.visible.MakeOutline() })
	}
	return o
}

func (r *request) preloadSignatures(outlines []*visibility.Outline) {
	for _, o := range outlines {
		o.PreloadMasks()
		if len(r.query.lineTerms) > 0 {
			first := &r.query.patterns[r.query.lineTerms[0]]
			o.PreloadSignatures(first.inContent(), first.inPaths())
		}
	}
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
	p := &g.query.patterns[term]
	switch g.query.Terms[term].Kind {
	case query.Text:
		return g.signatures.AdmitsText(p.inContent()) || g.signatures.AdmitsPath(p.inPaths())
	case query.Content:
		return g.signatures.AdmitsText(p.inContent())
	case query.Path:
		return g.signatures.AdmitsPath(p.inPaths())
	default:
		return true
	}
}
