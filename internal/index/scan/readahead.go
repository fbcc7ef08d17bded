package scan

import "github.com/spur-search/spur/internal/index/disk"

// A read from disk blocks its goroutine, so a scan that waits for each block in turn keeps one disk read in
// flight for each request. Once a request has seen slow reads, it asks the kernel for the blocks of the candidates that come
// next: those that wait in the queue, and those that a scout finds, which is a second pass that runs ahead of a stream.
//
// It asks for no more of a stream's candidates than it has already read, so a short page wastes little. The blocks of one file are read ahead in the same way.
const (
	// slowReads tells a disk from a thread that was merely descheduled.
	slowReads = 2
	// A wide search wants so few files of a shard that it reads no more than plainlyRead, unless some fail to match.
	plainlyRead = 2
	// Verifying usualAhead candidates takes as long as a read of an SSD. What is still ahead when a scan stops was read in vain, so
	// only a long one goes further: by one for each readPerAhead that it has read, until maxAhead fill the disk's queue.
	usualAhead, readPerAhead, maxAhead = 8, 16, 32
	// blocksAhead of each are enough for the first lines of most files.
	blocksAhead = 8
)

func readsAhead(reads *disk.Meter) bool {
	return reads.Slow >= slowReads && (!reads.Background || !disk.Busy())
}

// readBlocksAhead takes the file's blocks that a term must be tried on, and how many of them it has failed in.
func (f *file) readBlocksAhead(blocks []uint32, failed int) {
	const every = blocksAhead / 2
	if failed > 0 && failed%every == 0 && readsAhead(f.disk) {
		rest := blocks[failed:]
		f.cursors.segment.Prefetch(rest[:min(len(rest), 2*failed, maxAhead)])
	}
}

// readAhead is called once for each candidate, with its stream if it has one, and says whether it was read.
func (s *scan) readAhead(st *stream, wasRead bool) {
	if st != nil {
		st.note(wasRead)
	}
	if !wasRead {
		return
	}
	s.filesRead++
	lead := min(s.filesRead-plainlyRead, max(usualAhead, s.filesRead/readPerAhead), maxAhead)
	if lead <= 0 || !readsAhead(s.request.run.Disk) {
		return
	}
	s.readQueueAhead(lead)
	if st != nil && 2*st.read >= st.seen { // Otherwise locations are ruling most of its candidates out.
		s.readStreamAhead(st, min(lead, st.read))
	}
}

func (s *stream) note(wasRead bool) {
	s.seen++
	s.lead = max(0, s.lead-1)
	if wasRead {
		s.read++
	}
}

// readQueueAhead takes the top of the heap, which is about what comes next. A later class may never be reached.
func (s *scan) readQueueAhead(lead int) {
	class := s.queue[0].key.rank.class()
	for i := 1; i < min(1+lead, len(s.queue)); i++ {
		e := &s.queue[i]
		if e.bounded && !e.isReadAhead && e.key.rank.class() == class {
			e.isReadAhead = true
			s.prefetchText(e.shard, e.found)
		}
	}
}

func (s *scan) readStreamAhead(st *stream, lead int) {
	if st.pass.cursors() == nil {
		return
	}
	if st.lead == 0 && (st.scout == nil || !st.scout.ended()) {
		st.scout = st.fromNext()
	}
	for ; st.lead < lead && st.scout.advance(); st.lead++ {
		s.prefetchText(s.file.shard, st.scout.found())
	}
}

// prefetchText starts to read the first blocks where a shard's blob may match, if it is known where its content is.
func (s *scan) prefetchText(shard *shardView, at found) {
	if at.cursors == nil {
		return
	}
	shard.guard(func() {
		for _, term := range s.query.lineTerms {
			blocks := at.cursors.term(term).Blocks(at.doc)
			at.cursors.segment.Prefetch(blocks[:min(blocksAhead, len(blocks))])
		}
	})
}
