package shard

import (
	"context"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// blobHold is one call of HoldBlobs.
type blobHold struct{ ids map[blob.ID]bool }

// HoldBlobs is HoldContent for only some blobs. The caller must not change the set.
func (s *Shard) HoldBlobs(ids map[blob.ID]bool) (release func()) {
	s.write.Lock()
	defer s.write.Unlock()
	hold := &blobHold{ids}
	s.blobHolds = append(s.blobHolds, hold)
	return func() {
		s.write.Lock()
		defer s.write.Unlock()
		s.blobHolds = slices.DeleteFunc(s.blobHolds, func(other *blobHold) bool { return other == hold })
		s.auditDue = true
	}
}

// isHeld reports whether HoldContent or HoldBlobs keeps a blob. The caller holds write.
func (s *Shard) isHeld(id blob.ID) bool {
	return s.holds > 0 || slices.ContainsFunc(s.blobHolds, func(hold *blobHold) bool { return hold.ids[id] })
}

// Adopt copies from a donor folder those of some blobs that the shard lacks. They have no location, so the caller must hold them.
func (s *Shard) Adopt(ctx context.Context, donor string, needed map[blob.ID]bool) error {
	return s.call(ctx, func(ctx context.Context) error {
		snap, err := s.snapshot()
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
		added := newContent{store: s.addContent}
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
func (s *Shard) NeedlessDonors(ctx context.Context, paths []string, needed map[blob.ID]bool) (needless []string, _ error) {
	if len(paths) == 0 {
		return nil, nil
	}
	saved, err := s.Save(ctx)
	if err != nil {
		return nil, err
	}
	defer saved.Release()
	var own []disk.Path
	for _, name := range saved.Files {
		if HasContent(name) {
			own = append(own, s.dir.Join(name))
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
