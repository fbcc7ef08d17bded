package match

import (
	"sync/atomic"

	"github.com/spur-search/spur/internal/search/query"
)

const (
	// groupMemory is the baseMemory of all of a group's patterns together. A query may have 256.
	groupMemory = 4 * baseMemory
	// largeGroup is more than the DFAs of an ordinary query take, though each core that runs it has its own.
	largeGroup = 4 << 20
)

// Group is the matchers of one query, which share the memory for their DFAs.
type Group struct {
	// each is one DFA's part of groupMemory.
	each int
	// held is the most that each of the DFAs has had, summed.
	held    atomic.Int64
	onLarge func()
}

// NewGroup is for so many patterns. It calls onLarge once, when their DFAs have grown too large to keep for a later request.
func NewGroup(patterns int, onLarge func()) *Group {
	return &Group{each: min(baseMemory, groupMemory/max(1, patterns)), onLarge: onLarge}
}

// Compile is the package's, for one of the group's patterns.
func (g *Group) Compile(p *query.Pattern) *Matcher {
	m := Compile(p)
	m.group, m.baseMemory = g, g.each
	return m
}

// count notes how far a DFA has grown. Either may be nil.
func (g *Group) count(d *dfa) {
	if g == nil || d == nil || d.peakMemory() <= d.counted {
		return
	}
	grown := int64(d.peakMemory() - d.counted)
	d.counted = d.peakMemory()
	held := g.held.Add(grown)
	if held > largeGroup && held-grown <= largeGroup {
		g.onLarge()
	}
}
