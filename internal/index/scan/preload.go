package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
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
		prefetch.Value(s.Masks)
		prefetch.Slice(s.Contents)
		prefetch.Slice(s.Stack)
	}
	for _, s := range r.shards {
		prefetch.Slice(s.Masks.contents)
		prefetch.Slice(s.Masks.lives)
		for _, in := range s.Contents {
			prefetch.Value(in.Segment)
		}
		for _, run := range s.Stack {
			run.PreloadHeader()
		}
	}
	for _, s := range r.shards {
		for i, in := range s.Contents {
			in.PreloadHeader()
			prefetch.Slice(s.Masks.contents[i].private)
			s.Masks.contents[i].public.PreloadTables()
		}
		for i, run := range s.Stack {
			prefetch.Value(s.Masks.lives[i])
			if index := run.PathIndex(); index != nil {
				prefetch.Value(index)
			}
		}
	}
	for _, s := range r.shards {
		for i := range s.Contents {
			s.Masks.contents[i].public.PreloadPages()
		}
		for i, run := range s.Stack {
			s.Masks.lives[i].PreloadTables()
			if index := run.PathIndex(); index != nil {
				index.PreloadHeader()
			}
		}
	}
}

// preloadTerms asks for the lists that choosing some shards' covers reads first. A scope often spares it them.
func (r *request) preloadTerms(shards []*shardView) {
	hasScope := r.Root.Op == query.And && slices.ContainsFunc(r.Root.Kids, r.isScope)
	if r.err != nil || hasScope || len(r.lineTerms) > mostPreloadedTerms {
		return
	}
	left := mostPreloaded
	for _, s := range shards {
		for _, term := range r.lineTerms {
			left -= len(s.Contents) + len(s.Stack)
			if left >= 0 {
				s.expect(term)
			}
		}
	}
	// A language or an extension may rule a segment out before any of its lists is read.
	r.preload(len(r.labels) == 0)
}

// preload takes what is expected. It reads from disk only what is sure to be needed, and only while searches wait for that.
func (r *request) preload(isSure bool) {
	fromDisk := isSure && !r.run.Disk.Background && disk.Busy()
	// Damage is left for the search to meet, which knows whose it is.
	_ = locations.Guard(func() error {
		r.scratch.Preload(fromDisk)
		return nil
	})
}

// preloadNames asks for a class's lists in some of a shard's contents.
func (s *shardView) preloadNames(class rank.Class, sources []source) {
	if terms := len(s.termsOf[class]); terms > mostPreloadedTerms || len(sources)*terms > mostPreloaded {
		return
	}
	for _, src := range sources {
		if content, ok := src.(*contentSource); ok {
			for _, term := range s.termsOf[class] {
				s.scratch.Expect(content.Segment, s.namePlans().content[term][class])
			}
		}
	}
	s.preload(true)
}

// expect notes that the shard is about to be asked for a term's candidates.
func (s *shardView) expect(term int) {
	for _, in := range s.Contents {
		s.scratch.Expect(in.Segment, s.patterns[term].inContent)
	}
	for i, run := range s.Stack {
		if index := run.PathIndex(); index != nil && s.Terms[term].Kind == query.Text {
			s.scratch.Expect(index, s.patterns[term].inPaths)
			s.Masks.lives[i].PreloadPages()
		}
	}
}
