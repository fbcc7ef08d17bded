package segment

import (
	"slices"

	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

const (
	binSlots = 512
	binCount = grams.Slots / binSlots
	// linePostings fill a line of the processor's cache, and slabLines take 256 KB.
	linePostings, slabLines = 16, 4096
	// The processor is asked for a line of the log while linesAhead others are still to be copied.
	linesAhead = 16
)

// bins divides postings by their slots' upper bits, and keeps their order within each bin.
//
// A slice for each bin would miss the processor's cache and its table of pages every few postings. So each bin has one open line,
// all of which stay cached. A full line is copied to the end of a log that all bins share.
type bins struct {
	open [binCount][linePostings]uint32
	// counts has each bin's postings.
	counts [binCount]uint32
	log    []*slab
	// binOfLine has an entry for each line of the log.
	binOfLine []uint16

	// After close, byBin has the log's lines in order of bin, and starts where each bin's begin.
	byBin  []uint32
	starts [binCount]uint32
}

type slab [slabLines][linePostings]uint32

// reset keeps the memory.
func (b *bins) reset() {
	clear(b.counts[:])
	b.binOfLine = b.binOfLine[:0]
}

// add gives each slot a posting, which is base plus the slot's place in its bin.
func (b *bins) add(base uint32, slots []uint32) {
	for _, slot := range slots {
		bin := slot / binSlots
		count := b.counts[bin]
		b.open[bin][count%linePostings] = base + slot%binSlots
		b.counts[bin] = count + 1
		if (count+1)%linePostings == 0 {
			b.logLine(bin)
		}
	}
}

func (b *bins) logLine(bin uint32) {
	line := len(b.binOfLine)
	if line/slabLines == len(b.log) {
		b.log = append(b.log, new(slab))
	}
	b.log[line/slabLines][line%slabLines] = b.open[bin]
	b.binOfLine = append(b.binOfLine, uint16(bin))
}

// close follows the last add. With a bin's lines known in advance, the misses of reading them overlap.
func (b *bins) close() {
	var end uint32
	for bin, count := range &b.counts {
		end += count / linePostings
		b.starts[bin] = end
	}
	b.byBin = slices.Grow(b.byBin[:0], int(end))[:end]
	for line, bin := range slices.Backward(b.binOfLine) {
		b.starts[bin]--
		b.byBin[b.starts[bin]] = uint32(line)
	}
}

// read returns a bin's postings in the order that they came, reusing buffer's memory.
func (b *bins) read(bin uint32, buffer []uint32) []uint32 {
	count := b.counts[bin]
	postings := slices.Grow(buffer[:0], int(count))[:count]
	rest := postings
	lines := b.byBin[b.starts[bin]:]
	for i, line := range lines[:count/linePostings] {
		ahead := lines[min(i+linesAhead, len(lines)-1)]
		prefetch.Value(&b.log[ahead/slabLines][ahead%slabLines][0])
		whole := b.log[line/slabLines][line%slabLines] // By way of a variable, it is copied without a call.
		*(*[linePostings]uint32)(rest) = whole
		rest = rest[linePostings:]
	}
	copy(rest, b.open[bin][:])
	return postings
}
