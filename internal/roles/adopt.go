package roles

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// adopting is one run of `spur adopt-store`.
type adopting struct {
	clusterStore
	acceptLoss bool
}

func adoptStoreCommand() *cobra.Command {
	var a adopting
	cmd := newCommand("adopt-store", "Let a stopped cluster go on with another object store: a copy, an older one or an empty one",
		"A cluster refuses a store that lacks something of its own, since a mistyped name looks just like a loss.\n"+
			"This lists the store and says what it lacks. With --accept-loss the cluster takes it all the same, and\n"+
			"writes again what the shards' disks still have. What only the old store had is given up.")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("data") && !cmd.Flags().Changed("store") {
			return errors.New("name the store with --store, or the cluster's folder with --data")
		}
		if err := a.settle(cmd.Flags()); err != nil {
			return err
		}
		return a.run(cmd.Context(), cmd.OutOrStdout())
	}
	a.addLocation(cmd.Flags(), "")
	a.addDisks(cmd.Flags())
	// It lets a cluster take a store that isn't whole. It is off because the old store is refused from then on, with all that only it has.
	// Turn it on once no better store can be found. There is no gain to measure. See journal/what-proves-a-store.md.
	addAcceptLoss(cmd, &a.acceptLoss, "go on although the store lacks objects, or can't be checked")
	return cmd
}

func (a *adopting) run(ctx context.Context, out io.Writer) error {
	// A cluster that runs would go on taking pushes into its old store, and give them up at its next start.
	if a.settings != nil || a.ofMachine {
		lock, err := lockFolder(ctx, a.data)
		if err != nil {
			return err
		}
		defer lock.Close()
		if err := checkOwner(lock); err != nil {
			return err
		}
	}
	store, err := a.store.open()
	if err != nil {
		return err
	}
	listing, err := archive.List(ctx, store)
	if err != nil && !errors.Is(err, objstore.ErrNoStore) {
		return err
	}
	if listing.Newest().Kind == archive.Backup {
		return fmt.Errorf("%s is a backup, which a cluster would take apart; restore it with `spur recover --from`, or adopt an empty store", a.store.location)
	}
	found, err := a.examine(ctx, store)
	if err != nil {
		return err
	}
	if !found.whole && !a.acceptLoss {
		return errLoss(found.text + "\nIf a whole store is left, use that. Otherwise what the shards' disks can't write again is lost.")
	}
	// A whole store needs no note. The leader lists it again, and so notices if the cluster has gone further meanwhile.
	if a.acceptLoss {
		if err := a.store.createAlone(); err != nil {
			return err
		}
		if err := archive.Adopt(ctx, store, found.epoch); err != nil {
			return err
		}
	}
	// `spur up` takes no other store than the one in its settings.
	if a.settings != nil && !a.ofMachine {
		if err := a.saveStore(a.settings); err != nil {
			return err
		}
	}
	fmt.Fprintf(out, "%s\nStart the cluster as usual, with that store for every process.\n", found.text)
	return nil
}

// storeFinding is the result of comparing a store with a catalog's disk.
type storeFinding struct {
	// text says in a sentence what the store lacks.
	text  string
	whole bool
	// epoch is the disk's, or 0 if there was none.
	epoch uint64
}

func (a *adopting) examine(ctx context.Context, store objstore.Store) (storeFinding, error) {
	disks, err := a.findDisks()
	if err != nil {
		return storeFinding{}, err
	}
	lack, epoch, err := recovery.CompareWithDisks(ctx, store, disks)
	found := storeFinding{epoch: epoch}
	switch {
	case errors.Is(err, recovery.ErrNoDisk):
		found.text = fmt.Sprintf("Only a catalog's disk can tell what %s lacks. Name one with --data or --catalog-disk.", a.store.location)
	case err != nil:
		return found, err
	case lack.Count > 0:
		found.text = fmt.Sprintf("%s lacks %v.", a.store.location, lack)
	default:
		found.text, found.whole = a.store.location+" has every object that the catalog's disk names.", true
	}
	return found, nil
}
