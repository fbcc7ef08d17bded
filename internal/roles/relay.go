package roles

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/cluster/catalog"
	"github.com/spur-search/spur/internal/cluster/relay"
)

func relayCommand() *cobra.Command {
	var catalogs addresses
	cmd := role{
		use: "relay", short: "Run a relay",
		long: "A relay passes the log, slices and queries to shard processes. Run one on each machine that\n" +
			"has several of them. A small cluster needs none: its gateways relay.",
		port: relayPort, store: true, waits: true,
		run: func(ctx context.Context, p *process) error {
			r := relay.New(relay.Config{Address: p.Addr, Catalog: catalog.NewClient(p.Pool, catalogs), Pool: p.Pool, Store: p.Store})
			r.Register(p.Server)
			return p.serve(ctx, r.Run)
		},
	}.command()
	addCatalogsFlag(cmd, &catalogs)
	return cmd
}
