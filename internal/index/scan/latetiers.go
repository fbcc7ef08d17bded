package scan

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/query"
)

// A qualifier such as is:fork holds only in late tiers, and a blob is filed by its best location. So a pass that took each
// partition at its own tier would meet nearly all of its candidates before it had a first hit. A scan avoids that in two ways.
//
//   - It gathers the qualifier's first few locations. All others lie in the floor's tier or a later one, so the partitions
//     before the floor enter at it, side by side. The pass then stops at the id where the page is full.
//   - If the floor's tier is too small to fill the page, it walks the qualifier's locations instead. That meets
//     hits about as often as the shard's docs are candidates, which for a common word is soon enough.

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

// lateCandidates estimates those that some sources have by content. It is zero unless the query's matches all rank late.
func (p *shardScan) lateCandidates(sources []source) (candidates int) {
	if p.query.lateTiers == nil || p.scan.unranked {
		return 0
	}
	for _, src := range sources {
		if _, byContent := src.(*contentSource); byContent {
			candidates += src.estimate()
		}
	}
	return candidates
}

// raiseFloor moves the floor to the first tier in which the qualifiers have too many locations to gather, and queues the files before it.
func (p *shardScan) raiseFloor() {
	c := p.shard.newCoverer()
	p.floor, p.scan.gathered = locations.Tiers-1, p.scan.gathered[:0]
	var inTier [locations.Tiers]int
	for _, src := range c.sources(cover{locations: c.locations(p.query.lateTiers)}) {
		if tier, blobs, hasMore := p.gatherFirst(src.(*locationSource)); hasMore {
			p.floor = min(p.floor, tier)
			inTier[tier] += blobs
		}
	}
	p.inFloor = inTier[p.floor]
	p.scan.gathered = slices.DeleteFunc(p.scan.gathered, func(e entry) bool { return e.key.rank.tier() >= p.floor })
	p.placeGathered(p.scan.passes[0])
}

// gatherFirst gathers a source's first few candidates, each under its tier. If the source has more, it returns the tier that it
// has reached, and about how many blobs that has. They are in order of id, and ids are hashes, so the first tell how many follow.
func (p *shardScan) gatherFirst(src *locationSource) (tier uint8, blobs int, hasMore bool) {
	const mostSteps = 32
	all := p.scan.whole(src, p.private)
	for steps := 0; all.advance(); steps++ {
		at := src.At(all.at)
		id := at.Blob()
		if at.Tier() != tier {
			tier, blobs = at.Tier(), 0
		}
		if steps == mostSteps {
			return tier, blobs << 16 / (1 + int(binary.BigEndian.Uint16(id[:]))), true
		}
		if all.candidate {
			blobs++
			p.scan.gathered = p.scan.appendEntry(p.scan.gathered, entry{key: key{RankOf(0, tier), id}})
		}
	}
	return 0, 0, false
}

// inLateTiers returns sources by location that hold every match, if they would fill the page sooner than the sources of a pass.
// Otherwise it returns nil. It goes only by what the caller can read.
func (p *shardScan) inLateTiers(pass []source) []source {
	candidates := p.lateCandidates(pass)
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
	// A pass by content meets all tiers' candidates, but only over the range of ids in which the floor's tier fills the page.
	if p.inFloor >= p.scan.few*triesPerHit && qualified.count <= p.inFloor*triesPerHit*triesPerCandidate {
		return nil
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
