package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"slices"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/base/headroom"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/lab/oneshard"
)

// engineFlags are those of `shard engine`.
type engineFlags struct {
	source
	terms, typed, answers, profile string
	recorded, mix, cutOffs         string
	hits                           uint32
	cutOffRule                     oneshard.CutOffRule
	seed                           uint64
	count, warmUp, rounds, slowest int
	cacheMiB                       int64
	large, check, merge            bool
}

func shardEngineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "engine FOLDER...", Short: "Time the engine alone on stopped replicas' folders, and compare its answers with another build's", Args: cobra.MinimumNArgs(1)}
	var f engineFlags
	f.addFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.terms, "terms", "", termsUsage)
	flags.StringVar(&f.typed, "from", "", "a `file` with a query on each line, in place of drawn ones")
	flags.StringVar(&f.recorded, "recorded", "", "a `file` from shard record, whose searches and callers replace drawn ones")
	flags.Uint32Var(&f.hits, "hits", 0, "ask for so many hits with their lines, as a small cluster does (default: as one of 2,000 shards)")
	flags.StringVar(&f.mix, "mix", "ordinary", mixUsage)
	addCutOffsFlag(cmd, &f.cutOffs)
	flags.BoolVar(&f.merge, "merge", false, "at the end, merge all runs of locations, and report the time and memory that this takes")
	flags.IntVar(&f.count, "queries", 3000, "how many to draw")
	flags.Uint64Var(&f.seed, "seed", 1, "for the queries")
	flags.BoolVar(&f.large, "large-reader", false, "ask them all as the large reader")
	flags.IntVar(&f.rounds, "rounds", 1, "how often to time them")
	flags.IntVar(&f.slowest, "slowest", 0, "time and profile only so many of the slowest queries, and list them")
	flags.Int64Var(&f.cacheMiB, "cache-mib", 0, "the most memory, in `MiB`, that the cache takes (default: what is spare)")
	flags.IntVar(&f.warmUp, "warm-up", 0, "fill the cache with so many other queries, to count reads (default: with the timed ones)")
	flags.StringVar(&f.answers, "answers", "", "a `file` of digests of the answers, which is written if it is absent")
	flags.BoolVar(&f.check, "check", true, "compare the answers with that file's")
	flags.StringVar(&f.profile, "profile", "", "write a CPU profile of the timed queries to this `file`")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if f.count < 1 || f.rounds < 1 || f.warmUp < 0 || f.slowest < 0 || f.cacheMiB < 0 {
			return errors.New("--queries and --rounds must be at least 1, and --warm-up, --slowest and --cache-mib can't be negative")
		}
		f.cutOffRule, err = cutOffRuleNamed(f.cutOffs)
		if err != nil {
			return err
		}
		timed, others, err := f.queries(cmd)
		if err != nil {
			return err
		}
		headroom.PreferHugePages() // As a shard process does.
		disk.LimitCache(f.cacheMiB << 20)
		headroom.Keep()
		out, memory := cmd.OutOrStdout(), oneshard.WatchMemory(cmd.Context())
		defer memory.Stop()
		engine, err := oneshard.OpenEngine(args...)
		if err != nil {
			return err
		}
		memory.Report(out, "opening")
		defer func() { err = errors.Join(err, engine.Close()) }()
		for _, stats := range engine.Stats() {
			fmt.Fprintf(out, "%d MB of content in %d segments, %d runs, %d MB stored\n", stats.ContentBytes/1e6, stats.Segments, stats.Runs, stats.IndexBytes/1e6)
		}
		engine.Hits = f.hits
		if err := f.findCallers(engine, timed, others); err != nil {
			return err
		}
		memory.Restart()
		if err := f.measure(cmd, engine, timed, others); err != nil {
			return err
		}
		memory.Report(out, "searching")
		if !f.merge {
			return nil
		}
		if err := engine.MergeRuns(cmd.Context()); err != nil {
			return err
		}
		memory.Report(out, "merging")
		return nil
	}
	return cmd
}

func addCutOffsFlag(cmd *cobra.Command, name *string) {
	cmd.Flags().StringVar(name, "cut-offs", "worst", "the `end` of the cut-offs' range to send: none, unselective (worst, but none for literals), worst or best")
}

func cutOffRuleNamed(name string) (oneshard.CutOffRule, error) {
	rule, ok := oneshard.CutOffRules[name]
	if !ok {
		return nil, errors.New("--cut-offs must be none, unselective, worst or best")
	}
	return rule, nil
}

func (f *engineFlags) findCallers(engine *oneshard.Engine, timed, others []oneshard.Query) error {
	if f.recorded != "" {
		return engine.Learn(slices.Concat(timed, others))
	}
	if err := engine.DealLists(); err != nil {
		return err
	}
	engine.Spread(timed)
	engine.Spread(others)
	return nil
}

func (f *engineFlags) recordedQueries() (timed, others []oneshard.Query, err error) {
	var all []oneshard.Query
	if err := readJSON(f.recorded, &all); err != nil {
		return nil, nil, err
	}
	if len(all) < f.count+f.warmUp {
		return nil, nil, fmt.Errorf("%s has only %d searches", f.recorded, len(all))
	}
	return all[:f.count], all[f.count:][:f.warmUp], nil
}

func (f *engineFlags) queries(cmd *cobra.Command) (timed, others []oneshard.Query, err error) {
	if f.recorded != "" {
		return f.recordedQueries()
	}
	texts, err := f.termTexts(cmd.Context(), f.terms)
	if err != nil {
		return nil, nil, err
	}
	mix, err := mixNamed(f.mix)
	if err != nil {
		return nil, nil, err
	}
	all, err := oneshard.Draw(f.seed, mix, texts, f.count+f.warmUp)
	if err != nil {
		return nil, nil, err
	}
	timed, others = all[:f.count], all[f.count:]
	if f.typed != "" {
		timed, err = readTypedQueries(f.typed)
	}
	if f.large {
		for i := range timed {
			timed[i].User = oneshard.LargeReader
		}
	}
	return timed, others, err
}

func (f *engineFlags) measure(cmd *cobra.Command, engine *oneshard.Engine, timed, others []oneshard.Query) error {
	ctx := cmd.Context()
	var wanted []oneshard.Reference
	err := readJSON(f.answers, &wanted)
	isStored := wanted != nil
	if err == nil && !isStored {
		wanted, err = engine.References(ctx, timed)
	}
	if err != nil {
		return err
	}
	if !slices.EqualFunc(wanted, timed, oneshard.Reference.IsFor) {
		return fmt.Errorf("%s has the answers to other queries", f.answers)
	}
	cutOffs := make([][]byte, len(timed))
	for i, q := range timed {
		cutOffs[i] = f.cutOffRule(q, wanted[i].CutOff)
	}
	if len(others) > 0 {
		err = f.fillCache(ctx, engine, others)
	} else {
		_, err = engine.Time(ctx, timed, cutOffs)
	}
	if err == nil {
		err = f.timeRounds(cmd, engine, timed, cutOffs)
	}
	switch {
	case err != nil:
		return err
	case !isStored:
		return writeJSON(f.answers, wanted)
	case !f.check:
		return nil
	}
	got, err := engine.References(ctx, timed)
	if err != nil {
		return err
	}
	var wrong []string
	for i, reference := range wanted {
		if got[i].Digest != reference.Digest {
			wrong = append(wrong, reference.Query)
		}
	}
	return reportWrong(cmd, wrong, len(timed))
}

// fillCache asks queries with the cut-offs that need no answer of theirs, since finding that would fill it otherwise.
func (f *engineFlags) fillCache(ctx context.Context, engine *oneshard.Engine, others []oneshard.Query) error {
	cutOffs := make([][]byte, len(others))
	for i, q := range others {
		cutOffs[i] = f.cutOffRule(q, nil)
	}
	_, err := engine.Time(ctx, others, cutOffs)
	return err
}

func (f *engineFlags) timeRounds(cmd *cobra.Command, engine *oneshard.Engine, timed []oneshard.Query, cutOffs [][]byte) error {
	if f.slowest > 0 {
		all, err := engine.Time(cmd.Context(), timed, cutOffs)
		if err != nil {
			return err
		}
		slowest := all.Slowest(f.slowest)
		all.List(cmd.OutOrStdout(), slowest)
		timed, cutOffs = pickFrom(timed, slowest), pickFrom(cutOffs, slowest)
	}
	if f.profile != "" {
		file, err := os.Create(f.profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	for range f.rounds {
		timing, err := engine.Time(cmd.Context(), timed, cutOffs)
		if err != nil {
			return err
		}
		timing.Print(cmd.OutOrStdout())
	}
	return nil
}

func pickFrom[T any](all []T, indexes []int) (picked []T) {
	for _, i := range indexes {
		picked = append(picked, all[i])
	}
	return picked
}
