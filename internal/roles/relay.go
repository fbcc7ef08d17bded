package roles

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/relay"
)

func relayCommand() *cobra.Command {
	var catalogs addresses
	cmd := role{
		use: "relay", short: "Run a relay",
		long: "A relay passes the log, slices and queries to shard processes. They do that for each other,\n" +
			"unless they and the gateways are given --relays.",
		port: relayPort, store: true, waits: true,
		run: func(ctx context.Context, p *process) error {
			r := relay.New(relay.Config{Place: relay.Dedicated, Catalog: catalogclient.New(p.Pool, catalogs), Pool: p.Pool, Store: p.Store})
			r.Register(p.Server)
			return p.serve(ctx, r.Run)
		},
	}.command()
	addCatalogsFlag(cmd, &catalogs)
	return cmd
}
