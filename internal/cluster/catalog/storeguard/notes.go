package storeguard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// ErrBehindBackup means that a backup has shown the log and the store to be old copies.
var ErrBehindBackup = errors.New("the backup that follows this cluster has writes that etcd and the object store both lack, so those are old copies. " +
	"Put the newer ones back, or go on from that backup with `spur recover`")

// A recovery waits for no host whose note has seen the archive's end. If that recovery is dropped, and the cluster runs on a store that takes
// no writes, the archive stands still while the hosts' disks gain writes. So no write is answered while such a note counts:
// a catalog that starts deletes it, or else writes wait until the archive has grown.

// withdrawNotes deletes the notes that a recovery would count, if the log has all that their disks do. own is the cluster's archive.
func (g *Guard) withdrawNotes(ctx context.Context, own archive.Listing) {
	meta := g.Follower.Meta()
	if own.Newest().Kind == archive.Seed {
		return // Writes wait anyway, and another decision may yet need the notes.
	}
	notes, err := archive.ReadGathered(ctx, g.Store, meta.Cluster.Id, own.Newest().Last)
	for _, note := range notes {
		if note.Seen.Cover(own) {
			err = errors.Join(err, g.withdraw(ctx, note))
		}
	}
	if err != nil {
		slog.Warn("machines have gathered their disks for a recovery, so writes wait until the store has a newer copy of the log", "reason", err)
		g.gatheredAt.Store(&meta.Archived)
	}
}

func (g *Guard) withdraw(ctx context.Context, note archive.Gathered) error {
	err := g.Follower.Read(func(v *state.View) error {
		for _, disk := range note.Disks {
			meta := &wire.Meta{}
			if meta.UnmarshalVT(disk.Meta) != nil || !v.Lineage.Contains(meta) {
				return fmt.Errorf("the disk of %s may have writes that etcd lacks", note.Host)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return g.Store.Delete(ctx, note.Name)
}

func (g *Guard) notesStillCount(meta *wire.Meta) bool {
	archived := g.gatheredAt.Load()
	return archived != nil && *archived == meta.Archived
}

// checkObjections ends the replica if a backup that follows the cluster has read an entry that the log lacks, and that no recovery has given up.
// The note stays in the store, so every catalog refuses until a recovery has begun another generation.
func (g *Guard) checkObjections(ctx context.Context, names []string) error {
	for _, name := range names {
		var objection archive.Objection
		err := archive.ReadJSON(ctx, g.Store, name, &objection)
		if objstore.IsDamage(err) {
			continue
		}
		if err := cmp.Or(err, g.Follower.CatchUp(ctx)); err != nil {
			return err
		}
		if err := g.Follower.Read(func(v *state.View) error {
			lacksEntry := objection.History == v.Meta().Cluster.History() && objection.Epoch > v.Lineage.WriterEnd(objection.Writer)
			if lacksEntry || objection.Epoch >= v.Meta().Epoch+wire.GenerationGap {
				g.Follower.Fail(ErrBehindBackup)
				return ErrBehindBackup
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// Unchecked returns the notes which say that the store was adopted, and has yet to be compared with the log.
func (g *Guard) Unchecked() []string {
	if notes := g.unchecked.Load(); notes != nil {
		return *notes
	}
	return nil
}

// EndUnchecked deletes those notes.
func (g *Guard) EndUnchecked(ctx context.Context, notes []string) error {
	for _, name := range notes {
		if err := g.Store.Delete(ctx, name); err != nil {
			return err
		}
	}
	g.unchecked.Store(nil)
	return nil
}
