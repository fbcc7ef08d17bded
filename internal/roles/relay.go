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
		long: "A relay passes the log, slices and queries to a range of shard processes. Run one for about\n" +
			"every 32 of them, and at least two. A small cluster needs none: its gateways relay.",
		port: relayPort, store: true,
		run: func(ctx context.Context, p *process) error {
			r := relay.New(relay.Config{Catalog: catalog.NewClient(p.Pool, catalogs), Pool: p.Pool, Store: p.Store})
			r.Register(p.Server)
			return p.serve(ctx, r.Run)
		},
	}.command()
	addCatalogsFlag(cmd, &catalogs)
	return cmd
}
