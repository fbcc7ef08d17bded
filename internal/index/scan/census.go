package scan

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// Any large scope has a binary file, one in Git LFS, and one in a language without definitions. They are a
// likely cause of an empty answer only if the query chose its files, and a good part of those are such.
const (
	ObstaclesByShare = query.BinarySources | query.LFSSources | query.NoDefinitions

	unsearchedOneIn, undefinedOneIn = 20, 4
	// mostCounted locations, or half as many, tell those shares well enough. Every empty answer with a path: pays for them.
	mostCounted = 300
	// A scope with more than fewCounted locations in one of a wide round's scans has some in nearly all.
	fewCounted = 12
)

// LikelyObstacles returns those of the ObstaclesByShare that a census bears out.
func LikelyObstacles(c *wire.Census) (found query.Obstacles) {
	if c.BinarySources > 0 && c.BinarySources*unsearchedOneIn >= c.Files {
		found |= query.BinarySources
	}
	if c.LfsSources > 0 && c.LfsSources*unsearchedOneIn >= c.Files {
		found |= query.LFSSources
	}
	if c.Undefined > 0 && c.Undefined*undefinedOneIn >= c.Sources {
		found |= query.NoDefinitions
	}
	return found
}

// countIn counts a test or a copy as unsearched only if the query asks for it by its path. Many are fixtures that nobody looks for.
func countIn(c *wire.Census, at locations.Ref, isAskedFor bool) {
	c.Files++
	role := locations.Role(at.Tier() / locations.Standings)
	matters := role <= locations.Document || isAskedFor
	if at.Is(locations.IsBinarySource) && matters {
		c.BinarySources++
	}
	if at.Is(locations.IsLFSPointer) && matters && linguist.SuggestsText(string(at.FilePath()), at.Language()) {
		c.LfsSources++
	}
	if role == locations.Source {
		c.Sources++
		if grammarAt(at) == symbols.None {
			c.Undefined++
		}
	}
}

// sampledCensus counts the locations whose blobs' ids begin with the fewest zero bits that leave at most mostCounted.
// So the sample doesn't depend on the order of the locations, which private pushes have a part in.
type sampledCensus struct {
	byZeros      [idBits + 1]wire.Census
	zeros, files int
	// onlyFew gives up past fewCounted.
	onlyFew bool
	// byPath says that the query chooses its files by their paths.
	byPath bool
}

// idBits are all that a sample looks at.
const idBits = 32

func leadingZeros(at locations.Ref) int {
	id := at.Blob()
	return bits.LeadingZeros32(binary.BigEndian.Uint32(id[:]))
}

func (s *sampledCensus) add(at locations.Ref) {
	countIn(&s.byZeros[leadingZeros(at)], at, s.byPath)
	s.files++
	for s.files > mostCounted {
		s.files -= int(s.byZeros[s.zeros].Files)
		s.zeros++
	}
}

func (s *sampledCensus) gaveUp() bool { return s.onlyFew && s.files > fewCounted }

func choosesFiles(kind query.Kind) bool    { return kind.NamesRepos() || kind == query.Path }
func choosesPaths(kind query.Kind) bool    { return kind == query.Path }
func choosesLanguage(kind query.Kind) bool { return kind == query.Language }

// needsQualifier reports whether e needs one of some kinds that is under no NOT, so that lists give its scope.
func (r *request) needsQualifier(e *query.Expr, isOfKind func(query.Kind) bool) bool {
	switch e.Op {
	case query.Leaf:
		return isOfKind(r.query.Terms[e.Term].Kind)
	case query.And:
		return slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return r.needsQualifier(kid, isOfKind) })
	case query.Or:
		return !slices.ContainsFunc(e.Kids, func(kid *query.Expr) bool { return !r.needsQualifier(kid, isOfKind) })
	default:
		return false
	}
}

// takeCensus needs a query that chooses its files or their language. Unless whole is set, it counts nothing of a scope that has more than a few files or repositories.
func (r *request) takeCensus(whole bool) *wire.Census {
	c := &wire.Census{}
	if !whole && r.isWide(r.query.Root) {
		return c
	}
	r.lookAtRuledOut()
	if r.blind {
		return c
	}
	sample := sampledCensus{onlyFew: !whole, byPath: r.needsQualifier(r.query.Root, choosesPaths)}
	for _, shard := range r.shards {
		for run := range shard.parts.Stack {
			shard.guard(func() { shard.sampleRun(run, &sample) })
			if sample.gaveUp() {
				return c
			}
		}
	}
	for zeros := sample.zeros; zeros <= idBits; zeros++ {
		c.Add(&sample.byZeros[zeros], 1<<sample.zeros)
	}
	return c
}

// sampleRun adds one of the runs of the shard. Each of its tiers is in order of id.
func (s *shardView) sampleRun(run int, sample *sampledCensus) {
	in, newer := s.parts.Stack[run], s.parts.Stack[run+1:]
	positions := s.inQualifiers(in)
	for position := positions.Seek(0); position != segment.End && !sample.gaveUp() && s.meter.Spend(meter.CostOfTest); position = positions.Seek(position) {
		at := in.At(position)
		if leadingZeros(at) < sample.zeros {
			_, position = in.InTier(at.Tier())
			continue
		}
		if s.inScope(at) && at.LiveUnder(newer, s.request.view.ContentEpoch) {
			sample.add(at)
		}
		position++
	}
}
