package scan

import (
	"time"

	"github.com/spur-search/spur/internal/index/segment"
)

// A read from disk blocks its goroutine, so a scan that waits for each block in turn keeps
// one disk read in flight for each request. Once a request has seen slow reads, a second pass runs
// ahead of each segment's stream and asks the kernel for the blocks that will be needed.
const (
	// slowRead is ten times what a block takes from memory, and less than any disk does.
	slowRead = 40 * time.Microsecond
	// slowReads tells a disk from a thread that was merely descheduled.
	slowReads = 2
	// maxAhead candidates fill a disk's queue.
	maxAhead = 32
	// blocksAhead of each are enough for the first lines of most files.
	blocksAhead = 4
)

// timedRead reads a block into the text buffer. It looks at the clock for the first few only.
func (r *request) timedRead(seg *segment.Segment, block uint32) {
	const first, thenEvery = 8, 8
	if r.reads++; r.slow >= slowReads || r.reads > first && r.reads%thenEvery != 0 {
		r.text = seg.AppendDefining(r.text[:0], block, r.emptyDefinitions())
		return
	}
	began := time.Now()
	r.text = seg.AppendDefining(r.text[:0], block, r.emptyDefinitions())
	if time.Since(began) > slowRead {
		r.slow++
	}
}

// readAhead is called once for each of a stream's candidates. It leads by no more than the stream
// has used, so a short page wastes little, and not at all where locations rule most candidates out.
func (s *scan) readAhead(st *stream, verified bool) {
	if st.seen, st.lead = st.seen+1, max(0, st.lead-1); verified {
		st.read++
	}
	src, ok := st.source.(*contentSource)
	if !ok || s.slow < slowReads || 2*st.read < st.seen {
		return
	}
	if st.lead == 0 && (st.scout == nil || !st.scout.ended()) {
		st.scout = &stream{source: src, pieces: st.pieces, current: st.current, at: st.at + 1}
	}
	for ; st.lead < min(maxAhead, st.seen) && st.scout.advance(); st.lead++ {
		for _, term := range s.lineTerms {
			if c := st.scout.pass.cursors().term(term); c.Has(st.scout.at) {
				for _, block := range c.blocks()[:min(blocksAhead, len(c.blocks()))] {
					src.Prefetch(block)
				}
			}
		}
	}
}
