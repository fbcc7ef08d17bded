package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/wire"
)

// markedAtOnce bounds the repositories in one command.
const markedAtOnce = 2000

// salvage is for a shard that the log calls lost. It marks as damaged the repositories
// whose data is gone, and then commits what is left as the shard's only checkpoint.
func (h *host) salvage(kept *wire.GetCheckpointsResponse) error {
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	if err := h.feed.Catalog.HoldPin(ctx, &wire.PinRequest{Objects: kept.Head}); err != nil {
		return err
	}
	dir := h.dir + ".salvage"
	defer os.RemoveAll(dir)
	engine, err := h.salvageSegments(ctx, kept, dir)
	if errors.Is(err, shard.ErrDamaged) {
		engine, err = h.beginEmpty(ctx, kept, dir)
	}
	if err != nil {
		return err
	}
	defer engine.Close()
	saved, err := engine.Save(ctx)
	if err != nil {
		return err
	}
	defer saved.Release()
	// Nothing is inherited from checkpoints that are known to be damaged.
	if err := h.upload(ctx, saved, kept.Head, &wire.Checkpoint{Id: kept.List[0].Id}, true); err != nil {
		return err
	}
	return aside.Move(h.dir)
}

// salvageSegments opens a checkpoint that has lost only content, which costs only the repositories that had it.
func (h *host) salvageSegments(ctx context.Context, kept *wire.GetCheckpointsResponse, dir string) (engine *shard.Shard, err error) {
	var repos []uint32
	for _, c := range kept.List {
		if err := checkpoint.Salvage(ctx, h.feed.Store, c, h.dir, dir); err != nil {
			return nil, err
		}
		engine, repos, err = shard.Salvage(dir, h.feed.table)
		if !errors.Is(err, shard.ErrDamaged) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	slog.Error("a shard has lost content for good", "shard", h.number, "repositories", len(repos))
	for some := range slices.Chunk(repos, markedAtOnce) {
		if _, err := h.mark(ctx, &wire.MarkShardRepos{Repos: some}); err != nil {
			return nil, errors.Join(err, engine.Close())
		}
	}
	return engine, nil
}

// beginEmpty starts the shard afresh at the log's head, which costs every repository that may have files on it.
func (h *host) beginEmpty(ctx context.Context, kept *wire.GetCheckpointsResponse, dir string) (*shard.Shard, error) {
	slog.Error("a shard has lost its locations for good, and starts empty", "shard", h.number)
	for after := uint32(0); ; {
		result, err := h.mark(ctx, &wire.MarkShardRepos{After: after})
		if err != nil {
			return nil, err
		}
		after = result.Repo
		if after == 0 {
			break
		}
	}
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	engine, err := shard.Open(dir, h.feed.table)
	if err != nil {
		return nil, err
	}
	head := shard.Position{Cluster: h.cluster, Shard: h.number, Epoch: kept.Head, Hash: kept.HeadHash}
	if err := engine.Apply(shard.Step{Position: head}); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return engine, nil
}

func (h *host) mark(ctx context.Context, repos *wire.MarkShardRepos) (*wire.Result, error) {
	repos.Shard = h.number
	return h.feed.Catalog.Submit(ctx, &wire.Command{Kind: &wire.Command_MarkShardRepos{MarkShardRepos: repos}})
}
