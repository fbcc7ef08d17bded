package node

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

// A refill asks only a shard's replicas, so that it depends on no other process. One that has kept
// a folder of a shard which it doesn't hold therefore offers them what damaged repositories need.
// It keeps its own copy, since theirs may be lost in turn.

const (
	// offeredAtOnce blobs make a request of about 400 KB.
	offeredAtOnce = 16 << 10
	// offerTimeout outlasts a call to Lend. What a replica has saved by then isn't borrowed again.
	offerTimeout = 2 * lendTimeout
)

// Offer implements wire.ReplicasServer. It takes no lane, so a lender that stalls holds up no push.
func (n *Node) Offer(ctx context.Context, req *wire.OfferRequest) (*wire.OfferResponse, error) {
	r, err := n.openReplica(req.Shard)
	if err != nil {
		return nil, err
	}
	blobs, err := r.engine.Repair.RescueFrom(ctx, r.lenderAt(req.Lender, r.number), blobIDs(req.Blobs), r.host.donors(), aside.Rescued(r.host.dir))
	return &wire.OfferResponse{}, r.host.noteRescued(blobs, err)
}

// offerSchedule says when the next offers are due.
type offerSchedule struct {
	healSchedule
	shards *roaring.Bitmap
}

// keepOffering makes offers until ctx ends. A process with no folder of another's shard calls nobody.
func (f *feed) keepOffering(ctx context.Context) {
	if f.assigned.Until(ctx, func() bool { return f.assignment.Load() != nil }) != nil {
		return
	}
	due := offerSchedule{shards: roaring.New()}
	retries := wait.Doubling(2*retryPause, healEvery)
	for ctx.Err() == nil {
		pause := healEvery
		if err := f.offerIfDue(ctx, &due); err == nil {
			retries.Reset()
		} else if ctx.Err() == nil {
			upkeepFailures.WithLabelValues("repair").Inc()
			slog.Warn("can't offer all that was set aside to the replicas of its shards", "error", err)
			pause = retries.NextBackOff() // Just after a loss, a replica may be about to open.
		}
		wait.Sleep(ctx, jitter(pause))
	}
}

func (f *feed) offerIfDue(ctx context.Context, due *offerSchedule) error {
	shards := f.formerShards()
	if shards.IsEmpty() {
		return nil
	}
	log, err := f.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: shards.Minimum()})
	if err != nil || !log.AnyDamaged {
		return err
	}
	if !shards.Equals(due.shards) {
		*due = offerSchedule{shards: shards}
	}
	if !due.isDue(log.LastLoss) {
		return nil
	}
	defer due.postpone()
	return f.offerNeeded(ctx, shards)
}

// formerShards returns the serving shards that overlap one of which the process has a folder, though it doesn't hold it.
// A replica's own stays until dropStray succeeds.
func (f *feed) formerShards() *roaring.Bitmap {
	assignment, shards := f.assignment.Load(), roaring.New()
	for number := range roaring.Values(shardsOnDisk(f.Dir)) {
		if !slices.Contains(assignment.Shards, number) {
			shards.Add(number)
		}
	}
	return assignment.Cluster.Serving().Overlapping(shards)
}

// shardsOnDisk returns those of which a process's folder has anything.
func shardsOnDisk(dir string) *roaring.Bitmap {
	return roaring.Or(shardsIn(dir), shardsIn(filepath.Join(dir, aside.Folder)))
}

// offerNeeded offers each blob of these shards that a damaged repository names. It goes on past a failure, and returns the first.
func (f *feed) offerNeeded(ctx context.Context, shards *roaring.Bitmap) (failure error) {
	log, err := f.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: shards.Minimum(), WithDamaged: true})
	if err != nil {
		return err
	}
	serving, batches := f.assignment.Load().Cluster.Serving(), map[uint32][][]byte{}
	for id, err := range f.neededBlobs(ctx, log.Damaged, shards) {
		failure = cmp.Or(failure, err)
		number := serving.ShardOf(id)
		if err != nil || !shards.Contains(number) {
			continue
		}
		batches[number] = append(batches[number], id[:])
		if len(batches[number]) == offeredAtOnce {
			failure = cmp.Or(failure, f.offer(ctx, batches))
			clear(batches)
		}
	}
	return cmp.Or(failure, f.offer(ctx, batches))
}

// offer sends each shard's blobs to its replicas that are up. A process gets one call at a time, and none waits for another.
func (f *feed) offer(ctx context.Context, batches map[uint32][][]byte) error {
	if len(batches) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	layout, err := f.Catalog.GetMap(ctx, &wire.GetMapRequest{})
	if err != nil {
		return err
	}
	offers := map[*wire.Node][]*wire.OfferRequest{}
	for number, blobs := range batches {
		for _, holder := range layout.UpWith(number) {
			offers[holder] = append(offers[holder], &wire.OfferRequest{Shard: number, Blobs: blobs, Lender: f.Self})
		}
	}
	var calls errgroup.Group
	for holder, own := range offers {
		calls.Go(func() (failure error) {
			client := wire.NewReplicasClient(f.Pool.Conn(holder.Address))
			for _, req := range own {
				if _, err := client.Offer(ctx, req); err != nil {
					failure = fmt.Errorf("shard %d on %s: %w", req.Shard, holder.Name, err)
				}
			}
			return failure
		})
	}
	return calls.Wait()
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
			if !repos.ShardsOf(repo).In(f.assignment.Load().GetCluster().Live()).Intersects(shards) {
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

// repoByID returns a repository's current row, or nil if it has been deleted.
func (f *feed) repoByID(ctx context.Context, id uint32) (*wire.Repo, error) {
	list, err := f.Catalog.ListRepos(ctx, &wire.ListReposRequest{After: id - 1, Limit: 1})
	if err != nil || len(list.Repos) == 0 || list.Repos[0].Id != id {
		return nil, err
	}
	return list.Repos[0], nil
}
