package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"runtime"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/oneshard"
	"github.com/spur-search/spur/internal/lab/queries"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

func shardCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "shard", Short: "Measure one full-size replica, as one shard of 2,000"}
	cmd.AddCommand(shardLoadCommand(), shardRunCommand(), shardEngineCommand(), shardDeepCommand(), shardEachCommand(), shardFeaturesCommand(),
		shardTwinsCommand(), shardRecordCommand(), shardReplayCommand(), shardProjectCommand(), shardCheckpointsCommand())
	return cmd
}

// shardContent is the flags that say what the shard holds.
type shardContent struct {
	target
	source
	dir         string
	generatedMB int64
	concurrency int
	forks       int
	deadPercent float64
	closed      []string
}

func (c *shardContent) add(cmd *cobra.Command, deadPercent float64) {
	c.addFlags(cmd)
	c.addFlag(cmd)
	cmd.Args = cobra.NoArgs
	cmd.Flags().StringVar(&c.dir, "repos", "", "the `folder` of git repositories, at OWNER/NAME, that the shard holds")
	cmd.Flags().Int64Var(&c.generatedMB, "generated-mb", 0, "or so many `MB` of generated text")
	cmd.Flags().IntVar(&c.concurrency, "concurrency", min(8, runtime.GOMAXPROCS(0)), "repositories to read at once; each is held in memory")
	cmd.Flags().IntVar(&c.forks, "forks", 4, "forks of each public repository")
	cmd.Flags().Float64Var(&c.deadPercent, "dead", deadPercent, "age the shard by pushes, until they have deleted or rewritten this `percentage` of its files")
	cmd.Flags().StringSliceVar(&c.closed, "turned-private", nil, "`repositories` that turn private after they are loaded, with their forks")
	cmd.MarkFlagsOneRequired("repos", "generated-mb")
	cmd.MarkFlagsMutuallyExclusive("repos", "generated-mb")
}

// reposOf returns the repositories in a folder, or if there is none, generated ones.
func (s *source) reposOf(dir string, seed uint64, megabytes int64) ([]oneshard.Repo, error) {
	if dir != "" {
		return oneshard.GitRepos(dir)
	}
	model, err := s.learn()
	if err != nil {
		return nil, err
	}
	return oneshard.GeneratedRepos(model, seed, megabytes*1e6)
}

const termsUsage = "a `folder` of other git repositories, to draw terms from (default: other generated text)"

const mixUsage = "the queries' `mix`: ordinary, or agents for 29% alternations and 11% regexes with .*"

func mixNamed(name string) (oneshard.Mix, error) {
	mix, ok := oneshard.Mixes[name]
	if !ok {
		return nil, fmt.Errorf("--mix must be ordinary or agents, not %q", name)
	}
	return mix, nil
}

func (s *source) termTexts(ctx context.Context, dir string) (queries.Source, error) {
	const otherSeed, otherMB = 2, 300
	others, err := s.reposOf(dir, otherSeed, otherMB)
	if err != nil {
		return nil, err
	}
	return oneshard.Texts(ctx, others)
}

// load brings the cluster to the state that the flags describe.
func (c *shardContent) load(ctx context.Context, cluster *load.Cluster) (host oneshard.Host, err error) {
	if !(c.deadPercent >= 0 && c.deadPercent <= 100) || c.forks < 0 {
		return host, errors.New("--dead must be from 0 to 100, and --forks can't be negative")
	}
	host = oneshard.Host{Forks: c.forks, DeadPerMille: int(math.Round(c.deadPercent * 10)), Closed: c.closed}
	host.Sources, err = c.reposOf(c.dir, 1, c.generatedMB)
	if err != nil {
		return host, err
	}
	return host, host.Load(ctx, cluster, c.concurrency)
}

func shardLoadCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "load", Short: "Push the content and its forks to a cluster of one shard process, and wait for its merges"}
	var content shardContent
	content.add(cmd, 0)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := content.connect(cmd.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		if _, err := content.load(cmd.Context(), cluster); err != nil {
			return err
		}
		status, err := cluster.Settle(cmd.Context(), true)
		if err != nil {
			return err
		}
		cmd.Printf("%d blobs, %.0f MB of content, %.0f MB stored\n", status.Blobs, float64(status.ContentBytes)/1e6, float64(status.IndexBytes)/1e6)
		return nil
	}
	return cmd
}

func shardRunCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "run", Short: "Age the replica, search it open loop as signed-in users beside its share of pushes, and check the answers"}
	var content shardContent
	var run oneshard.Run
	var steps shardSteps
	content.add(cmd, 3)
	flags := cmd.Flags()
	terms := flags.String("terms", "", termsUsage)
	secretFile := flags.String("secret-file", "", "`file` with the cluster secret")
	catalogAddress := flags.String("catalog", "", "a catalog's `address`")
	shardAddress := flags.String("shard", "", "the shard process's `address`")
	flags.BoolVar(&steps.check, "check", true, "check the answers afterwards, by reading all the content again")
	flags.StringVar(&steps.truthFile, "truth", "", "a `file` that keeps the right answers, for later runs on the same content; without it or --check, they aren't worked out")
	flags.StringVar(&steps.out, "out", "", "write each query and its answer to this JSON `file`")
	flags.StringVar(&steps.earlier, "earlier", "", "the --out `file` of a run with the same seed, whose hits give the cut-offs that a gateway would have from a sample of shards")
	addCutOffsFlag(cmd, &steps.cutOffs)
	flags.StringVar(&run.Metrics, "metrics", "", "the `URL` of the shard process's metrics")
	flags.BoolVar(&run.Apart, "apart", false, "send each of the process's shards a request of its own, to see what asking them together gains")
	mix := flags.String("mix", "ordinary", mixUsage)
	flags.Uint64Var(&run.Seed, "seed", 1, "for the queries; take a new one for each run on the same process")
	flags.Float64Var(&run.Rate, "rate", 150, "queries a second")
	flags.Float64Var(&run.WarmUpRate, "warm-up-rate", 150, "queries a second before measuring")
	flags.DurationVar(&run.WarmUp, "warm-up", 3*time.Minute, "how long to search before measuring")
	flags.DurationVar(&run.Duration, "duration", 2*time.Minute, "how long to measure")
	for _, name := range []string{"secret-file", "catalog", "shard", "metrics"} {
		_ = cmd.MarkFlagRequired(name) // It fails only for a flag that doesn't exist.
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx := cmd.Context()
		_, err := run.Count()
		if err != nil {
			return err
		}
		if run.Mix, err = mixNamed(*mix); err != nil {
			return err
		}
		trust, err := rpc.LoadTrust(*secretFile)
		if err != nil {
			return err
		}
		pool := trust.NewPool()
		defer pool.Close()
		run.Catalog, run.Shard = catalogclient.New(pool, []string{*catalogAddress}), wire.NewShardsClient(pool.Mux(*shardAddress))
		if run.Cluster, err = content.connect(ctx); err != nil {
			return err
		}
		defer run.Cluster.Close()
		status, err := run.Cluster.Settle(ctx, false)
		if err != nil {
			return err
		}
		run.Shards = status.Shards.Total
		run.Texts, err = content.termTexts(ctx, *terms)
		if err != nil {
			return err
		}
		host, err := content.load(ctx, run.Cluster)
		if err != nil {
			return err
		}
		return steps.play(cmd, run, oneshard.Judge{Host: host, Concurrency: content.concurrency})
	}
	return cmd
}

// shardSteps is the flags for what happens before and after a run.
type shardSteps struct {
	truthFile, out, earlier, cutOffs string
	check                            bool
}

func (s shardSteps) play(cmd *cobra.Command, run oneshard.Run, judge oneshard.Judge) error {
	list, err := run.Queries()
	if err != nil {
		return err
	}
	run.Truth = oneshard.Truth{}
	var earlier []oneshard.Answer
	if err := errors.Join(readJSON(s.truthFile, &run.Truth), readJSON(s.earlier, &earlier)); err != nil {
		return err
	}
	if s.earlier != "" && len(earlier) == 0 {
		return fmt.Errorf("there are no answers in %s", s.earlier)
	}
	rule, err := cutOffRuleNamed(s.cutOffs)
	if err != nil {
		return err
	}
	run.CutOffs = rule.ForAnswers(earlier)
	if s.check || s.truthFile != "" {
		if err := judge.Survey(cmd.Context(), run.Texts, list, run.Truth); err != nil {
			return err
		}
	}
	if err := writeJSON(s.truthFile, run.Truth); err != nil {
		return err
	}
	cmd.PrintErrln("searching")
	result, err := run.Play(cmd.Context(), list)
	if err != nil {
		return err
	}
	result.Print(cmd.OutOrStdout())
	if err := writeJSON(s.out, result.Answers); err != nil || !s.check {
		return err
	}
	wrong, err := judge.Check(cmd.Context(), run.Truth, result)
	if err != nil {
		return err
	}
	return reportWrong(cmd, wrong, len(list))
}

func reportWrong(cmd *cobra.Command, wrong []string, answers int) error {
	for _, line := range wrong[:min(len(wrong), 20)] {
		cmd.Printf("%q\n", line)
	}
	if len(wrong) > 0 {
		return fmt.Errorf("%d of %d answers are wrong", len(wrong), answers)
	}
	cmd.Printf("none of %d answers is wrong\n", answers)
	return nil
}

// readJSON leaves the value as it is if there is no such file.
func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	milliseconds := json.UnmarshalFunc(func(text []byte, d *time.Duration) (err error) {
		*d, err = time.ParseDuration(string(text) + "ms")
		return err
	})
	return json.Unmarshal(data, value, json.WithUnmarshalers(milliseconds))
}

// writeJSON writes durations as milliseconds. It does nothing without a path.
func writeJSON(path string, value any) error {
	if path == "" {
		return nil
	}
	milliseconds := json.MarshalFunc(func(d time.Duration) ([]byte, error) {
		return fmt.Appendf(nil, "%.3f", min(load.Milliseconds(d), 1e9)), nil
	})
	data, err := json.Marshal(value, json.WithMarshalers(milliseconds), jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}
