package shard

import (
	"context"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
)

// Relocator gives a salvaged shard that has lost its locations those of the repositories' trees.
//
// A tree may be of any epoch from the shard's own on. Its files whose content the shard has are taken
// to have been there all along. Replaying the log then adds the others and removes nothing that should stay,
// since the last change to a location decides it. So the shard is exact from the newest tree's epoch on, and answers for none before.
//
// It isn't safe for concurrent use, and nothing else may use the shard meanwhile.
type Relocator struct {
	shard   *Shard
	waiting []locations.Event
	lacking map[uint32]bool
}

// Relocate begins to put locations back.
func (s *Shard) Relocate() *Relocator { return &Relocator{shard: s, lacking: map[uint32]bool{}} }

// Add takes the blob, path, attributes, date and repository of a file that was live at an epoch, which the access table must have.
func (r *Relocator) Add(ctx context.Context, file locations.Event, epoch uint64) error {
	file.Path, file.Epoch = slices.Clone(file.Path), r.shard.state.progress.Epoch
	file.Word, file.Owner = wordFor(r.shard.state.table, file.Repo, epoch)
	r.waiting = append(r.waiting, file)
	if len(r.waiting) < eventsPerRun {
		return nil
	}
	return r.shard.state.call(ctx, r.flush)
}

// Finish takes the newest epoch at which a tree was read or found absent. It returns the repositories that have files whose
// content the shard lacks. That content is in later pushes, unless Loss.Content is set.
func (r *Relocator) Finish(ctx context.Context, newest uint64) (lacking []uint32, err error) {
	if err := r.shard.state.call(ctx, r.flush); err != nil {
		return nil, err
	}
	s := r.shard
	s.state.write.Lock()
	defer s.state.write.Unlock()
	s.state.install(s.state.current.contents, s.state.current.runs, func() { s.state.progress.Floor = max(s.state.progress.Floor, newest) })
	return slices.Sorted(maps.Keys(r.lacking)), nil
}

// flush makes a run of the files that wait.
func (r *Relocator) flush(ctx context.Context) error {
	s := r.shard
	events, err := r.classifyWaiting(ctx)
	if err != nil || len(events) == 0 {
		return err
	}
	built, err := s.maker.buildRuns(ctx, events, allowance{})
	if err != nil {
		return err
	}
	defer letGo(built)

	s.state.write.Lock()
	defer s.state.write.Unlock()
	contents := slices.Clone(s.state.current.contents)
	for i := range contents {
		for _, r := range built {
			contents[i] = contents[i].promote(r.Run)
		}
	}
	// Both lack these locations.
	s.state.setFormer(former{})
	s.preparer.drop(func(*preparation) bool { return true })
	s.state.install(contents, stacked(s.state.current.runs, built), nil)
	return nil
}

// classifyWaiting returns the waiting files that have their content, and indexes any definitions that they lack.
func (r *Relocator) classifyWaiting(ctx context.Context) (classified []locations.Event, err error) {
	snap, err := r.shard.state.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	waiting := r.waiting
	r.waiting = nil
	slices.SortFunc(waiting, func(a, b locations.Event) int { return slices.Compare(a.Blob[:], b.Blob[:]) })

	added := newContent{store: r.shard.Staging.addContent}
	classifyFirstBlob := func() error {
		file := newClassifier(snap.version, waiting[0].Blob)
		defer file.free()
		for ; len(waiting) > 0 && waiting[0].Blob == file.id; waiting = waiting[1:] {
			if file.classify(&waiting[0]) {
				classified = append(classified, waiting[0])
			} else {
				r.lacking[waiting[0].Repo] = true
			}
		}
		if doc, needed := file.newCopy(); needed {
			return added.add(ctx, doc, &file.textSpace)
		}
		return ctx.Err()
	}
	for len(waiting) > 0 {
		if err := classifyFirstBlob(); err != nil {
			return nil, err
		}
	}
	return classified, added.flush(ctx)
}
