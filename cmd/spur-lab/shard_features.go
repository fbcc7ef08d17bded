package main

import (
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/oneshard"
)

func shardFeaturesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "features", Short: "Time pages, counts, symbol:, uses: and file views of some common names, over HTTP", Args: cobra.NoArgs}
	var server target
	server.addFlags(cmd)
	privateRepos := cmd.Flags().Int("private-repos", 0, "first give one user the private forks, and so many empty private repositories")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := server.connect(cmd.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		return oneshard.TimeFeatures(cmd.Context(), cluster, *privateRepos, cmd.OutOrStdout())
	}
	return cmd
}
