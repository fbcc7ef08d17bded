package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// smallPush is above the 99th percentile of pushes.
	smallPush = 2 << 20
	// Small pushes of over usualPush have a lane of their own, so that a person's push doesn't wait behind an import's backlog.
	usualPush = 128 << 10
	// largeWorkers is how many slices of one large push wait in the lane, so that several take turns.
	largeWorkers = 3
	// largeBytes bounds the large pushes' slices that a process stages at once. It holds one of the largest
	// files, and indexing takes several times as much.
	largeBytes = 144 << 20
	// firstFetch is how long a feeder gets for a small slice before another is tried. It doubles each time.
	firstFetch = 2 * time.Second
	// A push's share of the cores rises from calmAge on, which a flood's bounded backlog stays under, until urgentAge.
	calmAge, urgentAge = 4 * time.Second, 12 * time.Second
	// deliveredBytes holds a few of the largest ticks.
	deliveredBytes = 16 << 20
)

// errAskTwins ends an attempt that has found no room, so that the next asks the twins outside the lane.
var errAskTwins = errors.New("the disk has no room for a slice")

// staging is one push on its way into one replica.
type staging struct {
	push *wire.Push
	// slice is the shard under which its bundles have the replica's part.
	slice uint32
	// acceptedBy is an epoch by which the log had accepted it.
	acceptedBy uint64
	// mayBeOnDisk says that the folder may have staged it before the replica was opened.
	mayBeOnDisk bool
	// ctx ends when it is staged, or abandoned because its repository was deleted.
	ctx       context.Context
	cancel    context.CancelFunc
	abandoned atomic.Bool
	// failing says that the last attempt at one of its bundles failed.
	failing atomic.Bool
	// lostAt is an epoch by which the log had given it up, or zero.
	lostAt atomic.Uint64
	// lacks says that it was staged without some content that it names.
	lacks atomic.Bool
	// left counts the bundles to go. done is closed after the last.
	left atomic.Int32
	done chan struct{}
}

// share is one push's part of one bundle.
type share struct {
	*staging
	ref *wire.BundleRef
}

func (s share) key() wire.SliceKey { return wire.SliceKey{Object: s.ref.Object, Shard: s.slice} }

// weight is what a share takes of the lane for large pushes: its bytes, or if they are few, a core's part of the lane.
func (s share) weight(cores float64) int64 {
	bytes := cmp.Or(s.ref.LargestSlice, s.push.Bytes/uint64(len(s.push.Bundles)))
	return int64(min(largeBytes, max(bytes, largeBytes/uint64(max(4, cores)))))
}

// stage starts staging pushes. Small ones that share a bundle and a lane share its fetch. The caller holds mu.
func (r *replica) stage(pushes []*wire.Push, acceptedBy uint64) {
	if len(pushes) == 0 {
		return
	}
	received := time.Now()
	aging := sched.WithUrgency(r.life.ctx, func() float64 { return float64(time.Since(received)-calmAge) / float64(urgentAge-calmAge) })
	type bundleInLane struct {
		object string
		lane   *semaphore.Weighted
	}
	small := map[bundleInLane][]share{}
	for _, push := range pushes {
		s := &staging{push: push, slice: r.host.sliceOf(push), acceptedBy: acceptedBy, mayBeOnDisk: r.position.received.Load() <= r.position.firstHead, done: make(chan struct{})}
		s.ctx, s.cancel = context.WithCancel(aging)
		s.left.Store(int32(len(push.Bundles)))
		r.pending[push.Seq], r.unstaged[push.Seq] = s, s
		if len(push.Bundles) == 1 && push.Bytes < smallPush {
			key := bundleInLane{push.Bundles[0].Object, r.feed.smallLane}
			if push.Bytes > usualPush {
				key.lane = r.feed.bulkLane
			}
			small[key] = append(small[key], share{s, push.Bundles[0]})
			continue
		}
		var next atomic.Int32
		for range min(largeWorkers, len(push.Bundles)) {
			r.life.tasks.Go(func() {
				for i := int(next.Add(1)); i <= len(push.Bundles); i = int(next.Add(1)) {
					r.stageLarge(share{s, push.Bundles[i-1]})
				}
			})
		}
	}
	for key, shares := range small {
		r.life.start(func() { r.stageBundle(r.life.ctx, key.lane, 1, firstFetch, shares...) })
	}
}

func (r *replica) stageLarge(part share) {
	r.stageBundle(part.ctx, r.feed.largeLane, part.weight(r.feed.Cores), 4*firstFetch, part)
}

// abandon stops staging the pushes of a deleted repository. The caller holds mu.
func (r *replica) abandon(repo uint32) {
	for seq, s := range r.pending {
		if s.push.Repo == repo {
			s.abandoned.Store(true)
			s.cancel()
			delete(r.pending, seq)
			delete(r.unstaged, seq)
		}
	}
}

// stageBundle stages this shard's slice of a bundle. One that can't be had is retried,
// and never taken as empty unless the log gives up its pushes.
func (r *replica) stageBundle(ctx context.Context, lane *semaphore.Weighted, weight int64, timeout time.Duration, shares ...share) {
	unread := &obstacle{}
	for _, s := range shares {
		unread.pushes = append(unread.pushes, s.staging)
	}
	defer r.obstacles.forget(unread)
	failures := 0
	// refused is the slice's price once the disk has had no room for it. It isn't fetched again until there is.
	var refused *room.Need
	attempt := func() error {
		if len(unread.unsettled()) == 0 {
			return nil
		}
		if refused != nil {
			release, err := r.host.claim(ctx, *refused)
			if err != nil {
				return err
			}
			defer release()
		}
		if err := r.unwritten.enter(ctx, lane, weight, r.engine.Staging.IsFull); err != nil {
			return err
		}
		defer lane.Release(weight)
		slice, err := r.fetch(ctx, shares[0], failures, timeout)
		r.obstacles.noteRead(unread, shares[0].ref.Object, err)
		if err != nil {
			failures++
			timeout = min(2*timeout, bundle.ReadTime(shares[0].ref))
			return err
		}
		if refused == nil {
			need := room.Need{Work: room.Pushes, Lasting: priceOf(slice)}
			if r.feed.cutsIntoReserve(need.Lasting) {
				refused = &need
				return errAskTwins
			}
			release, err := r.feed.account.Claim(need)
			if err != nil {
				return err
			}
			defer release()
		}
		return r.stageSlice(slice, shares, lane != r.feed.largeLane)
	}
	staged := r.life.retry(ctx, "stage", func() error {
		err := attempt()
		if errors.Is(err, errAskTwins) {
			err = attempt()
		}
		r.host.noteIfFull(room.Pushes, err)
		for _, s := range shares {
			s.failing.Store(err != nil)
		}
		return err
	})
	for _, s := range shares {
		isLast := staged && s.left.Add(-1) == 0
		if isLast && r.engine.Staging.LacksContent(s.push.Seq) {
			// Borrowing may take long, and the other pushes of the bundle don't wait for it.
			r.life.tasks.Go(func() { r.endShare(s.staging, r.borrow(s.staging)) })
			continue
		}
		r.endShare(s.staging, isLast)
	}
}

func (r *replica) endShare(s *staging, pushIsStaged bool) {
	if pushIsStaged {
		// From here on the push may be searched. A disk that takes no writes doesn't hold it up, as it has the store's copy.
		r.life.attempt("save", r.sliceLog.sync)
		r.engine.Staging.FinishStaging(s.push)
		r.offerPreparations()
		r.finish(s)
	}
	if s.abandoned.Load() {
		r.engine.Staging.Discard(s.push.Seq)
	}
}

func (r *replica) stageSlice(slice *wire.Slice, shares []share, inSmallLane bool) error {
	ops := map[uint32][]*wire.Op{}
	for _, op := range r.host.ownOps(shares[0].slice, slice.Ops) {
		ops[op.Tag] = append(ops[op.Tag], op)
	}
	for _, s := range shares {
		if inSmallLane && r.engine.Staging.NamedBytes(ops[s.ref.Tag]) >= smallPush {
			// It only looked small. Reading what it names mustn't hold up those that are.
			s.left.Add(1)
			r.life.tasks.Go(func() { r.stageLarge(s) })
			continue
		}
		if err := r.engine.Staging.Stage(s.ctx, s.push, ops[s.ref.Tag], slice.Blobs); err != nil && !s.abandoned.Load() {
			return err
		}
	}
	return nil
}

// pushStates returns ReplicaReport.pushes and under_way_from. The caller holds mu.
func (r *replica) pushStates(unprepared []uint64) (exceptions map[uint64]wire.PushState, underWayFrom uint64) {
	if len(r.pending)+len(r.unstaged) == 0 {
		return nil, 0
	}
	all := make([]pushState, 0, len(r.pending))
	for seq, s := range r.unstaged {
		state := wire.PushState_UNDER_WAY
		if s.failing.Load() {
			state = wire.PushState_FAILING
		}
		all = append(all, pushState{seq, state})
	}
	for seq, s := range r.pending {
		switch {
		case r.unstaged[seq] != nil:
		case s.lacks.Load():
			all = append(all, pushState{seq, wire.PushState_LACKS_CONTENT})
		case slices.Contains(unprepared, seq):
			all = append(all, pushState{seq, wire.PushState_UNDER_WAY})
		default:
			all = append(all, pushState{seq, wire.PushState_STAGED})
		}
	}
	return asWatermark(all)
}

func (r *replica) finish(s *staging) {
	r.mu.Lock()
	delete(r.unstaged, s.push.Seq)
	r.mu.Unlock()
	close(s.done)
	s.cancel()
	r.feed.progress.Fire()
}

// keepSlices holds what a tick brought. One that is pushed out before it is staged is asked for again.
func (n *Node) keepSlices(stored []*wire.StoredSlice) {
	for _, slice := range stored {
		n.delivered.Add(wire.SliceKey{Object: slice.Object, Shard: slice.Shard}, slice.Data, len(slice.Data))
	}
}

// fetch returns this shard's slice of a bundle, and adds it to the slice log.
func (r *replica) fetch(ctx context.Context, part share, attempt int, timeout time.Duration) (*wire.Slice, error) {
	data, err := r.fetchStored(ctx, part, attempt, timeout)
	isOnlyBundle := len(part.push.Bundles) == 1
	switch {
	case err != nil:
		return nil, fmt.Errorf("bundle %s: %w", part.ref.Object, err)
	case len(data) == 0 && isOnlyBundle:
		return nil, fmt.Errorf("bundle %s lacks a slice that its push names: %w", part.ref.Object, errUnreadable)
	case len(data) == 0:
		r.logSlice(part, nil)
		return &wire.Slice{}, nil
	}
	slice, err := bundle.DecodeSlice(part.ref, data)
	if err == nil {
		r.logSlice(part, data)
	}
	r.feed.delivered.Take(part.key()) // Only now, so that another push of the bundle finds it in one or the other.
	return slice, err
}

func (r *replica) logSlice(part share, data []byte) {
	r.life.attempt("save", func() error {
		if free, isKnown := r.feed.account.Unclaimed(); isKnown && !r.sliceLog.hasRoom(len(data), uint64(max(0, free))) {
			return errShortOfRoom
		}
		return r.sliceLog.add(part.key(), data, part.acceptedBy)
	})
}

// isCatchingUpOn reports whether the cluster has gone on without this replica's copy of a push, so that nobody waits for it.
func (r *replica) isCatchingUpOn(s *staging) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	isPublished := r.pending[s.push.Seq] == nil
	return isPublished || r.position.isReplaying()
}

// fetchStored returns that slice as it is stored. Unless the process has it, each attempt asks the next feeder.
func (r *replica) fetchStored(ctx context.Context, part share, attempt int, timeout time.Duration) ([]byte, error) {
	if data, ok := r.sliceLog.read(part.key(), frame.Salt(part.ref.Salt)); ok {
		return data, nil
	}
	if data, ok := r.feed.delivered.Get(part.key()); ok {
		return data, nil
	}
	slicesFetched.Inc()
	req := &wire.SliceRequest{Bundle: part.ref, Shard: part.slice, Replays: r.isCatchingUpOn(part.staging)}
	resp, left, err := r.feed.feeders.readSlice(ctx, req, attempt, timeout)
	ctx, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	if resp.GetDamaged() || err != nil && attempt >= feederAttempts && ctx.Err() == nil {
		return r.readOwnStore(ctx, part.ref, part.slice)
	}
	return resp.GetData(), err
}
