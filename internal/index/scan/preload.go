package scan

import (
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// In a large cluster most calls find nothing, in a few shards of a few parts each. Their time is nearly all in waits for
// memory, since each part is read in a few places. So before a request goes through the parts one by one, it asks the processor for what
// it will read in all of them. Each loop here needs what the one before has asked for.

// mostPreloaded pairs of a term and a part fit the processor's cache. A query with more isn't slow for its waits.
const mostPreloaded = 256

// mostPreloadedTerms covers what people type. A list takes a little longer to ask for if hidden files are in it, and each
// term asks anew, so a query of many could magnify that.
const mostPreloadedTerms = 4

// preloadHeaders asks for what any request reads of its shards.
func (r *request) preloadHeaders() {
	for _, s := range r.shards {
		prefetch.Value(s.parts.Masks)
		prefetch.Slice(s.parts.Contents)
		prefetch.Slice(s.parts.Stack)
	}
	for _, s := range r.shards {
		s.parts.Masks.PreloadLists()
		for _, in := range s.parts.Contents {
			prefetch.Value(in.Segment)
		}
		for _, run := range s.parts.Stack {
			run.PreloadHeader()
		}
	}
	for _, s := range r.shards {
		s.parts.Masks.PreloadHeaders()
		for _, in := range s.parts.Contents {
			in.PreloadHeader()
		}
		for _, run := range s.parts.Stack {
			if index := run.Paths.Index(); index != nil {
				prefetch.Value(index)
			}
		}
	}
	for _, s := range r.shards {
		s.parts.Masks.PreloadPages()
		for _, run := range s.parts.Stack {
			if index := run.Paths.Index(); index != nil {
				index.PreloadHeader()
			}
		}
	}
}

// preloadTerms asks for the lists that choosing some shards' covers reads first. A scope often spares it them.
func (r *request) preloadTerms(shards []*shardView) {
	if r.meter.Err() != nil || r.query.hasScope() || len(r.query.lineTerms) > mostPreloadedTerms {
		return
	}
	left := mostPreloaded
	for _, s := range shards {
		for _, term := range r.query.lineTerms {
			left -= len(s.parts.Contents) + len(s.parts.Stack)
			if left >= 0 {
				s.expect(term)
			}
		}
	}
	// A language or an extension may rule a segment out before any of its lists is read.
	r.preload(len(r.query.labels) == 0)
}

// preload takes what is expected. It reads from disk only what is sure to be needed, and only while searches wait for that.
func (r *request) preload(isSure bool) {
	fromDisk := isSure && !r.run.Disk.Background && disk.Busy()
	// Damage is left for the search to meet, which knows whose it is.
	_ = locations.Guard(func() error {
		r.buffers.scratch.Preload(fromDisk)
		return nil
	})
}

// preloadNames asks for a class's lists in some of a shard's contents.
func (s *shardView) preloadNames(class rank.Class, sources []source) {
	if terms := len(s.query.termsOf[class]); terms > mostPreloadedTerms || len(sources)*terms > mostPreloaded {
		return
	}
	for _, src := range sources {
		if content, ok := src.(*contentSource); ok {
			s.expectNames(content.Segment, class)
		}
	}
	s.request.preload(true)
}

// preloadClasses asks for the lists of some classes of definitions in all of some shards' contents.
func (r *request) preloadClasses(shards []*shardView, classes []rank.Class) {
	if r.meter.Err() != nil {
		return
	}
	left := mostPreloaded
	for _, class := range classes {
		terms := r.query.termsOf[class]
		if class.Basis() == rank.ByPath || len(terms) > mostPreloadedTerms {
			continue
		}
		for _, s := range shards {
			left -= len(terms) * len(s.parts.Contents)
			for i := 0; i < len(s.parts.Contents) && left >= 0; i++ {
				s.expectNames(s.parts.Contents[i].Segment, class)
			}
		}
	}
	r.preload(len(r.query.labels) == 0)
}

// expectNames notes that a segment is about to be asked for a class's candidates.
func (s *shardView) expectNames(in *segment.Segment, class rank.Class) {
	for _, term := range s.query.termsOf[class] {
		s.request.buffers.scratch.Expect(in, s.query.plansFor(class).content[term])
	}
}

// expect notes that the shard is about to be asked for a term's candidates.
func (s *shardView) expect(term int) {
	for _, in := range s.parts.Contents {
		s.request.buffers.scratch.Expect(in.Segment, s.query.patterns[term].inContent())
	}
	for i, run := range s.parts.Stack {
		if index := run.Paths.Index(); index != nil && s.query.Terms[term].Kind == query.Text {
			s.request.buffers.scratch.Expect(index, s.query.patterns[term].inPaths())
			s.parts.Masks.PreloadPaths(i)
		}
	}
}

// preloadGathered asks for the locations of the scan's gathered candidates.
func (p *shardScan) preloadGathered() {
	if len(p.scan.gathered) < 2 || !p.shard.hasLargeRun() {
		return
	}
	ids := p.scan.request.buffers.ids.Make(len(p.scan.gathered))
	for i := range ids {
		ids[i] = p.scan.gathered[i].key.id
	}
	p.shard.parts.Stack.Preload(ids)
}

// preloadLocations is called once for each candidate, with its stream if it has one. It asks for the locations of
// those that come next, but never for more than the stream has had already.
func (s *scan) preloadLocations(shard *shardView, st *stream) {
	if st == nil || st.seen < locations.PreloadedAtOnce || st.pass.cursors() == nil || !shard.hasLargeRun() {
		return
	}
	if st.preloaded > 0 {
		st.preloaded--
		return
	}
	if st.runner == nil {
		st.runner = st.fromNext()
	}
	ids := make([]blob.ID, 0, locations.PreloadedAtOnce)
	for len(ids) < cap(ids) && st.runner.advance() {
		ids = append(ids, st.source.id(st.runner.at))
	}
	shard.parts.Stack.Preload(ids)
	st.preloaded = cap(ids) - 1
}

// hasLargeRun goes by the oldest.
func (s *shardView) hasLargeRun() bool {
	return len(s.parts.Stack) > 0 && !s.parts.Stack[0].Files.InMemory()
}
