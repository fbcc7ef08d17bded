package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/wire"
)

// A refill asks only a shard's replicas, so that it depends on no other process. One that has kept
// a folder of a shard which it doesn't hold therefore offers them what damaged repositories need.
// It keeps its own copy, since theirs may be lost in turn.

const (
	// Offers are made about every offerEvery after a loss or a start, and then ever more rarely, as refills are.
	offerEvery        = 5 * time.Second
	longestOfferPause = 10 * time.Minute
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
	blobs, err := r.engine.RescueFrom(ctx, r.lenderAt(req.Lender), blobIDs(req.Blobs), r.donors(), aside.Rescued(r.dir))
	return &wire.OfferResponse{}, r.noteRescued(blobs, err)
}

// offerSchedule says when the next offers are due.
type offerSchedule struct {
	lastLoss    uint64
	shards      *roaring.Bitmap
	first, next time.Time
}

// keepOffering makes offers until ctx ends. A process with no folder of another's shard calls nobody.
func (f *feed) keepOffering(ctx context.Context) {
	if f.assigned.Until(ctx, func() bool { return f.assignment.Load() != nil }) != nil {
		return
	}
	due := offerSchedule{shards: roaring.New()}
	for failures := 0; ctx.Err() == nil; {
		pause := offerEvery
		if err := f.offerIfDue(ctx, &due); err == nil {
			failures = 0
		} else if ctx.Err() == nil {
			upkeepFailures.WithLabelValues("repair").Inc()
			slog.Warn("can't offer all that was set aside to the replicas of its shards", "error", err)
			failures++
			pause = min(time.Duration(failures)*2*retryPause, offerEvery) // Just after a loss, a replica may be about to open.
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
	if log.LastLoss != due.lastLoss || !shards.Equals(due.shards) {
		*due = offerSchedule{lastLoss: log.LastLoss, shards: shards, first: time.Now()}
	}
	if time.Now().Before(due.next) {
		return nil
	}
	err = f.offerNeeded(ctx, shards)
	due.next = time.Now().Add(min(time.Since(due.first)/2, longestOfferPause))
	return err
}

// formerShards returns the shards of which the process has a folder, though it doesn't hold them. A replica's own stays until dropStray succeeds.
func (f *feed) formerShards() *roaring.Bitmap {
	assignment, shards := f.assignment.Load(), roaring.New()
	for _, folder := range []string{f.Dir, filepath.Join(f.Dir, aside.Folder)} {
		entries, _ := os.ReadDir(folder) // What can't be listed can't be lent either.
		for _, entry := range entries {
			number, ok := shardOfFolder(entry.Name())
			if ok && assignment.Cluster.Live().Has(number) && !slices.Contains(assignment.Shards, number) {
				shards.Add(number)
			}
		}
	}
	return shards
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
