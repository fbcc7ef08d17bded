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
	"github.com/spur-search/spur/internal/present"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/planner"
	"github.com/spur-search/spur/internal/search/query"
)

// queryFlags turn a command's arguments into a query.
type queryFlags struct{ ignoreCase, caseSensitive, fixed, words bool }

func (q *queryFlags) register(flags *pflag.FlagSet) {
	// These four change what a query means, as in grep. They are off so that a query means here what it does on the page. Turn one on for the
	// search that needs it. There is no gain to measure. See journal/query-syntax.md.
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
	context   int
	timeout   time.Duration
	json, all bool
	csv, here bool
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
  symbol:Name   uses:Name          where a name is defined, and where code uses it
  repo:owner/name  org:owner  lang:go  path:*.go  content:word  -is:vendored  case:yes
  repo:acme/pay-*  org:acme/platform  topic:payments     groups of repositories
  ref:v1.2  ref:release/*          branches and tags, in place of default branches
  after:2025-03-01  before:DAY     by when a file last changed; sort:updated puts the newest first
  type:diff  select:commit.diff.added  is:mainline       the lines that commits added and removed
  rev:at.time(2025-03-01)          the lines that matched then, without numbers

A qualified name or a message with values in it also gets the results of the query
that finds its source, under a heading. They don't count toward the exit status.

Anything left out of the answer is said on stderr. The exit status is 0 for a
match, 1 for none, and 2 for an error or an answer that lacks shards, a history or a
damaged repository, or stopped early.`,
		Example: `  spur search '/func \w+Error\(/ lang:go'
  spur search -F 'if (a || b)' repo:git/git
  spur search --here --vimgrep uses:total
  spur search --all 'type:diff /AKIA[0-9A-Z]{16}/'
  spur search --all -l 'log4j path:pom.xml'`,
	}
	takeQuery(cmd)
	flags := cmd.Flags()
	flags.SortFlags = false
	s.register(flags)
	// -l, -c, -o and --json choose another form of output, for scripts. They are off because people want the lines. There is no gain to measure.
	// See journal/clients.md.
	flags.BoolVarP(&s.namesOnly, "files-with-matches", "l", false, "print only the names of the files")
	flags.BoolVarP(&s.counts, "count", "c", false, "print the number of matching lines in each file")
	flags.BoolVarP(&s.onlyMatching, "only-matching", "o", false, "print only the matches, each on a line of its own")
	// --vimgrep, --here and -0 are for editors and scripts. They are off because a person reads names and lines. There is no gain to measure. See journal/editors.md.
	flags.BoolVar(&s.vimgrep, "vimgrep", false, "print PATH:LINE:COLUMN:TEXT for each match, for an editor")
	flags.BoolVar(&s.here, "here", false, "search the repository of this checkout, and print paths from the current folder")
	flags.BoolVarP(&s.null, "null", "0", false, "end each file's name with a NUL, in place of its colon or newline")
	flags.IntVarP(&s.context, "context", "C", 0, "print `N` lines around each match")
	flags.IntVarP(&s.after, "after-context", "A", 0, "print `N` lines after each match")
	flags.IntVarP(&s.before, "before-context", "B", 0, "print `N` lines before each match")
	// It gives every match, by an export. It is off because that reads all matching files and ranks none, where a page stops early. Turn it on
	// when nothing may be missed. The difference depends on the query; journal/answers-in-pieces.md tells how exports are sent.
	flags.BoolVar(&s.all, "all", false, "print every match in every file, in no particular order")
	flags.BoolVar(&s.json, "json", false, "print the API's answer: one JSON object, or JSON Lines with --all")
	flags.IntVar(&s.request.Limit, "limit", api.DefaultLimit, "print at most `N` distinct files")
	flags.IntVar(&s.request.MaxLines, "max-lines", api.DefaultMaxLines, "print at most `N` lines of each file")
	flags.IntVar(&s.request.MaxLocations, "max-locations", api.DefaultMaxLocations, "print at most `N` copies of identical files")
	flags.StringVar(&s.request.Cursor, "cursor", "", "continue an earlier --json answer to the same query")
	flags.DurationVar(&s.timeout, "timeout", api.MaxTimeoutMS*time.Millisecond, "answer with what there is after this long")
	flags.StringVar(&s.color, "color", "auto", "`WHEN` to use colour: auto (on a terminal, unless $NO_COLOR is set), always or never")
	flags.BoolP("line-number", "n", true, "accepted out of habit: lines are always numbered")
	cmd.MarkFlagsMutuallyExclusive("files-with-matches", "count", "only-matching", "vimgrep", "json")
	cmd.MarkFlagsMutuallyExclusive("null", "json")
	_ = cmd.RegisterFlagCompletionFunc("color", cobra.FixedCompletions([]string{"auto", "always", "never"}, cobra.ShellCompDirectiveNoFileComp))
	return calling(cmd, s.run)
}

func (s *searchFlags) run(cmd *cobra.Command, c *client.Client, args []string) error {
	written, err := s.query(args)
	if err != nil {
		return err
	}
	s.request.Query = written
	if s.vimgrep {
		if parsed, err := query.Parse(written); err == nil && parsed.History {
			return errors.New("--vimgrep needs line numbers in today's files, and type:diff and rev:at.time give none")
		}
	}
	if err := s.resolveContext(cmd.Flags()); err != nil {
		return err
	}
	out, err := newPrinter(cmd.OutOrStdout(), s.style, s.color)
	if err != nil {
		return err
	}
	if s.splitsLines() {
		out.finder = newFinder(written)
	}
	var here *checkout
	if s.here {
		if here, err = findCheckout(cmd.Context(), c); err != nil {
			return err
		}
		if s.request.Query, err = here.confine(written); err != nil {
			return err
		}
		out.fileName = here.fileName
	}
	search := s.page
	if s.csv {
		search = s.exportCSV
	} else if s.all {
		search = s.export
	}
	outcome, err := search(cmd, c, out)
	err = errors.Join(err, out.flush())
	if err != nil {
		return err
	}
	outcome.tell(cmd.ErrOrStderr())
	if here != nil && !isHistory(written) {
		here.tellIfElsewhere(cmd.ErrOrStderr())
	}
	if out.lostMatches {
		notef(cmd.ErrOrStderr(), "some lines are over %d bytes, and only the matches near their first are printed", api.MaxLineBytes)
	}
	if s.fixed && outcome.Suggestion != "" {
		notef(cmd.ErrOrStderr(), "that is a whole query, so leave out -F")
	}
	return outcome.status()
}

func isHistory(written string) bool {
	parsed, err := query.Parse(written)
	return err == nil && parsed.History
}

// resolveContext lets -A and -B override -C, as grep does. The server sends as many lines on both sides.
func (s *searchFlags) resolveContext(flags *pflag.FlagSet) error {
	if !flags.Changed("before-context") {
		s.before = s.context
	}
	if !flags.Changed("after-context") {
		s.after = s.context
	}
	if min(s.before, s.after) < 0 {
		return errors.New("a number of lines of context can't be negative")
	}
	if s.splitsLines() {
		s.before, s.after = 0, 0
	}
	s.request.Context = max(s.before, s.after)
	return nil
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
	found := outcome{len(answer.Results), present.OfPage(answer)}
	if s.namesOnly {
		found.Coverage = found.Without(api.ReasonLines)
	}
	if s.json {
		return found, printJSON(out, answer)
	}
	if s.follows(out) {
		followed := present.Follow(cmd.Context(), c, s.request, answer)
		if followed != nil {
			found.Suggestion = ""
			return found, out.withSuggestion(answer, followed)
		}
	}
	return found, out.files(answer.Results)
}

// follows reports whether the output has a place for a suggestion's results. Counts, and what a program reads, have none.
func (s *searchFlags) follows(out *printer) bool {
	bare := s.namesOnly || s.splitsLines() || s.null
	return !s.counts && !s.fixed && (out.headings || !bare)
}

func (s *searchFlags) export(cmd *cobra.Command, c *client.Client, out *printer) (outcome, error) {
	for _, name := range []string{"context", "after-context", "before-context", "limit", "max-lines", "max-locations", "cursor", "timeout"} {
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
		return out.file(api.Result{Locations: []api.Location{file.Location()}, Lines: file.Lines})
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
			parsed, err := advice.Parse(written)
			if err != nil {
				return err
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), safeLines(planner.Explain(parsed)+explainAdvice(parsed)))
			return outputError(err)
		},
	}
	takeQuery(cmd)
	q.register(cmd.Flags())
	return cmd
}

// explainAdvice returns what a search would be told if it found nothing.
func explainAdvice(q *query.Query) (text string) {
	ifEmpty := advice.For(q, advice.Facts{Empty: true})
	if ifEmpty.Hint != "" {
		text = "if nothing is found: " + ifEmpty.Hint + "\n"
	}
	if ifEmpty.Suggestion != "" {
		text += "then try: " + ifEmpty.Suggestion + "\n"
	}
	return text
}
