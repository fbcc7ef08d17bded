package scan

import (
	"container/heap"

	"github.com/spur-search/spur/internal/index/segment"
)

// entry is a stream at its current key, a tier's promotions, or else one blob.
type entry struct {
	key      segment.Key
	shard    *shardView
	stream   *stream
	promoted *promotedDocs
}

type promotedDocs struct {
	source *contentSource
	tier   uint8
}

type queue []entry

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].key.Compare(q[j].key) < 0 }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

// Push and Pop move nothing through their interface values, which would allocate.
func (q *queue) Push(any) {}

func (q *queue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}

func (s *scan) enqueue(e entry) {
	if e.shard = s.reading; e.key.Compare(s.to) < 0 {
		s.queue = append(s.queue, e)
		heap.Push(&s.queue, nil)
	}
}

// addShard queues the streams of the shard being read.
func (s *scan) addShard() {
	shard, c := s.reading, s.newCoverer(s.reading)
	cover := c.cover(s.Root)
	s.work.ContentBytes += shard.ContentBytes
	if cover.empty() {
		return
	}
	if sources, ok := s.readableSources(cover.cost()); ok {
		for _, src := range sources {
			s.addPlaces(src)
		}
		return
	}
	if cover.content.expr != nil {
		for i := range shard.Contents {
			if c.cursors[i].mayYield(cover.content.expr) {
				s.addContent(&contentSource{s.request, &shard.Contents[i], cover.content.expr, &c.cursors[i]})
			}
		}
	}
	if cover.places.expr != nil {
		for i, r := range shard.Stack {
			if c.countPlaces(cover.places.expr, i) > 0 {
				s.addPlaces(&placeSource{request: s.request, Run: r, expr: cover.places.expr, spare: c.positions[i]})
			}
		}
	}
}

func (s *scan) addPlaces(src *placeSource) {
	if s.sorted() || !s.gather(src) {
		s.addStreams(src)
	}
}

func (s *scan) addContent(src *contentSource) {
	const fewPromotions = 64 // cost less to probe than a gather that fails
	if (!s.sorted() || src.Promoted.Count() > fewPromotions) && s.gather(src) {
		return
	}
	if s.addStreams(src); s.unranked {
		return
	}
	for tier := range src.Promoted {
		start := segment.Key{Tier: tier}
		if tier <= s.from.Tier {
			start = s.from
		}
		s.enqueue(entry{key: start, promoted: &promotedDocs{src, tier}})
	}
}

func (s *scan) addStreams(src source) {
	s.cut(src, func(st stream) {
		st.source, st.at = src, st.first
		// A large source may not be reached. A small one usually has nothing, which is quicker to find out.
		const small = 1024
		if st.first < st.end && (st.fixed || src.size() > small || st.advance()) {
			queued := st
			s.streams = append(s.streams, &queued)
			s.enqueue(entry{key: queued.key(), stream: &queued})
		}
	})
}

// gather queues all of a source's candidates if they are few, and reports whether they were.
// That takes one pass, where a late page's streams, or promotions, would take one for each tier.
func (s *scan) gather(src source) bool {
	const few = 16
	var found [few]segment.Key
	all := stream{source: src, end: src.size()}
	count := 0
	for steps := 0; all.advance(); steps++ {
		if steps == few {
			return false
		}
		if all.candidate {
			found[count] = src.bound(all.at)
			count++
		}
	}
	for _, key := range found[:count] {
		s.enqueue(entry{key: s.entry(key)})
	}
	return true
}

// addPromoted queues the candidates among a tier's promotions.
func (s *scan) addPromoted(p *promotedDocs) {
	src := p.source
	probes := src.newCursors(src.Segment)
	for _, doc := range src.Promoted[p.tier] {
		if !s.spend(costOfSeek) {
			return
		}
		if probes.admit(src.expr, doc) {
			s.enqueue(entry{key: s.entry(segment.Key{Tier: p.tier, ID: src.Key(doc).ID})})
		}
	}
}
