package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

// maxBacklog bounds the steps, and so the slices in flight, of a replica that is catching up.
const maxBacklog = 512

// replica is the life of one open shard. Updates arrive in order, staging runs
// ahead of them, and each is applied once the pushes that it publishes are staged.
type replica struct {
	host *host
	// feed and number are the host's.
	feed     *feed
	number   uint32
	engine   *shard.Shard
	sliceLog *sliceLog

	life      life
	position  position
	hold      contentHold
	obstacles obstacles
	keeper    keeper

	// cold is set while it is being warmed, and neither answers nor reports: see warm.go.
	cold atomic.Bool
	// backedUp fires when a step is queued behind many others.
	backedUp  wait.Signal
	space     space
	unwritten unwrittenWait
	// freeMergers counts the merges that may yet be begun. They and nextIdleLook are taken only by keepMerging.
	freeMergers  atomic.Int32
	nextIdleLook time.Time
	catchUp      fanout.CatchUp
	// lastLoss is an epoch by which the log had given up every push that the replica went on without.
	lastLoss atomic.Uint64

	mu   sync.Mutex
	hash uint64 // of the last update received
	// pending holds the pushes not yet published, and unstaged those not yet staged, as of received.
	pending, unstaged map[uint64]*staging
	steps             []step
	// applying says that a goroutine will take the steps. Most entries bring a replica nothing, and make no step.
	applying bool
}

// position is where a replica is in the log.
type position struct {
	// firstHead is the log's head as the replica was opened. Its folder may have content of any push that was accepted by then.
	firstHead         uint64
	received, applied atomic.Uint64
	// proved is set once the folder's last entry is known to be the log's. Until then the
	// replica neither answers, reports nor checkpoints.
	proved atomic.Bool
	// moved fires when a step is received or applied.
	moved wait.Signal
}

type step struct {
	shard.Step
	needs []*staging
}

func newReplica(h *host, engine *shard.Shard, sliceLog *sliceLog, head uint64) *replica {
	r := &replica{host: h, feed: h.feed, number: h.number, engine: engine, sliceLog: sliceLog}
	r.pending, r.unstaged = map[uint64]*staging{}, map[uint64]*staging{}
	r.life.begin(h)
	engine.Upgrade.SetTwins((&twinList{feed: h.feed, number: h.number}).get)
	r.position.firstHead = head
	r.keeper = keeper{
		host: h, engine: engine, sliceLog: sliceLog, life: &r.life, position: &r.position, hold: &r.hold, obstacles: &r.obstacles,
		renewals: make(chan struct{}, 1), lastUpload: newUploadMark(time.Now(), 0, h.feed.CheckpointEvery),
	}
	at := engine.Position()
	r.hash = at.Hash
	tableEpoch, tableHash := h.feed.table.Position()
	r.position.proved.Store(at.Epoch == 0 || at.Epoch == tableEpoch && at.Hash == tableHash)
	r.position.received.Store(at.Epoch)
	r.position.applied.Store(at.Epoch)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stage(engine.Pending(), at.Epoch)
	return r
}

// run returns why the replica was retired.
func (r *replica) run() error {
	r.holdContent()
	for _, task := range []func(){r.warmUp, r.seekShortcut, r.seekRoom, r.keeper.keep, r.keeper.noteCached, r.keeper.spreadPopular, r.keeper.renewCheckpoints, r.clearObstacles, r.keeper.scrubDisk, r.keeper.scrubCheckpoints} {
		r.life.tasks.Go(task)
	}
	r.freeMergers.Store(spareMergers + int32(max(1, r.feed.Cores)))
	r.life.fail(r.feed.serve(r.life.ctx, r))
	r.mu.Lock() // Waits out a receive or an offer to merge, which may start tasks.
	r.steps = nil
	r.mu.Unlock()
	r.life.tasks.Wait()
	reason := context.Cause(r.life.ctx)
	switch {
	case r.host.ctx.Err() != nil:
		r.keeper.saveOnExit()
	case errors.Is(reason, errOvertaken), errors.Is(reason, errOutrun):
		_ = r.keeper.save(r.host.ctx) // So that what it has staged can be rescued. A disk that is full must not keep it from being restored.
	}
	return reason
}

// receive takes the next update. It ignores one that it already has, and never waits. The caller must then fire Node.progress.
func (r *replica) receive(u update) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if u.Previous() != r.position.received.Load() || r.life.ctx.Err() != nil {
		return
	}
	if u.Parent != r.hash {
		r.life.fail(fmt.Errorf("%w: entry %d has another parent", errForeign, u.Epoch))
		return
	}
	r.position.proved.Store(true)
	if !r.host.isServedBy(u.Update) {
		r.life.fail(fmt.Errorf("%w: entry %d is kept only for other shards", errTooOld, u.Epoch))
		return
	}
	next := step{Step: shard.Step{
		Position: shard.Position{Cluster: r.host.cluster, Shard: r.number, Epoch: u.Epoch, Hash: u.Hash},
		Horizon:  u.SnapshotHorizon, Access: u.Access, Cleared: u.Cleared,
	}}
	if slices.Contains(u.Renew, r.number) {
		if u.Unstored {
			r.keeper.unstored.Store(u.Epoch)
		}
		r.keeper.askToRenew()
	}
	for i, push := range u.Accepted {
		if _, touched := r.host.sliceIn(u.shards[i]); touched {
			next.Accepted = append(next.Accepted, push)
		}
	}
	r.stage(next.Accepted, u.Epoch)
	for _, change := range u.Access {
		if change.Word == 0 {
			r.abandon(change.Repo)
		}
	}
	for _, seq := range u.Published {
		if s := r.pending[seq]; s != nil {
			delete(r.pending, seq)
			next.Published = append(next.Published, seq)
			next.needs = append(next.needs, s)
		}
	}
	passed := r.position.applied.Load() == u.Previous() && r.engine.PassOver(next.Step)
	r.hash = u.Hash
	r.position.received.Store(u.Epoch)
	if passed {
		r.position.applied.Store(u.Epoch)
	} else {
		r.queue(next)
	}
	r.position.moved.Fire()
}

// queue has a step applied after those before it. The caller holds mu.
func (r *replica) queue(next step) {
	r.steps = append(r.steps, next)
	if !r.applying {
		r.applying = true
		r.life.start(r.applySteps)
	}
	if r.position.backlog() >= maxBacklog {
		r.backedUp.Fire()
	}
}

// isReplaying reports whether the replica has yet to apply what it missed before it was opened.
func (p *position) isReplaying() bool { return p.applied.Load() < p.firstHead }

// backlog returns how many steps wait.
func (p *position) backlog() uint64 {
	applied := p.applied.Load() // First, since it follows received.
	return p.received.Load() - applied
}

func (r *replica) awaitRoom(ctx context.Context) error {
	return r.position.moved.Until(ctx, func() bool { return r.position.backlog() < maxBacklog })
}

// isChoked reports whether the replica's disk takes nothing, and as much of the log waits as it may hold.
func (r *replica) isChoked() bool {
	return r.position.backlog() >= maxBacklog && (r.engine.Staging.IsFull() || r.host.shortage.hasLasted(0))
}

// applySteps returns when none is left, or the replica is retired.
func (r *replica) applySteps() {
	for steps := r.takeSteps(); len(steps) > 0; steps = r.takeSteps() {
		for _, s := range steps {
			if !r.apply(s) {
				return
			}
		}
	}
}

func (r *replica) takeSteps() []step {
	r.mu.Lock()
	defer r.mu.Unlock()
	steps := r.steps
	r.steps, r.applying = nil, len(steps) > 0
	return steps
}

// apply is the point at which a published push becomes visible on this replica.
func (r *replica) apply(s step) bool {
	for _, needed := range s.needs {
		select {
		case <-needed.done:
		case <-r.life.ctx.Done():
			return false
		}
	}
	if !r.applyOrAwaitContent(s) {
		return false
	}
	r.offerPreparations()
	r.position.applied.Store(s.Epoch)
	r.position.moved.Fire()
	r.feed.progress.Fire()
	return true
}

// applyOrAwaitContent treats a push that names absent content like one that can't be read:
// the push that brought the content may have been given up.
func (r *replica) applyOrAwaitContent(s step) bool {
	var lacking []*obstacle
	defer func() {
		for _, o := range lacking {
			r.obstacles.forget(o)
		}
	}()
	return r.life.retry(r.life.ctx, "apply", func() error {
		for _, needed := range s.needs {
			if needed.push.ToDamaged {
				r.holdContent()
				r.engine.Staging.LeaveOutLacking(needed.push)
			}
			if needed.lostAt.Load() != 0 {
				r.skip(needed, s.Epoch)
			}
		}
		err := r.engine.Apply(s.Step)
		r.host.noteIfFull(room.Pushes, err)
		gap, ok := errors.AsType[*shard.NoContentError](err)
		if !ok {
			return err
		}
		push := s.needs[slices.Index(s.Published, gap.Seq)]
		if !slices.ContainsFunc(lacking, func(o *obstacle) bool { return o.pushes[0] == push }) {
			o := &obstacle{pushes: []*staging{push}, noContent: err}
			lacking = append(lacking, o)
			r.obstacles.meet(o)
		}
		return fmt.Errorf("push %d names content that the replica lacks", gap.Seq)
	})
}

// skip makes a push that was given up ready to publish at an epoch, with whatever content the replica has for it.
func (r *replica) skip(s *staging, epoch uint64) {
	// A search from after the publication may be from before the loss, and not withhold the repository.
	if lostAt := s.lostAt.Load(); epoch < lostAt {
		r.lastLoss.Store(max(r.lastLoss.Load(), lostAt))
	}
	r.holdContent()
	r.engine.Staging.LeaveOutLacking(s.push)
}

// settled reports whether it has staged and applied all that it has received.
func (r *replica) settled() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.unstaged) == 0 && r.position.applied.Load() == r.position.received.Load()
}

// reports is false while the leader is to take the replica for one that is being built.
func (r *replica) reports() bool { return r.position.proved.Load() && !r.cold.Load() }

func (r *replica) report() *wire.ReplicaReport {
	stats, books := r.engine.Stats(), r.books()
	r.mu.Lock()
	defer r.mu.Unlock()
	applied := r.position.applied.Load() // First, so that the preparations that it calls for are known.
	unprepared := r.engine.Unprepared()
	pushes, underWayFrom := r.pushStates(unprepared.Pushes)
	return &wire.ReplicaReport{
		Shard: r.number, Received: r.position.received.Load(), Pushes: pushes, UnderWayFrom: underWayFrom, Applied: applied,
		FailsSplitCheckpoint: r.keeper.failsSplitCheckpoint.Load(),
		Blobs:                stats.Blobs, ContentBytes: stats.ContentBytes, IndexBytes: stats.IndexBytes, Merging: stats.Merging, Unreadable: r.obstacles.unreadable(),
		OutdatedBytes:  stats.OutdatedBytes,
		Unprepared:     unprepared.Refiling,
		UnwrittenBytes: uint64(books.Unwritten), MergeBytes: uint64(books.Merge), PassingBytes: uint64(books.Passing), RefilingBytes: uint64(books.Refiling),
		BytesPerRow: uint32(stats.RunBytes / uint64(max(1, stats.Events))), Holdings: r.space.holdings.Load(),
	}
}
