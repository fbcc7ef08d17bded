package locations

import (
	"math/bits"

	"github.com/spur-search/spur/internal/index/access"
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
	// privateBytes are what sights and the sieve may keep for a private position.
	privateBytes = 68
	// groupBytes are for a group and its line in the index of paths, and blobBytes for a blob's row and its part of the fanout.
	groupBytes, blobBytes = 24, 34
	// docBytes are for a blob's doc in a segment, and blockBytes for each 2 KiB of its text.
	docBytes, blockBytes = 38, 8
)

// Price returns the bytes that the run counts for against a process's limit: the memory of its tables, and of its blobs' rows in segments.
//
// A pusher can measure the sum of the prices, by which pushes are refused. Copies share their rows, so the true memory would
// tell whether a guess at a private file is stored. So only locations that are public at the end of the run share a price.
// Every other event pays for rows of its own, and the price is the same whatever content those have in common with any other.
func (r *Run) Price() uint64 { return r.price }

// OwnerOfTombstones is no real owner's id. A tombstone doesn't say whose file it ends.
const OwnerOfTombstones = 0

// PriceByOwner divides the price of the run's locations among their owners. The first call goes through all of them. The caller must not change the map.
func (r *Run) PriceByOwner(ownerOf func(access.Word) uint32) map[uint32]uint64 {
	if known := r.priceByOwner.Load(); known != nil {
		return *known
	}
	prices := map[uint32]uint64{}
	r.priceEvents(func(word access.Word, price int) {
		owner := ownerOf(word)
		if word == 0 || owner != OwnerOfTombstones {
			prices[owner] += uint64(price)
		}
	})
	r.priceByOwner.Store(&prices)
	return prices
}

// addUpPrice takes tables that may be damaged.
func (r *Run) addUpPrice() uint64 {
	// The other kinds have few rows, and those would tell of languages and extensions.
	sum := int(r.firstKeyRows[byLanguage]) * sizeOf[keyRow]()
	r.priceEvents(func(_ access.Word, price int) { sum += price })
	return uint64(sum)
}

func (r *Run) priceEvents(pay func(word access.Word, price int)) {
	var newest eventRow
	// These are the last whose rows have been paid for by a public location.
	paidGroup, paidBlob := -1, -1
	for n, e := range r.events {
		if int(e.group) >= len(r.groups)-1 {
			continue
		}
		if n == 0 || e.group != newest.group || e.repo != newest.repo {
			newest = e
		}
		group, shares := &r.groups[e.group], e.word.IsPublic() && newest.word.IsPublic()
		price := e.price()
		if !shares || paidGroup != int(e.group) {
			price += groupBytes + r.pathPrice(e.group)
		}
		if !shares || paidBlob != int(group.blob) {
			price += e.contentPrice(group.size())
		}
		if shares {
			paidGroup, paidBlob = int(e.group), int(group.blob)
		}
		pay(e.word, price)
	}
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
func (r *Run) pathPrice(group uint32) int {
	if r.groups[group].isLong() {
		return longestInMemory
	}
	return int(min(r.groups[group+1].pathStart()-r.groups[group].pathStart(), longestInMemory))
}
