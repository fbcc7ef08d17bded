package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/scenario"
)

func largeCommand() *cobra.Command {
	large := scenario.Large{Admin: &contract.Client{}}
	cmd := &cobra.Command{
		Use: "large", Short: "Send the largest searches, exports and downloads, many at once, and watch memory", Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&large.Admin.URL, "server", "http://127.0.0.1:7070", "the gateway's URL")
	cmd.Flags().StringVar(&large.Data, "data", "", "the folder of that `spur up`, which must be on this machine")
	cmd.Flags().IntVar(&large.AtOnce, "at-once", 50, "how many requests of each kind")
	cmd.Flags().IntVar(&large.Size, "bytes", 100_000_000, "the size of each huge file")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if large.Data == "" || large.AtOnce < 1 || large.Size < 1000 {
			return errors.New("--data is needed, --at-once must be at least 1, and --bytes at least 1000")
		}
		large.Out = cmd.OutOrStdout()
		if large.Admin.Token, err = local.AdminToken(large.Data); err != nil {
			return err
		}
		if err := large.Load(cmd.Context()); err != nil {
			return err
		}
		for _, c := range large.Cases() {
			_, failure := large.Run(cmd.Context(), c)
			err = errors.Join(err, failure)
		}
		return err
	}
	return cmd
}
