package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/scenario"
)

// leastDown is longer than the catalog takes to notice that a process is gone.
const leastDown = 4 * time.Second

var errNeedsData = errors.New("this scenario ends the processes of a local cluster, so it needs --data")

func rollingRestartCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rolling-restart", Short: "Reboot every shard process in turn while traffic runs"}
	traffic := load.Peak
	rateFlags(cmd, &traffic)
	down := cmd.Flags().Duration("down", leastDown, "how long each is away")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error {
		switch {
		case stage.Data == "":
			return errNeedsData
		case *down < leastDown:
			return errors.New("--down must be at least " + leastDown.String())
		}
		return stage.RollingRestart(ctx, traffic, *down)
	})
}

func coldStartCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cold-start", Short: "Kill every process at once, and time the way back to complete answers"}
	traffic := load.Peak
	rateFlags(cmd, &traffic)
	cmd.Flags().DurationVar(&traffic.Duration, "duration", 20*time.Second, "how long to play, from when the gateways are ready")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error {
		if stage.Data == "" {
			return errNeedsData
		}
		return stage.ColdStart(ctx, traffic)
	})
}

func outagesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "outages",
		Short: "Pause, slow and kill processes in turn while traffic runs",
		Long:  "Pause, slow and kill processes in turn while traffic runs.\nStart the cluster with several gateways and catalogs, and give every gateway as --server.",
	}
	traffic := load.Peak
	rateFlags(cmd, &traffic)
	// As for load: off, so that only the fault is timed. It has no gain of its own. See journal/pressure.md.
	cmd.Flags().Float64Var(&traffic.WeakShare, "weak", 0, "add this share of weak regexes from many users, such as 0.05")
	phase := cmd.Flags().Duration("phase", 20*time.Second, "how long each fault lasts, and the calm before it")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error {
		if stage.Data == "" {
			return errNeedsData
		}
		return stage.Outages(ctx, traffic, *phase)
	})
}
