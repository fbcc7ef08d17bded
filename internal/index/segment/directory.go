package segment

import (
	"cmp"
	"encoding/binary"
	"runtime"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// The directory finds a slot's list. Slots are grouped in buckets, and a bucket's
// entry is a run of varints: the offset of its first list, then each list's slot
// within the bucket and its count. Lists' sizes follow from their counts.
const (
	// Buckets hold 8 slots in a full segment, and more where most slots are unused.
	minBucketShift, maxBucketShift = 3, 8
	listsPerBucket                 = 8
)

// listPlace says where a slot's list is.
type listPlace struct {
	slot, count uint32
	at          uint64 // within the lists
}

// appendDirectory encodes the directory and then its buckets, and describes them in f.
func appendDirectory(dst []byte, lists []listPlace, f *footer, pacer *sched.Pacer) []byte {
	const perBucket = 100 * time.Nanosecond
	shift := uint32(minBucketShift)
	for shift < maxBucketShift && (grams.Slots>>shift)*listsPerBucket > 2*len(lists) {
		shift++
	}
	f.bucketShift = shift
	start := len(dst)
	buckets := le.AppendUint32(make([]byte, 0, 4*f.bucketCount()+4), 0)
	for bucket := range f.bucketCount() {
		for first := true; len(lists) > 0 && lists[0].slot>>shift == bucket; first, lists = false, lists[1:] {
			if first {
				dst = binary.AppendUvarint(dst, lists[0].at)
			}
			dst = binary.AppendUvarint(append(dst, byte(lists[0].slot-bucket<<shift)), uint64(lists[0].count))
		}
		buckets = le.AppendUint32(buckets, uint32(len(dst)-start))
		pacer.Did(perBucket)
	}
	f.directoryBytes = uint64(len(dst) - start)
	return append(dst, buckets...)
}

// bucketReader walks the lists of one bucket.
type bucketReader struct {
	listPlace
	firstSlot uint32
	rest      []byte
}

func (s *Segment) readBucket(bucket uint32) (r bucketReader) {
	bounds := s.buckets[bucket*4:]
	from, to := le.Uint32(bounds), le.Uint32(bounds[4:])
	if from > to || uint64(to) > s.directoryBytes {
		s.fail("bucket %d is out of range", bucket)
	}
	if from != to {
		r.firstSlot = bucket << s.bucketShift
		r.at, r.rest = s.uvarint(s.directory[from:to])
	}
	return r
}

// next moves to the bucket's next list, and says whether there is one.
func (r *bucketReader) next(s *Segment) bool {
	if len(r.rest) == 0 {
		return false
	}
	if r.count > 0 {
		r.at += uint64(postings.Size(r.count, s.blocks))
	}
	count, rest := s.uvarint(r.rest[1:])
	if count == 0 || count > uint64(s.blocks) {
		s.fail("a list of %d blocks", count)
	}
	r.slot, r.count, r.rest = r.firstSlot+uint32(r.rest[0]), uint32(count), rest
	return true
}

func (s *Segment) findList(slot uint32) (listPlace, bool) {
	for r := s.readBucket(slot >> s.bucketShift); r.next(s); {
		if r.slot >= slot {
			return r.listPlace, r.slot == slot
		}
	}
	return listPlace{}, false
}

// findLists appends the places of slots' lists, and reports whether all have one. A lookup is two misses of
// the processor's cache, one after the other, so it first touches all the entries to make their misses overlap.
func (s *Segment) findLists(places []listPlace, slots []uint32) ([]listPlace, bool) {
	var touched byte
	for _, slot := range slots {
		if from := le.Uint32(s.buckets[slot>>s.bucketShift*4:]); int(from) < len(s.directory) {
			touched |= s.directory[from]
		}
	}
	runtime.KeepAlive(touched)
	for _, slot := range slots {
		place, ok := s.findList(slot)
		if !ok {
			return places, false
		}
		places = append(places, place)
	}
	return places, true
}

func rarestFirst(a, b listPlace) int {
	return cmp.Or(cmp.Compare(a.count, b.count), cmp.Compare(a.slot, b.slot))
}

func (s *Segment) openList(list *postings.List, place listPlace) {
	list.Open((*listReader)(s), s.listsAt+place.at, place.count, s.blocks)
}

// listData returns a whole list and its slack, from a view made by forScan.
func (s *Segment) listData(place listPlace) []byte {
	size := uint64(postings.Size(place.count, s.blocks))
	return s.view(s.listsAt+place.at, size)[:size+postings.Slack]
}
