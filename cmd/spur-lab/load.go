package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/load"
)

// rateFlags adds the rates of ordinary traffic, with those of t as their defaults.
func rateFlags(cmd *cobra.Command, t *load.Traffic) {
	cmd.Flags().Float64Var(&t.Searches, "searches", t.Searches, "ordinary searches a second")
	cmd.Flags().Float64Var(&t.Pushes, "pushes", t.Pushes, "pushes a second")
	cmd.Flags().Float64Var(&t.AccessChanges, "access-changes", t.AccessChanges, "changes of access a second")
}

const tokensUsage = "a `file` that keeps the users' tokens for later runs on the same cluster, which then start at once"

const ownCallersUsage = "keep the corpus's callers and owners, some of whom have most of a shard, as in one company's cluster"

// playerFlags makes a player.
type playerFlags struct {
	part load.Part
	seed uint64
}

func (f *playerFlags) add(cmd *cobra.Command) {
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "the seed of the traffic (default: a new one, so that no run repeats another's queries)")
}

func (f *playerFlags) player(cmd *cobra.Command, host *load.Host) (*load.Player, error) {
	if f.seed == 0 {
		f.seed = rand.Uint64N(1e9) + 1
	}
	cmd.PrintErrf("seed %d, %d repositories, %d users\n", f.seed, host.Loaded(), host.Corpus.Users())
	return load.NewPlayer(cmd.Context(), host, f.part, f.seed, cmd.ErrOrStderr())
}

func loadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Play peak traffic against a cluster with a generated corpus, and check the answers",
		Long: "Play peak traffic against a cluster with a generated corpus, and check the answers.\n" +
			"Rates are for all parts together. An interrupt ends the run early, with its report. A wrong answer fails it.",
	}
	traffic := load.Peak
	var f playerFlags
	f.add(cmd)
	rateFlags(cmd, &traffic)
	flags := cmd.Flags()
	flags.Var(&f.part, "part", "this machine's part, counting from 0")
	flags.DurationVar(&traffic.Duration, "duration", traffic.Duration, "how long to play")
	// --ramp-to, --weak and --flood find the limit, or what others suffer beside costly searches. They are off because the plain load is the peak
	// that the goals are set for. Turn one on to test overload. They have no gain of their own. See journal/pressure.md.
	flags.Float64Var(&traffic.RampTo, "ramp-to", 0, "raise the rate of searches steadily, to this by the end")
	flags.Float64Var(&traffic.WeakShare, "weak", 0, "add this share of weak regexes from many users, such as 0.05")
	flags.IntVar(&traffic.Flood, "flood", 0, "add one user who sends costly searches, exports and downloads without pause, on this many connections")
	flags.IntVar(&traffic.Share.Of, "as-part-of", 0, "give each shard the traffic that it would get in a cluster of so many `shards`, for which the rates then are")
	flags.BoolVar(&traffic.Share.OwnCallers, "own-callers", false, "with --as-part-of, "+ownCallersUsage)
	startAt := flags.Int64("start-at", 0, "wait until this Unix time, so that parts start together")
	out := flags.String("out", "", "a `folder` for samples-PART.csv (every request) and series-PART.csv (every second)")
	tokens := flags.String("tokens", "", tokensUsage)
	return onHost(cmd, func(cmd *cobra.Command, host *load.Host, _ string) error {
		host.TokenFile = *tokens
		if *out != "" {
			if err := os.MkdirAll(*out, 0o755); err != nil {
				return err
			}
		}
		status, err := host.Status(cmd.Context())
		if err != nil {
			return err
		}
		traffic.Share.Shards = status.Shards.Total
		if traffic.Share.Of != 0 && traffic.Share.Of < traffic.Share.Shards {
			return fmt.Errorf("--as-part-of must be at least this cluster's %d shards", traffic.Share.Shards)
		}
		player, err := f.player(cmd, host)
		if err != nil {
			return err
		}
		select {
		case <-time.After(time.Until(time.Unix(*startAt, 0))):
		case <-cmd.Context().Done():
		}
		cmd.PrintErrf("starting at Unix time %d\n", time.Now().Unix())
		run := player.Play(cmd.Context(), traffic)
		for _, example := range slices.Concat(run.Failures, run.Wrong) {
			cmd.PrintErrf("%q\n", example)
		}
		err = load.WriteReport(cmd.OutOrStdout(), run.Samples)
		if *out != "" {
			name := func(kind string) string { return filepath.Join(*out, fmt.Sprintf("%s-%d.csv", kind, f.part.Index())) }
			err = errors.Join(err, writeFile(name("samples"), run.Samples, load.WriteSamples), writeFile(name("series"), run.Samples, load.WriteSeries))
		}
		return errors.Join(err, run.Err())
	})
}

func writeFile(name string, samples []load.Sample, write func(io.Writer, []load.Sample) error) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(write(file, samples), file.Close())
}

// onSamples runs a command on the samples of the files that it is given, merged, within --from and --to.
func onSamples(cmd *cobra.Command, run func(cmd *cobra.Command, samples []load.Sample, start time.Time) error) *cobra.Command {
	from := cmd.Flags().String("from", "0", "leave out what was due before this `time`: seconds into the run, or a Unix time")
	to := cmd.Flags().String("to", "", "leave out what was due from this `time` on")
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		samples, err := readSamples(names)
		if err != nil {
			return err
		}
		start, end := samples[0].Due, samples[len(samples)-1].Due.Add(time.Second)
		first, err := parseTime(*from, start)
		if err == nil && *to != "" {
			end, err = parseTime(*to, start)
		}
		if err != nil {
			return err
		}
		return run(cmd, load.Between(samples, first, end), start)
	}
	return cmd
}

func readSamples(names []string) ([]load.Sample, error) {
	var all []load.Sample
	for _, name := range names {
		file, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		samples, err := load.ReadSamples(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		all = append(all, samples...)
	}
	if len(all) == 0 {
		return nil, errors.New("the files hold no samples")
	}
	slices.SortFunc(all, func(a, b load.Sample) int { return a.Due.Compare(b.Due) })
	return all, nil
}

func parseTime(text string, start time.Time) (time.Time, error) {
	const firstUnixTime = 1e9 // in 2001, and longer than any run
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return start, fmt.Errorf("%q is neither seconds into the run nor a Unix time", text)
	}
	if seconds >= firstUnixTime {
		start = time.Unix(0, 0)
	}
	return start.Add(time.Duration(seconds * float64(time.Second))), nil
}

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "report SAMPLES...", Short: "Print one report from the samples files of several parts, or of a stretch of time"}
	// It shows when a run went wrong. It is off because the summary is shorter. Turn it on to find that moment.
	series := cmd.Flags().Bool("series", false, "print a CSV row for each second instead")
	return onSamples(cmd, func(cmd *cobra.Command, samples []load.Sample, _ time.Time) error {
		if *series {
			return load.WriteSeries(cmd.OutOrStdout(), samples)
		}
		return load.WriteReport(cmd.OutOrStdout(), samples)
	})
}

func plotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "plot SAMPLES...",
		Short:   "Draw waits over time, with faults marked, as SVG",
		Example: "  spur-lab plot run/samples-*.csv --fault '60=machine killed' --fault '180-240=machine paused' > run.svg",
	}
	title := cmd.Flags().String("title", "Waits under load", "the plot's title")
	marks := cmd.Flags().StringArray("fault", nil, "`TIME[-TIME]=LABEL`, in seconds into the run or as Unix times")
	return onSamples(cmd, func(cmd *cobra.Command, samples []load.Sample, start time.Time) error {
		var faults []load.Fault
		for _, mark := range *marks {
			times, label, _ := strings.Cut(mark, "=")
			first, last, _ := strings.Cut(times, "-")
			from, badFrom := parseTime(first, start)
			to, badTo := parseTime(cmp.Or(last, first), start)
			if err := cmp.Or(badFrom, badTo); err != nil {
				return fmt.Errorf("--fault: %w", err)
			}
			faults = append(faults, load.Fault{From: from, To: to, Label: label})
		}
		return load.Plot(cmd.OutOrStdout(), *title, samples, faults)
	})
}
