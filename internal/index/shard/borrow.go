package shard

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// borrowContent indexes again the live blobs that have lost their content, from the segments of other folders.
// A blob's id stands for its bytes in any history, so those may be of a replica that a recovery has ended.
func (s *Shard) borrowContent(folders []string) error {
	return s.call(context.Background(), func(ctx context.Context) error {
		snap, err := s.snapshot()
		if err != nil {
			return err
		}
		defer snap.Release()
		wanted := snap.lackingContent()
		for _, folder := range folders {
			dir := disk.Local().Path(folder)
			names, err := dir.Disk.List(dir.Name)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			for _, name := range names {
				if len(wanted) == 0 || filepath.Ext(name) != segmentExt {
					continue
				}
				if err := s.borrowFrom(ctx, dir.Join(name), wanted); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// lackingContent returns a classifier, with the tiers and grammars of its locations, for each live blob that no segment has whole.
func (v *version) lackingContent() map[blob.ID]*classifier {
	lacking := map[blob.ID]*classifier{}
	for at := range v.stack.LiveIn(latest, everyLocation) {
		id, grammars := at.Blob(), grammarsOf(at.Language())
		if !v.lacksContent(id, grammars) {
			continue
		}
		if lacking[id] == nil {
			lacking[id] = newClassifier(v, id)
			lacking[id].tiers = lacking[id].spans.Tiers()
		}
		lacking[id].grammars |= grammars
	}
	return lacking
}

// borrowFrom adds the wanted blobs that one segment has in good order, and takes them off that list.
func (s *Shard) borrowFrom(ctx context.Context, path disk.Path, wanted map[blob.ID]*classifier) error {
	donor, err := segment.Open(path)
	if err != nil {
		slog.Warn("passing over a segment that might have had lost content", "reason", err)
		return nil
	}
	defer donor.Release()
	added := newContent{shard: s}
	borrow := func(id blob.ID, file *classifier) error {
		defer file.free()
		var found bool
		damage := locations.Guard(func() error {
			var doc uint32
			doc, found = donor.Find(id)
			if found {
				file.doc = file.read(donor, doc)
			}
			return nil
		})
		if damage != nil || !found {
			return nil
		}
		delete(wanted, id)
		return added.add(ctx, file.indexed(file.grammars), &file.textSpace)
	}
	for id, file := range wanted {
		if err := borrow(id, file); err != nil {
			return err
		}
	}
	return added.flush(ctx)
}
