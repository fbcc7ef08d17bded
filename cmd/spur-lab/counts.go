package main

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/counts"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

func countsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "counts", Short: "Compare estimated counts with exact ones, on a cluster with a generated corpus"}
	var run counts.Run
	var fresh freshFlags
	fresh.add(cmd, 200)
	cmd.Flags().IntVar(&run.Repeats, "repeats", 3, "counts of each query")
	cmd.Flags().IntVar(&run.Request.TimeoutMS, "timeout-ms", 100, "their timeout; the shorter it is, the more are estimates")
	cmd.Flags().StringVar(&run.Request.By, "by", "", "group them by repo, org or language")
	cmd.Flags().Int64Var(&run.ExportUpTo, "export-up-to", 5000, "check exact counts of up to this many files against an export")
	return onHost(cmd, func(cmd *cobra.Command, host *load.Host, _ string) error {
		sampled, err := fresh.sample(queries.FromCorpus(host.Corpus))
		if err != nil {
			return err
		}
		for _, query := range slices.Concat(sampled, queries.Where(queries.Fixed(), queries.Query.Weak)) {
			run.Queries = append(run.Queries, query.String())
		}
		if _, err := host.Settle(cmd.Context(), true); err != nil {
			return err
		}
		return host.Admin(cmd.Context(), func(ctx context.Context, server *client.Client) error {
			run.Server = server
			return run.Print(ctx, cmd.OutOrStdout())
		})
	})
}
