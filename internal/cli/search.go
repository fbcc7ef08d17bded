package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
)

// queryFlags turn a command's arguments into a query.
type queryFlags struct{ ignoreCase, caseSensitive, fixed, words bool }

func (q *queryFlags) register(flags *pflag.FlagSet) {
	flags.BoolVarP(&q.ignoreCase, "ignore-case", "i", false, "ignore case; this is the default, and overrides -s")
	flags.BoolVarP(&q.caseSensitive, "case-sensitive", "s", false, "match case exactly, as case:yes does")
	flags.BoolVarP(&q.fixed, "fixed-strings", "F", false, "take the first argument as one literal, whatever it holds")
	flags.BoolVarP(&q.words, "word-regexp", "w", false, "match literals and regexes only as whole words")
}

func (q *queryFlags) query(args []string) (string, error) {
	terms := slices.Clone(args)
	if q.fixed {
		terms[0] = query.Quote(terms[0])
	}
	if q.caseSensitive && !q.ignoreCase {
		terms = slices.Insert(terms, 0, "case:yes")
	}
	written := strings.Join(terms, " ")
	if q.words {
		return query.WholeWords(written)
	}
	return written, nil
}

// takeQuery sets up a command whose arguments are a query.
func takeQuery(cmd *cobra.Command) {
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return &api.Error{Message: "no query is given", Hint: fmt.Sprintf("Try: %s 'parseHeader lang:go'", cmd.CommandPath())}
		}
		return nil
	}
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		hint := fmt.Sprintf("If it is part of the query, put -- before it. See '%s --help'.", cmd.CommandPath())
		return &api.Error{Message: err.Error(), Hint: hint}
	})
}

type searchFlags struct {
	queryFlags
	style
	request   api.SearchRequest
	timeout   time.Duration
	json, all bool
	csv       bool
	color     string
}

func searchCommand() *cobra.Command {
	var s searchFlags
	cmd := &cobra.Command{
		Use:   "search QUERY...",
		Short: "Search, and print matching lines as grep does",
		Long: `Search everything that you may read, best files first.

  word  "two words"  /regex/       a literal or a Go regex, in the content or the path
  a b   a OR b   NOT a   ( )       combined on whole files
  repo:owner/name  org:owner  lang:go  path:*.go  content:word  -is:vendored  case:yes

Anything left out of the answer is said on stderr. The exit status is 0 for a
match, 1 for none, and 2 for an error or an answer that lacks shards or stopped early.`,
		Example: `  spur search '/func \w+Error\(/ lang:go'
  spur search -F 'if (a || b)' repo:git/git
  spur search --all -l 'log4j path:pom.xml'`,
	}
	takeQuery(cmd)
	flags := cmd.Flags()
	flags.SortFlags = false
	s.register(flags)
	flags.BoolVarP(&s.namesOnly, "files-with-matches", "l", false, "print only the names of the files")
	flags.BoolVarP(&s.counts, "count", "c", false, "print the number of matching lines in each file")
	flags.IntVarP(&s.request.Context, "context", "C", 0, "print `N` lines around each match")
	flags.BoolVar(&s.all, "all", false, "print every match in every file, in no particular order")
	flags.BoolVar(&s.json, "json", false, "print the API's answer: one JSON object, or JSON Lines with --all")
	flags.IntVar(&s.request.Limit, "limit", api.DefaultLimit, "print at most `N` distinct files")
	flags.IntVar(&s.request.MaxLines, "max-lines", api.DefaultMaxLines, "print at most `N` lines of each file")
	flags.IntVar(&s.request.MaxLocations, "max-locations", api.DefaultMaxLocations, "print at most `N` copies of identical files")
	flags.StringVar(&s.request.Cursor, "cursor", "", "continue an earlier --json answer to the same query")
	flags.DurationVar(&s.timeout, "timeout", api.MaxTimeoutMS*time.Millisecond, "answer with what there is after this long")
	flags.StringVar(&s.color, "color", "auto", "`WHEN` to use colour: auto (on a terminal, unless $NO_COLOR is set), always or never")
	flags.BoolP("line-number", "n", true, "accepted out of habit: lines are always numbered")
	cmd.MarkFlagsMutuallyExclusive("files-with-matches", "count", "json")
	_ = cmd.RegisterFlagCompletionFunc("color", cobra.FixedCompletions([]string{"auto", "always", "never"}, cobra.ShellCompDirectiveNoFileComp))
	return calling(cmd, s.run)
}

func (s *searchFlags) run(cmd *cobra.Command, c *client.Client, args []string) error {
	written, err := s.query(args)
	if err != nil {
		return err
	}
	s.request.Query, s.context = written, s.request.Context
	out, err := newPrinter(cmd.OutOrStdout(), s.style, s.color)
	if err != nil {
		return err
	}
	search := s.page
	if s.csv {
		search = s.exportCSV
	} else if s.all {
		search = s.export
	}
	outcome, err := search(cmd, c, out)
	if err = errors.Join(err, out.flush()); err != nil {
		return err
	}
	for _, note := range outcome.notes() {
		notef(cmd.ErrOrStderr(), "%s", note)
	}
	if s.fixed && outcome.suggestion != "" {
		notef(cmd.ErrOrStderr(), "that is a whole query, so leave out -F")
	}
	return outcome.status()
}

func (s *searchFlags) page(cmd *cobra.Command, c *client.Client, out *printer) (outcome, error) {
	s.request.TimeoutMS = wholeMilliseconds(s.timeout)
	if s.namesOnly {
		s.request.MaxLines = 1
	} else if s.counts && !cmd.Flags().Changed("max-lines") {
		s.request.MaxLines = api.MaxLines
	}
	answer, err := c.Search(cmd.Context(), s.request)
	if err != nil {
		return outcome{}, err
	}
	if s.json {
		err = printJSON(out, answer)
	} else {
		for _, result := range answer.Results {
			err = errors.Join(err, out.file(result))
		}
	}
	reasons := answer.PartialReasons
	if s.namesOnly {
		reasons = slices.DeleteFunc(reasons, func(reason string) bool { return reason == api.ReasonLines })
	}
	return outcome{len(answer.Results), reasons, answer.OversizedFiles, answer.Damaged, answer.Hint, answer.Suggestion, answer.Shards, answer.Lag}, err
}

func (s *searchFlags) export(cmd *cobra.Command, c *client.Client, out *printer) (outcome, error) {
	for _, name := range []string{"context", "limit", "max-lines", "max-locations", "cursor", "timeout"} {
		if cmd.Flags().Changed(name) {
			return outcome{}, &api.Error{
				Message: "--" + name + " doesn't go with --all, which prints every matching line and nothing else",
				Hint:    "Leave one of them out. Without --all, --limit goes up to 1000.",
			}
		}
	}
	done, err := c.Export(cmd.Context(), s.request.Query, func(file *api.ExportFile) error {
		if s.json {
			return printJSON(out, file)
		}
		at := api.Location{Repo: file.Repo, Path: file.Path, PathBase64: file.PathBase64}
		return out.file(api.Result{Locations: []api.Location{at}, Lines: file.Lines})
	})
	if err != nil {
		return outcome{}, err
	}
	if s.json {
		err = printJSON(out, done)
	}
	return exportOutcome(done), err
}

// safeLines is terminal.Safe for a text of several lines.
func safeLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = terminal.Safe(line)
	}
	return strings.Join(lines, "\n")
}

func explainCommand() *cobra.Command {
	var q queryFlags
	cmd := &cobra.Command{
		Use:     "explain QUERY...",
		Short:   "Show how a query is read, and what it asks of the index",
		Example: `  spur explain '/(get|set)Full?Name/ lang:go'`,
		RunE: func(cmd *cobra.Command, args []string) error {
			written, err := q.query(args)
			if err != nil {
				return err
			}
			parsed, err := query.Parse(written)
			if err != nil {
				return err
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), safeLines(planner.Explain(parsed)))
			return outputError(err)
		},
	}
	takeQuery(cmd)
	q.register(cmd.Flags())
	return cmd
}
