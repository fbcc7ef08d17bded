package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
)

// memoryPause spaces the attempts at a merge for which the process's other merges leave no memory.
const memoryPause = 100 * time.Millisecond

// Half names a shard that is cut out of its parent, and says which blobs are its own.
type Half struct {
	Shard uint32
	Holds func(blob.ID) bool
}

// Cut turns a folder with a copy of a shard into one of its halves, at the same position in the log.
//
// It goes by hash alone. Dead locations, content without any, and pending pushes all stay, since a snapshot, a push or
// a repair may need them. It writes each run and segment anew, one at a time, so it needs the memory and the spare
// disk of one merge. Until it returns nil, the folder is neither shard, and the caller must not let it pass for one.
func Cut(ctx context.Context, dir string, table *access.Table, half Half) error {
	s, err := Open(dir, table)
	if err != nil {
		return err
	}
	return errors.Join(s.becomeHalf(ctx, half), s.Close())
}

// becomeHalf is for a shard that nothing else uses.
func (s *Shard) becomeHalf(ctx context.Context, half Half) error {
	release := s.Retention.HoldContent()
	defer release()
	s.merger.keepsOnly = half.Holds
	// Runs go first, so that no location is ever without its content.
	for _, old := range s.state.current.runs {
		if err := s.rewrite(ctx, func() job { return s.merger.runCut(old) }); err != nil {
			return err
		}
	}
	for _, old := range s.state.current.contents {
		if err := s.rewrite(ctx, func() job { return s.merger.contentMerge([]content{old}, true) }); err != nil {
			return err
		}
	}
	s.state.progress.Shard = half.Shard
	return s.Folder.saveNow()
}

// rewrite runs the job that claim returns, once there is the memory for it. It then saves, which removes the old files.
func (s *Shard) rewrite(ctx context.Context, claim func() job) error {
	for {
		var rewritten bool
		err := s.state.call(ctx, func(ctx context.Context) error {
			return sched.Process.Sliced(ctx, sched.Merging, func(ctx context.Context) error {
				s.state.write.Lock()
				work := claim()
				s.state.write.Unlock()
				if work == nil {
					return nil
				}
				rewritten = true
				return work(ctx)
			})
		})
		switch {
		case err != nil:
			return err
		case rewritten:
			return s.Folder.saveNow()
		case !wait.Sleep(ctx, memoryPause):
			return ctx.Err()
		}
	}
}

// runCut claims the job that takes the other half's events out of a run. The caller holds write.
func (m *merger) runCut(old run) job {
	inputs := []run{old}
	return m.claim(partsOf(inputs), costOfRuns(inputs, 0), func(ctx context.Context, _ snapshot) error {
		at := m.maker.savedPlace(savedPart{Name: randomName(), Made: old.made, DeadSince: old.deadSince})
		kept, err := locations.Keep(ctx, at.target(""), old.Run, m.keepsOnly)
		if err != nil {
			return err
		}
		made := at.run(kept)
		defer made.letGo()
		m.state.write.Lock()
		defer m.state.write.Unlock()
		m.state.install(slices.Clone(m.state.current.contents), replaced(m.state.current.runs, inputs, made), nil)
		return nil
	})
}

// isOtherHalfs reports whether a blob is one that Cut drops.
func (m *merger) isOtherHalfs(id blob.ID) bool { return m.keepsOnly != nil && !m.keepsOnly(id) }
