package scan

import (
	"container/heap"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/rank"
)

// A read from disk blocks its goroutine, so a scan that waits for each block in turn keeps one disk read in
// flight for each request. Once a request has seen slow reads, it asks the kernel for the blocks of the candidates that come
// next, in batches. A read that is asked for ahead also takes a third of the processor's time of one that blocks.
//
// It asks for at most twice as many candidates as it has already read, so a short page wastes little. The blocks of one file are read ahead in the same way.
const (
	// slowReads tells a disk from a thread that was merely descheduled.
	slowReads = 2
	// A short segment that fits the cache is soon all there, so a scan bounds its candidates early only after manySlowReads.
	manySlowReads = 32
	// A wide search wants so few files of a shard that it reads no more than plainlyRead, unless some fail to match.
	plainlyRead = 2
	// Verifying half of usualAhead candidates takes as long as a read of an SSD. What is still ahead when a scan stops was read in vain, so
	// only a long one goes further: by one for each readPerAhead that it has read, until maxAhead fill the disk's queue.
	usualAhead, readPerAhead, maxAhead = 16, 16, 32
	// For each that it may ask for, it takes up to triesPerAhead steps through the queue, since locations may rule most out.
	triesPerAhead = 8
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

// lookahead is how far a scan has read ahead.
type lookahead struct {
	// filesRead counts the candidates whose text the scan has read.
	filesRead int
	// Of the candidates whose text has been asked for, pending are still to come, and inVain were passed over unread.
	pending, inVain int
}

// note is called once for each entry that the scan visits, and says whether its text was read.
func (l *lookahead) note(e *entry, wasRead bool) {
	if wasRead {
		l.filesRead++
	}
	if e.isReadAhead {
		l.pending--
	}
	if e.isReadAhead && !wasRead {
		l.inVain++
	}
}

// lead returns how many candidates to have asked for. A scan that samples its candidates soon has none.
func (l *lookahead) lead() int {
	if l.inVain > l.filesRead {
		return 0
	}
	return min(2*(l.filesRead-plainlyRead), max(usualAhead, l.filesRead/readPerAhead), maxAhead)
}

// readAhead asks for the text of the next candidates of the class that the scan is in, once half of the last batch has been read.
// It takes them out of their streams and bounds them, as the scan would when it came to them, so it asks for none that locations rule out.
func (s *scan) readAhead(class rank.Class) {
	lead := s.ahead.lead()
	if lead <= 0 || 2*s.ahead.pending > lead || !s.waitsForText() {
		return
	}
	held, asked := s.space.held[:0], 0
	for tries := triesPerAhead * lead; tries > 0 && asked < lead && s.isNextIn(class); tries-- {
		e := s.queue[0]
		if e.stream != nil {
			e.shard.guard(s.boundFirst)
			continue
		}
		heap.Pop(&s.queue)
		if e.bounded && !e.isReadAhead {
			e.isReadAhead = true
			s.prefetchText(e.shard, e.found)
		}
		held = append(held, e)
		if e.isReadAhead {
			asked++
		}
	}
	for _, e := range held {
		s.enqueue(e)
	}
	clear(held)
	s.space.held, s.ahead.pending = held, asked
}

// waitsForText goes by the file that has just been read.
func (s *scan) waitsForText() bool {
	reads, in := s.request.run.Disk, s.file.cursors
	return readsAhead(reads) && (reads.Slow >= manySlowReads || in != nil && in.segment.MayStayOnDisk())
}

// isNextIn reports whether the scan would go on with a candidate of a class, and need no new pass for that.
func (s *scan) isNextIn(class rank.Class) bool {
	return len(s.queue) > 0 && s.queue[0].expand == nil && s.queue[0].key.rank.class() == class && s.meter.Err() == nil
}

// boundFirst moves on the stream that is first in the queue, and queues its candidate with its bounds.
// It spends what the scan would have, so a candidate that stays at its key is paid for when the scan gets there.
func (s *scan) boundFirst() {
	e := s.queue[0]
	if !e.stream.candidate || s.placed[e.key.id] > e.key.rank {
		s.advanceFirst()
		s.meter.Spend(meter.CostOfSeek)
		return
	}
	s.turnTo(e)
	s.preloadLocations(e.shard, e.stream)
	s.advanceFirst()
	b, ok := s.boundsFrom(e.key.rank)
	s.place(b, ok)
	if !ok || b.lowest > e.key.rank {
		s.meter.Spend(meter.CostOfSeek)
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
