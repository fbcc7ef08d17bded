package shard

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/store/durable"
)

// Rescue copies into the donor folder target the good content that the folder old has, and both
// target and replacement lack. It returns how many blobs that is. target is made only if there are any.
func Rescue(ctx context.Context, old, replacement, target string) (blobs int, err error) {
	if len(segmentFiles([]string{old})) == 0 {
		return 0, nil
	}
	var staying []*segment.Segment
	for seg := range segmentsIn(replacement, target) {
		seg.Retain()
		defer seg.Release()
		staying = append(staying, seg)
	}
	stays := func(id blob.ID) bool {
		return slices.ContainsFunc(staying, func(seg *segment.Segment) bool {
			_, found := seg.Find(id)
			return found
		})
	}
	rescued := newContent{store: func(ctx context.Context, docs []segment.Doc) error {
		blobs += len(docs)
		return writeDonor(ctx, target, docs)
	}}
	for seg := range segmentsIn(old) {
		var leaving []blob.ID
		_ = locations.Guard(func() error { // What can't be listed can't be read either.
			for doc := range seg.Len() {
				if id := seg.Key(doc).ID; !stays(id) {
					leaving = append(leaving, id)
				}
			}
			return nil
		})
		err := readSegment(ctx, seg, readersOf(leaving), func(file *classifier) error {
			file.doc.Grammars = 0 // It was read without its definitions.
			return rescued.add(ctx, file.doc, &file.textSpace)
		})
		if err == nil {
			err = rescued.flush(ctx) // The next segment may have some of the same blobs, and one can't have any twice.
		}
		if err != nil {
			return blobs, err
		}
	}
	return blobs, nil
}

// writeDonor adds a segment to a donor folder, durably.
func writeDonor(ctx context.Context, folder string, docs []segment.Doc) error {
	if len(docs) == 0 {
		return nil
	}
	if err := durable.MkdirAll(folder); err != nil {
		return err
	}
	sortDocs(docs)
	seg, err := buildSegment(ctx, disk.Local().Path(folder).Join(randomName()+segmentExt), docs)
	if err != nil {
		return err
	}
	seg.Release()
	return durable.Sync(folder)
}
