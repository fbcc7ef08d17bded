package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
)

// suspectsEvery is how soon a repair begins after a backup has met damage. Each look lists the whole archive.
const suspectsEvery = 15 * time.Second

// watchSuspects scrubs, ahead of their turn and at full speed, the things that backups have found damaged.
func (r *replica) watchSuspects(ctx context.Context) {
	for wait.Sleep(ctx, min(suspectsEvery, r.CheckpointEvery)) {
		err := archive.TakeSuspects(ctx, r.Store, r.state.Meta().Cluster.GetId(), func(suspects archive.Suspects) error {
			return r.checkSuspects(ctx, suspects)
		})
		noteFailure(ctx, "scrub", err)
	}
}

func (r *replica) checkSuspects(ctx context.Context, suspects archive.Suspects) error {
	err := r.catchUp(ctx)
	if err != nil {
		return err
	}
	objects := &objectScrub{replica: r, dealtWith: map[string]bool{}}
	for _, name := range suspects.Objects {
		err = errors.Join(err, objects.check(ctx, name))
	}
	for _, shard := range suspects.Shards {
		err = errors.Join(err, r.scrubCheckpoints(ctx, &shard, 0))
	}
	if suspects.Catalog {
		err = errors.Join(err, r.scrubCheckpoints(ctx, nil, 0), r.scrubArchive(ctx, 0))
	}
	return err
}
