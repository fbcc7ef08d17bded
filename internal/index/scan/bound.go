package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/rank"
)

// A wide search's cut-off often lies among the files that define one of its names, and few shards have a hit before that.
// The short lists of those names show which shards may, long before a cover would from the lists of the terms.
//
// So the lists serve as a shard's summary. They are read through the caller's mask, which makes the verdict exact at every
// epoch: no key of a deleted or private file can sway it. A candidate is never due before the first class whose lists
// have it, so a shard that is ruled out would have audited nothing, and its answer and its charge are those of a whole scan.

// boundedClasses returns the classes in the window, if their lists are quicker to read than a cover. Otherwise it is not ok.
// A word's list is about as long as a term's, and a scope is quicker than either.
func (s *scan) boundedClasses() (classes []rank.Class, ok bool) {
	if !s.endsBefore(rank.WordExactly) || s.query.hasScope() {
		return nil, false
	}
	classes = s.passesLeft()
	return classes[:slices.IndexFunc(classes, s.endsBefore)], true
}

// withinBounds returns those of some shards that may have a hit in the window. It may keep too many, never too few.
func (s *scan) withinBounds(shards []*shardView) []*shardView {
	if !s.from.before(s.to) {
		return nil
	}
	classes, ok := s.boundedClasses()
	if !ok {
		return shards
	}
	s.request.preloadClasses(shards, classes)
	return slices.DeleteFunc(slices.Clone(shards), func(shard *shardView) bool {
		mayHit := true
		if s.meter.Spend(meter.CostOfSeek) {
			shard.guard(func() { mayHit = s.hasNameInWindow(shard, classes) })
		}
		return !mayHit
	})
}

// hasNameInWindow reports whether the lists of some classes give a shard any candidate in the window. It leaves the queue empty.
func (s *scan) hasNameInWindow(shard *shardView, classes []rank.Class) bool {
	p := s.newShardScan(shard)
	defer func() { s.queue = s.queue[:0] }()
	for _, class := range classes {
		for _, src := range p.namesOf(class) {
			if src.estimate() > 0 {
				p.addStreams(src, class, p.private)
			}
		}
		if s.run(func(entry) bool { return true }) != s.to {
			return true
		}
	}
	return false
}

// namesOf returns sources that hold all of a class. They read none of the lists of the terms.
func (p *shardScan) namesOf(class rank.Class) []source {
	if class.Basis() == rank.ByPath {
		return p.sourcesOf(class)
	}
	return p.inEachContent(func(c *cursors) segment.Iterator { return p.scan.request.inClass(class, c, false) })
}
