package shard

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/store/durable"
)

// Rescue moves into the donor folder target each segment of the folder old that has content which both target and replacement lack.
// It returns how many blobs those lack. It needs no room, and old can't be opened once a segment has moved.
func Rescue(ctx context.Context, old, replacement, target string) (blobs int, err error) {
	staying := openSegments(replacement)
	defer staying.release()
	for _, file := range segmentFiles([]string{old}) {
		lacking := len(lackedBy(ctx, segmentFiles([]string{target}), leavingWith(file, staying)))
		if err := ctx.Err(); err != nil {
			return blobs, err
		}
		if lacking == 0 {
			continue
		}
		if err := moveSegments([]disk.Path{file}, target); err != nil {
			return blobs, err
		}
		blobs += lacking
	}
	return blobs, nil
}

// leavingWith returns the blobs of a segment's file that some others lack. What can't be listed can't be read either.
func leavingWith(file disk.Path, staying segments) (leaving []blob.ID) {
	seg, err := segment.Open(file)
	if err != nil {
		slog.Warn("passing over a segment that might have had lost content", "reason", err)
		return nil
	}
	defer seg.Release()
	_ = locations.Guard(func() error {
		for doc := range seg.Len() {
			if id := seg.Key(doc).ID; !staying.has(id) {
				leaving = append(leaving, id)
			}
		}
		return nil
	})
	return leaving
}

// RescueAll is Rescue for a folder that nothing replaces.
func RescueAll(old, target string) error { return moveSegments(segmentFiles([]string{old}), target) }

func moveSegments(files []disk.Path, target string) error {
	if len(files) == 0 {
		return nil
	}
	if err := durable.MkdirAll(target); err != nil {
		return err
	}
	for _, file := range files {
		moved := filepath.Join(target, filepath.Base(file.Name))
		if _, err := os.Lstat(moved); err == nil {
			moved = filepath.Join(target, randomName()+segmentExt) // Either copy may be the good one.
		}
		if err := os.Rename(file.Name, moved); err != nil {
			return err
		}
	}
	return durable.Sync(target)
}

// RescueFrom copies into the donor folder target what a lender has of some blobs, unless the shard or one of its donors has it.
func (r *Repairer) RescueFrom(ctx context.Context, lender Lender, ids []blob.ID, donors []string, target string) (blobs int, err error) {
	snap, err := r.state.snapshot()
	if err != nil {
		return 0, err
	}
	var lacking []blob.ID
	err = locations.Guard(func() error {
		for _, id := range ids {
			if _, _, stored := snap.Find(id); !stored {
				lacking = append(lacking, id)
			}
		}
		return nil
	})
	snap.Release()
	if err != nil {
		return 0, err
	}
	return copyToDonor(ctx, lender.read, lackedBy(ctx, segmentFiles(donors), lacking), target)
}

// lackedBy returns readers of those blobs that can't be read from some segments now. It opens each anew, so that no cache answers for a disk.
func lackedBy(ctx context.Context, paths []disk.Path, ids []blob.ID) map[blob.ID]*classifier {
	lacking := readersOf(ids)
	for _, path := range paths {
		if len(lacking) == 0 {
			break
		}
		if seg, err := segment.Open(path); err == nil {
			_ = readSegment(ctx, seg, lacking, func(*classifier) error { return nil }) // It fails only if ctx ends, and then leaves the rest lacking.
			seg.Release()
		}
	}
	return lacking
}

// copyToDonor copies into a donor folder the wanted blobs that a source has in good order.
// No new segment is made from two, which may have some of the same blobs, since one can't have any twice.
func copyToDonor(ctx context.Context, from source, wanted map[blob.ID]*classifier, folder string) (blobs int, err error) {
	copied := newContent{store: func(ctx context.Context, docs []segment.Doc) error {
		blobs += len(docs)
		return writeDonor(ctx, folder, docs)
	}}
	err = from(ctx, wanted, func(file *classifier) error {
		file.doc.Grammars = 0 // It was read without its definitions.
		return copied.add(ctx, file.doc, &file.textSpace)
	})
	if err == nil {
		err = copied.flush(ctx)
	}
	return blobs, err
}

type segments []*segment.Segment

// segments may be used until the snapshot is released.
func (snap snapshot) segments() (own segments) {
	for _, c := range snap.contents {
		own = append(own, c.Segment)
	}
	return own
}

// openSegments returns those of a folder that can be opened. The caller must release them.
func openSegments(folder string) (open segments) {
	for seg := range segmentsIn(folder) {
		seg.Retain()
		open = append(open, seg)
	}
	return open
}

func (all segments) release() {
	for _, seg := range all {
		seg.Release()
	}
}

// has takes a segment that can't be read to lack the blob.
func (all segments) has(id blob.ID) bool {
	return slices.ContainsFunc(all, func(seg *segment.Segment) (found bool) {
		_ = segment.Guard(func() error {
			_, found = seg.Find(id)
			return nil
		})
		return found
	})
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
