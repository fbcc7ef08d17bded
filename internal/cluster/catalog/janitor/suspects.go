package janitor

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
func (j *Janitor) watchSuspects(ctx context.Context) {
	for wait.Sleep(ctx, min(suspectsEvery, j.CheckpointEvery)) {
		err := archive.TakeSuspects(ctx, j.Store, j.Meta().Cluster.GetId(), func(suspects archive.Suspects) error {
			return j.checkSuspects(ctx, suspects)
		})
		NoteFailure(ctx, "scrub", err)
	}
}

func (j *Janitor) checkSuspects(ctx context.Context, suspects archive.Suspects) error {
	err := j.CatchUp(ctx)
	if err != nil {
		return err
	}
	objects := &objectScrub{Janitor: j, dealtWith: map[string]bool{}}
	for _, name := range suspects.Objects {
		err = errors.Join(err, objects.check(ctx, name))
	}
	for _, shard := range suspects.Shards {
		err = errors.Join(err, j.scrubCheckpoints(ctx, &shard, 0))
	}
	if suspects.Catalog {
		err = errors.Join(err, j.scrubCheckpoints(ctx, nil, 0), j.scrubArchive(ctx, 0))
	}
	return err
}
