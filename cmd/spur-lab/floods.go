package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/scenario"
)

const killInFlood = "kill a gateway, a catalog and a shard process in the middle of it"

func pushFloodCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "push-flood", Short: "Multiply the pushes for a while, beside searches and some people's pushes"}
	traffic := load.Peak
	rateFlags(cmd, &traffic)
	cmd.Flags().DurationVar(&traffic.Duration, "phase", 20*time.Second, "the length of the flood")
	times := cmd.Flags().Float64("times", 3, "the flood's pushes for each of --pushes")
	cmd.Flags().IntVar(&traffic.CopiedFiles, "copied-files", 0, "make each push a new repository of so many stored files, which loads gateways and spares shards")
	return onStage(cmd, killInFlood, func(ctx context.Context, stage *scenario.Stage) error { return stage.PushFlood(ctx, traffic, *times) })
}

func tinyPushesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "tiny-pushes", Short: "Create repositories of one small file without pause, to find the rate of the catalog's leader"}
	var traffic load.Traffic
	cmd.Flags().DurationVar(&traffic.Duration, "phase", 20*time.Second, "how long to push")
	cmd.Flags().IntVar(&traffic.TinyPushers, "connections", 2400, "how many pushes are in flight")
	cmd.Flags().Float64Var(&traffic.Searches, "searches", 20, "searches a second meanwhile")
	return onStage(cmd, killInFlood, func(ctx context.Context, stage *scenario.Stage) error { return stage.TinyPushes(ctx, traffic) })
}

func hugeSettingsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "huge-settings", Short: "Change the monorepo's stars and visibility while other traffic runs"}
	traffic := load.Traffic{Searches: 100, Pushes: 20}
	rateFlags(cmd, &traffic)
	cmd.Flags().DurationVar(&traffic.Duration, "phase", 8*time.Second, "how long to play the traffic around each change")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error { return stage.HugeSettings(ctx, traffic) })
}

func manyTagsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "many-tags", Short: "Give the monorepo tags, change its settings and delete the tags, while other traffic runs"}
	traffic := load.Traffic{Searches: 100, Pushes: 20}
	rateFlags(cmd, &traffic)
	cmd.Flags().DurationVar(&traffic.Duration, "phase", 8*time.Second, "how long to play the traffic first, and around each change of settings")
	tags := cmd.Flags().Int("tags", api.MaxRefs, "how many tags")
	return onStage(cmd, "", func(ctx context.Context, stage *scenario.Stage) error { return stage.ManyTags(ctx, traffic, *tags) })
}
