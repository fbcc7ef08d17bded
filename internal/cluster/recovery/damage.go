package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// maxSuspects keeps a note under a megabyte. The next run reports what is left.
const maxSuspects = 10_000

// damageError says that a backup can't be made until the cluster has repaired its store.
type damageError struct {
	error
	cluster  string
	suspects archive.Suspects
}

func (s *source) catalogDamage(cause error) error {
	return &damageError{error: cause, cluster: s.listing.Newest().Cluster, suspects: archive.Suspects{Catalog: true}}
}

// lacks is what a run has been unable to copy.
type lacks struct {
	// shardOf holds the shard of each checkpoint, by its name in causes.
	shardOf map[string]uint32

	mu sync.Mutex
	// causes holds what the run lacks in this pass, and why.
	causes map[string]error
	// flawed lists the shards of whose checkpoints it lacks any file in this pass.
	flawed []uint32
	// salvaged holds the damaged objects that a restore has copied as they are, in any pass.
	salvaged map[string]error
}

// suspects returns what the last pass lacked.
func (l *lacks) suspects() (suspects archive.Suspects) {
	for _, what := range slices.Sorted(maps.Keys(l.causes)) {
		if shard, ok := l.shardOf[what]; ok {
			suspects.Shards = append(suspects.Shards, shard)
		} else if len(suspects.Objects) < maxSuspects {
			suspects.Objects = append(suspects.Objects, what)
		}
	}
	return suspects
}

// ReportDamage asks the cluster to repair what made a Backup from its store fail, and adds what
// to do next to that failure. It returns any other failure as it is.
func ReportDamage(ctx context.Context, store objstore.Store, failure error) error {
	damage, ok := errors.AsType[*damageError](failure)
	if !ok {
		return failure
	}
	if err := archive.WriteSuspects(ctx, store, damage.cluster, damage.suspects); err != nil {
		return fmt.Errorf("%w\nThe cluster can't be told of it: %w\nRun this again with keys that may write to the store. "+
			"Until then only the cluster's scrub will find it, which a short --scrub-every hurries", failure, err)
	}
	return fmt.Errorf("%w\nThe cluster has been told, and begins the repair within seconds, or when it next starts. "+
		"Try again in a minute, once `spur status` shows no repairs", failure)
}

func (l *lacks) noteFlawed(shard uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flawed = append(l.flawed, shard)
}

// reportFlawed asks the cluster to repair the shards that are down to one whole checkpoint. The backup is good without that.
func (c *copier) reportFlawed(ctx context.Context) {
	if len(c.lacks.flawed) == 0 || c.Restore {
		return
	}
	slog.Warn("one checkpoint of some shards has a bad file in the cluster's store; the backup has the other", "shards", c.lacks.flawed)
	if err := archive.WriteSuspects(ctx, c.From, c.cluster, archive.Suspects{Shards: c.lacks.flawed}); err != nil {
		slog.Warn("the cluster can't be told of that, so only its scrub will repair them", "error", err)
	}
}
