package shard

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/store/durable"
)

// Donor trims a donor folder to the content that is still needed. It never touches
// a segment that was added after it was opened, or one that it can't read.
type Donor struct {
	folder   string
	segments segments
	paths    map[*segment.Segment]disk.Path
	needed   map[blob.ID]bool
}

// OpenDonor opens a folder's segments. Nothing is needed at first.
func OpenDonor(folder string) *Donor {
	d := &Donor{folder: folder, paths: map[*segment.Segment]disk.Path{}, needed: map[blob.ID]bool{}}
	for _, path := range segmentFiles([]string{folder}) {
		if seg, err := segment.Open(path); err == nil {
			d.segments, d.paths[seg] = append(d.segments, seg), path
		}
	}
	return d
}

// Close closes the segments.
func (d *Donor) Close() { d.segments.release() }

// Need says that a blob must stay, if the folder has it.
func (d *Donor) Need(id blob.ID) {
	if d.segments.has(id) {
		d.needed[id] = true
	}
}

// Trim copies what is needed out of the segments that have anything else. Then it removes them, and the folder if that is all,
// unless mayRemove says no by then. A segment goes only once each needed blob that it lists has been read from those that stay.
func (d *Donor) Trim(ctx context.Context, mayRemove func() bool) error {
	var mixed, emptied segments
	isMixed := map[disk.Path]bool{}
	for _, seg := range d.segments {
		if len(d.neededIn(seg)) < int(seg.Len()) {
			mixed, isMixed[d.paths[seg]] = append(mixed, seg), true
		}
	}
	staying := func() []disk.Path {
		return slices.DeleteFunc(segmentFiles([]string{d.folder}), func(path disk.Path) bool { return isMixed[path] })
	}
	for _, seg := range mixed {
		if _, err := copyToDonor(ctx, sourceOf(seg), lackedBy(ctx, staying(), d.neededIn(seg)), d.folder); err != nil {
			return err
		}
	}
	for _, seg := range mixed {
		if len(lackedBy(ctx, staying(), d.neededIn(seg))) == 0 {
			emptied = append(emptied, seg)
		}
	}
	if len(emptied) == 0 || !mayRemove() {
		return nil
	}
	var err error
	for _, seg := range emptied {
		err = errors.Join(err, os.Remove(d.paths[seg].Name))
	}
	err = errors.Join(err, durable.Sync(d.folder))
	_ = os.Remove(d.folder) // It fails if anything is left.
	return err
}

// neededIn returns an id for each of a segment's docs that is needed.
func (d *Donor) neededIn(seg *segment.Segment) (ids []blob.ID) {
	for doc := range seg.Len() {
		if id := seg.Key(doc).ID; d.needed[id] {
			ids = append(ids, id)
		}
	}
	return ids
}
