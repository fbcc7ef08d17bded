package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/local"
	"github.com/spur-search/spur/internal/lab/queries"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Check and time searches, in a closed loop"}
	cmd.AddCommand(exactCommand(), compareCommand(), rateCommand(), selfCommand(), countsCommand(), meterCommand())
	return cmd
}

// pageFlags adds the size of a page. By default it has every matching line, as Zoekt's has.
func pageFlags(cmd *cobra.Command) *bench.Spur {
	var page bench.Spur
	cmd.Flags().IntVar(&page.Limit, "limit", 100, "files on a page")
	cmd.Flags().IntVar(&page.MaxLines, "max-lines", api.MaxLines, "lines of each file")
	return &page
}

// spur returns the target's first gateway once its merges are done, and its status.
func (t *target) spur(cmd *cobra.Command, page bench.Spur) (*bench.Server, *api.Status, error) {
	cluster, err := t.connect(cmd.Context())
	if err != nil {
		return nil, nil, err
	}
	defer cluster.Close()
	status, err := cluster.Settle(cmd.Context(), true)
	if err != nil {
		return nil, nil, err
	}
	server := &bench.Server{Name: "Spur", URL: strings.TrimRight(t.servers[0], "/"), Protocol: page}
	if server.Token, err = t.token(); err == nil && t.data != "" {
		server.Processes, err = local.Processes(t.data)
	}
	return server, status, err
}

func printSize(cmd *cobra.Command, status *api.Status) {
	cmd.Printf("Spur stores %.1f MB for %.1f MB of unique content in %d blobs: %.3fx\n",
		float64(status.IndexBytes)/1e6, float64(status.ContentBytes)/1e6, status.Blobs, float64(status.IndexBytes)/float64(status.ContentBytes))
}

// freshFlags chooses queries that nobody has tuned for.
type freshFlags struct {
	count int
	seed  uint64
}

func (f *freshFlags) add(cmd *cobra.Command, count int) {
	cmd.Flags().IntVar(&f.count, "fresh", count, "how many fresh queries to sample from the files")
	cmd.Flags().Uint64Var(&f.seed, "seed", 1, "the seed of the fresh queries")
}

func (f *freshFlags) sample(source queries.Source) ([]queries.Query, error) {
	if f.count <= 0 {
		return nil, nil
	}
	random := rand.New(rand.NewPCG(f.seed, 0))
	sampler, err := queries.NewSampler(random, source)
	if err != nil {
		return nil, err
	}
	return sampler.Sample(random, source, f.count), nil
}

// scan returns the fresh queries for a folder, and the truth for them and for the fixed ones.
func (f *freshFlags) scan(cmd *cobra.Command, dir string, everyLine bool) ([]queries.Query, *bench.Truth, error) {
	folder, err := bench.ReadFolder(cmd.Context(), dir)
	if err != nil {
		return nil, nil, err
	}
	fresh, err := f.sample(folder.RandomText)
	if err != nil {
		return nil, nil, err
	}
	cmd.PrintErrln("scanning the files with Go's regexp")
	truth, err := folder.Scan(cmd.Context(), append(queries.Fixed(), fresh...), everyLine)
	return fresh, truth, err
}

func exactCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exact FOLDER",
		Short: "Compare exports and cursors with a scan of the repositories at FOLDER/OWNER/NAME",
		Args:  cobra.ExactArgs(1),
	}
	var t target
	var f freshFlags
	t.addFlags(cmd)
	f.add(cmd, 0)
	// It takes away the one shortcut in the scan that judges answers. It is off because it is about 10 times slower. Turn it on if you doubt that
	// shortcut.
	everyLine := cmd.Flags().Bool("every-line", false, "run the regexp on every line, even one that lacks a required word (about 10 times slower)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		spur, status, err := t.spur(cmd, bench.Spur{})
		if err != nil {
			return err
		}
		server, err := client.New(client.Config{Server: spur.URL, Token: spur.Token})
		if err != nil {
			return err
		}
		fresh, truth, err := f.scan(cmd, args[0], *everyLine)
		if err != nil {
			return err
		}
		printSize(cmd, status)
		return bench.Exact(cmd.Context(), server, truth, append(queries.Fixed(), fresh...), cmd.OutOrStdout())
	}
	return cmd
}

func compareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compare FOLDER",
		Short: "Time Spur, beside Zoekt if one is named, on the repositories at FOLDER/OWNER/NAME",
		Args:  cobra.ExactArgs(1),
	}
	var t target
	var f freshFlags
	var c bench.Comparison
	t.addFlags(cmd)
	f.add(cmd, 400)
	page := pageFlags(cmd)
	peer := cmd.Flags().String("peer", "", "the `URL` of a zoekt-webserver -rpc with the same repositories")
	user := cmd.Flags().String("user", "", "search Spur as this `user`, who must be able to read all the repositories (default: the admin)")
	peerPID := cmd.Flags().Int("peer-pid", 0, "its process id, for its CPU time")
	// It shortens a comparison; by how much wasn't measured. It is off because it leaves out the other classes of query. Turn it on between two
	// small changes. See journal/beside-zoekt.md.
	cmd.Flags().BoolVar(&c.Brief, "brief", false, "time only pages and exports of the ordinary fresh queries")
	cmd.Flags().IntVar(&c.Rounds, "rounds", 3, "runs of each measure on each server")
	cmd.Flags().DurationVar(&c.Duration, "duration", 4*time.Second, "the least length of a throughput run")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if c.Rounds < 1 {
			return errors.New("--rounds must be at least 1")
		}
		spur, status, err := t.spur(cmd, *page)
		if err != nil {
			return err
		}
		if *user != "" {
			spur.Token, err = t.tokenOf(cmd.Context(), *user)
		}
		if err != nil {
			return err
		}
		c.Servers, c.Out = []*bench.Server{spur}, cmd.OutOrStdout()
		if *peer != "" {
			zoekt := &bench.Server{Name: "Zoekt", URL: strings.TrimRight(*peer, "/"), Protocol: bench.Zoekt{Limit: page.Limit}}
			if *peerPID != 0 {
				zoekt.Processes = []local.Process{{Name: "zoekt", PID: *peerPID}}
			}
			c.Servers = append(c.Servers, zoekt)
		}
		var fresh []queries.Query
		if fresh, c.Truth, err = f.scan(cmd, args[0], false); err != nil {
			return err
		}
		printSize(cmd, status)
		if !c.Brief || len(fresh) == 0 {
			err = c.Print(cmd.Context(), "Fixed queries", queries.Fixed())
		}
		if len(fresh) == 0 {
			return err
		}
		cmd.Println()
		return errors.Join(err, c.Print(cmd.Context(), fmt.Sprintf("Fresh queries, seed %d", f.seed), fresh))
	}
	return cmd
}

// printRate times a run, and prints the rate last, for a script to read.
func printRate(cmd *cobra.Command, run bench.Run, server *bench.Server) error {
	warmUp := run
	warmUp.AtLeast = 0
	if _, err := warmUp.On(cmd.Context(), server, nil); err != nil {
		return err
	}
	result, err := run.On(cmd.Context(), server, nil)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(result.CPU)) {
		cmd.Printf("%8.3f ms of CPU a query in %s\n", load.Milliseconds(result.CPU[name])/float64(len(result.Waits)), name)
	}
	if len(result.CPU) > 0 {
		cmd.Printf("%8.3f ms of CPU a query in all\n", result.CPUPerQuery())
	}
	cmd.Printf("waits: p50 %.2f ms, p99 %.2f ms\n", load.Milliseconds(load.Quantile(result.Waits, 0.5)), load.Milliseconds(load.Quantile(result.Waits, 0.99)))
	cmd.Printf("%.1f queries/s\n", result.Rate())
	return bench.ReportWrong(cmd.ErrOrStderr(), result.Wrong)
}

func rateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rate [FOLDER]",
		Short: "Print a cluster's queries a second, and each process's CPU",
		Long: "Print a cluster's queries a second, and each process's CPU, for the fixed queries or for fresh ones from FOLDER.\n" +
			"It checks that lines match, but not that answers are complete; compare does.",
		Args: cobra.MaximumNArgs(1),
	}
	var t target
	var f freshFlags
	var run bench.Run
	t.addFlags(cmd)
	f.add(cmd, 2000)
	page := pageFlags(cmd)
	classes := cmd.Flags().StringSlice("class", nil, "time each of these classes alone (default: the ordinary ones together)")
	cmd.Flags().IntVar(&run.Clients, "clients", bench.Clients, "searches in flight")
	// It times exports. It is off because most searches are pages. It chooses what is measured, and has no gain of its own. See
	// journal/beside-zoekt.md.
	cmd.Flags().BoolVar(&run.Export, "export", false, "export every match instead of asking for a page")
	cmd.Flags().DurationVar(&run.AtLeast, "duration", 10*time.Second, "the least length of a run")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		server, status, err := t.spur(cmd, *page)
		if err != nil {
			return err
		}
		list, err := f.orFixed(cmd.Context(), args)
		if err != nil {
			return err
		}
		printSize(cmd, status)
		if len(*classes) == 0 {
			run.Queries = queries.Where(list, queries.Query.Ordinary)
			return printRate(cmd, run, server)
		}
		for _, class := range *classes {
			cmd.Println(class)
			run.Queries = queries.Where(list, func(q queries.Query) bool { return q.Class == class })
			err = errors.Join(err, printRate(cmd, run, server))
		}
		return err
	}
	return cmd
}

// orFixed returns fresh queries if a folder is given, and otherwise the fixed ones.
func (f *freshFlags) orFixed(ctx context.Context, folders []string) ([]queries.Query, error) {
	if len(folders) == 0 {
		return queries.Fixed(), nil
	}
	folder, err := bench.ReadFolder(ctx, folders[0])
	if err != nil {
		return nil, err
	}
	fresh, err := f.sample(folder.RandomText)
	return append(fresh, queries.Where(queries.Fixed(), queries.Query.Weak)...), err
}

func selfCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "self SPUR [-- FLAGS OF SPUR UP]",
		Short: "Start a spur binary in a temporary folder, load a generated corpus and print its queries a second",
		Args:  cobra.MinimumNArgs(1),
	}
	run := bench.Run{Clients: bench.Clients}
	page := pageFlags(cmd)
	cmd.Flags().DurationVar(&run.AtLeast, "duration", 10*time.Second, "the least length of the timed run")
	return onCorpus(cmd, func(cmd *cobra.Command, c *corpus.Corpus, args []string) error {
		dir, err := os.MkdirTemp("", "spur-bench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		up, err := local.Start(cmd.Context(), args[0], dir, args[1:]...)
		if err != nil {
			return err
		}
		defer up.Stop()
		t := target{servers: []string{up.URL}, data: dir}
		if err := t.load(cmd, c, &load.Bulk{Concurrency: 64}, true); err != nil {
			return err
		}
		fresh := freshFlags{count: 1000, seed: c.Seed}
		if run.Queries, err = fresh.sample(queries.FromCorpus(c)); err != nil {
			return err
		}
		server, status, err := t.spur(cmd, *page)
		if err != nil {
			return err
		}
		printSize(cmd, status)
		return printRate(cmd, run, server)
	})
}
