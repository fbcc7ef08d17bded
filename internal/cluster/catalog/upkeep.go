package catalog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/wire"
)

// renewalCheck is how soon the leader acts on damage to its checkpoints.
const renewalCheck = time.Second

// every runs a job of the leader's at intervals. A failed one just waits for its next turn.
func (r *replica) every(interval time.Duration, name string, job func(context.Context) error) {
	for wait.Sleep(r.ctx, interval) {
		if !r.leads() {
			continue
		}
		janitor.NoteFailure(r.ctx, name, job(r.ctx))
	}
}

// pin keeps what a job reads, and the objects that it begins, from being collected until ctx ends.
func (r *replica) pin(ctx context.Context, req *wire.PinRequest) {
	go func() {
		for ok := true; ok; ok = wait.Sleep(ctx, leader.PinRenewal) {
			_ = r.asLeader(func(l *leader.Leader) { l.Pin(time.Now(), req) })
		}
	}()
}

// command runs one of the leader's own. It looks for the new objects as for a push's, since the store may have changed during their upload.
func (r *replica) command(ctx context.Context, cmd *wire.Command) (*wire.Refusal, error) {
	if err := r.finder.CheckOwn(ctx, cmd); err != nil {
		return nil, err
	}
	cmd.Id = wire.NewCommandID()
	result, err := r.submit(ctx, cmd)
	return result.GetRefusal(), err
}

// keepCheckpoints copies the database to the store. It holds the updates that
// shards may still need, so etcd can be trimmed. It doesn't wait for the
// next turn while a kept checkpoint is known to be damaged, or etcd is nearly full.
func (r *replica) keepCheckpoints() {
	uploader := &checkpoint.Uploader{Store: r.pacedStore()}
	due := time.Now().Add(r.CheckpointEvery)
	r.every(min(r.CheckpointEvery, renewalCheck), "checkpoint", func(ctx context.Context) error {
		var renewal *wire.Renewal
		if err := r.follower.Read(func(v *state.View) error {
			renewal = v.Checkpoints.Renewal(nil)
			return nil
		}); err != nil {
			return err
		}
		if renewal == nil && !r.room.crowded() && time.Now().Before(due) {
			return nil
		}
		due = time.Now().Add(r.CheckpointEvery)
		err := r.checkpoint(ctx, uploader)
		if r.guard.OwnMarker() != nil { // None succeeds before that.
			r.leaderHealth.noteCheckpoint(time.Now(), err)
		}
		if errors.Is(err, state.ErrDamaged) {
			r.follower.Fail(err)
		}
		return err
	})
}

func (r *replica) checkpoint(ctx context.Context, uploader *checkpoint.Uploader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The catalog has no replica with the same files to mend a checkpoint from, so its two share no object.
	var parent, reusable *wire.Checkpoint
	if err := r.follower.Read(func(v *state.View) error {
		kept := v.Checkpoints.Of(nil)
		if len(kept) > 0 {
			parent = kept[0]
		}
		if len(kept) > 1 {
			reusable = checkpoint.Without(kept[1], slices.Concat(parent.FileIDs(), v.Checkpoints.Renewal(nil).GetBadFiles()))
		}
		return nil
	}); err != nil {
		return err
	}
	dir := filepath.Join(r.Dir, "outgoing")
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	epoch, files, err := r.state.Snapshot(dir)
	if err != nil {
		return err
	}
	r.pin(ctx, &wire.PinRequest{Objects: epoch})
	uploaded, err := uploader.Upload(ctx, r.state.Meta().Cluster.Id, epoch, epoch, dir, files, reusable)
	if err != nil {
		return err
	}
	uploaded.Parent = parent.GetId()
	if err := r.state.Verify(dir, uploaded, reusable); err != nil {
		return err
	}
	if err := checkpoint.AddListing(ctx, r.Store, r.state.Meta().Cluster.Id, epoch, uploaded); err != nil {
		return err
	}
	if err := r.guard.ProveStore(ctx); err != nil {
		return err
	}
	commit := &wire.CommitCheckpoint{Checkpoint: uploaded.Since(reusable), FromOlder: true}
	refusal, err := r.command(ctx, &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: commit}})
	if refusal != nil {
		return errors.New(refusal.Message)
	}
	if err != nil || parent == nil {
		return err
	}
	return r.Log.Trim(ctx, parent.Epoch)
}
