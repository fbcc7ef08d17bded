package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/lab/ranking"
)

func rankingCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "ranking", Short: "Judge definitions and the order of results by Universal Ctags"}
	cmd.AddCommand(definitionsCommand(), namesCommand(), typedCommand(), forksCommand())
	return cmd
}

// judgeFlags are those of every comparison with Ctags.
type judgeFlags struct {
	ctags    string
	seed     uint64
	examples int
}

func (j *judgeFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&j.ctags, "ctags", "ctags", "the Universal Ctags `program`, built with JSON output")
	cmd.Flags().Uint64Var(&j.seed, "seed", 1, "the seed of the samples")
	cmd.Flags().IntVar(&j.examples, "examples", 0, "how many disagreements of each kind to show")
}

func (j *judgeFlags) random() *rand.Rand { return rand.New(rand.NewPCG(j.seed, 0)) }

func (j *judgeFlags) read(cmd *cobra.Command, dir string) (*bench.Folder, []*ranking.File, error) {
	folder, err := bench.ReadFolder(cmd.Context(), dir)
	if err != nil {
		return nil, nil, err
	}
	cmd.PrintErrln("running Ctags")
	files, err := ranking.Judge(cmd.Context(), j.ctags, folder.Files())
	return folder, files, err
}

func definitionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "definitions FOLDER",
		Short: "Compare Spur's definitions with those of Ctags, in the repositories at FOLDER/OWNER/NAME",
		Args:  cobra.ExactArgs(1),
	}
	var j judgeFlags
	j.add(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, files, err := j.read(cmd, args[0])
		if err != nil {
			return err
		}
		ranking.PrintAgreements(cmd.OutOrStdout(), ranking.CompareDefinitions(files), j.random(), j.examples)
		return nil
	}
	return cmd
}

func namesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "names FOLDER",
		Short: "Search for names from the repositories at FOLDER/OWNER/NAME, and print where their definitions rank",
		Args:  cobra.ExactArgs(1),
	}
	var t target
	var j judgeFlags
	t.addFlags(cmd)
	j.add(cmd)
	names := cmd.Flags().Int("names", 1000, "how many names to sample for each row")
	peer := cmd.Flags().String("peer", "", "the `URL` of a zoekt-webserver -rpc with the same repositories")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *names < 1 {
			return errors.New("--names must be at least 1")
		}
		server, err := t.client(cmd)
		if err != nil {
			return err
		}
		folder, files, err := j.read(cmd, args[0])
		if err != nil {
			return err
		}
		c := ranking.Comparison{Files: files, Engines: []ranking.Engine{ranking.Spur(server)}, Names: *names, Examples: j.examples}
		if *peer != "" {
			c.Engines = append(c.Engines, ranking.Zoekt(strings.TrimRight(*peer, "/"), folder))
		}
		return c.Print(cmd.Context(), cmd.OutOrStdout(), j.random())
	}
	return cmd
}

func typedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "typed FOLDER",
		Short: "Search for qualified names, words and messages from FOLDER/OWNER/NAME, and print how often the target is in the first three",
		Args:  cobra.ExactArgs(1),
	}
	var t target
	var j judgeFlags
	t.addFlags(cmd)
	j.add(cmd)
	queries := cmd.Flags().Int("queries", 1000, "how many queries to draw of each kind")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *queries < 1 || j.examples < 0 {
			return errors.New("--queries must be at least 1, and --examples at least 0")
		}
		server, err := t.client(cmd)
		if err != nil {
			return err
		}
		_, files, err := j.read(cmd, args[0])
		if err != nil {
			return err
		}
		typed := ranking.Typed{Server: server, Files: files, Queries: *queries, Examples: j.examples}
		return typed.Print(cmd.Context(), cmd.OutOrStdout(), j.random())
	}
	return cmd
}

func forksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "forks FOLDER OWNER/NAME",
		Short: "Push forks that edit a repository's defining files, and print where the originals rank",
		Args:  cobra.ExactArgs(2),
	}
	var t target
	var j judgeFlags
	t.addFlags(cmd)
	j.add(cmd)
	names := cmd.Flags().Int("names", 100, "how many names to sample")
	count := cmd.Flags().Int("forks", 1000, "how many forks to push")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *names < 1 || *count < 1 {
			return errors.New("--names and --forks must be at least 1")
		}
		server, err := t.client(cmd)
		if err != nil {
			return err
		}
		folder, files, err := j.read(cmd, args[0])
		if err != nil {
			return err
		}
		tree := folder.Tree(args[1])
		if len(tree) == 0 {
			return fmt.Errorf("%s has no files at %s", args[0], args[1])
		}
		forks := ranking.Forks{Server: server, Files: files, Tree: tree, Count: *count, Names: *names}
		return forks.Print(cmd.Context(), cmd.OutOrStdout(), j.random())
	}
	return cmd
}

func (t *target) client(cmd *cobra.Command) (*client.Client, error) {
	spur, _, err := t.spur(cmd, bench.Spur{})
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Server: spur.URL, Token: spur.Token})
}
