package roles

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/cluster/catalog"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/wire"
)

func catalogCommand() *cobra.Command {
	var etcd logPlaces
	var timing timingFlags
	var s shape
	var existing bool
	cmd := role{
		use: "catalog", short: "Run a replica of the catalog",
		long: "The catalog holds names, access and each repository's indexed commit. One replica leads: it writes\n" +
			"the log, publishes pushes and places shards. Run two or three.",
		port: catalogPort, data: true, store: true, waits: true,
		run: func(ctx context.Context, p *process) error {
			if err := errors.Join(s.validate(), timing.validate()); err != nil {
				return err
			}
			log, err := etcd.open(p)
			if err != nil {
				return err
			}
			server := catalog.New(catalog.Config{
				Config: leader.Config{MinNodes: s.Nodes, SnapshotAge: timing.snapshotAge, ObjectAge: timing.objectAge, RebuildAfter: timing.rebuildAfter},
				Dir:    p.Data, Address: p.Addr, Log: log, Store: p.Store, Shards: uint32(s.Shards), Replicas: uint32(s.Replicas), CheckpointEvery: timing.checkpointEvery,
				ScrubEvery: timing.scrubEvery, Pool: p.Pool, CreateStore: p.CreateStore, Existing: existing,
				Announce:   p.Server.AwaitHistory(),
				DialTables: func(address string) wire.TablesClient { return wire.NewTablesClient(p.Pool.Conn(address)) },
			})
			server.Register(p.Server)
			p.Readiness.Set(server.Ready)
			headroom.Widen()
			return p.serve(ctx, server.Run)
		},
	}.command()
	flags := cmd.Flags()
	etcd.add(flags)
	timing.add(flags)
	flags.IntVar(&s.Shards, "shards", 0, "`number` of shards of a new cluster; spur resize adds more")
	flags.IntVar(&s.Replicas, "replicas", 2, "`number` of replicas of each shard of a new cluster")
	flags.IntVar(&s.Nodes, "min-nodes", 1, "`number` of shard processes to wait for before shards are first placed")
	// Off, since a first start must begin a cluster. Give it after a recovery, as up and machine do: see journal/bugs/new-cluster-after-a-recovery.md.
	flags.BoolVar(&existing, "existing-cluster", false, "never begin a new cluster, even if etcd and the store are both empty")
	markRequired(cmd, "shards")
	return cmd
}

func addCatalogsFlag(cmd *cobra.Command, catalogs *addresses) {
	cmd.Flags().Var(catalogs, "catalogs", "addresses of all catalogs")
	markRequired(cmd, "catalogs")
}
