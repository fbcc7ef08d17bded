package cli

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// parent returns a command that only holds others.
func parent(name, short string, children ...*cobra.Command) *cobra.Command {
	// Without Args and RunE, cobra would answer a mistyped subcommand with help and exit status 0.
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	for _, child := range children {
		child.ValidArgsFunction = cobra.NoFileCompletions
		cmd.AddCommand(child)
	}
	return cmd
}

func repoCommand() *cobra.Command {
	rename := calling(&cobra.Command{Use: "rename OLD NEW", Short: "Rename a repository, keeping its files and settings", Args: cobra.ExactArgs(2)},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.PatchRepo(cmd.Context(), args[0], api.RepoPatch{Name: &args[1]})
		})
	remove := calling(&cobra.Command{Use: "delete OWNER/NAME[:REF]", Short: "Delete a repository with its settings, or one of its refs", Args: cobra.ExactArgs(1)},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.DeleteRepo(cmd.Context(), args[0])
		})
	return parent("repo", "List and change repositories", repoListCommand(), repoShowCommand(), repoRefsCommand(), repoCreateCommand(), repoSetCommand(), rename, remove)
}

func repoListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the repositories that you may read", Args: cobra.NoArgs}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each repository")
	owner := cmd.Flags().String("owner", "", "list only those of this `OWNER`")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		return printList(cmd.OutOrStdout(), c.Readable(cmd.Context(), *owner), *asJSON, func(repo api.Repo) []any {
			return []any{repo.Name, visibility(repo), short(repo.IndexedCommit), indexing(repo)}
		})
	})
}

// printList prints a row of a table, or a line of JSON, for each item.
func printList[T any](out io.Writer, items iter.Seq2[T, error], asJSON bool, cells func(T) []any) error {
	table := newTable(out)
	for item, err := range items {
		if err == nil && asJSON {
			err = printJSON(out, item)
		} else if err == nil {
			table.row(cells(item)...)
		}
		if err != nil {
			return errors.Join(table.flush(), err)
		}
	}
	return table.flush()
}

func visibility(repo api.Repo) string {
	if repo.Public {
		return "public"
	}
	return "private"
}

func indexing(repo api.Repo) string {
	if repo.Damaged {
		return "damaged, and left out of all answers until a full push"
	}
	if repo.ReadersWait {
		return "withheld from its readers"
	}
	if trouble := mirrorTrouble(repo); trouble != "" {
		return trouble
	}
	if repo.IndexedCommit == repo.AcknowledgedCommit {
		return "up to date"
	}
	return fmt.Sprintf("%.0f s behind %s", repo.LagSeconds, short(repo.AcknowledgedCommit))
}

func repoShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show OWNER/NAME", Short: "Show a repository's settings, and how far it is indexed", Args: cobra.ExactArgs(1)}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		repo, err := c.Repo(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), repo)
		}
		table := newTable(cmd.OutOrStdout())
		table.row("name", repo.Name)
		table.row("access", strings.Join(append([]string{visibility(*repo)}, repo.Readers...), ", "))
		if repo.Origin.Trusted {
			table.row("source", repo.Source+", which is trusted")
		}
		if repo.ReadersWait {
			table.row("readers", whyReadersWait(repo))
		}
		table.row("stars", repo.Stars)
		table.row("fork", repo.Fork)
		table.row("archived", repo.Archived)
		if len(repo.Topics) > 0 {
			table.row("topics", strings.Join(repo.Topics, ", "))
		}
		if repo.WebURL != "" {
			table.row("links", repo.WebURL)
		}
		if repo.Branch != "" {
			table.row("branch", repo.Branch)
		}
		table.row("indexed", short(repo.IndexedCommit)+", "+indexing(*repo))
		if repo.HistoryCommit != nil {
			table.row("history", historyState(repo))
		}
		return table.flush()
	})
}

func historyState(repo *api.Repo) string {
	switch {
	case *repo.HistoryCommit == "":
		return fmt.Sprintf("%s, waiting for its first push", repo.History)
	case repo.HistoryWithheld:
		return fmt.Sprintf("%s, withheld until its next push", repo.History)
	}
	return fmt.Sprintf("%s, up to %s", repo.History, short(*repo.HistoryCommit))
}

func settingsFlags(flags *pflag.FlagSet) *api.RepoSettings {
	var s api.RepoSettings
	// --public, --fork and --archived are facts about a repository, and change only if they are given. A new one is private, so that nothing is
	// published by mistake. There is no gain to measure. See journal/new-readers.md.
	flags.BoolVar(&s.Public, "public", false, "let anyone read it")
	flags.StringSliceVar(&s.Readers, "readers", nil, "all who may read it, such as user:ann,team:acme/eng")
	flags.IntVar(&s.Stars, "stars", 0, "its popularity, which ranks public repositories")
	flags.BoolVar(&s.Fork, "fork", false, "it matches is:fork")
	flags.BoolVar(&s.Archived, "archived", false, "it matches is:archived")
	flags.StringSliceVar(&s.Topics, "topics", nil, "all that topic: finds it by, such as payments,go")
	gitpush.AddHistoryFlag(flags, &s.History)
	return &s
}

func repoCreateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "create OWNER/NAME", Short: "Create an empty repository", Args: cobra.ExactArgs(1)}
	settings := settingsFlags(cmd.Flags())
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := reviewReaders(cmd, c, settings.Readers); err != nil {
			return err
		}
		_, err := c.CreateRepo(cmd.Context(), args[0], *settings)
		if api.HasCode(err, api.CodeChanged) {
			return &api.Error{Message: args[0] + " exists already", Hint: "Change its settings with 'spur repo set'."}
		}
		return err
	})
}

func repoSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set OWNER/NAME...",
		Short:   "Change the given settings of repositories, and no others",
		Example: "  spur repo set acme/api --public=false --readers user:ann,team:acme/eng\n  spur repo set acme/old acme/older --archived",
		Args:    cobra.MinimumNArgs(1),
	}
	s := settingsFlags(cmd.Flags())
	links := cmd.Flags().String("web-url", "", "the `PATTERN` of links to its code host, as https://HOST/OWNER/NAME/blob/{commit}/{path}#L{line}")
	// It keeps a shared repository fresh where no host confirms its commits. It is off because a fork that takes the source's place would reach
	// the readers. There is no gain to measure. See journal/mirror-identity.md.
	trust := cmd.Flags().Bool("trust-source", false, "whatever is at its URL or path is this repository, so its readers may get those commits")
	cmd.MarkFlagsOneRequired("public", "readers", "stars", "fork", "archived", "topics", "history", "web-url", "trust-source")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := reviewReaders(cmd, c, s.Readers); err != nil {
			return err
		}
		patch := api.RepoPatch{
			Public:   changed(cmd, "public", s.Public),
			Readers:  changed(cmd, "readers", s.Readers),
			WebURL:   changed(cmd, "web-url", api.WebURL(*links)),
			Stars:    changed(cmd, "stars", s.Stars),
			Fork:     changed(cmd, "fork", s.Fork),
			Archived: changed(cmd, "archived", s.Archived),
			Topics:   changed(cmd, "topics", s.Topics),
			History:  changed(cmd, "history", s.History),
		}
		return changeRepos(cmd, c, args, func(name string) error { return setRepo(cmd, c, name, patch, changed(cmd, "trust-source", *trust)) })
	})
}

// changeRepos changes none unless all exist. After that, one that fails doesn't spare the rest from a revocation.
func changeRepos(cmd *cobra.Command, c *client.Client, names []string, change func(name string) error) error {
	if len(names) == 1 {
		return change(names[0])
	}
	for _, name := range names {
		if _, err := c.Repo(cmd.Context(), name); err != nil {
			return fmt.Errorf("nothing has changed: %w", err)
		}
	}
	var failures []error
	for _, name := range names {
		if err := change(name); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", name, err))
		}
	}
	return errors.Join(failures...)
}

// setRepo writes trust apart from the other settings, so that its refusal holds up no revocation. trust may be nil.
func setRepo(cmd *cobra.Command, c *client.Client, name string, patch api.RepoPatch, trust *bool) (err error) {
	var change *api.Change
	if patch != (api.RepoPatch{}) {
		change, err = c.ChangeRepo(cmd.Context(), name, patch)
		if err != nil {
			return err
		}
	}
	if patch.History != nil && patch.History.On() {
		if repo, err := c.Repo(cmd.Context(), name); err == nil && gitpush.LacksHistory(repo) {
			notef(cmd.ErrOrStderr(), "%s gets its history from the next 'spur push' or pass of 'spur sync', with no flag", name)
		}
	}
	if trust != nil {
		if err := setTrust(cmd.Context(), c, name, *trust); err != nil {
			return err
		}
	}
	if patch.Public != nil || patch.Readers != nil || patch.History != nil {
		tellWhatReadersAwait(cmd, c, name, change)
	}
	return nil
}

// tellIfPending takes the answer to a change of a repository or a team, which is nil if that failed.
func tellIfPending(cmd *cobra.Command, name string, change *api.Change) {
	if change != nil && change.Pending {
		notef(cmd.ErrOrStderr(), "%s is changed, but new readers see the code only once indexing has caught up", name)
	}
}

// reviewReaders trims the readers' names in place, and tells of each team that doesn't exist.
// That is no error: a team may be made later, and a change that removes others must not wait for it.
func reviewReaders(cmd *cobra.Command, c *client.Client, readers []string) error {
	for i, reader := range readers {
		kind, name, found := strings.Cut(trimName(reader), ":")
		if !found {
			continue // The server says what is wrong.
		}
		name = trimName(name)
		readers[i] = kind + ":" + name
		if kind != "team" || name == "" {
			continue
		}
		_, err := c.Team(cmd.Context(), name)
		if api.HasCode(err, api.CodeNotFound) {
			notef(cmd.ErrOrStderr(), "there is no team %q, so no one reads through it yet; check 'spur team list', or make it with 'spur team set'", name)
		} else if err != nil {
			return err
		}
	}
	return nil
}
