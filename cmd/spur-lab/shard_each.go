package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/lab/oneshard"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// readTypedQueries returns the lines of a file.
func readTypedQueries(path string) ([]oneshard.Query, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	lines := strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' })
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s has no queries", path)
	}
	return oneshard.Typed(lines), nil
}

func shardEachCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "each FILE", Short: "Ask the replica each line of a file in turn, and print what it cost", Args: cobra.ExactArgs(1)}
	flags := cmd.Flags()
	secretFile := flags.String("secret-file", "", "`file` with the cluster secret")
	catalogAddress := flags.String("catalog", "", "a catalog's `address`")
	shardAddress := flags.String("shard", "", "the shard process's `address`")
	metrics := flags.String("metrics", "", "the `URL` of the shard process's metrics")
	for _, name := range []string{"secret-file", "catalog", "shard", "metrics"} {
		_ = cmd.MarkFlagRequired(name) // It fails only for a flag that doesn't exist.
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		list, err := readTypedQueries(args[0])
		if err != nil {
			return err
		}
		trust, err := rpc.LoadTrust(*secretFile)
		if err != nil {
			return err
		}
		pool := trust.NewPool()
		defer pool.Close()
		replica := oneshard.Replica{Catalog: catalogclient.New(pool, []string{*catalogAddress}), Shard: wire.NewShardsClient(pool.Mux(*shardAddress)), Shards: 1}
		return replica.AskEach(cmd.Context(), *metrics, list, cmd.OutOrStdout())
	}
	return cmd
}
