package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/scenario"
)

func scenarioCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scenario",
		Short: "Stage the failures that only appear at scale, on a cluster with a generated corpus",
		Long:  "Stage the failures that only appear at scale, on a cluster with a generated corpus.\nThe corpus's size sets theirs. Run one at a time, with no other load.",
	}
	cmd.AddCommand(weakCommand(), sharesCommand(), refusalsCommand(), sharedCommand(), emptyCommand(), forcePushCommand(), largeCommand())
	cmd.AddCommand(crowdCommand(), burstCommand(), minifiedCommand(), rollingRestartCommand(), coldStartCommand(), outagesCommand())
	cmd.AddCommand(pushFloodCommand(), tinyPushesCommand(), hugeSettingsCommand(), manyTagsCommand())
	return cmd
}

// onStage gives a command the flags of every scenario, and runs it. With a killUsage it also gets --kill.
func onStage(cmd *cobra.Command, killUsage string, run func(context.Context, *scenario.Stage) error) *cobra.Command {
	var stage scenario.Stage
	var f playerFlags
	f.add(cmd)
	cmd.Flags().IntVar(&stage.Repeats, "repeats", 20, "how many times each operation is timed")
	if killUsage != "" {
		// It checks the scenario through crashes. It is off because it needs a local cluster, and spoils the timings. Turn it on to check answers and
		// not speed.
		cmd.Flags().BoolVar(&stage.Kill, "kill", false, killUsage+"; needs --data")
	}
	return onHost(cmd, func(cmd *cobra.Command, host *load.Host, data string) (err error) {
		if stage.Repeats < 1 || stage.Kill && data == "" {
			return errors.New("--repeats must be at least 1, and --kill needs --data")
		}
		stage.Data, stage.Out = data, cmd.OutOrStdout()
		if stage.Player, err = f.player(cmd, host); err != nil {
			return err
		}
		return run(cmd.Context(), &stage)
	})
}

func weakCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "weak", Short: "Add weak regexes, a flooding user and overload to ordinary searches"}
	var background load.Traffic
	cmd.Flags().DurationVar(&background.Duration, "phase", 20*time.Second, "the length of each phase")
	cmd.Flags().Float64Var(&background.Pushes, "pushes", 0, "pushes a second meanwhile")
	capacity := cmd.Flags().Float64("capacity", 0, "the cluster's ordinary searches a second (default: measure it)")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error { return stage.Weak(ctx, background, *capacity) })
}

func sharedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "shared", Short: "Delete, rewrite and put back copies of the file that five repositories in six share"}
	return onStage(cmd, "kill every shard process before each check", func(ctx context.Context, stage *scenario.Stage) error { return stage.Shared(ctx) })
}

func emptyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "empty", Short: "Put the empty file at millions of locations, then change it and search for it"}
	locations := cmd.Flags().Int("locations", 10_000_000, "how many locations, rounded down to thousands")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error { return stage.Empty(ctx, *locations) })
}

func forcePushCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "force-push", Short: "Rewrite every file of the monorepo while other traffic runs"}
	traffic := load.Peak
	rateFlags(cmd, &traffic)
	cmd.Flags().DurationVar(&traffic.Duration, "before", 30*time.Second, "how long to play the traffic alone first")
	return onStage(cmd, "kill the gateway, the catalog and a shard process in the middle of it",
		func(ctx context.Context, stage *scenario.Stage) error { return stage.ForcePush(ctx, traffic) })
}
