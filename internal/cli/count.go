package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

type countFlags struct {
	queryFlags
	request api.CountRequest
	timeout time.Duration
	json    bool
}

func countCommand() *cobra.Command {
	var f countFlags
	cmd := &cobra.Command{
		Use:   "count QUERY...",
		Short: "Count the files that match, in all or by repository, owner or language",
		Long: `Count the matching files that you may read. Each copy of a file counts.

If the exact number would take too long, it prints an estimate: about N (LOW to HIGH).
The true number lies between those 99 times in 100. The exit status is that of search.`,
		Example: `  spur count 'ioutil.ReadAll lang:go'
  spur count --by repo -w log4j`,
	}
	takeQuery(cmd)
	flags := cmd.Flags()
	flags.SortFlags = false
	f.register(flags)
	flags.StringVar(&f.request.By, "by", "", "count each `GROUP` too: repo, org or language")
	flags.IntVar(&f.request.Limit, "limit", api.DefaultGroups, "print at most `N` groups")
	flags.DurationVar(&f.timeout, "timeout", api.MaxTimeoutMS*time.Millisecond, "estimate if the exact number would take longer")
	flags.BoolVar(&f.json, "json", false, "print the API's answer")
	groups := []string{api.ByRepo, api.ByOrg, api.ByLanguage}
	_ = cmd.RegisterFlagCompletionFunc("by", cobra.FixedCompletions(groups, cobra.ShellCompDirectiveNoFileComp))
	return calling(cmd, f.run)
}

func (f *countFlags) run(cmd *cobra.Command, c *client.Client, args []string) (err error) {
	f.request.TimeoutMS = wholeMilliseconds(f.timeout)
	f.request.Query, err = f.query(args)
	if err != nil {
		return err
	}
	counted, err := c.Count(cmd.Context(), f.request)
	if err != nil {
		return err
	}
	if err := f.print(cmd.OutOrStdout(), counted); err != nil {
		return err
	}
	outcome := outcome{
		files: int(counted.Files), reasons: counted.PartialReasons, oversized: counted.OversizedFiles, damaged: counted.Damaged,
		hint: counted.Hint, suggestion: counted.Suggestion, shards: counted.Shards, lag: counted.Lag,
	}
	for _, note := range outcome.notes() {
		notef(cmd.ErrOrStderr(), "%s", note)
	}
	if !counted.Exact && counted.Files == 0 {
		return errors.New("a sample had no match, and there was no time to look everywhere")
	}
	return outcome.status()
}

func (f *countFlags) print(out io.Writer, counted *api.CountResponse) error {
	switch {
	case f.json:
		return printJSON(out, counted)
	case f.request.By == "":
		_, err := fmt.Fprintln(out, counted.Tally)
		return outputError(err)
	}
	table := newTable(out)
	for _, group := range counted.Groups {
		table.row(group.Tally, cmp.Or(group.Name, "(no language)"))
	}
	table.row(counted.Tally, "(total)")
	return table.flush()
}

func wholeMilliseconds(d time.Duration) int { return int((d + time.Millisecond - 1).Milliseconds()) }
