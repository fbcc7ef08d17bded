package main

import (
	"context"
	"runtime"
	"time"

	"github.com/spf13/cobra"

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
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error { return stage.Refusals(ctx, *count) })
}
