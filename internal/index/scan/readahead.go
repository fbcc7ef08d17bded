package scan

import "github.com/spur-search/spur/internal/index/disk"

// A read from disk blocks its goroutine, so a scan that waits for each block in turn keeps
// one disk read in flight for each request. Once a request has seen slow reads, a second pass runs
// ahead of each segment's stream and asks the kernel for the blocks that will be needed.
const (
	// slowReads tells a disk from a thread that was merely descheduled.
	slowReads = 2
	// maxAhead candidates fill a disk's queue.
	maxAhead = 32
	// blocksAhead of each are enough for the first lines of most files.
	blocksAhead = 4
)

// readAhead is called once for each of a stream's candidates. It prefetches no more candidates
// than the stream has already read, so a short page wastes little. It prefetches none if locations
// are ruling most candidates out.
func (s *scan) readAhead(st *stream, verified bool) {
	st.seen++
	st.lead = max(0, st.lead-1)
	if verified {
		st.read++
	}
	src, ok := st.source.(*contentSource)
	if !ok || s.run.Disk.Slow < slowReads || 2*st.read < st.seen {
		return
	}
	if s.run.Disk.Background && disk.Busy() {
		return
	}
	if st.lead == 0 && (st.scout == nil || !st.scout.ended()) {
		st.scout = &stream{source: src, pieces: st.pieces, current: st.current, at: st.at + 1}
	}
	for ; st.lead < min(maxAhead, st.seen) && st.scout.advance(); st.lead++ {
		for _, term := range s.lineTerms {
			blocks := st.scout.pass.cursors().term(term).Blocks(st.scout.at)
			for _, block := range blocks[:min(blocksAhead, len(blocks))] {
				src.Prefetch(block)
			}
		}
	}
}
