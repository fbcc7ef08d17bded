package main

import (
	"context"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/scenario"
)

func sharesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "shares", Short: "Search without pause as one caller, and then as four with ever more connections"}
	phase := cmd.Flags().Duration("phase", 20*time.Second, "the length of each phase")
	cores := cmd.Flags().Int("cores", runtime.NumCPU(), "how many cores the cluster has")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error { return stage.Shares(ctx, *phase, *cores) })
}

func refusalsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "refusals", Short: "Count the ordinary queries that are refused or cut short"}
	count := cmd.Flags().Int("count", 300_000, "how many queries to send")
	connections := cmd.Flags().Int("connections", 4, "how many are in flight")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error {
		return stage.Refusals(ctx, *count, *connections)
	})
}

func crowdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "crowd", Short: "Flood as many users, and then from many addresses, while light users search",
		Long: "Flood as many users, and then from many addresses, while light users search.\nThe gateways must have this machine among their --trusted-proxies.",
	}
	traffic := load.Traffic{EvenUsers: true}
	cmd.Flags().DurationVar(&traffic.Duration, "phase", 20*time.Second, "the length of each phase")
	cmd.Flags().Float64Var(&traffic.Searches, "searches", 200, "the light users' searches a second")
	users := cmd.Flags().Int("users", 200, "how many users flood")
	addresses := cmd.Flags().Int("addresses", 2000, "how many addresses flood")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error {
		return stage.Crowd(ctx, traffic, *users, *addresses)
	})
}

func burstCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "burst", Short: "Double the searches for a while, and then triple the pushes"}
	traffic := load.Peak
	rateFlags(cmd, &traffic)
	cmd.Flags().DurationVar(&traffic.Duration, "phase", 30*time.Second, "the length of each burst")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error { return stage.Bursts(ctx, traffic) })
}

func minifiedCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "minified", Short: "Push a 26 MB script with a long line to 200 paths while other traffic runs"}
	traffic := load.Peak
	rateFlags(cmd, &traffic)
	cmd.Flags().DurationVar(&traffic.Duration, "phase", 20*time.Second, "the length of each phase")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error { return stage.Minified(ctx, traffic) })
}
