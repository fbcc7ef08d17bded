package roles

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/store/archive"
)

func adoptStoreCommand() *cobra.Command {
	var c clusterStore
	cmd := newCommand("adopt-store", "Let a cluster go on with an empty or older object store, after its own was lost",
		"A cluster refuses any store but its own, since a mistyped name looks just like a loss. After this it takes\n"+
			"this one, and writes again what the shards' disks still have. What only the lost store had is given up.")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("data") && !cmd.Flags().Changed("store") {
			return errors.New("name the store with --store, or the cluster's folder with --data")
		}
		if err := c.settle(cmd.Flags()); err != nil {
			return err
		}
		if err := c.adopt(cmd.Context()); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The cluster will take %s for its store. Start it as usual, with that store for every process.\n", c.store.location)
		return nil
	}
	c.addLocation(cmd.Flags(), "")
	return cmd
}

func (c *clusterStore) adopt(ctx context.Context) error {
	// A cluster that runs would go on taking pushes into its old store, and give them up at its next start.
	if c.settings != nil || c.ofMachine {
		lock, err := lockFolder(ctx, c.data)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	if err := c.store.createAlone(); err != nil {
		return err
	}
	store, err := c.store.open()
	if err != nil {
		return err
	}
	listing, err := archive.List(ctx, store)
	if err != nil {
		return err
	}
	if listing.Newest().Kind == archive.Backup {
		return fmt.Errorf("%s is a backup, which a cluster would take apart; restore it with `spur recover --from`, or adopt an empty store", c.store.location)
	}
	if err := archive.Adopt(ctx, store); err != nil {
		return err
	}
	// `spur up` takes no other store than the one in its settings.
	if c.settings == nil || c.ofMachine {
		return nil
	}
	return c.saveStore(c.settings)
}
