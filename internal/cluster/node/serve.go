package node

import (
	"context"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

// ready returns those of these shards' replicas that have applied the entry with this epoch and hash.
func (n *Node) ready(ctx context.Context, shards []uint32, history, epoch, hash uint64) []*replica {
	replicas, _ := n.readyAt(ctx, shards, &wire.View{History: history, AccessEpoch: epoch, AccessHash: hash}) // Only a twinless view fails.
	return replicas
}

// readyAt is ready for a view's access epoch. It may fail with fanout.ErrBehind.
func (n *Node) readyAt(ctx context.Context, shards []uint32, view *wire.View) ([]*replica, error) {
	history, epoch, hash := view.History, view.AccessEpoch, view.AccessHash
	hosted, replicas := *n.hosted.Load(), make([]*replica, 0, len(shards))
	for _, number := range shards {
		if h := hosted[number]; h != nil && h.feed.history == history {
			if r := h.provedReplica(); r != nil {
				prefetch.Value(r.engine)
				replicas = append(replicas, r)
			}
		}
	}
	demand := fanout.Demand{Epoch: epoch, Asked: time.Now(), IsTwinless: view.Twinless}
	ready := replicas[:0]
	for _, r := range replicas {
		if !r.isOpenTo(ctx) {
			continue
		}
		reached, err := r.reach(ctx, demand)
		if err != nil {
			return nil, err
		}
		if reached {
			ready = append(ready, r)
		}
	}
	// They have one table, which is never behind any of them.
	if len(ready) > 0 && !ready[0].feed.table.Has(epoch, hash) {
		return nil, nil
	}
	return ready, nil
}

// reach waits for the replica to apply an epoch. Nobody waits while it replays what it missed before it was opened.
func (r *replica) reach(ctx context.Context, demand fanout.Demand) (bool, error) {
	if r.position.applied.Load() < demand.Epoch {
		if r.position.isReplaying() {
			return false, nil
		}
		demand.StopAt = stopTime(ctx, 0)
	}
	reached, err := r.catchUp.Await(ctx, demand, &r.position.applied, &r.position.moved)
	return reached && r.life.ctx.Err() == nil, err
}

// cachedListBytes holds the reader lists of 80 callers who read 100,000 repositories each, or of thousands of usual ones.
const cachedListBytes = 16 << 20

// readerCache holds the long sets of views by their hash.
type readerCache = lru.Cache[string, *roaring.Bitmap]

func newReaderCache() *readerCache { return lru.New[string, *roaring.Bitmap](cachedListBytes) }

func (n *Node) reader(c *wire.Caller) (access.Reader, error) {
	lists, err := n.decodeSet(c.GetLists(), c.GetListsHash())
	return access.Reader{Admin: c.GetAdmin(), Lists: lists}, err
}

// decodeSet returns nil for an empty set. A long one has a hash, and may come as that alone.
func (n *Node) decodeSet(raw, hash []byte) (*roaring.Bitmap, error) {
	if len(hash) > 0 {
		if set, ok := n.readers.Get(string(hash)); ok {
			return set, nil
		}
		if len(raw) == 0 {
			return nil, fanout.ErrUnknownLists
		}
	}
	if len(raw) == 0 {
		return nil, nil
	}
	set, err := wire.DecodeBitmap(raw)
	if err == nil && len(hash) > 0 {
		n.readers.Add(string(hash), set, len(raw))
	}
	return set, err
}

// Lookup implements wire.ShardsServer.
func (n *Node) Lookup(ctx context.Context, req *wire.LookupRequest) (*wire.LookupResponse, error) {
	resp, wants := &wire.LookupResponse{}, map[uint32][]*wire.Want{}
	for _, want := range req.Wants {
		wants[want.Shard] = append(wants[want.Shard], want)
	}
	var texts *scan.TextReader
	if req.Text {
		turn := sched.Process.Begin(ctx, jobFor(&wire.View{User: req.User, Background: req.Background}))
		defer turn.End()
		texts = &scan.TextReader{Yield: turn.Yield}
		resp.Work = &texts.Work
	}
	for _, r := range n.ready(ctx, wire.ShardsOf(req.Wants), req.History, req.Epoch, req.Hash) {
		found, err := r.engine.Lookup(ctx, fanout.NarrowLookup(req, wants[r.number]), texts)
		r.life.retire(err)
		if forPush := !req.Text && !req.Anywhere; forPush && r.keeper.unstored.Load() != 0 {
			for _, blob := range found {
				blob.Unstored = true
			}
		}
		if err == nil {
			resp.Answered, resp.Found = append(resp.Answered, r.number), append(resp.Found, found...)
		}
		if req.Anywhere {
			resp.Found = append(resp.Found, r.host.findSetAside(ctx, wants[r.number])...)
		}
	}
	return resp, nil
}

// Digest implements wire.ShardsServer.
func (n *Node) Digest(ctx context.Context, req *wire.DigestRequest) (*wire.DigestResponse, error) {
	resp := &wire.DigestResponse{}
	for _, r := range n.ready(ctx, req.Shards, req.History, req.Epoch, req.Hash) {
		digests, err := r.engine.Digest(req)
		r.life.retire(err)
		if err == nil {
			resp.Answered, resp.Digests = append(resp.Answered, r.number), append(resp.Digests, digests...)
		}
	}
	return resp, nil
}
