package node

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"os"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// What was rescued has deleted content too. A refill takes only what the tree of
// a damaged repository names, so the rest goes once a loss has had all its effects.

// trimRescued trims what was rescued of each shard, also of those that have moved, until ctx ends.
func (f *feed) trimRescued(ctx context.Context) {
	for wait.Sleep(ctx, jitter(f.CheckpointEvery)) {
		for number := range f.assignment.Load().GetCluster().Live().All() {
			folder := aside.Rescued(f.shardDir(number))
			if _, err := os.Lstat(folder); err != nil {
				continue
			}
			if err := f.trim(ctx, number, folder); err != nil && ctx.Err() == nil {
				upkeepFailures.WithLabelValues("repair").Inc()
				slog.Warn("keeping all that was rescued, with any deleted content in it", "shard", number, "error", err)
			}
		}
	}
}

func (f *feed) trim(ctx context.Context, number uint32, folder string) error {
	donor := shard.OpenDonor(folder) // Before the log is asked, which then knows of whatever these were rescued for.
	defer donor.Close()
	before, err := f.askIfCalm(ctx, &wire.GetCheckpointsRequest{Shard: number, WithDamaged: true})
	if before == nil {
		return err
	}
	for id, err := range f.neededBlobs(ctx, before.Damaged, roaring.BitmapOf(number)) {
		if err != nil {
			return err
		}
		donor.Need(id)
	}
	return donor.Trim(ctx, func() bool {
		now, _ := f.askIfCalm(ctx, &wire.GetCheckpointsRequest{Shard: number}) // If it fails, the next pass tries again.
		return now != nil && now.LastLoss == before.LastLoss
	})
}

// neededBlobs yields every blob in the trees of those damaged repositories that may have files on some shards. It goes on past a tree that fails.
func (f *feed) neededBlobs(ctx context.Context, encodedDamaged []byte, shards *roaring.Bitmap) iter.Seq2[blob.ID, error] {
	return func(yield func(blob.ID, error) bool) {
		damaged, err := wire.DecodeBitmap(encodedDamaged)
		if err != nil {
			yield(blob.ID{}, err)
			return
		}
		trees := tree.NewStore(f.Store, treeCache)
		for id := range roaring.Values(damaged) {
			repo, err := f.repoByID(ctx, id)
			if err != nil {
				yield(blob.ID{}, err)
				return
			}
			if !state.ShardsOf(repo).In(f.assignment.Load().GetCluster().Live()).Intersects(shards) {
				continue
			}
			for file, err := range trees.Open(repo.Acknowledged.GetTree()).Scan(ctx) {
				if err != nil {
					err = fmt.Errorf("the tree of %s: %w", repo.Name, err)
				}
				if !yield(file.Blob, err) {
					return
				}
			}
		}
	}
}

// askIfCalm returns nil while more repositories may be about to be called damaged. That is until
// the shard's checkpoints are good and past the last loss, and its replica here, or else one elsewhere, is waiting for nothing.
func (f *feed) askIfCalm(ctx context.Context, req *wire.GetCheckpointsRequest) (*wire.GetCheckpointsResponse, error) {
	if h := (*f.hosted.Load())[req.Shard]; h != nil {
		if r := h.provedReplica(); r == nil || !r.hasCaughtUp() || r.hasOlderPushPending() || !r.settled() {
			return nil, nil
		}
	} else if err := f.awaitHandover(ctx, req.Shard); err != nil {
		return nil, err
	}
	kept, err := f.askCatalog(ctx, req)
	if err != nil || kept.Renewal != nil || kept.LogFloor < kept.LastLoss {
		return nil, err
	}
	return kept, nil
}

// repoByID returns a repository's current row, or nil if it has been deleted.
func (f *feed) repoByID(ctx context.Context, id uint32) (*wire.Repo, error) {
	list, err := f.Catalog.ListRepos(ctx, &wire.ListReposRequest{After: id - 1, Limit: 1})
	if err != nil || len(list.Repos) == 0 || list.Repos[0].Id != id {
		return nil, err
	}
	return list.Repos[0], nil
}
