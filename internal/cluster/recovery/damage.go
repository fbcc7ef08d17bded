package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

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

// suspects returns what the last pass lacked.
func (c *copier) suspects() (suspects archive.Suspects) {
	for _, what := range slices.Sorted(maps.Keys(c.lacking)) {
		if shard, ok := c.shardOf[what]; ok {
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
