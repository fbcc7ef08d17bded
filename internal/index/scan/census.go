package scan

import (
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
)

// Any large scope has a binary file, and one in a language without definitions. They are a
// likely cause of an empty answer only if the query chose its files, and a good part of those are such.
const (
	binaryOneIn, undefinedOneIn = 20, 4
	// mostCounted locations tell those shares well enough.
	mostCounted = 2000
)

// census counts the live locations in a query's scope.
type census struct {
	files, binarySources int
	// undefined are those of the sources whose language has no definitions.
	sources, undefined int
}

// likely returns those of the obstacles that the census bears out.
func (c *census) likely() (found query.Obstacles) {
	if c.binarySources > 0 && c.binarySources*binaryOneIn >= c.files {
		found |= query.BinarySources
	}
	if c.undefined > 0 && c.undefined*undefinedOneIn >= c.sources {
		found |= query.NoDefinitions
	}
	return found
}

func (c *census) add(at locations.Ref) {
	c.files++
	role := locations.Role(at.Tier() / locations.Standings)
	if at.Is(locations.IsBinarySource) && role <= locations.Document {
		c.binarySources++
	}
	if role == locations.Source {
		c.sources++
		if grammarAt(at) == symbols.None {
			c.undefined++
		}
	}
}

// takeCensus counts nothing unless the query needs a repo:, an org: or a path:.
func (r *request) takeCensus() (c census) {
	choosesFiles := func(term int) bool { return r.Terms[term].Kind.NamesRepos() || r.Terms[term].Kind == query.Path }
	if !r.Requires(choosesFiles) {
		return c
	}
	for _, shard := range r.shards {
		r.reading = shard
		for i, in := range shard.Stack {
			positions := r.inQualifiers(in)
			if positions == nil {
				continue
			}
			for position := positions.Seek(0); position != segment.End && c.files < mostCounted; position = positions.Seek(position + 1) {
				at := in.At(position)
				if !r.spend(costOfTest) {
					return c
				}
				if r.inScope(at) && at.LiveUnder(shard.Stack[i+1:], r.view.ContentEpoch) {
					c.add(at)
				}
			}
		}
	}
	return c
}
