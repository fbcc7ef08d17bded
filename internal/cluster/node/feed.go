package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/feeder"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// nearEnough is how far back the shared stream will go for a replica that joins it.
const nearEnough = 64

// feed is the one stream of the log that keeps the access table and all current
// replicas up to date. A replica that is far behind first reads a stream of its
// own, so that it holds up no other.
type feed struct {
	*Node
	// history is the one that the table was proved to be of. The feed ends with it.
	history uint64
	// provedAt names the entry that was the log's head then.
	provedAt *wire.Update
	table    *access.Table
	cache    *access.Cache
	// advanced fires when the table has.
	advanced     wait.Signal
	stalledTwins stalledTwins

	mu      sync.Mutex
	members map[*replica]bool
	restart context.CancelFunc
}

func newFeed(n *Node, cache *access.Cache, history uint64) *feed {
	return &feed{Node: n, history: history, table: cache.Table(), cache: cache, members: map[*replica]bool{}, restart: func() {}}
}

// update is a wire.Update with the shards of each accepted push decoded.
type update struct {
	*wire.Update
	shards []*roaring.Bitmap
}

// run follows the log until ctx ends, or the log no longer reaches back to the table.
func (f *feed) run(ctx context.Context) error {
	for ctx.Err() == nil {
		stream, restart := context.WithCancel(ctx)
		f.mu.Lock()
		members := slices.Collect(maps.Keys(f.members))
		f.restart = restart
		f.mu.Unlock()
		req := &wire.FollowRequest{After: f.table.Epoch()}
		for _, r := range members {
			req.After = min(req.After, r.position.received.Load())
			req.Shards = append(req.Shards, r.host.lineage...)
		}
		err := f.follow(stream, f.history, req, func(u update) error {
			if err := extendTable(f.cache, u.Update); err != nil {
				return err
			}
			for _, r := range members {
				r.receive(u)
			}
			f.advanced.Fire()
			f.progress.Fire()
			return nil
		})
		restart()
		if isExpired(err) || errors.Is(err, errUnfitTable) || errors.Is(err, release.ErrOutdated) {
			return err
		}
	}
	return ctx.Err()
}

// follow reads one history's log through one feeder after another, until ctx ends, each fails or the log has moved on too far.
func (n *Node) follow(ctx context.Context, history uint64, req *wire.FollowRequest, each func(update) error) error {
	for {
		var stop, err error
		n.feeders.stream(ctx, func(ctx context.Context, client wire.FeederClient) error {
			err = rpc.Listen(ctx, feeder.Silence, func(ctx context.Context) (grpc.ServerStreamingClient[wire.Tick], error) {
				return client.Follow(ctx, &wire.FollowRequest{After: req.After, Shards: req.Shards})
			}, func(tick *wire.Tick) error {
				ticksReceived.Inc()
				n.keepSlices(tick.Slices)
				for _, u := range tick.Updates {
					shards, err := u.AcceptedShards()
					if err != nil || u.Previous() != req.After || u.History != history {
						return errors.Join(errors.New("the feeder's updates are out of order, or of another history"), err)
					}
					stop = release.CheckCluster(u.Format)
					if stop != nil {
						return stop
					}
					stop = each(update{u, shards})
					if stop != nil {
						return stop
					}
					req.After = u.Epoch
				}
				return nil
			})
			feederAtFault := stop == nil && !isExpired(err)
			if feederAtFault {
				return err
			}
			return nil
		})
		if stop != nil || isExpired(err) || ctx.Err() != nil {
			return err
		}
	}
}

var errHashFound = errors.New("the next entry has come")

// hashOf returns the hash of an entry that is not the log's newest.
func (f *feed) hashOf(ctx context.Context, epoch uint64) (hash uint64, err error) {
	err = f.follow(ctx, f.history, &wire.FollowRequest{After: epoch}, func(next update) error {
		hash = next.Parent
		return errHashFound
	})
	if errors.Is(err, errHashFound) {
		return hash, nil
	}
	return 0, errors.Join(err, ctx.Err())
}

func isExpired(err error) bool { return api.HasCode(err, api.CodeSnapshotExpired) }

var errNear = errors.New("the replica is near the shared stream")

// serve feeds a replica until ctx ends. The shared stream waits for none, so one that is choked leaves it until it has room.
func (f *feed) serve(ctx context.Context, r *replica) error {
	for {
		if err := f.catchUp(ctx, r); err != nil {
			return err
		}
		f.change(func() { f.members[r] = true })
		err := r.backedUp.Until(ctx, r.isChoked)
		f.change(func() { delete(f.members, r) })
		if err != nil {
			return err
		}
		if err := r.awaitRoom(ctx); err != nil {
			return err
		}
	}
}

// catchUp feeds a replica from a stream of its own, until it is near the shared one.
func (f *feed) catchUp(ctx context.Context, r *replica) error {
	// It stays behind the table, which must have applied whatever a replica does.
	near := func() bool { return r.position.received.Load()+nearEnough >= f.table.Epoch() }
	if !near() {
		err := f.follow(ctx, f.history, &wire.FollowRequest{After: r.position.received.Load(), Shards: r.host.lineage}, func(u update) error {
			if contradicts(u.Update, f.table) {
				return errUnfitTable
			}
			r.receive(u)
			f.progress.Fire()
			if near() {
				return errNear
			}
			return r.awaitRoom(ctx)
		})
		if !errors.Is(err, errNear) {
			return err
		}
	}
	return nil
}

func (f *feed) change(members func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	members()
	f.restart()
}
