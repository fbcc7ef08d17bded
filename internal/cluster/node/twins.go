package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// A refill goes ahead if each of its blobs is on some replica's disk. No replica may have them all, so they lend to each other.

// lendTimeout lets a twin open the segments of a whole shard that it has set aside.
const lendTimeout = time.Minute

// Lend implements wire.ReplicasServer. A blob's id stands for its bytes in any history and at any epoch, so it asks for neither.
func (n *Node) Lend(ctx context.Context, req *wire.LendRequest) (*wire.LendResponse, error) {
	if (*n.hosted.Load())[req.Shard] == nil {
		relatives := descentOf(n.assignment.Load().GetCluster(), req.Shard).relativesFolders(n.Dir)
		return shard.LendFromDonors(ctx, append(withDonors(n.shardDir(req.Shard)), relatives...), blobIDs(req.Blobs))
	}
	r, err := n.openReplica(req.Shard)
	if err != nil {
		return nil, err
	}
	return r.engine.Repair.Lend(ctx, r.host.donors(), blobIDs(req.Blobs))
}

func (n *Node) openReplica(number uint32) (*replica, error) {
	if h := (*n.hosted.Load())[number]; h != nil {
		if r := h.open.Load(); r != nil {
			return r, nil
		}
	}
	return nil, rpc.Unavailable("shard %d isn't open here", number)
}

// borrowFromTwins also asks the replicas of a parent or of halves. It passes over a twin that doesn't answer. If the refill is given up for that, a gateway makes another.
func (r *replica) borrowFromTwins(s *staging) error {
	layout, err := r.feed.Catalog.GetMap(s.ctx, &wire.GetMapRequest{})
	if err != nil {
		return err
	}
	if err := r.feed.largeLane.Acquire(s.ctx, shard.LentBytes); err != nil {
		return err
	}
	defer r.feed.largeLane.Release(shard.LentBytes)
	for relative := range layout.Cluster.Live().Relatives(r.number) {
		for _, twin := range layout.UpWith(relative) {
			isItself := twin.Name == r.feed.Self.Name && relative == r.number
			if isItself || !r.engine.Staging.LacksContent(s.push.Seq) {
				continue
			}
			if err := r.engine.Repair.BorrowFrom(s.ctx, s.push.Seq, r.lenderAt(twin, relative)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replica) lenderAt(process *wire.Node, number uint32) shard.Lender {
	client := wire.NewReplicasClient(r.feed.Pool.Conn(process.GetAddress()))
	return func(ctx context.Context, ids [][]byte) *wire.LendResponse {
		ctx, cancel := context.WithTimeout(ctx, lendTimeout)
		defer cancel()
		resp, err := client.Lend(ctx, &wire.LendRequest{Shard: number, Blobs: ids})
		if err != nil {
			slog.Warn("passing over a process that might have had lost content", "shard", r.number, "lender", process.GetName(), "reason", err)
			return nil
		}
		return resp
	}
}
