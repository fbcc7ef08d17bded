package roles

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/cluster/catalog"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
)

// maxReplicas keeps the first placement within one entry of the log.
const maxReplicas = 3

func catalogCommand() *cobra.Command {
	var etcd etcdFlags
	var timing timingFlags
	var shards, replicas uint32
	var minNodes int
	cmd := role{
		use: "catalog", short: "Run a replica of the catalog",
		long: "The catalog holds names, access and each repository's indexed commit. One replica leads: it writes\n" +
			"the log, publishes pushes and places shards. Run two or three.",
		port: catalogPort, data: true, store: true,
		run: func(ctx context.Context, p *process) error {
			if shards < 1 || shards > maxShards || replicas < 1 || replicas > maxReplicas {
				return fmt.Errorf("--shards must be from 1 to %d, and --replicas from 1 to %d", maxShards, maxReplicas)
			}
			if min(timing.snapshotAge, timing.objectAge, timing.checkpointEvery, timing.rebuildAfter) <= 0 {
				return errors.New("every duration must be above zero")
			}
			log, err := etcd.open(p)
			if err != nil {
				return err
			}
			server := catalog.New(catalog.Config{
				Config: leader.Config{MinNodes: minNodes, SnapshotAge: timing.snapshotAge, ObjectAge: timing.objectAge, RebuildAfter: timing.rebuildAfter},
				Dir:    p.Data, Address: p.Addr, Log: log, Store: p.Store, Shards: shards, Replicas: replicas, CheckpointEvery: timing.checkpointEvery,
			})
			server.Register(p.Server)
			return p.serve(ctx, server.Run)
		},
	}.command()
	flags := cmd.Flags()
	etcd.add(flags)
	timing.add(flags)
	flags.Uint32Var(&shards, "shards", 0, "`number` of shards of a new cluster, which can't change later")
	flags.Uint32Var(&replicas, "replicas", 2, "`number` of replicas of each shard of a new cluster")
	flags.IntVar(&minNodes, "min-nodes", 1, "`number` of shard processes to wait for before shards are first placed")
	markRequired(cmd, "shards")
	return cmd
}

func addCatalogsFlag(cmd *cobra.Command, catalogs *addresses) {
	cmd.Flags().Var(catalogs, "catalogs", "addresses of all catalogs")
	markRequired(cmd, "catalogs")
}
