package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// A damaged repository is withheld, and the push that heals it ends all its locations. Until then
// they serve only to keep content, so that a refill needs nothing but the bundles that couldn't be read.

// namedAtOnce files of a tree are staged together.
const namedAtOnce = 4096

// skip makes a push that was given up ready to publish at an epoch, with whatever content the replica has for it.
func (r *replica) skip(s *staging, epoch uint64) error {
	// A search from after the publication may be from before the loss, and not withhold the repository.
	if lostAt := s.lostAt.Load(); epoch < lostAt {
		r.lastLoss.Store(max(r.lastLoss.Load(), lostAt))
	}
	if s.unread.Load() {
		if s.mayBeOnDisk {
			r.rescuedUnplaced.Do(r.rescueUnplaced)
		}
		if !s.push.SelfContained {
			r.engine.KeepAllUntil(s.push, s.lostAt.Load())
		}
		if err := r.stageNamed(s.push); err != nil {
			return err
		}
		s.unread.Store(false)
	}
	r.engine.LeaveOutLacking(s.push)
	return nil
}

// stageNamed keeps the stored content that a push may have named by its id, which is in none of its bundles. Only
// the push's slice says which that is, so it stages all of the repository's files on this shard, from its tree.
func (r *replica) stageNamed(push *wire.Push) error {
	if push.SelfContained {
		return nil
	}
	ctx, cancel := context.WithCancel(r.ctx) // Ends the pin.
	defer cancel()
	at, err := r.pinVisible(ctx)
	if err != nil {
		return err
	}
	repo, err := r.feed.repoByID(ctx, push.Repo)
	if repo == nil {
		return err
	}
	var ops []*wire.Op
	for file, unread := range tree.NewStore(r.feed.Store, treeCache).Open(repo.Acknowledged.GetTree()).Scan(ctx) {
		if unread != nil {
			return r.goOnWithoutTree(ctx, push, repo, unread)
		}
		if file.Oversized || at.Cluster.Serving().ShardOf(file.Blob) != r.number {
			continue
		}
		ops = append(ops, &wire.Op{Blob: slices.Clone(file.Blob[:]), Path: slices.Clone(file.Path), Attributes: uint64(file.Attributes)})
		if len(ops) == namedAtOnce {
			if err := r.engine.Stage(ctx, push, ops, nil); err != nil {
				return err
			}
			ops = nil
		}
	}
	return r.engine.Stage(ctx, push, ops, nil)
}

// goOnWithoutTree waits out an outage of the store. If the tree alone may yet come back, the shard keeps all its content for that.
func (r *replica) goOnWithoutTree(ctx context.Context, push *wire.Push, repo *wire.Repo, unread error) error {
	if err := r.probeStore(ctx); err != nil {
		return fmt.Errorf("the tree of %s: %w", repo.Name, errors.Join(unread, err))
	}
	if objstore.IsDamage(unread) {
		slog.Error("a damaged repository has lost its tree too, so only a full push heals it", "repo", repo.Name, "error", unread)
		return nil
	}
	slog.Error("a shard keeps deleted content until a damaged repository is healed, since its tree can't be read", "shard", r.number, "repo", repo.Name, "error", unread)
	r.engine.KeepAllFor(push)
	return nil
}
