package locations

import (
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
)

// Finding a blob's first location takes a read of each of five tables, and each read of a large run waits for memory twice.

// PreloadedAtOnce blobs keep the processor's reads of memory busy.
const PreloadedAtOnce = 16

// Preload asks the processor for some blobs' first locations, with their paths.
// It goes through one table after another, so that its reads of each wait together.
func (s Stack) Preload(ids []blob.ID) {
	for _, r := range s {
		if r.Files.InMemory() {
			continue
		}
		for some := range slices.Chunk(ids, PreloadedAtOnce) {
			r.preload(some)
		}
	}
}

func (r *Run) preload(ids []blob.ID) {
	rows := make([]uint32, 0, PreloadedAtOnce)
	for i := range ids {
		rows = append(rows, uint32(bucket(&ids[i], r.fanout.Len()-1)))
	}
	follow(&r.fanout, rows, func(first uint32) uint32 { return first })
	r.blobs.PreloadAll(rows)
	rows = rows[:0]
	for i := range ids {
		if span, found := r.seekBlob(&ids[i]); found {
			rows = append(rows, span.first)
		}
	}
	follow(&r.events, rows, func(event eventRow) uint32 { return event.group })
	follow(&r.groups, rows, func(group groupRow) uint32 { return group.pathLow })
	r.paths.PreloadAll(rows)
}
