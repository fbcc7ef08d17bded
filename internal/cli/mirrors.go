package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func mirrorCommand() *cobra.Command {
	retire := &cobra.Command{
		Use:   "retire NAME",
		Short: "Stop expecting a sync that has ended",
		Long: `Stop expecting a sync that has ended. Its repositories stay as they are, and are no longer called stale.
'spur mirror list' has the NAME. If the sync runs again, it is expected again.`,
		Args: cobra.ExactArgs(1),
	}
	return parent("mirror", "Show how each 'spur sync' is doing, or retire one", mirrorListCommand(),
		calling(retire, func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.RetireSync(cmd.Context(), args[0])
		}))
}

func mirrorListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List every sync, with its failures", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each sync")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		if *asJSON {
			return printList(cmd.OutOrStdout(), c.Syncs(cmd.Context()), true, nil)
		}
		table := newTable(cmd.OutOrStdout())
		for sync, err := range c.Syncs(cmd.Context()) {
			if err != nil {
				return errors.Join(table.flush(), err)
			}
			for _, line := range describeSync(sync) {
				table.row(line)
			}
		}
		return table.flush()
	})
}

// describeSync returns a line for the sync, and an indented one for each of its failures.
func describeSync(s api.Sync) []string {
	lines := []string{fmt.Sprintf("%s  %s: %s, %d stale, %d failing; last report %s", s.Name, s.Source,
		english.Plural(s.Repos, "repository", "repositories"), s.StaleRepos, s.FailingRepos, humanize.Time(s.LastReport))}
	if s.Error != "" {
		lines = append(lines, "  "+s.Error)
	}
	for _, failure := range s.Failing {
		lines = append(lines, fmt.Sprintf("  %s, %s: %s", failure.Repo, lastChecked(failure.LastChecked), cmp.Or(failure.Error, "its check is overdue")))
	}
	return lines
}

// printMirrors adds the lease and the mirrors that are in trouble to the status.
func printMirrors(table *table, s *api.Status, untrusted []string) {
	if s.Lease.Pass != "" {
		table.row("access", s.Lease)
	}
	if s.Stale.Repos > 0 {
		table.row("sources", s.Stale)
	}
	if len(untrusted) > 0 {
		table.row("trust", describeUntrusted(untrusted))
	}
	for _, sync := range s.Syncs {
		for _, line := range describeSync(sync) {
			table.row("sync", line)
		}
	}
}

func lastChecked(at time.Time) string {
	if at.IsZero() {
		return "never checked"
	}
	return "last checked " + humanize.Time(at)
}

// mirrorTrouble says why a repository may be out of step with its source, or returns "".
func mirrorTrouble(repo api.Repo) string {
	switch {
	case repo.Stale && repo.SyncError != "":
		return "stale, " + lastChecked(repo.LastChecked) + ": " + repo.SyncError
	case repo.Stale:
		return "stale, " + lastChecked(repo.LastChecked)
	case repo.SyncError != "":
		return lastChecked(repo.LastChecked) + ": " + repo.SyncError
	}
	return ""
}
