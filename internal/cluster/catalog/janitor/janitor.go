// Package janitor looks after the object store for the catalogs. It deletes the objects that the log has released,
// and scrubs the bundles, the trees, the catalog's checkpoints and the log's archive. Shard processes scrub their own checkpoints.
//
// It decides nothing itself. The catalog's state says what may be deleted, and that stays true once it is. Damage is
// repaired by commands in the log. So it is safe on a catalog that is behind, and two janitors at once only waste requests.
package janitor

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/wire"
)

var (
	// Failures counts those of all a catalog's upkeep.
	Failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_catalog_upkeep_failures_total", Help: "Failed checkpoints, collections, repacks, scrubs, rebuilds of trees and copies of the log.",
	}, []string{"task"}) // Prometheus keeps the label "job" for itself.
	objectsDeleted = promauto.NewCounter(prometheus.CounterOpts{
		Name: "spur_catalog_objects_deleted_total", Help: "Objects that garbage collection has deleted.",
	})
)

// Janitor is what it needs of one catalog.
type Janitor struct {
	Store objstore.Store
	// SweepEvery is the least time between listings of the whole store. ScrubEvery is how long one pass of the scrub takes, or zero for none.
	SweepEvery, ScrubEvery, CheckpointEvery time.Duration

	// Meta and Read give the catalog's state. After CatchUp, that has every entry that anyone has been answered.
	Meta    func() *wire.Meta
	Read    func(func(*state.View) error) error
	CatchUp func(context.Context) error
	// Submit and RepairTree reach the leader.
	Submit     func(context.Context, *wire.Command) error
	RepairTree func(context.Context, *wire.RepairTreeRequest) (*wire.Commit, error)
	// Delete is DeleteEach, once the catalog has made sure that no other history needs the objects.
	Delete func(ctx context.Context, names []string) (deleted []string, err error)
}

// Run collects and scrubs until ctx ends.
func (j *Janitor) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	jobs.Go(func() { j.collectGarbage(ctx) })
	jobs.Go(func() { j.collectStrays(ctx) })
	jobs.Go(func() { j.watchSuspects(ctx) })
	if j.ScrubEvery <= 0 {
		return
	}
	objects := &objectScrub{Janitor: j}
	checkpoints := func(ctx context.Context) error { return j.scrubCheckpoints(ctx, nil, j.ScrubEvery) }
	logArchive := func(ctx context.Context) error { return j.scrubArchive(ctx, j.ScrubEvery) }
	for _, pass := range []func(context.Context) error{objects.pass, checkpoints, logArchive} {
		jobs.Go(func() { scrub.Passes(ctx, j.ScrubEvery, func() { NoteFailure(ctx, "scrub", pass(ctx)) }) })
	}
}

// NoteFailure counts and logs a job's error, unless there is none or the job was told to stop.
func NoteFailure(ctx context.Context, job string, err error) {
	if err != nil && ctx.Err() == nil {
		Failures.WithLabelValues(job).Inc()
		slog.Warn("catalog upkeep failed", "job", job, "error", err)
	}
}

// RenewCommand asks for new checkpoints.
func RenewCommand(why *wire.RenewCheckpoints) *wire.Command {
	return &wire.Command{Id: wire.NewCommandID(), Kind: &wire.Command_RenewCheckpoints{RenewCheckpoints: why}}
}

// An alert sees an increase only of a counter that was there before.
func init() {
	for _, task := range []string{"archive", "checkpoint", "collect", "rebuild", "repack", "room", "scrub"} {
		Failures.WithLabelValues(task)
	}
}
