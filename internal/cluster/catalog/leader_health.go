package catalog

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// Only the leader archives, checkpoints and finds the objects of pushes. One that can't says so in its
// entries, and a follower whose store works takes over. If the store is down for all, the leader stays.

const (
	// archiveStaleAfter is the most that a recovery may lose. A push's wait for the catalog outlasts it and the change of leader.
	archiveStaleAfter = 5 * time.Second
	// A follower takes over after fitProbes probes in a row, with a pause before each. A leader whose store has just come back has recovered by then.
	fitProbes  = 3
	probePause = 500 * time.Millisecond
	// probeTime is for about five requests in a row, and once for the second that it takes to learn that a store keeps no times.
	probeTime = 3 * time.Second
	// A probe that takes longer goes on beside the next ones, for up to slowProbeTime. slowProbes bounds those that a mount which hangs can hold.
	slowProbeTime = 6 * storeguard.StoreSilence
	slowProbes    = 32
	// On a store that is slow for all, every leader is unhealthy now and then, and the lead must not go round. So a slow probe counts only once the
	// leader has been unhealthy for slowProbeFactor times as long as it took. That is time for the dozen requests with which a term begins.
	slowProbeFactor = 2
	// unhealthyRest is for a catalog that has been unhealthy though its probes passed. Catalogs that all do would pass the lead round and round.
	unhealthyRest = time.Minute
)

// leaderHealth is what a replica knows of its fitness to lead. It is safe for concurrent use.
type leaderHealth struct {
	mu sync.Mutex
	// archiveDue is when the archive is stale, unless it has been brought up to date by then.
	archiveDue time.Time
	// The run of failed checkpoints began at firstFailure, which is zero if there is none.
	firstFailure, lastFailure time.Time
	// restsUntil is when it may relieve another again.
	restsUntil time.Time
	// leaderUnhealthyFrom is when the entries began to say that the leader is unhealthy. It is zero while they don't.
	leaderUnhealthyFrom time.Time
	// probes counts its good probes in a row while the leader is unhealthy.
	probes int
}

// beginTerm leaves time to list a large archive.
func (a *leaderHealth) beginTerm(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.archiveDue, a.firstFailure, a.probes = now.Add(storeguard.ArchiveTimeout), time.Time{}, 0
}

func (a *leaderHealth) noteArchived(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.archiveDue = now.Add(archiveStaleAfter)
}

func (a *leaderHealth) noteArchiveFailed(began time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if due := began.Add(archiveStaleAfter); due.Before(a.archiveDue) {
		a.archiveDue = due
	}
}

func (a *leaderHealth) noteCheckpoint(now time.Time, failure error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastFailure = now
	switch {
	case failure == nil:
		a.firstFailure = time.Time{}
	case a.firstFailure.IsZero():
		a.firstFailure = now
	}
}

// isUnhealthy reports whether the leader's archive is stale, or its checkpoints have failed for a whole period.
func (a *leaderHealth) isUnhealthy(now time.Time, checkpointEvery time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	cannotCheckpoint := !a.firstFailure.IsZero() && a.lastFailure.Sub(a.firstFailure) >= checkpointEvery
	return cannotCheckpoint || now.After(a.archiveDue)
}

func (a *leaderHealth) noteEntry(now time.Time, unhealthy bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case !unhealthy:
		a.leaderUnhealthyFrom = time.Time{}
	case a.leaderUnhealthyFrom.IsZero():
		a.leaderUnhealthyFrom = now
	}
}

// outdoesLeader reports whether a probe that took so long shows a better store than the leader has.
func (a *leaderHealth) outdoesLeader(now time.Time, took time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return took <= probeTime || !a.leaderUnhealthyFrom.IsZero() && now.Sub(a.leaderUnhealthyFrom) >= slowProbeFactor*took
}

func (a *leaderHealth) noteProbe(now time.Time, good, leads bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.probes++
	if !good {
		a.probes = 0
	}
	// A follower may take over before the leader has made as many.
	if leads && a.probes >= fitProbes-1 {
		a.restsUntil = now.Add(unhealthyRest)
	}
}

// canRelieve reports whether this follower should take over from an unhealthy leader.
func (a *leaderHealth) canRelieve(now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.probes >= fitProbes && now.After(a.restsUntil)
}

// watchLeader probes the store for as long as the leader is unhealthy, which may be this replica.
func (r *replica) watchLeader() {
	var probes errgroup.Group
	probes.SetLimit(slowProbes)
	for wait.Sleep(r.ctx, probePause) {
		meta := r.state.Meta()
		r.leaderHealth.noteEntry(time.Now(), meta.Unhealthy) // A leader that has archived is well for longer than a turn.
		turn, endTurn := context.WithTimeout(r.ctx, probeTime)
		probes.Go(func() error {
			defer endTurn()
			good := meta.Unhealthy && r.passesProbe(meta)
			r.leaderHealth.noteProbe(time.Now(), good, meta.Leader == r.name)
			return nil
		})
		<-turn.Done()
	}
	_ = probes.Wait() // None fails.
}

// passesProbe reports whether the store works and is current, and isn't so slow that this explains why the leader is unhealthy.
func (r *replica) passesProbe(meta *wire.Meta) bool {
	ctx, cancel := context.WithTimeout(r.ctx, slowProbeTime)
	defer cancel()
	began := time.Now()
	works := archive.Probe(ctx, r.Store, meta.Cluster.Id, meta.StoreMarker) == nil && r.guard.CheckCurrent(ctx, meta) == nil
	return works && r.leaderHealth.outdoesLeader(time.Now(), time.Since(began))
}
