package shard

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// Lost content can be indexed again from the segments of other folders, which are called donors.
// A blob's id stands for its bytes in any history, so those may be of a replica that a recovery has ended.

// borrowContent takes from donors the live blobs that have lost their content.
func (s *Shard) borrowContent(donors []string) error {
	return s.call(context.Background(), func(ctx context.Context) error {
		snap, err := s.snapshot()
		if err != nil {
			return err
		}
		defer snap.Release()
		added := newContent{shard: s}
		err = readDonors(ctx, donors, snap.lackingContent(), func(file *classifier) error {
			return added.add(ctx, file.indexed(file.grammars), &file.textSpace)
		})
		if err != nil {
			return err
		}
		return added.flush(ctx)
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

// BorrowFor takes from donors the content that a staged push names and the shard lacks, as far as they have it.
func (s *Shard) BorrowFor(ctx context.Context, seq uint64, donors []string) error {
	return s.call(ctx, func(ctx context.Context) error {
		s.write.Lock()
		p := s.staged[seq]
		s.write.Unlock()
		if p == nil {
			return nil
		}
		waiting := p.copyUnclassified()
		snap, err := s.snapshot()
		if err != nil {
			return err
		}
		defer snap.Release()
		wanted := map[blob.ID]*classifier{}
		var ops []*wire.Op
		for id := range waiting {
			wanted[id], ops = newClassifier(snap.version, id), append(ops, &wire.Op{Blob: id[:]})
		}
		added := newContent{shard: s}
		err = readDonors(ctx, donors, wanted, func(file *classifier) error {
			file.setText(file.doc)
			for _, e := range waiting[file.id] {
				file.classify(&e) // This only gathers the grammars and tiers.
			}
			return added.add(ctx, file.indexed(file.grammars), &file.textSpace)
		})
		if err == nil {
			err = added.flush(ctx)
		}
		if err == nil {
			_, err = s.classifyAwaited(ctx, p, nil, ops)
		}
		if err != nil {
			return err
		}
		return s.packEvents(ctx, p, false)
	})
}

func (p *stagedPush) copyUnclassified() map[blob.ID][]locations.Event {
	p.mu.Lock()
	defer p.mu.Unlock()
	events := make(map[blob.ID][]locations.Event, len(p.unclassified))
	for id, own := range p.unclassified {
		events[id] = slices.Clone(own)
	}
	return events
}

// FindInDonors returns those of some blobs that BorrowFor could take.
func FindInDonors(ctx context.Context, donors []string, ids []blob.ID) (found []blob.ID, err error) {
	wanted := map[blob.ID]*classifier{}
	for _, id := range ids {
		wanted[id] = &classifier{id: id}
	}
	err = readDonors(ctx, donors, wanted, func(file *classifier) error {
		found = append(found, file.id)
		return nil
	})
	return found, err
}

// readDonors reads into its classifier's doc each wanted blob that a donor has in good order, and takes it off that list.
func readDonors(ctx context.Context, donors []string, wanted map[blob.ID]*classifier, use func(*classifier) error) error {
	for _, folder := range donors {
		dir := disk.Local().Path(folder)
		names, err := dir.Disk.List(dir.Name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("passing over a folder that might have had lost content", "reason", err)
		}
		for _, name := range names {
			if len(wanted) == 0 || filepath.Ext(name) != segmentExt {
				continue
			}
			if err := readDonor(ctx, dir.Join(name), wanted, use); err != nil {
				return err
			}
		}
	}
	return nil
}

func readDonor(ctx context.Context, path disk.Path, wanted map[blob.ID]*classifier, use func(*classifier) error) error {
	donor, err := segment.Open(path)
	if err != nil {
		slog.Warn("passing over a segment that might have had lost content", "reason", err)
		return nil
	}
	defer donor.Release()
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
			return ctx.Err()
		}
		delete(wanted, id)
		return use(file)
	}
	for id, file := range wanted {
		if err := borrow(id, file); err != nil {
			return err
		}
	}
	return nil
}

// LacksContent reports whether a staged push names content that hasn't come.
func (s *Shard) LacksContent(seq uint64) bool {
	s.write.Lock()
	p := s.staged[seq]
	s.write.Unlock()
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.unclassified) > 0
}
