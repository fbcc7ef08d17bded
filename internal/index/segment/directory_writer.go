package segment

import (
	"encoding/binary"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// directoryWriter notes a new segment's lists, since the size of a bucket depends on how many there are.
type directoryWriter struct {
	notes            []listNote
	entries, buckets []byte
}

type listNote struct{ slot, count uint32 }

// reset keeps the memory.
func (d *directoryWriter) reset() {
	*d = directoryWriter{notes: d.notes[:0], entries: d.entries[:0], buckets: d.buckets[:0]}
}

// reserve makes room for so many lists.
func (d *directoryWriter) reserve(lists int) { d.notes = emptyWithRoom(d.notes, lists) }

// emptyWithRoom reuses a buffer if that is large enough, and otherwise takes no more than is asked.
func emptyWithRoom[T any](buffer []T, room int) []T {
	if cap(buffer) < room {
		return make([]T, 0, room)
	}
	return buffer[:0]
}

// add takes the lists in slot order.
func (d *directoryWriter) add(slot uint32, count int) {
	d.notes = append(d.notes, listNote{slot, uint32(count)})
}

// finish encodes the directory and its buckets, and describes them in f.
func (d *directoryWriter) finish(f *footer, pacer *sched.Pacer) (entries, buckets []byte) {
	const perBucket = 60 * time.Nanosecond
	shift := uint32(minBucketShift)
	for shift < maxBucketShift && (grams.Slots>>shift)*listsPerBucket > 2*len(d.notes) {
		shift++
	}
	f.bucketShift = shift
	// Most lists take two bytes, and a bucket's offset up to four.
	entries = emptyWithRoom(d.entries, 2*len(d.notes)+4*int(f.bucketCount()))
	buckets = emptyWithRoom(d.buckets, 4*int(f.bucketCount()+1))
	var at uint64
	notes := d.notes
	for bucket := range f.bucketCount() {
		buckets = le.AppendUint32(buckets, uint32(len(entries)))
		if len(notes) > 0 && notes[0].slot>>shift == bucket {
			entries = binary.AppendUvarint(entries, at)
		}
		for ; len(notes) > 0 && notes[0].slot>>shift == bucket; notes = notes[1:] {
			entries = binary.AppendUvarint(append(entries, byte(notes[0].slot-bucket<<shift)), uint64(notes[0].count))
			at += uint64(postings.Size(notes[0].count, f.blocks))
		}
		pacer.Did(perBucket)
	}
	d.entries, d.buckets = entries, le.AppendUint32(buckets, uint32(len(entries)))
	f.directoryBytes = uint64(len(d.entries))
	return d.entries, d.buckets
}
