package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

type pushFlags struct {
	repo               string
	public, wait, json bool
	refs               gitpush.Selection
	fate               api.RefFate
	history            api.History
}

func pushCommand() *cobra.Command {
	var p pushFlags
	cmd := &cobra.Command{
		Use:   "push PATH...",
		Short: "Index git repositories or plain folders",
		Long: `Send the HEAD of each git repository at or under PATH to the server. If PATH is a
plain folder, its other files become one more repository, without hidden folders
and what git ignores. Only what the server lacks is uploaded. --branch and --tag
add other refs, and delete those that match if the repository no longer has them.
--history adds the changes of all past commits, and later pushes keep those in step.

A repository under a folder is named by its path from there, and any other by the
last two parts of its path. It starts private. A name that came from another
source is refused, unless --repo gives it.

If others can read the repository, a clone gives them HEAD once its origin has that
too, on the branch that they follow. With --repo it gives them HEAD at once. A plain folder
that others can read needs --repo each time it has changed.`,
		Example: `  spur push --repo acme/api --wait .
  spur push --public ~/src
  spur push --branch 'release/*' --tag 'v*' .`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringVar(&p.repo, "repo", "", "push the one PATH as the repository `OWNER/NAME`, even if that came from another source")
	p.refs.AddFlags(cmd.Flags())
	gitpush.AddHistoryFlag(cmd.Flags(), &p.history)
	// Both are off, since a push mostly proves which is right. Give one when a refusal asks for it. See journal/doubt-never-deletes.md.
	cmd.Flags().BoolVar(&p.fate.KeepRefs, "keep-refs", false, "PATH has the same projects as before, so keep their indexed branches and tags, and follow bare repositories that were copied")
	cmd.Flags().BoolVar(&p.fate.DropRefs, "drop-refs", false, "PATH is another project now, so delete the indexed branches and tags as it lands")
	cmd.MarkFlagsMutuallyExclusive("keep-refs", "drop-refs")
	// It lets anyone search the code. It is off so that nothing is published by mistake. Turn it on for code that is public anyway. There is no
	// gain to measure. See journal/sync-compares.md.
	cmd.Flags().BoolVar(&p.public, "public", false, "let anyone read it; --public=false makes it private; other settings stay")
	// It returns only when a search would find the push. It is off because a stored push is safe already, and waiting can take up to 60 s. Turn it
	// on in a script that searches next. journal/sources.md has times with it; the difference wasn't measured.
	cmd.Flags().BoolVar(&p.wait, "wait", false, "return once it is searchable, not once it is stored")
	// Off, since people read text. Turn it on for a script.
	cmd.Flags().BoolVar(&p.json, "json", false, "print a line of JSON for each repository")
	return calling(cmd, p.run)
}

func (p *pushFlags) run(cmd *cobra.Command, c *client.Client, paths []string) error {
	options := gitpush.Options{Refs: p.refs, RefFate: p.fate, History: p.history, IsStanding: os.Getenv("SPUR_HOOK") != "", Wait: p.wait, Public: changed(cmd, "public", p.public)}
	found, err := p.find(cmd.Context(), c, paths, options)
	if err != nil {
		return err
	}
	if p.fate.DropRefs && len(found.Sources) > 1 {
		return errors.New("--drop-refs speaks of one repository, so give its own PATH, or its name with --repo")
	}
	notef(cmd.ErrOrStderr(), "%s", found.Notice(cmd.Context()))
	var status error
	for _, path := range found.Hung {
		status = fmt.Errorf("git hangs in %q, so any repositories inside that are left out", path)
	}
	closes := options.Public != nil && !p.public
	if closes {
		status = cmp.Or(closeUnreached(cmd, c, found.Unreached), status)
	}
	found.PushAll(cmd.Context(), c, options, cmd.ErrOrStderr(), func(source *gitpush.Source, result gitpush.Result, err error) {
		switch {
		case errors.Is(err, gitpush.ErrNoRest):
			return
		case source.IsRest && api.HasCode(err, api.CodeForbidden):
			notef(cmd.ErrOrStderr(), "Left out the files beside the repositories in %q, since this token can't push to %s.\n", source.Path, source.Name)
			return
		case result.Withheld != "":
			notef(cmd.ErrOrStderr(), "--public doesn't apply to %q, since %s.\n", source.Path, result.Withheld)
		case err == nil && p.public && p.repo == "" && !source.IsGit():
			notef(cmd.ErrOrStderr(), "%q is a plain folder that others can read, so its later pushes need --repo %s.\n", source.Path, result.Repo)
		}
		if err == nil && p.history.On() && !source.IsGit() && !source.IsRest {
			notef(cmd.ErrOrStderr(), "--history doesn't apply to %q, since it is a plain folder.\n", source.Path)
		}
		if err == nil && closes {
			status = cmp.Or(closeUnreached(cmd, c, found.OtherNames(source)), status)
		}
		// What has landed is told even if a later part has failed.
		if result.Repo != "" {
			for _, line := range source.Omissions() {
				notef(cmd.ErrOrStderr(), "%s", line)
			}
			for _, line := range result.Warnings() {
				notef(cmd.ErrOrStderr(), "%s.\n", line)
			}
			if result.Stale != "" {
				notef(cmd.ErrOrStderr(), "%s is stale, since %s.\n", result.Repo, result.Stale)
			}
			for _, line := range result.Notices(result.Repo) {
				notef(cmd.ErrOrStderr(), "%s\n", line)
			}
			if len(found.Sources) == 1 && len(result.Unmatched) > 0 {
				notef(cmd.ErrOrStderr(), "Nothing in %q matches %s. Only a clone's own branches count, and not those of its remotes.\n",
					source.Path, english.WordSeries(result.Unmatched, "or"))
			}
			if result.KeptHistory != "" {
				notef(cmd.ErrOrStderr(), "%s", result.KeptHistory)
			}
			err = cmp.Or(err, p.print(cmd, result), result.HistoryErr)
		}
		if err != nil && cmd.Context().Err() == nil {
			report(cmd, fmt.Errorf("%s: %w", source.Name, err))
			status = exitError
		}
	})
	return cmp.Or(cmd.Context().Err(), status)
}

// closeUnreached lets --public=false on a folder reach all that the server has from under it.
func closeUnreached(cmd *cobra.Command, c *client.Client, all []gitpush.Unreached) (status error) {
	for _, unreached := range all {
		if !unreached.Repo.Public {
			continue
		}
		if err := unreached.MakePrivate(cmd.Context(), c); err != nil {
			report(cmd, fmt.Errorf("%s: %w", unreached.Repo.Name, err))
			status = exitError
			continue
		}
		notef(cmd.ErrOrStderr(), "%s is now private, and keeps its old files.\n", unreached.Repo.Name)
	}
	return status
}

func (p *pushFlags) find(ctx context.Context, c *client.Client, paths []string, options gitpush.Options) (gitpush.Found, error) {
	isHook := os.Getenv("SPUR_HOOK") != ""
	if p.repo == "" {
		found, err := gitpush.DiscoverFor(ctx, c, paths, options)
		for _, source := range found.Sources {
			source.IsHook = isHook && !source.IsFound
		}
		return found, err
	}
	if len(paths) > 1 {
		return gitpush.Found{}, errors.New("--repo names one repository, so give one PATH")
	}
	if err := limits.CheckRepoName(p.repo); err != nil {
		return gitpush.Found{}, err
	}
	source, err := gitpush.Open(paths[0])
	if err != nil {
		return gitpush.Found{}, err
	}
	if isHook {
		source.NameAsHook(p.repo)
	} else {
		source.NameAs(p.repo)
	}
	return gitpush.Found{Sources: []*gitpush.Source{source}}, nil
}

func (p *pushFlags) print(cmd *cobra.Command, result gitpush.Result) error {
	if p.json {
		return printJSON(cmd.OutOrStdout(), result)
	}
	lines := []string{describePush(result)}
	for _, ref := range result.DeletedRefs {
		lines = append(lines, api.LongName(result.Repo, ref)+" -: deleted")
	}
	for _, pushed := range result.PushedRefs {
		lines = append(lines, describePush(pushed))
	}
	if result.History != nil {
		lines = append(lines, describeHistory(result))
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), safeLines(strings.Join(lines, "\n")))
	return outputError(err)
}

func describePush(result gitpush.Result) string {
	what := fmt.Sprintf("%s, %d uploaded (%s)", english.Plural(result.Files, "file", ""), result.Uploaded, humanize.Bytes(uint64(result.Bytes)))
	switch {
	case result.Commit == "":
		what = "no commits yet"
	case !result.Changed && result.Stale != "":
		what = "unchanged"
	case result.Dated > 0:
		what = "up to date, and now has the dates of " + english.Plural(result.Dated, "file", "")
	case !result.Changed:
		what = "up to date"
	case !result.Full:
		what = "changed " + what
	}
	if result.Oversized > 0 {
		what += fmt.Sprintf(", %d over 100 MiB and found by path only", result.Oversized)
	}
	if result.DatesErr != nil {
		what += fmt.Sprintf("; its dates weren't taken (%v)", result.DatesErr)
	}
	if result.OriginRef != "" {
		what += fmt.Sprintf("; its readers follow its origin's %s", api.ShortRef(result.OriginRef))
	}
	if result.Pending {
		what += "; public once it is searchable"
	}
	return terminal.Safe(fmt.Sprintf("%s %s: %s", result.Repo, short(result.Commit), what))
}

func describeHistory(result gitpush.Result) string {
	sent, what := result.History, "up to date"
	if sent.Commits > 0 {
		what = fmt.Sprintf("%s, %s (%s uploaded)", english.Plural(sent.Commits, "commit", ""), english.Plural(sent.Patches, "patch", "patches"), humanize.Bytes(uint64(sent.Bytes)))
	}
	if sent.Oversized > 0 {
		what += fmt.Sprintf(", %d over 100 MiB and not searched", sent.Oversized)
	}
	if sent.LeftOut > 0 {
		what += fmt.Sprintf(", %d left out for a path that is too long or malformed", sent.LeftOut)
	}
	return fmt.Sprintf("%s %s: %s", api.LongName(result.Repo, api.HistoryRef), short(result.Commit), what)
}

// short abbreviates a commit.
func short(commit string) string { return fmt.Sprintf("%.14s", cmp.Or(commit, "-")) }

// changed returns a flag's value, or nil if the user didn't give it.
func changed[T any](cmd *cobra.Command, flag string, value T) *T {
	if !cmd.Flags().Changed(flag) {
		return nil
	}
	return &value
}
