package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/wire"
)

// When etcd, the store and the catalogs' disks are all put back to old copies, only shard processes can tell.
// One that does logs it, so that every catalog stops, now and at each later start.

var errRolledBack = errors.New("a shard process has seen writes that etcd and the object store both lack, so those are old copies. " +
	"Put the newer ones back, or give those writes up with `spur recover --accept-loss`")

func checkNotRolledBack(meta *wire.Meta) error {
	if meta.LostEntry == 0 {
		return nil
	}
	return fmt.Errorf("%w (the log once had another entry %d)", errRolledBack, meta.LostEntry)
}

// checkRollbackStands gives up a disk that has recorded a rollback, once etcd is no longer that old copy.
func (s *Server) checkRollbackStands(ctx context.Context, disk *wire.Meta) error {
	refusal := checkNotRolledBack(disk)
	if refusal == nil {
		return nil
	}
	entries, err := s.config.Log.Read(ctx, disk.Epoch)
	if err != nil {
		return err
	}
	if len(entries) == 0 || entries[0].Position != fold.PositionOf(disk) {
		return errOtherHistory
	}
	return refusal
}
