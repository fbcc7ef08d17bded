package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/stages"
)

func stagesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "stages [ADDRESS...]",
		Short:   "Print where a running cluster's searches spend their time, and how busy its processes are",
		Long:    "Print where a running cluster's searches spend their time, and how busy its processes are.\nEach address is that of a process's metrics.",
		Example: "  spur-lab stages --data /tmp/spur-lab\n  spur-lab stages gateway{1..6}:8075 control{1..3}:8073 shard{1..220}:8100",
	}
	data := cmd.Flags().String("data", "", "the `folder` of a spur up on this machine, for all its processes")
	watch := cmd.Flags().Duration("for", 10*time.Second, "how long to watch")
	// It shows a process that differs from the rest. It is off because a large cluster has hundreds. There is no gain to measure, and no journal
	// entry.
	each := cmd.Flags().Bool("each", false, "list every process")
	cmd.RunE = func(cmd *cobra.Command, addresses []string) error {
		if *data != "" {
			processes, err := local.Processes(*data)
			if err != nil {
				return err
			}
			for _, p := range processes {
				addresses = append(addresses, p.Metrics)
			}
		}
		if len(addresses) == 0 {
			return errors.New("give --data, or the addresses of some processes' metrics")
		}
		return stages.Report(cmd.Context(), cmd.OutOrStdout(), addresses, *watch, *each)
	}
	return cmd
}
