package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/present"
)

type countFlags struct {
	queryFlags
	request api.CountRequest
	timeout time.Duration
	json    bool
	lines   bool
}

func countCommand() *cobra.Command {
	var f countFlags
	cmd := &cobra.Command{
		Use:   "count QUERY...",
		Short: "Count the files or lines that match, in all or by repository, owner, language, ref or month",
		Long: `Count the matching files that you may read. Each copy of a file counts.

If the exact number would take too long, it prints an estimate: about N (LOW to HIGH).
The true number lies between those 99 times in 100. The exit status is that of search.

With --lines, count the matching lines too. That is always exact, and takes as long as an export.

--by month prints a trend from the repositories' histories: the matching lines at each month's end, and
those added and removed in it. It takes one literal or regex, or several with OR.`,
		Example: `  spur count 'ioutil.ReadAll lang:go'
  spur count --by repo -w log4j
  spur count --by ref 'log4j-core repo:acme/api ref:v*'
  spur count --lines --by repo -w ioutil.ReadAll
  spur count --by month ioutil.ReadAll`,
	}
	takeQuery(cmd)
	flags := cmd.Flags()
	flags.SortFlags = false
	f.register(flags)
	flags.StringVar(&f.request.By, "by", "", "count each `GROUP` too: repo, org, language, ref or month")
	// It counts lines as well as files. It is off because each file must then be read to its end, and not only to its first match; that cost
	// wasn't measured. Turn it on to size a change of code. See journal/counts.md.
	flags.BoolVar(&f.lines, "lines", false, "count matching lines, and then their files")
	flags.IntVar(&f.request.Limit, "limit", api.DefaultGroups, "print at most `N` groups")
	flags.DurationVar(&f.timeout, "timeout", api.MaxTimeoutMS*time.Millisecond, "estimate if the exact number would take longer")
	// Off, since people read text. Turn it on for a script.
	flags.BoolVar(&f.json, "json", false, "print the API's answer")
	cmd.MarkFlagsMutuallyExclusive("lines", "timeout")
	groups := []string{api.ByRepo, api.ByOrg, api.ByLanguage, api.ByRef, api.ByMonth}
	_ = cmd.RegisterFlagCompletionFunc("by", cobra.FixedCompletions(groups, cobra.ShellCompDirectiveNoFileComp))
	return calling(cmd, f.run)
}

func (f *countFlags) run(cmd *cobra.Command, c *client.Client, args []string) (err error) {
	f.request.TimeoutMS = wholeMilliseconds(f.timeout)
	f.request.Query, err = f.query(args)
	if err != nil {
		return err
	}
	if f.lines && f.request.By != api.ByMonth {
		return f.countLines(cmd, c)
	}
	counted, err := c.Count(cmd.Context(), f.request)
	if err != nil {
		return err
	}
	if err := f.print(cmd.OutOrStdout(), counted); err != nil {
		return err
	}
	outcome := outcome{int(counted.Files), present.OfCount(counted)}
	outcome.tell(cmd.ErrOrStderr())
	if counted.High != nil && counted.Files == 0 {
		return errors.New("a sample had no match, and there was no time to look everywhere")
	}
	return outcome.status()
}

func (f *countFlags) print(out io.Writer, counted *api.CountResponse) error {
	switch {
	case f.json:
		return printJSON(out, counted)
	case f.request.By == api.ByMonth:
		return printTrend(out, counted.Groups)
	case f.request.By == "" && terminal.Is(out):
		_, err := fmt.Fprintln(out, counted.Tally, english.PluralWord(int(counted.Files), "file", ""))
		return outputError(err)
	case f.request.By == "":
		_, err := fmt.Fprintln(out, counted.Tally)
		return outputError(err)
	}
	table := newTable(out)
	if terminal.Is(out) {
		table.row("FILES", strings.ToUpper(f.request.By))
	}
	for _, group := range counted.Groups {
		table.row(group.Tally, cmp.Or(group.Name, "(no language)"))
	}
	table.row(counted.Tally, "(total)")
	return table.flush()
}

// barWidth leaves a trend's rows within 80 columns.
const barWidth = 40

func printTrend(out io.Writer, months []api.Group) error {
	table, isTerminal := newTable(out), terminal.Is(out)
	most := int64(1)
	for _, month := range months {
		most = max(most, *month.Lines)
	}
	if isTerminal && len(months) > 0 {
		table.row("MONTH", "LINES", "ADDED", "REMOVED", "")
	}
	for _, month := range months {
		cells := []any{month.Name, *month.Lines, *month.Added, *month.Removed}
		if isTerminal {
			cells = append(cells, strings.Repeat("█", int((max(*month.Lines, 0)*barWidth+most-1)/most)))
		}
		table.row(cells...)
	}
	return table.flush()
}

func (f *countFlags) countLines(cmd *cobra.Command, c *client.Client) error {
	if err := f.request.Normalize(); err != nil {
		return err
	}
	count, err := present.NewLineCount(f.request.By)
	if err != nil {
		return err
	}
	done, err := c.CountLines(cmd.Context(), f.request.Query, count.Add)
	if err != nil {
		return err
	}
	groups, covered := count.Largest(f.request.Limit, done)
	if f.json {
		err = printJSON(cmd.OutOrStdout(), linesAnswer{count.Total, groups, len(covered.Reasons) > 0, covered.Reasons, done.Snapshot, covered.Lag, covered.Stale})
	} else {
		err = printLines(cmd.OutOrStdout(), count.Total, groups)
	}
	if err != nil {
		return err
	}
	outcome := outcome{done.Files, covered}
	outcome.tell(cmd.ErrOrStderr())
	return outcome.status()
}

// linesAnswer is what --lines prints with --json.
type linesAnswer struct {
	present.LineTally
	Groups         []present.LineTally `json:"groups"`
	Partial        bool                `json:"partial"`
	PartialReasons []string            `json:"partial_reasons"`
	Snapshot       string              `json:"snapshot"`
	Lag            api.Lag             `json:"lag"`
	Stale          api.Stale           `json:"stale,omitzero"`
}

func printLines(out io.Writer, total present.LineTally, groups []present.LineTally) error {
	total.Name = "(total)"
	table := newTable(out)
	for _, tally := range append(groups, total) {
		table.row(english.Plural(tally.Lines, "line", ""), english.Plural(tally.Files, "file", ""), tally.Name)
	}
	return table.flush()
}

func wholeMilliseconds(d time.Duration) int { return int((d + time.Millisecond - 1).Milliseconds()) }
