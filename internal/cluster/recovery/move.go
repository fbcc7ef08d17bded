package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// ErrNotCurrent means that a store can't be shown to have all that its cluster's etcd has.
var ErrNotCurrent = errors.New("the store lacks the last writes that etcd has, or is another cluster's")

// MoveConfig describes the move of a stopped cluster to other machines.
type MoveConfig struct {
	// From is its store. To is the one that it is to have, or nil if it keeps that.
	From, To objstore.Store
	// Work is a folder with room for two copies of the catalog.
	Work string
	// StoppedLog is as in BackupConfig. Nothing may start the cluster meanwhile.
	StoppedLog []log.Entry
	// Retire must keep the cluster from ever starting again where it was. Retired says that an earlier run has called it.
	Retire  func() error
	Retired bool
}

// Move leaves a store from which a cluster on other machines, with an empty etcd, goes on. It returns that cluster.
//
// It is a backup followed by a recovery. A recovery ends all tokens, since it can't know that no revocation was lost. A move
// does know: it has etcd's folders, which show that the store ends where the log does. So it keeps them.
//
// It may be cut short anywhere, and run again. Until Retire, the old cluster can start and the new one can't. From
// the seed on, the new one can and the old one can't. So two clusters never take the same tokens.
func Move(ctx context.Context, config MoveConfig) (*wire.Cluster, error) {
	source := &source{store: config.From, work: config.Work}
	var err error
	if source.listing, err = archive.List(ctx, config.From); err != nil {
		return nil, err
	}
	id, err := pickCluster("", source.listing, nil)
	if err != nil {
		return nil, err
	}
	store := config.To
	if store == nil {
		store = config.From
	}
	if config.Retired {
		if moved, err := findMoved(ctx, store, id, config.StoppedLog); moved != nil || err != nil {
			return moved, err
		}
	}
	if !source.endsWithin(ctx, config.StoppedLog) {
		return nil, ErrNotCurrent
	}
	if config.To != nil {
		// The original is about to be given up, and what an earlier backup copied may have gone bad since.
		_, err := Backup(ctx, BackupConfig{From: config.From, To: config.To, Cluster: id, Work: config.Work, StoppedLog: config.StoppedLog, Verify: true, moves: true})
		if errors.Is(err, ErrUnproved) {
			return nil, ErrNotCurrent
		}
		if err != nil {
			return nil, err
		}
		if err := copyReceipt(ctx, config.From, config.To, id); err != nil {
			return nil, err
		}
	}
	plan, err := Prepare(ctx, Config{Store: store, Cluster: id, Work: config.Work, OnOtherMachines: true})
	if err != nil {
		return nil, err
	}
	defer plan.Close()
	if !endsAt(config.StoppedLog, plan.history.Position()) {
		return nil, ErrNotCurrent
	}
	if err := config.Retire(); err != nil {
		return nil, err
	}
	plan.lossless = true
	return plan.Cluster, plan.Commit(ctx)
}

// findMoved returns the cluster if a store holds a later generation of it than a stopped etcd does, and otherwise nil.
func findMoved(ctx context.Context, store objstore.Store, id string, stopped []log.Entry) (*wire.Cluster, error) {
	listing, err := archive.List(ctx, store)
	if err != nil {
		return nil, err
	}
	listing = listing.Of(id)
	if len(listing) == 0 || slices.ContainsFunc(stopped, func(e log.Entry) bool { return e.Epoch+wire.GenerationGap > listing.Newest().Last }) {
		return nil, nil
	}
	tail, err := archive.ReadNewest(ctx, store, listing)
	return tail.GetCluster(), err
}

// copyReceipt lets the moved cluster tell how old its last backup is. Scheduled backups fail from the move on, until they are given the new store.
func copyReceipt(ctx context.Context, from, to objstore.Store, cluster string) error {
	receipts, err := archive.ListReceipts(ctx, from, cluster)
	if err != nil {
		return err
	}
	for _, receipt := range receipts {
		write := archive.WriteReceipt
		if receipt.OfFollower {
			write = archive.WriteOrphanReceipt
		}
		if err := write(ctx, to, cluster, receipt.AsOf); err != nil {
			return err
		}
	}
	return nil
}
