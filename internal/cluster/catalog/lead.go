package catalog

import (
	"context"
	crand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

const (
	heartbeat = leader.Heartbeat
	// electionAfter is how long the log must be still before another replica
	// appends. It outlasts an election in etcd. Searches need no leader.
	electionAfter = 1500 * time.Millisecond
	// unfitElectionAfter is the same for a replica that fails checkFitToLead. It does stand, since revocations need a leader and no store.
	unfitElectionAfter = 2 * electionAfter
	// From askLeaderAfter on, a follower asks a leader whose log is still whether it can read the log. If so, the stall is
	// likely etcd's, and the wait for an election begins anew, until the log has been still for longestExcuse.
	askLeaderAfter, longestExcuse = electionAfter / 2, 5 * time.Second
	// takeoverDelay is the same for a replica that has the leader's address. A forerunner that still ran would have written by then.
	takeoverDelay = 2 * heartbeat
	// tick is how often the leader looks for decisions that only time has made due.
	tick = 50 * time.Millisecond
	// leastPace is that of a small cluster.
	leastPace = 20 * time.Millisecond
	// burst lets a lone push through its three entries without pacing.
	burst = 6

	// A decision reads every report and pending push. One that leads to no entry is followed by
	// a rest of restPerDecision times as long, up to a tick, so that a backlog can't take the leader's CPU.
	restPerDecision = 9

	appendTimeout = 3 * time.Second
	nameSeparator = wire.LeaderSeparator
)

// pace is the least average time between entries. A search that begins while one is being applied
// waits for it. Shard processes get the log only once a tick, so more than two entries for each gain little.
func pace(nodes int) time.Duration { return max(leastPace, topology.Tick(nodes)/2) }

// lead writes the log while this replica leads, and stands for election while it doesn't.
func (r *replica) lead() {
	defer r.queue.close()
	defer r.appender.finishApplying()
	limiter := rate.NewLimiter(rate.Every(pace(0)), burst)
	for r.ctx.Err() == nil {
		if !r.leads() {
			r.queue.abandon()
			r.campaign()
			wait.Sleep(r.ctx, tick+rand.N(tick))
			continue
		}
		select {
		case <-r.queue.wake:
		case <-time.After(tick):
		}
		nodes, wrote := r.write()
		switch wrote {
		case fullEntry: // The rest follows at once, in entries that are as short.
		case partEntry:
			limiter.SetLimit(rate.Every(pace(nodes)))
			_ = limiter.Wait(r.ctx) // It fails only when the loop ends.
		case noEntry:
			wait.Sleep(r.ctx, min(max(pace(nodes)/20, restPerDecision*r.lastDecision), tick))
		}
	}
}

// campaign appends an entry, and so takes over, if the log is new or its leader seems gone, or gateways or the store can be reached by this replica and not by the leader.
func (r *replica) campaign() {
	r.mu.Lock()
	meta, lastEntry := r.last, r.lastEntry
	r.mu.Unlock()
	still := r.unexcusedStillness(lastEntry)
	due := electionAfter
	if strings.HasPrefix(meta.Leader, r.Address+nameSeparator) {
		due = takeoverDelay // It has this address, so it is almost surely dead.
	}
	if meta.Resigned {
		due = 0
	}
	now, reason := time.Now(), "the log is still"
	switch {
	case meta.Epoch == 0:
		if !r.founding {
			return
		}
		reason = "the log is new"
	case r.sought.outdoes(now, meta):
		reason = "gateways don't reach the leader"
	case meta.Unhealthy && r.leaderHealth.canRelieve(now):
		reason = "the leader can't write to the object store"
	case still < due, r.yields(still):
		return
	}
	batch, after := &wire.Batch{Closed: meta.Closed}, fold.PositionOf(meta)
	if after.Epoch == 0 {
		batch.Cluster = &wire.Cluster{Id: strings.ToLower(crand.Text()[:10]), Shards: r.Shards, Replicas: r.Replicas}
	}
	r.append(after, batch, nil)
	r.appender.finishApplying()
	if r.leads() {
		slog.Info("this catalog has taken the lead", "reason", reason, "last_entry_age", time.Since(lastEntry).Round(time.Millisecond))
	}
}

// unexcusedStillness returns for how long the leader has shown no sign of life. It returns by the time that an election is due.
func (r *replica) unexcusedStillness(lastEntry time.Time) time.Duration {
	silence := min(time.Since(lastEntry), time.Since(r.leaderExcused))
	if silence < askLeaderAfter || silence >= electionAfter || time.Since(lastEntry) >= longestExcuse {
		return silence
	}
	ctx, cancel := context.WithTimeout(r.ctx, electionAfter-silence)
	defer cancel()
	if begun, err := callLeader(ctx, r, wire.CatalogClient.Begin, &wire.BeginRequest{}); err == nil && begun.FromLeader {
		r.leaderExcused = time.Now()
	}
	return min(time.Since(lastEntry), time.Since(r.leaderExcused))
}

// yields reports whether this replica leaves an election to the others for now. The log has been still for so long.
func (r *replica) yields(still time.Duration) bool {
	// Nobody could stand while etcd took no write, so the others' head start begins when it answers again.
	asked := time.Now()
	if r.follower.CatchUp(r.ctx) != nil || time.Since(asked) >= electionAfter {
		r.logStalled = time.Now()
	}
	still = min(still, electionAfter+min(time.Since(r.logStalled), electionAfter))
	if still >= unfitElectionAfter {
		return false
	}
	ctx, cancel := context.WithTimeout(r.ctx, unfitElectionAfter-still)
	defer cancel()
	return r.guard.CheckFitToLead(ctx) != nil
}

// written says what write did.
type written int

const (
	noEntry written = iota
	partEntry
	// fullEntry had as many commands or pushes to publish as it may.
	fullEntry
)

// write appends an entry if there is a reason to.
func (r *replica) write() (nodes int, wrote written) {
	var limit int
	var batch *wire.Batch
	var after log.Position
	var anchor []byte
	r.mu.Lock()
	err := r.follower.Read(func(v *state.View) error {
		now := time.Now()
		after, nodes = fold.PositionOf(v.Meta()), len(v.Placement.Map().Nodes)
		if v.Meta().Leader != r.name {
			return nil
		}
		limit = commandLimit(r.lastDecision+r.appender.lastAppend, pace(nodes))
		decided, urgent := r.leader.Decide(now, v)
		r.lastDecision = time.Since(now)
		closed := r.guard.AwaitsArchive()
		if !urgent && (closed || r.queue.empty()) && now.Sub(r.lastEntry) < heartbeat-tick {
			return nil
		}
		batch = decided
		overlaps := r.appender.overlap != nil && r.appender.overlap.Epoch > after.Epoch
		if overlaps {
			after, batch.Publish = r.appender.overlap.Position, r.appender.overlap.unpublished(batch.Publish)
		}
		batch.Publish = batch.Publish[:min(len(batch.Publish), publishedPerCommand*limit)]
		r.leader.MoveHorizons(now, batch)
		// Objects are released at this horizon, and a recovery may go back to where the archive ends.
		batch.SnapshotHorizon = min(batch.SnapshotHorizon, r.archiver.Secured())
		batch.Closed = closed
		r.guard.AddNews(batch, v.Meta())
		batch.Unhealthy = r.leaderHealth.isUnhealthy(now, r.CheckpointEvery)
		if !closed {
			batch.Commands = r.queue.take(limit, v.MembersMoved, !overlaps)
		}
		r.addRefilingRoom(batch, v.Meta())
		var err error
		anchor, err = anchorAfter(v, batch.Commands)
		return err
	})
	r.mu.Unlock()
	if err != nil || batch == nil {
		return nodes, noEntry
	}
	r.append(after, batch, anchor)
	full := len(batch.Commands) == limit || len(batch.Publish) == publishedPerCommand*limit
	if !full || !mayOverlap(batch) || r.queue.empty() {
		r.appender.finishApplying()
	}
	if full {
		return nodes, fullEntry
	}
	return nodes, partEntry
}

func commitsOwnCheckpoint(cmd *wire.Command) bool {
	return cmd.GetCommitCheckpoint() != nil && cmd.GetCommitCheckpoint().Shard == nil
}

// anchorAfter returns the new anchor if these commands commit a checkpoint of the
// catalog. It goes in the same transaction, or it might name objects that are later released.
func anchorAfter(v *state.View, commands []*wire.Command) ([]byte, error) {
	for _, cmd := range commands {
		if commitsOwnCheckpoint(cmd) {
			if kept, refusal := v.Checkpoints.After(cmd.GetCommitCheckpoint()); refusal == nil {
				return state.EncodeAnchor(v.Meta().Cluster, kept.List...)
			}
		}
	}
	return nil, nil
}

// append begins to apply the entry, or sends the callers of a batch that fails off to retry.
func (r *replica) append(after log.Position, batch *wire.Batch, anchor []byte) {
	err := r.appender.tryAppend(r.ctx, after, batch, anchor)
	if err == nil || r.ctx.Err() != nil {
		return
	}
	if errors.Is(err, log.ErrFull) {
		r.noteFull()
	}
	if !errors.Is(err, log.ErrConflict) {
		slog.Warn("can't append to the log", "error", err)
	}
	r.queue.abandon()
	wait.Sleep(r.ctx, tick)
}
