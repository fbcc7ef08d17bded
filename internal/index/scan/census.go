package scan

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
)

// Any large scope has a binary file, one in Git LFS, and one in a language without definitions. They are a
// likely cause of an empty answer only if the query chose its files, and a good part of those are such.
const (
	obstaclesByShare = query.BinarySources | query.LFSSources | query.NoDefinitions

	unsearchedOneIn, undefinedOneIn = 20, 4
	// mostCounted locations, or half as many, tell those shares well enough. Every empty answer with a path: pays for them.
	mostCounted = 300
	// A scope with more than fewCounted locations in one of a wide round's scans has some in nearly all.
	fewCounted = 12
)

// census counts the live locations in a query's scope.
type census struct {
	files, binarySources, lfsSources int
	// undefined are those of the sources whose language has no definitions.
	sources, undefined int
}

// likely returns those of the obstacles that the census bears out.
func (c *census) likely() (found query.Obstacles) {
	if c.binarySources > 0 && c.binarySources*unsearchedOneIn >= c.files {
		found |= query.BinarySources
	}
	if c.lfsSources > 0 && c.lfsSources*unsearchedOneIn >= c.files {
		found |= query.LFSSources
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
	if at.Is(locations.IsLFSPointer) && role <= locations.Document && linguist.SuggestsText(string(at.Path()), at.Language()) {
		c.lfsSources++
	}
	if role == locations.Source {
		c.sources++
		if grammarAt(at) == symbols.None {
			c.undefined++
		}
	}
}

func (c *census) include(other census) {
	c.files += other.files
	c.binarySources += other.binarySources
	c.lfsSources += other.lfsSources
	c.sources += other.sources
	c.undefined += other.undefined
}

// sampledCensus counts the locations whose blobs' ids begin with the fewest zero bits that leave at most mostCounted.
// So the sample doesn't depend on the order of the locations, which private pushes have a part in.
type sampledCensus struct {
	byZeros      [idBits + 1]census
	zeros, files int
	// onlyFew gives up past fewCounted.
	onlyFew bool
}

// idBits are all that a sample looks at.
const idBits = 32

func leadingZeros(at locations.Ref) int {
	id := at.Blob()
	return bits.LeadingZeros32(binary.BigEndian.Uint32(id[:]))
}

func (s *sampledCensus) add(at locations.Ref) {
	s.byZeros[leadingZeros(at)].add(at)
	s.files++
	for s.files > mostCounted {
		s.files -= s.byZeros[s.zeros].files
		s.zeros++
	}
}

func (s *sampledCensus) gaveUp() bool { return s.onlyFew && s.files > fewCounted }

func choosesFiles(kind query.Kind) bool    { return kind.NamesRepos() || kind == query.Path }
func choosesLanguage(kind query.Kind) bool { return kind == query.Language }

// needsQualifier reports whether e needs one of some kinds that is under no NOT, so that lists give its scope.
func (r *request) needsQualifier(e *query.Expr, isOfKind func(query.Kind) bool) bool {
	switch e.Op {
	case query.Leaf:
		return isOfKind(r.Terms[e.Term].Kind)
	case query.And:
		return slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return r.needsQualifier(kid, isOfKind) })
	case query.Or:
		return !slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return !r.needsQualifier(kid, isOfKind) })
	default:
		return false
	}
}

// takeCensus needs a query that chooses its files or their language. Unless whole is set, it counts nothing of a scope that has more than a few.
func (r *request) takeCensus(whole bool) (c census) {
	r.lookAtRuledOut()
	if r.blind {
		return c
	}
	sample := sampledCensus{onlyFew: !whole}
	for _, shard := range r.shards {
		for run := range shard.Stack {
			shard.guard(func() { shard.sampleRun(run, &sample) })
			if sample.gaveUp() {
				return c
			}
		}
	}
	for _, part := range sample.byZeros[sample.zeros:] {
		c.include(part)
	}
	return c
}

// sampleRun adds one of the runs of the shard. Each of its tiers is in order of id.
func (s *shardView) sampleRun(run int, sample *sampledCensus) {
	in, newer := s.Stack[run], s.Stack[run+1:]
	positions := s.inQualifiers(in)
	for position := positions.Seek(0); position != segment.End && !sample.gaveUp() && s.spend(costOfTest); position = positions.Seek(position) {
		at := in.At(position)
		if leadingZeros(at) < sample.zeros {
			_, position = in.InTier(at.Tier())
			continue
		}
		if s.inScope(at) && at.LiveUnder(newer, s.view.ContentEpoch) {
			sample.add(at)
		}
		position++
	}
}
