package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/wire"
)

// cutUrgency gives a cut a part of a busy core, which routine merges wait for. Its parent's disk and memory are held until it is done.
const cutUrgency = 0.25

// descent is what a replica knows of the splits that made its shard.
//
// Gateways slice pushes for a shard only once its parent is retired, and a push may have been sliced long before it is read. So
// a replica follows the pushes of all its ancestors too, for good, and takes its own blobs out of their slices. Its first folder is
// cut out of a seed: its parent's files in the same process, or else a checkpoint of its parent. state/split.go has the steps of a split.
type descent struct {
	shard uint32
	// family is any span of the cluster's.
	family sharding.Span
	// lineage lists the shard, its parent, and so on.
	lineage []uint32
	hashes  sharding.Range
}

func descentOf(cluster *wire.Cluster, number uint32) descent {
	live := cluster.Live()
	return descent{shard: number, family: live, lineage: live.Lineage(number), hashes: live.RangeOf(number)}
}

// sliceIn takes the shards that a push has slices for, and returns the one whose slice has the replica's part, if any has.
func (d descent) sliceIn(shards *roaring.Bitmap) (slice uint32, touched bool) {
	for _, number := range d.lineage {
		if shards.Contains(number) {
			return number, true
		}
	}
	return d.shard, false
}

// sliceOf is sliceIn for a push that touches the replica.
func (d descent) sliceOf(push *wire.Push) uint32 {
	if len(d.lineage) <= 1 {
		return d.shard
	}
	shards, _ := wire.DecodeBitmap(push.Shards) // It was decoded when the push was received.
	slice, _ := d.sliceIn(shards)
	return slice
}

// isServedBy reports whether an update still has all the replica's pushes. One that was thinned for an ancestor does.
func (d descent) isServedBy(u *wire.Update) bool {
	return len(u.OnlyFor) == 0 || slices.ContainsFunc(d.lineage, func(number uint32) bool { return slices.Contains(u.OnlyFor, number) })
}

// ownOps returns those of a slice's operations that are the replica's. It may change the list.
func (d descent) ownOps(slice uint32, ops []*wire.Op) []*wire.Op {
	if slice == d.shard {
		return ops
	}
	return slices.DeleteFunc(ops, func(op *wire.Op) bool { return !d.hashes.Holds(blob.ID(op.Blob)) })
}

// restoreFrom replaces the folder from the first of the shard's own checkpoints that is whole, or else from a seed.
// rescue is called with the replacement, just before that takes the folder's place.
func (r *restorer) restoreFrom(own, seeds []*wire.Checkpoint, rescue func(replacement string) error) error {
	err := r.download(own, r.feed.restores, rescue)
	needsSeed := len(own) == 0 || errors.Is(err, checkpoint.ErrDamaged)
	if !needsSeed || len(seeds) == 0 {
		return err
	}
	r.yieldToOtherHalf()
	return r.download(seeds, r.feed.cuts, func(seed string) error {
		if err := r.cut(seed); err != nil {
			return err
		}
		return rescue(seed)
	})
}

// yieldToOtherHalf has the half that this process uploads cut first. Its upload, which takes longest, then goes on during the other cut.
func (h *host) yieldToOtherHalf() {
	if !h.feed.uploads(h.number) {
		wait.Sleep(h.ctx, retryPause)
	}
}

// cutParent reports whether it has replaced a new half's folder with one that is cut out of the parent beside it.
// That needs nothing of the store, which may have no checkpoint of the parent yet, or only one from before an import.
func (r *restorer) cutParent(kept *wire.GetCheckpointsResponse) bool {
	if len(kept.List) > 0 || !isSoundSplit(kept) || len(r.lineage) < 2 {
		return false
	}
	parent, err := r.feed.openReplica(r.lineage[1])
	req := &wire.CopyRequest{History: r.feed.history, Format: release.ShardFormat, Epoch: newestEpoch(kept.Seeds, kept.LogFloor)}
	if err != nil || !parent.isWorthCopying(req) {
		return false
	}
	r.yieldToOtherHalf()
	if r.feed.cuts.Acquire(r.ctx, 1) != nil {
		return false
	}
	defer r.feed.cuts.Release(1)
	size := parent.engine.Stats().IndexBytes / 2
	giveBack, err := r.claimFolder(room.Splits, folderSize{size, size, 0})
	if err != nil {
		return false
	}
	defer giveBack()
	err = checkpoint.ReplaceWith(r.dir, func(seed string) error {
		if err := linkSaved(r.ctx, parent, seed); err != nil {
			return err
		}
		// A parent gets no pushes once it has retired, so it must have been live after its save.
		if kept, err := r.checkpoints(r.ctx); err != nil || !isSoundSplit(kept) {
			return cmp.Or(err, errors.New("the parent has retired, or needs a repair"))
		}
		if err := r.cut(seed); err != nil {
			return err
		}
		return r.rescue(seed)
	})
	if err != nil && r.ctx.Err() == nil {
		slog.Warn("can't cut a half out of the replica beside it", "shard", r.number, "error", err)
	}
	return err == nil
}

// isSoundSplit reports whether a half's parent is live, and no repair is under way.
func isSoundSplit(kept *wire.GetCheckpointsResponse) bool {
	return kept.SplitWaits && !kept.AnyDamaged && kept.Renewal == nil && kept.SeedsRenewal == nil
}

// linkSaved saves a replica, and makes dir a durable folder with links to its files.
func linkSaved(ctx context.Context, r *replica, dir string) error {
	saved, err := r.engine.Folder.Save(ctx)
	if err != nil {
		return err
	}
	defer saved.Release()
	if err := emptyFolder(dir); err != nil {
		return err
	}
	for _, name := range saved.Files {
		if err := os.Link(filepath.Join(r.host.dir, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return durable.Sync(dir)
}

// cut turns a whole copy of a seed into a folder of this shard.
func (h *host) cut(seed string) error {
	slog.Info("cutting a replica out of its parent", "shard", h.number)
	ctx := sched.WithUrgency(h.ctx, func() float64 { return cutUrgency })
	return shard.Cut(ctx, seed, h.feed.table, shard.Half{Shard: h.number, Holds: h.hashes.Holds})
}

// newerThan returns the checkpoints and the seeds that are past an epoch, and aren't known to be bad.
func newerThan(epoch uint64, kept *wire.GetCheckpointsResponse) (own, seeds []*wire.Checkpoint) {
	usable := func(list []*wire.Checkpoint, renewal *wire.Renewal) []*wire.Checkpoint {
		return slices.DeleteFunc(slices.Clone(list), func(c *wire.Checkpoint) bool { return c.Epoch <= epoch || renewal.Spoils(c) })
	}
	return usable(kept.List, kept.Renewal), usable(kept.Seeds, kept.SeedsRenewal)
}

// newestSources names all that a replica would first be restored from. It changes when there is something new to try.
func newestSources(kept *wire.GetCheckpointsResponse) (ids [2]string) {
	for i, list := range [][]*wire.Checkpoint{kept.List, kept.Seeds} {
		if len(list) > 0 {
			ids[i] = list[0].Id
		}
	}
	return ids
}

// relativesFolders returns those in a process's folder that may have content of the shard's ancestors or descendants.
func (d descent) relativesFolders(dir string) (folders []string) {
	for other := range roaring.Values(shardsOnDisk(dir)) {
		older, younger := min(d.shard, other), max(d.shard, other)
		if older != younger && slices.Contains(d.family.Lineage(younger), older) {
			folders = append(folders, withDonors(shardDirIn(dir, other))...)
		}
	}
	return folders
}

// servingReplicas counts those that share the process's cores and cache. In a split, searches ask only a parent or its halves.
func (n *Node) servingReplicas() (count int) {
	assignment := n.assignment.Load()
	if assignment.GetCluster().OpenSplits() == 0 {
		return len(*n.hosted.Load())
	}
	for _, number := range assignment.Shards {
		if assignment.Cluster.Serving().Has(number) {
			count++
		}
	}
	return count
}
