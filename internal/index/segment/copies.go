package segment

import "github.com/spur-search/spur/internal/index/segment/postings"

// copying keeps a query from multiplying the time that a list's hidden blocks take.
//
// Hidden blocks lie among the others, so each read of a stored list takes a little longer for them, and a query could
// read one list hundreds of times. So a request that keeps coming back to a list copies what is in its mask, and reads
// the stored one no more. A copy of a common list would cost more than the reads that it spares. So each use earns the
// list some blocks, and a copy is given up once it has more than those. The next is tried when copyGrowth times as many are earned.
//
// A caller could publish enough files with a gram to keep its list from being copied. So a list that is in very many parts
// of a query is overused, and is no longer decoded: each part only looks in it for blocks that are visible.
//
// What is earned, and what a copy holds, are both counted in blocks that are visible. So no hidden block can tip the choice.
type copying struct {
	// sets counts the parts of the query that have the list.
	sets int
	// earned blocks may be copied, and tried were too few last time.
	earned, tried int
}

const (
	// A read earns what takes a tenth as long to copy.
	earnedByRead = 32
	// So many blocks that are found or looked for earn one.
	usesToEarn = 4
	// An ordinary term has a list in up to usualSets, for its passes and classes. Each further one earns earnedBySet.
	usualSets, earnedBySet = 6, 1024
	// A list in more than mostSets is overused. Only a long alternation has one, and is a little slower for it.
	mostSets = 2 * usualSets
	// Looking for a block, where decoding would do, earns what takes a few times as long to copy.
	earnedByProbe = 16
	// The first copy is tried at the seventh read, and takes about as long as a sample.
	firstCopy = 7 * earnedByRead
	// All copies that were given up took a third as long as the next may.
	copyGrowth = 4
	// mostCopied blocks are 4 MB. A request that has more forgets them, and must earn them again.
	mostCopied = 1 << 20
)

func (c *copying) noteSet() {
	c.sets++
	if c.sets > usualSets {
		c.earned += earnedBySet
	}
}

func (c *copying) isOverused() bool { return c.sets > mostSets }

func (c *copying) noteRead() { c.earned += earnedByRead }

func (c *copying) noteUses(blocks int) { c.earned += blocks / usesToEarn }

func (c *copying) noteStretch(blocks int) { c.earned += blocks * earnedByProbe }

// isDue takes the blocks that the list is expected to have in the mask. A caller can bend that number, so it
// holds back neither the first try, nor any for a list in more than usualSets.
func (c *copying) isDue(expected int) bool {
	isHopeless := c.tried > 0 && c.sets <= usualSets && expected > c.earned
	return c.earned >= max(firstCopy, c.tried*copyGrowth) && !isHopeless
}

// tryCopy gives a list all its blocks in the view's mask, unless they are more than it has earned.
func (fd *finder) tryCopy(seen *seenList) {
	// With more visible blocks it is stored as a bitmap, whatever is hidden. Reading that takes as long for a set bit as for a clear one.
	longest := postings.LongestSparse(fd.stored.blocks)
	wasTooLong := seen.tried >= longest
	seen.tried = seen.earned
	if wasTooLong {
		return
	}
	sc, most := fd.scratch, min(seen.earned, longest)
	sc.work += costOfRead
	blocks := sc.takeBlocks()
	for p := range fd.mask.regionsOf(0, fd.stored.blocks) {
		// A copy may be long, so the list's stored length must not decide how far past enough it reads.
		blocks = fd.appendGrowing(blocks, &seen.openList, p, most-len(blocks), 1)
	}
	if len(blocks) <= most {
		sc.keepCopy(seen, blocks)
	}
	sc.giveBlocks(blocks)
}

func (sc *Scratch) keepCopy(seen *seenList, blocks []uint32) {
	if sc.copiedBlocks+len(blocks) > mostCopied {
		sc.forgetCopies()
	}
	seen.isCopied, seen.blocks = true, sc.blocks.Clone(blocks)
	sc.copies, sc.copiedBlocks = append(sc.copies, seen), sc.copiedBlocks+len(blocks)
}

func (sc *Scratch) forgetCopies() {
	for _, seen := range sc.copies {
		seen.copying, seen.isCopied, seen.blocks = copying{sets: seen.sets}, false, nil
	}
	clear(sc.copies)
	sc.copies, sc.copiedBlocks = sc.copies[:0], 0
}
