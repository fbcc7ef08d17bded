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
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error {
		if stage.Data == "" {
			return errNeedsData
		}
		return stage.ColdStart(ctx)
	})
}
