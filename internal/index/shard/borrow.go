package shard

import (
	"context"
	"errors"
	"io/fs"
	"iter"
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

// Repairer brings content that the shard lacks from donors and twins, and gives them content that it has.
type Repairer struct {
	state  *state
	folder *Folder
	stager *Stager
}

// borrowContent takes from donors the live blobs that have lost their content.
func (r *Repairer) borrowContent(donors []string) error {
	return r.state.call(context.Background(), func(ctx context.Context) error {
		snap, err := r.state.snapshot()
		if err != nil {
			return err
		}
		defer snap.Release()
		added := newContent{store: r.stager.addContent}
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
			lacking[id].tiers = lacking[id].spans.DefaultTiers()
		}
		lacking[id].grammars |= grammars
	}
	return lacking
}

// BorrowFor takes from donors the content that a staged push names and the shard lacks, as far as they have it.
func (r *Repairer) BorrowFor(ctx context.Context, seq uint64, donors []string) error {
	return r.borrow(ctx, seq, func(ctx context.Context, wanted map[blob.ID]*classifier, use func(*classifier) error) error {
		return readDonors(ctx, donors, wanted, use)
	})
}

// source reads into its classifier's doc each wanted blob that it has, and takes it off that list.
type source func(ctx context.Context, wanted map[blob.ID]*classifier, use func(*classifier) error) error

func (r *Repairer) borrow(ctx context.Context, seq uint64, from source) error {
	return r.state.call(ctx, func(ctx context.Context) error {
		p := r.stager.find(seq)
		if p == nil {
			return nil
		}
		waiting := p.copyUnclassified()
		snap, err := r.state.snapshot()
		if err != nil {
			return err
		}
		defer snap.Release()
		wanted := map[blob.ID]*classifier{}
		var ops []*wire.Op
		for id := range waiting {
			wanted[id], ops = newClassifier(snap.version, id), append(ops, &wire.Op{Blob: id[:]})
		}
		added := newContent{store: r.stager.addContent}
		err = from(ctx, wanted, func(file *classifier) error {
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
			_, err = r.stager.classifyAwaited(ctx, p, nil, ops)
		}
		if err != nil {
			return err
		}
		return r.stager.packEvents(ctx, p, false)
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
	err = readDonors(ctx, donors, readersOf(ids), func(file *classifier) error {
		found = append(found, file.id)
		return nil
	})
	return found, err
}

// readersOf returns classifiers that serve only to read blobs.
func readersOf(ids []blob.ID) map[blob.ID]*classifier {
	wanted := map[blob.ID]*classifier{}
	for _, id := range ids {
		wanted[id] = &classifier{id: id}
	}
	return wanted
}

// readDonors is the source of the blobs that some donor has in good order.
func readDonors(ctx context.Context, donors []string, wanted map[blob.ID]*classifier, use func(*classifier) error) error {
	if len(wanted) == 0 {
		return nil
	}
	for donor := range segmentsIn(donors...) {
		if err := readSegment(ctx, donor, wanted, use); err != nil || len(wanted) == 0 {
			return err
		}
	}
	return nil
}

// segmentsIn yields the segments of some folders that can be opened. Each is released after its turn.
func segmentsIn(folders ...string) iter.Seq[*segment.Segment] {
	return func(yield func(*segment.Segment) bool) {
		for _, path := range segmentFiles(folders) {
			seg, err := segment.Open(path)
			if err != nil {
				slog.Warn("passing over a segment that might have had lost content", "reason", err)
				continue
			}
			more := yield(seg)
			seg.Release()
			if !more {
				return
			}
		}
	}
}

// HasContent reports whether a shard's file of this name is of any use in a donor.
func HasContent(name string) bool { return filepath.Ext(name) == segmentExt }

func segmentFiles(folders []string) (paths []disk.Path) {
	for _, folder := range folders {
		dir := disk.Local().Path(folder)
		names, err := dir.Disk.List(dir.Name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("passing over a folder that might have had lost content", "reason", err)
		}
		for _, name := range names {
			if HasContent(name) {
				paths = append(paths, dir.Join(name))
			}
		}
	}
	return paths
}

// readSegment is the source of the blobs that one segment has in good order.
func readSegment(ctx context.Context, donor *segment.Segment, wanted map[blob.ID]*classifier, use func(*classifier) error) error {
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
