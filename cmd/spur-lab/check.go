package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/checker"
)

func checkCommand() *cobra.Command {
	var t target
	config := checker.Config{Histories: true}
	var duration, settle time.Duration
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Record searches, pushes and changes of access, and check them against Spur's promises",
		Long: "Check works in repositories of its own, so it can run beside other load while faults are injected.\n" +
			"An interrupt ends the load early, and the check still follows. It exits with 1 if a promise was broken.",
		Args: cobra.NoArgs,
	}
	t.addFlags(cmd)
	flags := cmd.Flags()
	flags.DurationVar(&duration, "duration", time.Minute, "how long the load runs")
	flags.DurationVar(&settle, "settle", 5*time.Minute, "how long the cluster may then take to heal")
	flags.StringVar(&config.Record, "record", "check.jsonl.zst", "the `file` to create")
	flags.Uint64Var(&config.Seed, "seed", 1, "the seed of the clients' choices")
	flags.IntVar(&config.Repos, "repos", 12, "how many repositories are written to at once")
	flags.IntVar(&config.Searchers, "searchers", 4, "how many clients search on each gateway")
	flags.DurationVar(&config.Pause, "pause", 300*time.Millisecond, "a client's mean rest between two steps")
	flags.DurationVar(&config.SnapshotAge, "snapshot-age", 5*time.Minute, "how long a snapshot must stay usable")
	// It keeps the checker from blaming a gateway that a proxy didn't tell of its caller's leaving. It is off because it excuses abandoned writes
	// that land late. Turn it on only behind a load balancer. There is no gain to measure. See journal/checker.md.
	flags.BoolVar(&config.Proxied, "proxied", false, "the servers are load balancers, which may hide from a gateway that its caller has gone")
	// It lets a run go on past a damaged repository. It is off because that is otherwise a broken promise. Turn it on only if the faults destroy
	// every copy of something. There is no gain to measure. See journal/repair.md.
	flags.BoolVar(&config.MayLoseData, "may-lose-data", false, "the faults may destroy every copy of something, so a repository may be withheld as damaged")
	// It aims at the time in which pushes wait: it found 70 and 74 violations in 8a4a678. It is off because it needs shards that are kept from
	// indexing, and doesn't wait for pushes. Turn it on with that fault. See journal/rights-in-time.md.
	flags.BoolVar(&config.Starved, "starved", false, "shards will be kept from indexing, so wait for no push, and change access around those that lag")
	flags.BoolVar(&config.Groups, "groups", true, "use topics, subgroups and globs of repositories too; turn it off for a release that has none")
	flags.BoolVar(&config.Refs, "refs", true, "use branches and tags too; turn it off for a release that has none")
	judge := addJudgement(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		config.Gateways = t.servers
		if config.AdminToken, err = t.token(); err != nil {
			return err
		}
		load, err := checker.Start(cmd.Context(), config)
		if err != nil {
			return err
		}
		select {
		case <-cmd.Context().Done():
		case <-time.After(duration):
		}
		pushes, searches := load.Progress()
		cmd.PrintErrf("%d pushes and %d pages so far; making the closing pass\n", pushes, searches)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), settle)
		defer cancel()
		if err := load.Finish(ctx); err != nil {
			return err
		}
		return judge(config.Record)
	}
	return cmd
}

func recheckCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "recheck RECORD", Short: "Check a record that check made earlier", Args: cobra.ExactArgs(1)}
	judge := addJudgement(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error { return judge(args[0]) }
	return cmd
}

// addJudgement returns a function that checks a record and prints the report as the command's flags say.
func addJudgement(cmd *cobra.Command) func(record string) error {
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print the report as JSON, with every episode of partial answers and errors")
	return func(record string) error {
		report, err := checker.Check(record)
		if err != nil {
			return err
		}
		if *asJSON {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
		} else {
			_, err = fmt.Fprint(cmd.OutOrStdout(), report)
		}
		if len(report.Broken) > 0 {
			return errors.Join(err, errors.New("a promise was broken"))
		}
		return err
	}
}
