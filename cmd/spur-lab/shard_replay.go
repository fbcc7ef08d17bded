package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/oneshard"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/wire"
)

func shardReplayCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "replay", Short: "Send the searches from shard record to a cluster's only replica, open loop, beside its share of pushes"}
	var in inside
	var run oneshard.Run
	var cutOffs string
	in.addFlags(cmd)
	addCutOffsFlag(cmd, &cutOffs)
	flags := cmd.Flags()
	recorded := flags.String("recorded", "searches.json", "the `file` from shard record")
	answers := flags.String("answers", "", "the `file` that shard engine wrote for those searches, which gives their cut-offs")
	flags.StringVar(&run.Metrics, "metrics", "", "the `URL` of the shard process's metrics")
	flags.Float64Var(&run.Rate, "rate", 150, "searches a second")
	flags.Float64Var(&run.WarmUpRate, "warm-up-rate", 600, "searches a second before measuring")
	flags.DurationVar(&run.WarmUp, "warm-up", 15*time.Second, "how long to search before measuring")
	flags.DurationVar(&run.Duration, "duration", 30*time.Second, "how long to measure")
	_ = cmd.MarkFlagRequired("metrics") // It fails only for a flag that doesn't exist.
	return onHost(cmd, func(cmd *cobra.Command, host *load.Host, _ string) error {
		rule, err := cutOffRuleNamed(cutOffs)
		if err != nil {
			return err
		}
		var list []oneshard.Query
		var references []oneshard.Reference
		if err := errors.Join(readJSON(*recorded, &list), readJSON(*answers, &references)); err != nil {
			return err
		}
		count, err := run.Count()
		if err != nil {
			return err
		}
		if count > len(list) {
			return fmt.Errorf("that takes %d searches, and %s has %d", count, *recorded, len(list))
		}
		run.Cluster, run.Texts, run.Shards, run.CutOffs = host.Cluster, queries.FromCorpus(host.Corpus), 1, rule.ForReferences(list, references)
		return in.with(cmd.Context(), func() error {
			for _, nodes := range in.replicas.All() {
				if len(nodes) != 1 || run.Shard != nil {
					return errors.New("this needs a cluster of one shard, with one replica")
				}
				run.Catalog, run.Shard = in.catalog, wire.NewShardsClient(in.pool.Mux(nodes[0].Address))
			}
			result, err := run.Play(cmd.Context(), list[:count])
			if err == nil {
				result.Print(cmd.OutOrStdout())
			}
			return err
		})
	})
}
