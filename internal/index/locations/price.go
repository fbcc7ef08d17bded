package locations

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/table"
)

// SizeClass says roughly how much text a blob has: at most 2 KiB, doubled so many times.
type SizeClass uint8

// SizeClassOf returns that of a text's length.
func SizeClassOf(textBytes uint32) SizeClass {
	const smallest = 2048
	return SizeClass(bits.Len32((max(1, textBytes) - 1) / smallest))
}

// What a shard keeps in memory, in bytes.
const (
	// eventBytes are for any event, and positionBytes for one that isn't a tombstone, which is in about five lists.
	eventBytes, positionBytes = 24, 24
	// privateBytes are what masks and the sieve may keep for a private position.
	privateBytes = 68
	// groupBytes are for a group and its line in the index of paths, and blobBytes for a blob's row and its part of the fanout.
	groupBytes, blobBytes = 24, 34
	// docBytes are for a blob's doc in a segment, and blockBytes for each 2 KiB of its text.
	docBytes, blockBytes = 38, 8
)

// Price returns the bytes that the run counts for against a process's limit: the memory of its tables, and of its blobs' rows in segments.
//
// A pusher can measure the sum of the prices, by which pushes are refused. Copies share their rows, so the true memory would
// tell whether a guess at a private file is stored. So only locations that were public together, for anyone to compare, share a price.
// Every other event pays for rows of its own, and the price is the same whatever content those have in common with any other.
func (r *Run) Price() uint64 { return r.price }

// addUpPrice takes tables that may be damaged.
func addUpPrice(r *Run, pacer *sched.Pacer) uint64 {
	// The other kinds have few rows, and those would tell of languages and extensions.
	sum := int(r.Lists.firstRows[byLanguage]) * table.Size[keyRow]()
	priceEvents(r, func(_, price int) {
		pacer.Did(perRow)
		sum += price
	})
	return uint64(sum)
}

// priceEvents may name an event several times.
func priceEvents(r *Run, pay func(event, price int)) {
	ofGroup, ofBlob := sharedRows{pay: pay}, sharedRows{pay: pay}
	var newer eventRow
	r = r.InOrder()
	for at := range r.eventsIn(0, uint32(r.Len())) {
		n, e, before := int(at.n), at.row, newer
		newer = e
		if int(e.group) >= r.groups.Len()-1 {
			continue
		}
		group := at.group()
		groupPrice, blobPrice := groupBytes+pathPrice(group, r.groups.At(e.group+1)), e.contentPrice(group.size())
		if !e.word.IsPublic() {
			pay(n, e.price()+groupPrice+blobPrice)
			continue
		}
		public := Period{e.epoch, Forever}
		if n > 0 && before.isAtLocationOf(e) {
			public.Until = before.epoch
		}
		pay(n, e.price())
		ofGroup.add(e.group, sharers{public, n, groupPrice})
		ofBlob.add(group.blob, sharers{public, n, blobPrice})
	}
	ofGroup.settle()
	ofBlob.settle()
}

// sharers are events of which one or another was public all through a period. The first to be so pays for the rows of all.
type sharers struct {
	Period
	payer, price int
}

// join takes in others, and reports true, if their periods meet.
func (s *sharers) join(others sharers) bool {
	if others.Since > s.Until || s.Since > others.Until {
		return false
	}
	if others.Since < s.Since {
		s.Since, s.payer = others.Since, others.payer
	}
	s.Until, s.price = max(s.Until, others.Until), max(s.price, others.price)
	return true
}

// sharedRows gathers the public events of one group or blob after another, and has its rows paid for.
type sharedRows struct {
	pay func(event, price int)
	row uint32
	all []sharers
}

func (s *sharedRows) add(row uint32, event sharers) {
	if row != s.row {
		s.settle()
		s.row = row
	}
	if len(s.all) == 0 || !s.all[len(s.all)-1].join(event) {
		s.all = append(s.all, event)
	}
}

func (s *sharedRows) settle() {
	if len(s.all) == 0 {
		return
	}
	slices.SortFunc(s.all, func(a, b sharers) int { return cmp.Compare(a.Since, b.Since) })
	current := s.all[0]
	for _, next := range s.all[1:] {
		if !current.join(next) {
			s.pay(current.payer, current.price)
			current = next
		}
	}
	s.pay(current.payer, current.price)
	s.all = s.all[:0]
}

func (e eventRow) price() int {
	switch {
	case e.word == 0:
		return eventBytes
	case e.word.IsPublic():
		return eventBytes + positionBytes
	}
	return eventBytes + positionBytes + privateBytes
}

// contentPrice ignores a tombstone's size, which its group has only if some other event shares it.
func (e eventRow) contentPrice(size SizeClass) int {
	if e.word == 0 {
		return blobBytes
	}
	return blobBytes + docBytes + blockBytes<<size
}

// pathPrice is the same for a long path, whether or not the run has a file of those.
func pathPrice(group, next groupRow) int {
	if group.isLong() {
		return longestUsualPath
	}
	return min(next.pathStart()-group.pathStart(), longestUsualPath)
}
