package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/limits"
)

const (
	// movePoll is short beside the time that moving a shard takes.
	movePoll = 500 * time.Millisecond
	// statusTimeout outlasts the gateway's own wait for the catalogs.
	statusTimeout = 10 * time.Second
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the cluster's shards, size and lag, and which hosts may be stopped", Args: cobra.NoArgs}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer")
	// It shows why searches were slow, in place of the cluster's state. Turn it on when users complain. It only chooses a view, so there is no
	// gain to measure. See journal/monitoring.md.
	slow := cmd.Flags().Bool("slow", false, "list this gateway's slowest searches of the last 15 minutes")
	// Off, since a wide cluster has a thousand. Turn it on to find one that is well. It only chooses a view.
	all := cmd.Flags().Bool("all", false, "list every shard process, and not only the first of those in trouble")
	// Whoever asks during an outage wants to hear of it, and not to wait for its end.
	const noRetries = -1
	return callingWithRetries(cmd, noRetries, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), statusTimeout)
		defer cancel()
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), status)
		}
		if *slow {
			return printSlow(cmd.OutOrStdout(), status.SlowQueries)
		}
		untrusted, err := untrustedMirrors(ctx, c, status)
		if err != nil {
			notef(cmd.ErrOrStderr(), "can't tell which mirrors wait for trust: %v", err)
		}
		return printStatus(cmd.OutOrStdout(), status, untrusted, *all)
	})
}

func printStatus(w io.Writer, s *api.Status, untrusted []string, all bool) error {
	table := newTable(w)
	table.row("shards", fmt.Sprintf("%d of %d serving, %d fully replicated", s.Shards.Serving, s.Shards.Total, s.Shards.Replicated))
	printGrowth(table, s.Shards)
	table.row("replicas", fmt.Sprintf("%d of each shard", s.Replicas))
	if len(s.Zones) == 0 {
		table.row("processes", describeUp(countUp(s.Machines), len(s.Machines)))
	}
	for _, zone := range s.Zones {
		table.row("zone", describeZone(zone))
	}
	if len(s.Restarting) > 0 {
		table.row("restart", "each shard keeps a replica outside "+strings.Join(s.Restarting, " ")+", until `spur restart` goes on, or has been idle for twice its --timeout")
	} else if s.MovesHeld {
		table.row("restart", "no replica is dropped while a batch is being chosen")
	}
	if s.Outage {
		table.row("outage", "over half of the machines are down, so nothing is rebuilt; start them, or `spur drain` those that are gone")
	}
	for _, wait := range describeRoom(s) {
		table.row("space", wait)
	}
	table.row("repositories", humanize.Comma(s.Repos))
	if s.Refs > 0 {
		table.row("branches and tags", fmt.Sprintf("%s, with %s files of at most %s",
			humanize.Comma(s.Refs), humanize.Comma(s.RefFiles), humanize.Comma(int64(limits.ClusterRefFiles(s.Shards.Total)))))
	}
	content := fmt.Sprintf("%s in %s distinct files", humanize.Bytes(uint64(s.ContentBytes)), humanize.Comma(s.Blobs))
	if s.Shards.Merging > 0 {
		content = "about " + content + ", until shards have merged"
	}
	counted := ""
	if s.Shards.Serving < s.Shards.Total {
		counted = "; only the serving shards are counted"
	}
	table.row("content", content+counted)
	table.row("index", humanize.Bytes(uint64(s.IndexBytes))+" for each replica"+counted)
	table.row("pushes", fmt.Sprintf("%d pending; %s", s.PendingPushes, s.Lag))
	printMirrors(table, s, untrusted)
	if s.DamagedRepos > 0 {
		table.row("damaged", fmt.Sprintf("%s in all: %s", humanize.Comma(s.DamagedRepos), api.DescribeDamaged(s.Damaged)))
	}
	if s.Upgrade != nil {
		table.row("upgrade", s.Upgrade.String())
	}
	if s.Reindexing {
		table.row("upgrade", "indexing definitions, "+humanize.Bytes(uint64(s.ReindexBytes))+" to go; results are fully ranked once that is done")
	}
	if s.Repairing > 0 {
		table.row("store", "writing new checkpoints for "+english.Plural(s.Repairing, "damaged copy", "damaged copies"))
	}
	if s.AuditFailing {
		table.row("audit", "this gateway can't write its audit log, so it refuses all reads; its own log has the cause")
	}
	if !s.LastBackup.IsZero() {
		table.row("backup", describeBackup(s))
	}
	table.row("etcd", api.DescribeEtcd(s.Etcd))
	if len(s.NextEtcd) > 0 {
		table.row("next etcd", api.DescribeEtcd(s.NextEtcd)+"; `spur etcd move` moves the log there")
	}
	table.row("catalogs", strings.Join(s.Catalogs, ", "))
	printRestart(table, s, all)
	table.row("versions", fmt.Sprintf("gateway %s; catalog's leader %s%s", s.Version, s.Log.LeaderVersion, describeVersions(s.Machines)))
	printProcesses(table, s.Machines, all)
	return table.flush()
}

// describeRoom says what waits for room, and what would end each wait.
func describeRoom(s *api.Status) (waits []string) {
	const mostNamed = 5
	if s.Shards.WithoutRoom > 0 {
		waits = append(waits, whyNoRoom(s))
	}
	if s.Shards.PostponedChanges > 0 {
		waits = append(waits, "new readers of "+english.Plural(s.Shards.PostponedChanges, "repository", "repositories")+
			" wait some minutes, until earlier changes give their room back; add disk to avoid that")
	}
	short := slices.DeleteFunc(slices.Clone(s.Machines), func(m api.Machine) bool { return len(m.WaitsForRoom) == 0 })
	for _, m := range short[:min(len(short), mostNamed)] {
		var work []string
		var bytes int64
		for _, w := range m.WaitsForRoom {
			work, bytes = append(work, w.Work), max(bytes, w.Bytes)
		}
		waits = append(waits, fmt.Sprintf("on %s, %s wait for at least %s more free space; add disk or machines, or delete repositories",
			m.Name, english.WordSeries(work, "and"), humanize.Bytes(uint64(bytes))))
	}
	if len(short) > mostNamed {
		waits = append(waits, "so does work on "+english.Plural(len(short)-mostNamed, "more process", "more processes"))
	}
	return append(waits, describeSetAside(s)...)
}

// describeSetAside names the room that only an operator can free. Those folders may have the last copy of what a repair needs.
func describeSetAside(s *api.Status) []string {
	holders := slices.DeleteFunc(slices.Clone(s.Machines), func(m api.Machine) bool { return m.SetAsideBytes == 0 })
	if len(holders) == 0 {
		return nil
	}
	most := slices.MaxFunc(holders, func(a, b api.Machine) int { return cmp.Compare(a.SetAsideBytes, b.SetAsideBytes) })
	advice := "remove those folders, since no repair needs them"
	if s.Shards.Serving < s.Shards.Total || s.Repairing > 0 || s.DamagedRepos > 0 {
		advice = "move those folders to another disk, and keep them until every shard serves and nothing is damaged"
	}
	return []string{fmt.Sprintf("set-aside takes room that is needed on %s, such as %s on %s; %s",
		english.Plural(len(holders), "process", "processes"), humanize.Bytes(uint64(most.SetAsideBytes)), most.Name, advice)}
}

// whyNoRoom explains Shards.WithoutRoom. A zone holds only its share, so free disks elsewhere may not help.
func whyNoRoom(s *api.Status) string {
	lack := "no machine has room to rebuild " + english.Plural(s.Shards.WithoutRoom, "shard", "")
	var down []string
	for _, m := range s.Machines {
		if !m.Up && !m.Draining && !slices.Contains(down, m.Machine) {
			down = append(down, m.Machine)
		}
	}
	if len(down) == 0 || len(s.Zones) < 2 {
		return lack + "; start those that are down, check that they reach the store, or add machines or disk"
	}
	return lack + ", on its disk and within its zone's share; start those that are down, such as " + down[0] +
		", replace them in their zones, or `spur drain` those that are gone"
}

func printSlow(w io.Writer, searches []api.SlowQuery) error {
	ms := func(ms float64) string { return fmt.Sprintf("%.0f ms", ms) }
	table := newTable(w)
	table.row("TOOK", "WORK", "VERIFIED", "SLOWEST PROCESS", "CALLER", "QUERY")
	for _, s := range searches {
		slowest := "-"
		if s.Work.SlowestProcess != "" {
			slowest = s.Work.SlowestProcess + ", " + ms(s.Work.SlowestMS)
		}
		table.row(ms(s.TookMS), ms(s.Work.TotalMS), humanize.Bytes(s.Work.VerifiedBytes), slowest, s.Caller, s.Query)
	}
	return table.flush()
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Compare every repository's stored tree with what the shards hold",
		Long: `Compare every repository's stored tree with what the shards hold.
It shows its progress every few seconds, and waits up to 10 minutes for a store that is down.

The exit status is 0 if they agree, 1 if they differ or something is damaged, and 2 if shards are missing.`,
		Args: cobra.NoArgs,
	}
	// Off, since people read text. Turn it on for a script.
	asJSON := cmd.Flags().Bool("json", false, "print the API's answer")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		found, err := c.VerifyInParts(cmd.Context(), func(soFar *api.VerifyReport) {
			cmd.PrintErrf("spur: %s repositories are compared so far\n", humanize.Comma(soFar.Repos))
		})
		if err == nil && *asJSON {
			err = printJSON(cmd.OutOrStdout(), found)
		}
		if err != nil {
			return err
		}
		if found.Shards.Missing > 0 {
			return fmt.Errorf("%d of %d shards are missing, so nothing can be concluded", found.Shards.Missing, found.Shards.Total)
		}
		if !*asJSON {
			err = printVerified(cmd.OutOrStdout(), found)
		}
		if err == nil && len(found.Mismatches)+len(found.Damaged)+len(found.BadTrees) > 0 {
			return exitNegative
		}
		return err
	})
}

func printVerified(w io.Writer, found *api.VerifyReport) error {
	table := newTable(w)
	for _, m := range found.Mismatches {
		table.row(m.Repo, short(m.Commit), fmt.Sprintf("differs: %d files stored, %d on the shards", m.StoredFiles, m.IndexedFiles))
	}
	for _, repo := range found.Damaged {
		table.row(repo, "", "has lost data, and needs a full push")
	}
	for _, repo := range found.BadTrees {
		table.row(repo, "", "its stored tree is damaged, and is being rebuilt")
	}
	table.row(fmt.Sprintf("Compared %s files in %s: %s.", humanize.Comma(found.Files),
		english.Plural(int(found.Repos), "repository", "repositories"), english.Plural(len(found.Mismatches), "mismatch", "")))
	return table.flush()
}

// whyADrainMayWait returns "" if it only needs time.
func whyADrainMayWait(s *api.Status) string {
	if s.Shards.WithoutRoom > 0 {
		return whyNoRoom(s)
	}
	for _, m := range s.Machines {
		if !m.Up && !m.Draining && m.Shards > 0 {
			return "a process of " + m.Machine + " is down; start it, or `spur drain` that machine if it is gone"
		}
	}
	return ""
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "drain MACHINE",
		Short:             "Move all shards off a machine, while answers stay complete",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	// It is the opposite command, for a machine that is to stay after all. There is no gain to measure. See journal/placement-and-publishing.md.
	undo := cmd.Flags().Bool("undo", false, "let the machine take shards again")
	// It returns only when the machine holds no shard. It is off because moving shards can take long. Turn it on in a script that stops the
	// machine next. There is no gain to measure. See journal/placement-and-publishing.md.
	await := cmd.Flags().Bool("wait", false, "return once the machine holds no shard; 'spur status' says whether it may then be stopped")
	cmd.MarkFlagsMutuallyExclusive("undo", "wait")
	return calling(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		err := c.Drain(cmd.Context(), api.DrainRequest{Machine: args[0], Draining: !*undo})
		if err != nil || !*await {
			return err
		}
		told := ""
		return awaitStatus(cmd.Context(), c, func(status *api.Status) bool {
			holdsShards := slices.ContainsFunc(status.Machines, func(m api.Machine) bool { return m.Machine == args[0] && m.Shards > 0 })
			why := whyADrainMayWait(status)
			if holdsShards && why != "" && why != told {
				cmd.PrintErrf("spur: a shard leaves only once it has all its other replicas, and %s\n", why)
			}
			told = why
			return !holdsShards
		})
	})
}
