package segment

import (
	"encoding/binary"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// directoryWriter notes a new segment's lists, since the size of a bucket depends on how many there are.
// A megabyte of text has some 200,000, so each takes only two varints: the gap to its slot, and its count.
type directoryWriter struct {
	notes    []byte
	lists    int
	lastSlot uint32

	entries, buckets []byte
}

// reset keeps the memory.
func (d *directoryWriter) reset() {
	*d = directoryWriter{notes: d.notes[:0], entries: d.entries[:0], buckets: d.buckets[:0]}
}

// add takes the lists in slot order.
func (d *directoryWriter) add(slot uint32, count int) {
	d.notes = binary.AppendUvarint(binary.AppendUvarint(d.notes, uint64(slot-d.lastSlot)), uint64(count))
	d.lists++
	d.lastSlot = slot
}

// finish encodes the directory and its buckets, and describes them in f.
func (d *directoryWriter) finish(f *footer, pacer *sched.Pacer) (entries, buckets []byte) {
	const perEntry = 20 * time.Nanosecond
	shift := uint32(minBucketShift)
	for shift < maxBucketShift && (grams.Slots>>shift)*listsPerBucket > 2*d.lists {
		shift++
	}
	f.bucketShift = shift
	var list listPlace
	for rest := d.notes; len(rest) > 0; {
		gap, gapLen := binary.Uvarint(rest)
		count, countLen := binary.Uvarint(rest[gapLen:])
		rest = rest[gapLen+countLen:]
		list.slot, list.count = list.slot+uint32(gap), uint32(count)

		bucket := list.slot >> shift
		if d.startBucketsTo(bucket) {
			d.entries = binary.AppendUvarint(d.entries, list.at)
		}
		d.entries = binary.AppendUvarint(append(d.entries, byte(list.slot-bucket<<shift)), count)
		list.at += uint64(postings.Size(list.count, f.blocks))
		pacer.Did(perEntry)
	}
	d.startBucketsTo(f.bucketCount())
	f.directoryBytes = uint64(len(d.entries))
	return d.entries, d.buckets
}

// startBucketsTo starts the buckets up to this one, and reports whether it is new.
func (d *directoryWriter) startBucketsTo(bucket uint32) (started bool) {
	for len(d.buckets) <= int(bucket)*4 {
		d.buckets = le.AppendUint32(d.buckets, uint32(len(d.entries)))
		started = true
	}
	return started
}
