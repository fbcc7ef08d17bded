package catalog

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
)

// Only the leader archives, checkpoints and finds the objects of pushes. One that can't says so in its
// entries, and a follower whose store works takes over. If the store is down for all, the leader stays.

const (
	// archiveAilsAfter is the most that a recovery may lose. A push's wait for the catalog outlasts it and the change of leader.
	archiveAilsAfter = 5 * time.Second
	// A follower takes over after fitProbes probes in a row, each within probeTime. A leader whose store has just come back has recovered by then.
	fitProbes = 3
	probeTime = time.Second
	// ailingRest keeps catalogs that all ail from passing the lead round and round.
	ailingRest = time.Minute
)

// ailment is what a replica knows of its fitness to lead. It is safe for concurrent use.
type ailment struct {
	mu sync.Mutex
	// archived is when the archive was last current, or this replica began to lead.
	archived time.Time
	// The run of failed checkpoints began at firstFailure, which is zero if there is none.
	firstFailure, lastFailure time.Time
	// ailed is when it last said that it ails.
	ailed time.Time
	// probes counts its good probes in a row under a leader that ails.
	probes int
}

func (a *ailment) beginTerm(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.archived, a.firstFailure, a.probes = now, time.Time{}, 0
}

func (a *ailment) noteArchived(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.archived = now
}

func (a *ailment) noteCheckpoint(now time.Time, failure error) {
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

// ails reports whether the leader's archive is stale, or its checkpoints have failed for a whole period.
func (a *ailment) ails(now time.Time, checkpointEvery time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	cannotCheckpoint := !a.firstFailure.IsZero() && a.lastFailure.Sub(a.firstFailure) >= checkpointEvery
	if !cannotCheckpoint && now.Sub(a.archived) < archiveAilsAfter {
		return false
	}
	a.ailed = now
	return true
}

func (a *ailment) noteProbe(good bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.probes++
	if !good {
		a.probes = 0
	}
}

// canRelieve reports whether this follower should take over from a leader that ails.
func (a *ailment) canRelieve(now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.probes >= fitProbes && now.Sub(a.ailed) >= ailingRest
}

// watchLeader probes the store for as long as another replica leads and ails.
func (r *replica) watchLeader() {
	for wait.Sleep(r.ctx, probeTime/2) {
		meta := r.state.Meta()
		if !meta.Ailing || meta.Leader == r.name {
			r.ailment.noteProbe(false)
			continue
		}
		ctx, cancel := context.WithTimeout(r.ctx, probeTime)
		err := archive.Probe(ctx, r.Store, meta.Cluster.Id, meta.StoreMarker)
		cancel()
		r.ailment.noteProbe(err == nil)
	}
}
