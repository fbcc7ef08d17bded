package shard

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/linguist"
)

// upgrade writes anew each run that an earlier release wrote, with classes from the stored text where their rules have changed.
// It is part of opening a folder, so no replica ever answers by the old rules. It saves after each run,
// and after a crash goes on with the next.
func (s *Shard) upgrade() error {
	for _, old := range s.state.current.runs {
		if !old.Outdated() {
			continue
		}
		slog.Info("upgrading a replica's locations", "shard", s.state.progress.Shard, "locations", old.Len())
		err := s.state.call(context.Background(), func(ctx context.Context) error {
			return sched.Process.Whole(ctx, sched.Merging, func() error { return s.reclassify(ctx, old) })
		})
		if err != nil {
			return fmt.Errorf("upgrading %s: %w", old.name, err)
		}
		if err := s.Folder.saveNow(); err != nil {
			return err
		}
	}
	return nil
}

// reclassify replaces a run. Nothing else uses the shard yet.
func (s *Shard) reclassify(ctx context.Context, old run) error {
	file := new(classifier)
	defer func() { file.free() }()
	at := s.maker.savedPlace(savedPart{Name: randomName(), Made: old.made, DeadSince: old.deadSince})
	rebuilt, err := locations.Reclassify(ctx, old.Run, at.target(""), func(e *locations.Event) {
		index, doc, isStored := s.state.current.Find(e.Blob)
		if !isStored {
			return // A blob with no content keeps its class, and is damage to the search that meets it.
		}
		info := s.state.current.contents[index].Info(doc)
		if !old.MayClassifyOtherwise(e) && !mayLackFlag(info) {
			return
		}
		if file.v == nil || file.id != e.Blob {
			file.free()
			file = newClassifier(s.state.current, e.Blob)
		}
		file.classifyByText(e)
	})
	if err != nil {
		return err
	}
	replacement := at.run(rebuilt)
	defer replacement.letGo()

	s.state.write.Lock()
	defer s.state.write.Unlock()
	runs := slices.Clone(s.state.current.runs)
	runs[slices.Index(runs, old)] = replacement
	contents := slices.Clone(s.state.current.contents)
	for i := range contents {
		contents[i] = contents[i].promote(rebuilt) // A new role may have a better tier.
	}
	s.state.install(contents, runs, nil)
	return nil
}

// mayLackFlag reports whether earlier releases may have missed a property of a blob. They took an oversized
// file for an empty one, if it had been moved by its id, and didn't know pointers to Git LFS.
func mayLackFlag(info segment.Info) bool {
	return isStandIn(info) || linguist.MayBeLFSPointer(int(info.RawSize))
}
