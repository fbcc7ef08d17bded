package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/query"
)

// A qualifier such as is:fork holds only in late tiers, and a blob is filed by its best location. So a pass by content must rule out
// nearly all of its candidates before it has a first hit. A pass over the qualifier's locations starts at the right tier, and meets
// hits about as often as the shard's docs are candidates. For a common word, that fills the page at once.

func ranksLate(kind query.Kind) bool {
	return kind == query.Fork || kind == query.Test || kind == query.Vendored || kind == query.Generated
}

// lateTiersOf returns the kids of an And that read no content, if one of those holds only at locations that rank late. Otherwise it returns nil.
func (c *compiled) lateTiersOf(e *query.Expr) *query.Expr {
	isLate := func(kid *query.Expr) bool { return kid.Op == query.Leaf && ranksLate(c.Terms[kid.Term].Kind) }
	if e.Op != query.And || !slices.ContainsFunc(e.Kids, isLate) {
		return nil
	}
	return &query.Expr{Op: query.And, Kids: slices.DeleteFunc(slices.Clone(e.Kids), c.ReadsContent)}
}

const (
	// Trying a location takes up to as long as ruling out triesPerCandidate candidates.
	triesPerCandidate = 2
	// The qualifier's files may lack a word that many others have, and then every location would be tried. So a sample
	// goes first, which should have expectedInSample candidates, and must have leastInSample.
	expectedInSample, leastInSample = 12, 3
)

// inLateTiers returns sources by location that hold every match, if they would fill the page sooner than the sources of a pass.
// Otherwise it returns nil. It goes only by what the caller can read.
func (p *shardScan) inLateTiers(pass []source) []source {
	if p.query.lateTiers == nil || p.scan.unranked {
		return nil
	}
	candidates := 0
	for _, src := range pass {
		if _, byContent := src.(*contentSource); byContent {
			candidates += src.estimate()
		}
	}
	if candidates < manyCandidates {
		return nil
	}
	docs := 0
	for i := range p.shard.parts.Contents {
		docs += p.shard.passCursors(i).segment.Seen()
	}
	c := p.shard.newCoverer()
	qualified := c.locations(p.query.lateTiers)
	triesPerHit := max(1, docs/candidates)
	if triesPerCandidate*min(qualified.count, p.scan.few*triesPerHit) > candidates {
		return nil
	}
	sources := c.sources(cover{locations: qualified})
	if triesPerCandidate*qualified.count <= candidates {
		return sources
	}
	if p.lateSample == nil {
		p.lateSample = new(p.hasCandidates(sources, expectedInSample*triesPerHit))
	}
	if !*p.lateSample {
		return nil
	}
	return sources
}

// hasCandidates reports whether the first blobs of some sources include leastInSample candidates of the whole query. It reads no content.
func (p *shardScan) hasCandidates(sources []source, tries int) bool {
	found := 0
	for _, src := range sources {
		all := p.scan.whole(src, p.private)
		for ; tries > 0 && all.advance(); tries-- {
			if !all.candidate || !p.scan.meter.Spend(meter.CostOfSeek) {
				continue
			}
			p.scan.file.start(p.shard, src.id(all.at), all.found())
			if _, ok := p.scan.ranker.bestCandidate(); ok {
				found++
			}
			if found == leastInSample {
				return true
			}
		}
	}
	return false
}
