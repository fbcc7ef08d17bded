package shard

import (
	"context"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// Adopt copies from a donor folder those of some blobs that the shard lacks. They have no location, so the caller must hold them.
func (r *Repairer) Adopt(ctx context.Context, donor string, needed map[blob.ID]bool) error {
	return r.state.call(ctx, func(ctx context.Context) error {
		snap, err := r.state.snapshot()
		if err != nil {
			return err
		}
		defer snap.Release()
		var lacking []blob.ID
		for id := range needed {
			if _, _, stored := snap.Find(id); !stored {
				lacking = append(lacking, id)
			}
		}
		added := newContent{store: r.stager.addContent}
		err = readDonors(ctx, []string{donor}, readersOf(lacking), func(file *classifier) error {
			return added.add(ctx, file.indexed(0), &file.textSpace)
		})
		if err != nil {
			return err
		}
		return added.flush(ctx)
	})
}

// NeedlessDonors returns the paths of those segments whose needed blobs can all be read from the shard's saved files.
func (r *Repairer) NeedlessDonors(ctx context.Context, paths []string, needed map[blob.ID]bool) (needless []string, _ error) {
	if len(paths) == 0 {
		return nil, nil
	}
	saved, err := r.folder.Save(ctx)
	if err != nil {
		return nil, err
	}
	defer saved.Release()
	var own []disk.Path
	for _, name := range saved.Files {
		if HasContent(name) {
			own = append(own, r.folder.dir.Join(name))
		}
	}
	for _, path := range paths {
		ids, unreadable := blobsAmong(path, needed)
		if unreadable == nil && len(lackedBy(ctx, own, ids)) == 0 {
			needless = append(needless, path)
		}
	}
	return needless, ctx.Err()
}

// blobsAmong returns those of some blobs that a segment lists.
func blobsAmong(path string, wanted map[blob.ID]bool) (ids []blob.ID, _ error) {
	seg, err := segment.Open(disk.Local().Path(path))
	if err != nil {
		return nil, err
	}
	defer seg.Release()
	err = locations.Guard(func() error {
		for doc := range seg.Len() {
			if id := seg.Key(doc).ID; wanted[id] {
				ids = append(ids, id)
			}
		}
		return nil
	})
	return ids, err
}
