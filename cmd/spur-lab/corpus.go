package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
)

func corpusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "corpus", Short: "Generate a code host's repositories"}
	cmd.AddCommand(corpusStatsCommand(), corpusLoadCommand(), corpusAgeCommand(), corpusWriteCommand())
	return cmd
}

// onCorpus gives a command the flags that describe a corpus, and runs it on that corpus.
func onCorpus(cmd *cobra.Command, run func(cmd *cobra.Command, c *corpus.Corpus, args []string) error) *cobra.Command {
	var spec corpus.Spec
	var s source
	s.addFlag(cmd)
	flags := cmd.Flags()
	flags.Uint64Var(&spec.Seed, "seed", 1, "the same seed and source give the same bytes")
	flags.IntVar(&spec.Repos, "repos", 2000, "how many repositories")
	flags.IntVar(&spec.MeanFiles, "mean-files", 60, "the mean number of files in one; 60 makes it about 500 KB, a fifth of that unique")
	flags.IntVar(&spec.MonorepoFiles, "monorepo-files", 0, "add "+corpus.MonorepoName+", with this many files")
	flags.IntVar(&spec.MonorepoFileBytes, "monorepo-file-bytes", 8000, "the mean size of the monorepo's files")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		model, err := s.learn()
		if err != nil {
			return err
		}
		c, err := corpus.New(model, spec)
		if err != nil {
			return err
		}
		return run(cmd, c, args)
	}
	return cmd
}

func corpusStatsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "stats", Short: "Print a corpus's size and shape, without its monorepo", Args: cobra.NoArgs}
	return onCorpus(cmd, func(cmd *cobra.Command, c *corpus.Corpus, _ []string) error {
		s := c.Measure()
		cmd.Printf("source        fingerprint %s\n", c.Fingerprint)
		cmd.Printf("repositories  %d (%d forks, %d private), the largest with %d files\n", s.Repos, s.Forks, s.Private, s.LargestRepo)
		cmd.Printf("people        %d users, %d owners\n", c.Users(), c.Owners())
		cmd.Printf("files         %d, %.2f GB, median %d bytes, mean %d\n", s.Files, float64(s.Bytes)/1e9, s.MedianFile, s.Bytes/s.Files)
		cmd.Printf("unique        %d, %.2f GB, duplication %.1fx\n", s.Blobs, float64(s.UniqueBytes)/1e9, float64(s.Bytes)/float64(s.UniqueBytes))
		return nil
	})
}

func corpusLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Load a corpus, or one machine's part of it, into a cluster",
		Long:  "Load a corpus, or one machine's part of it, into a cluster.\nRun it again with the same flags to resume.",
		Args:  cobra.NoArgs,
	}
	var t target
	var bulk load.Bulk
	t.addFlags(cmd)
	cmd.Flags().Var(&bulk.Part, "part", "this machine's part, counting from 0")
	cmd.Flags().IntVar(&bulk.Concurrency, "concurrency", 256, "how many origins are in flight at once, beside twice as many forks")
	cmd.Flags().DurationVar(&bulk.For, "for", 0, "begin no repository after this time; traffic then keeps to those before the first that was left out (default: no limit)")
	wait := cmd.Flags().Bool("wait", true, "then wait until the cluster has no push left to index")
	return onCorpus(cmd, func(cmd *cobra.Command, c *corpus.Corpus, _ []string) error {
		return t.load(cmd, c, &bulk, *wait)
	})
}

func (t *target) load(cmd *cobra.Command, c *corpus.Corpus, bulk *load.Bulk, wait bool) error {
	cluster, err := t.connect(cmd.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	start := time.Now()
	bulk.Progress = cmd.OutOrStdout()
	if err := bulk.Run(cmd.Context(), &load.Host{Cluster: cluster, Corpus: c}); err != nil || !wait {
		return err
	}
	status, err := cluster.Settle(cmd.Context(), false)
	if err == nil {
		seconds, megabytes := time.Since(start).Seconds(), float64(status.ContentBytes)/1e6
		cmd.Printf("searchable after %.0f s: %d repositories, %d blobs, %.0f MB of content in %.0f MB; %.0f unique MB/s\n",
			seconds, status.Repos, status.Blobs, megabytes, float64(status.IndexBytes)/1e6, megabytes/seconds)
	}
	return err
}

func corpusAgeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "age", Short: "Rewrite or delete some of a freshly loaded corpus's files, as pushes do over time"}
	var part load.Part
	cmd.Flags().Var(&part, "part", "this machine's part, counting from 0")
	percent := cmd.Flags().Float64("dead", 3, "the `percentage` of files to rewrite or delete")
	concurrency := cmd.Flags().Int("concurrency", 256, "how many pushes are in flight at once")
	return onHost(cmd, func(cmd *cobra.Command, host *load.Host, _ string) error {
		if !(*percent > 0 && *percent <= 10) {
			return errors.New("--dead must be over 0, and at most 10")
		}
		start := time.Now()
		killed, err := host.Age(cmd.Context(), part, *percent, *concurrency)
		if err != nil {
			return err
		}
		if _, err := host.Settle(cmd.Context(), false); err != nil {
			return err
		}
		cmd.Printf("rewrote or deleted %d files in %.0f s\n", killed, time.Since(start).Seconds())
		return nil
	})
}

func corpusWriteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "write FOLDER",
		Short: "Write a corpus's unique files to a new folder, to compare them with real code",
		Args:  cobra.ExactArgs(1),
	}
	return onCorpus(cmd, func(_ *cobra.Command, c *corpus.Corpus, args []string) error {
		if err := c.WriteUnique(args[0]); err != nil {
			return fmt.Errorf("writing the corpus: %w", err)
		}
		return nil
	})
}
