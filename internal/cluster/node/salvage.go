package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/wire"
)

// markedAtOnce bounds the repositories in one command.
const markedAtOnce = 2000

// salvage is for a shard that the log calls lost. It marks as damaged the repositories
// whose data is gone, and then commits what is left as the shard's only checkpoint.
func (h *host) salvage(kept *wire.GetCheckpointsResponse) error {
	err := h.commitRemade(kept, &wire.CommitCheckpoint{Salvaged: true}, func(ctx context.Context, dir string) (*shard.Shard, error) {
		engine, err := h.salvageFiles(ctx, kept, dir)
		if errors.Is(err, shard.ErrDamaged) {
			return h.beginEmpty(ctx, kept, dir)
		}
		return engine, err
	})
	if err != nil {
		return err
	}
	return setAside(h.dir, h.dir)
}

// mendFromSpares commits the newest checkpoint anew, if the folders that were set aside here have all
// the content that it has lost. It comes before the replica says that it can't be restored, so that
// a twin with no such folder gives nothing up meanwhile.
func (h *host) mendFromSpares(kept *wire.GetCheckpointsResponse) error {
	return h.commitRemade(kept, &wire.CommitCheckpoint{Mended: true}, func(ctx context.Context, dir string) (*shard.Shard, error) {
		engine, loss, err := h.openRemains(ctx, kept.List[0], dir)
		if err == nil && (loss.Locations || len(loss.Repos) > 0) {
			return nil, errors.Join(shard.ErrDamaged, engine.Close())
		}
		return engine, err
	})
}

// openRemains opens in dir all that can be had of a checkpoint.
func (h *host) openRemains(ctx context.Context, c *wire.Checkpoint, dir string) (*shard.Shard, *shard.Loss, error) {
	if err := checkpoint.Salvage(ctx, h.checkpointStore, c, h.spares(), dir); err != nil {
		return nil, nil, err
	}
	return shard.Salvage(dir, h.feed.table, h.spares())
}

func (h *host) salvageDir() string { return h.dir + ".salvage" }

// commitRemade uploads the shard that remake opens in a scratch folder.
func (h *host) commitRemade(kept *wire.GetCheckpointsResponse, commit *wire.CommitCheckpoint, remake func(ctx context.Context, dir string) (*shard.Shard, error)) error {
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	if err := h.feed.Catalog.HoldPin(ctx, &wire.PinRequest{Objects: kept.Head}); err != nil {
		return err
	}
	dir := h.salvageDir()
	defer os.RemoveAll(dir)
	engine, err := remake(ctx, dir)
	if err != nil {
		return err
	}
	defer engine.Close()
	saved, err := engine.Folder.Save(ctx)
	if err != nil {
		return err
	}
	defer saved.Release()
	commit.Keep = filesToKeep(kept, saved.Files, nil)
	// Nothing is inherited from checkpoints that are known to be damaged.
	return h.upload(ctx, h.feed.Store, saved, kept.Head, &wire.Checkpoint{Id: kept.List[0].Id}, commit)
}

// salvageFiles opens what is left of the checkpoint that has lost least. It is shard.ErrDamaged if none has its manifest.
func (h *host) salvageFiles(ctx context.Context, kept *wire.GetCheckpointsResponse, dir string) (*shard.Shard, error) {
	// Lost content costs the repositories that had it. Lost locations take reading every tree, so they are the last choice.
	for _, withLocations := range []bool{true, false} {
		for _, c := range kept.List {
			engine, loss, err := h.openRemains(ctx, c, dir)
			switch {
			case errors.Is(err, shard.ErrDamaged):
				continue
			case err != nil:
				return nil, err
			case loss.Locations && withLocations:
				_ = engine.Close() // It has nothing to save.
				continue
			case loss.Locations:
				loss.Repos, err = h.relocate(ctx, engine, c, loss)
			}
			if err == nil {
				err = h.markSome(ctx, loss.Repos)
			}
			if err != nil {
				return nil, errors.Join(err, engine.Close())
			}
			return engine, nil
		}
	}
	return nil, shard.ErrDamaged
}

func (h *host) markSome(ctx context.Context, repos []uint32) error {
	if len(repos) == 0 {
		return nil
	}
	slog.Error("a shard has lost files for good", "shard", h.number, "repositories", len(repos))
	for some := range slices.Chunk(repos, markedAtOnce) {
		if _, err := h.mark(ctx, &wire.MarkShardRepos{Repos: some}); err != nil {
			return err
		}
	}
	return nil
}

// markAll marks every repository that may have files in a checkpoint.
func (h *host) markAll(ctx context.Context, c *wire.Checkpoint) error {
	slog.Error("a shard has lost all its checkpoints", "shard", h.number)
	for after := uint32(0); ; {
		result, err := h.mark(ctx, &wire.MarkShardRepos{After: after, Through: c.LastRepo, RefsMadeBy: c.Epoch})
		if err != nil || result.Repo == 0 {
			return err
		}
		after = result.Repo
	}
}

// beginEmpty starts the shard afresh at its older checkpoint, so that it still reads the bundles of later pushes.
func (h *host) beginEmpty(ctx context.Context, kept *wire.GetCheckpointsResponse, dir string) (*shard.Shard, error) {
	older := kept.List[len(kept.List)-1]
	hash, err := h.feed.hashOf(ctx, older.Epoch)
	if err != nil {
		return nil, err
	}
	if err := h.markAll(ctx, older); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	engine, err := shard.Open(dir, h.feed.table)
	if err != nil {
		return nil, err
	}
	start := shard.Position{Cluster: h.cluster, Shard: h.number, Epoch: older.Epoch, Hash: hash}
	if err := engine.Apply(shard.Step{Position: start}); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return engine, nil
}

func (h *host) mark(ctx context.Context, repos *wire.MarkShardRepos) (*wire.Result, error) {
	repos.Shard = h.number
	return h.submit(ctx, &wire.Command{Kind: &wire.Command_MarkShardRepos{MarkShardRepos: repos}})
}
