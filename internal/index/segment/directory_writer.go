package segment

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/index/segment/postings"
)

// directoryWriter notes a new segment's lists, since the size of a bucket depends on how many there are.
//
// Even a small shard's merge has millions of lists. So it takes memory in small pieces: a
// buffer for them all would hold the core for as long as the kernel takes to supply tens of megabytes.
type directoryWriter struct {
	// notes have two varints for each list: its slot's distance from the last one's, and its count. The first used are in use.
	notes    [][]byte
	used     int
	lists    int
	lastSlot uint32
	// entries and buckets are finish's.
	entries, buckets []byte
}

// directoryPiece is the size of each piece of the notes, and about that of the entries that are written at once.
const directoryPiece = 64 << 10

// reset keeps the memory.
func (d *directoryWriter) reset() { d.used, d.lists, d.lastSlot = 0, 0, 0 }

// add takes the lists in slot order.
func (d *directoryWriter) add(slot uint32, count int) {
	if d.used == 0 || len(d.notes[d.used-1]) > directoryPiece-2*binary.MaxVarintLen32 {
		d.beginPiece()
	}
	piece := &d.notes[d.used-1]
	*piece = binary.AppendUvarint(binary.AppendUvarint(*piece, uint64(slot-d.lastSlot)), uint64(count))
	d.lastSlot = slot
	d.lists++
}

func (d *directoryWriter) beginPiece() {
	if d.used == len(d.notes) {
		d.notes = append(d.notes, make([]byte, 0, directoryPiece))
	}
	d.notes[d.used] = d.notes[d.used][:0]
	d.used++
}

// all yields each list's slot and count.
func (d *directoryWriter) all() iter.Seq2[uint32, uint32] {
	return func(yield func(uint32, uint32) bool) {
		var slot uint32
		for _, piece := range d.notes[:d.used] {
			for len(piece) > 0 {
				distance, first := binary.Uvarint(piece)
				count, second := binary.Uvarint(piece[first:])
				slot, piece = slot+uint32(distance), piece[first+second:]
				if !yield(slot, uint32(count)) {
					return
				}
			}
		}
	}
}

// finish writes the directory and then its buckets, and describes them in f.
func (d *directoryWriter) finish(f *footer, pacer *sched.Pacer, write func([]byte)) {
	const perBucket = 60 * time.Nanosecond
	shift := uint32(minBucketShift)
	for shift < maxBucketShift && (grams.Slots>>shift)*listsPerBucket > 2*d.lists {
		shift++
	}
	f.bucketShift = shift
	entries, buckets := d.entries[:0], slices.Grow(d.buckets[:0], 4*int(f.bucketCount()+1))
	var at, written uint64
	beginBuckets := func(last uint32) {
		for len(buckets) <= 4*int(last) {
			buckets = le.AppendUint32(buckets, uint32(written)+uint32(len(entries)))
			pacer.Did(perBucket)
		}
	}
	for slot, count := range d.all() {
		bucket := slot >> shift
		if isFirst := len(buckets) <= 4*int(bucket); isFirst {
			beginBuckets(bucket)
			entries = binary.AppendUvarint(entries, at)
		}
		entries = binary.AppendUvarint(append(entries, byte(slot-bucket<<shift)), uint64(count))
		at += uint64(postings.Size(count, f.blocks))
		if len(entries) >= directoryPiece {
			write(entries)
			entries, written = entries[:0], written+uint64(len(entries))
		}
	}
	beginBuckets(f.bucketCount())
	write(entries)
	write(buckets)
	f.directoryBytes = written + uint64(len(entries))
	d.entries, d.buckets = entries, buckets
}
