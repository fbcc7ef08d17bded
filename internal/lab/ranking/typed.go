package ranking

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// firstFew is how many results, and how many lines of each, a person takes in at a glance.
const firstFew = 3

// typedQuery is what a person might type, with what they were looking for.
type typedQuery struct {
	text string
	// form names the way in which it was written, such as "Type::method".
	form string
	// targets are the files that would do.
	targets []*File
	// source is set for a message, in place of targets. Any line that holds it would do.
	source string
}

// typedKind is one row of the table.
type typedKind struct {
	title string
	// follows says that the first suggestion may be followed.
	follows bool
	all     func(files []*File, random *rand.Rand) []typedQuery
}

var typedKinds = []typedKind{
	{"A qualified name or a stack frame", true, qualifiedNames},
	{"A type's name as words", false, namesAsWords},
	{"A message", false, plainMessages},
	{"A message with a value", true, messagesWithValues},
}

// Typed judges the queries that people type in place of a bare name.
type Typed struct {
	Server *client.Client
	Files  []*File
	// Queries is how many to draw of each kind, and Examples how many misses of each to show.
	Queries, Examples int
}

// Print writes the share of each kind that has its target in the first three results, then the misses.
func (t Typed) Print(ctx context.Context, out io.Writer, random *rand.Rand) error {
	byBlob := indexByBlob(t.Files)
	own := slices.DeleteFunc(slices.Clone(t.Files), func(f *File) bool { return !f.IsOwnSource })
	var misses []string
	fmt.Fprintln(out, "| Typed | Queries | Directly | With the suggestion |\n|---|---|---|---|")
	for _, kind := range typedKinds {
		queries := sample(random, kind.all(own, random), t.Queries)
		outcomes := make([]typedOutcome, len(queries))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(4) // Few enough that no search is cut short by the others.
		for i, q := range queries {
			group.Go(func() (err error) {
				outcomes[i], err = t.try(ctx, q, kind.follows, byBlob)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		printShares(out, kind, outcomes)
		outcomes = slices.DeleteFunc(outcomes, func(o typedOutcome) bool { return o.found })
		for _, o := range outcomes[:min(len(outcomes), t.Examples)] {
			misses = append(misses, o.describe())
		}
	}
	for _, miss := range misses {
		fmt.Fprintln(out, miss)
	}
	return nil
}

type typedOutcome struct {
	typedQuery
	foundDirectly, found bool
	suggestion           string
}

func (o typedOutcome) describe() string {
	wanted := o.source
	if len(o.targets) > 0 {
		wanted = o.targets[0].Repo + "/" + o.targets[0].Path
	}
	return fmt.Sprintf("missed: %q\n    wanted: %q\n    suggested: %q", o.text, wanted, o.suggestion)
}

// try follows only a suggestion that clients follow by themselves. A refusal is a miss.
func (t Typed) try(ctx context.Context, q typedQuery, follows bool, byBlob map[string]*File) (typedOutcome, error) {
	outcome := typedOutcome{typedQuery: q}
	ask := func(query string) (*api.SearchResponse, error) {
		page, err := t.Server.Search(ctx, api.SearchRequest{Query: query, Limit: firstFew, MaxLines: firstFew, MaxLocations: 1})
		if api.HasCode(err, api.CodeInvalidQuery) || api.HasCode(err, api.CodeTooBroad) {
			return &api.SearchResponse{}, nil
		}
		return page, err
	}
	isTarget := func(result api.Result) bool { return q.isAnsweredBy(byBlob[result.Blob], result) }
	page, err := ask(q.text)
	if err != nil {
		return outcome, fmt.Errorf("searching for %q: %w", q.text, err)
	}
	outcome.suggestion = page.Suggestion
	outcome.foundDirectly = slices.ContainsFunc(page.Results, isTarget)
	outcome.found = outcome.foundDirectly
	if outcome.found || !follows || !page.SuggestionSure {
		return outcome, nil
	}
	page, err = ask(page.Suggestion)
	if err != nil {
		return outcome, fmt.Errorf("searching for %q: %w", outcome.suggestion, err)
	}
	outcome.found = slices.ContainsFunc(page.Results, isTarget)
	return outcome, nil
}

func (q typedQuery) isAnsweredBy(file *File, result api.Result) bool {
	if q.source == "" {
		return slices.Contains(q.targets, file)
	}
	isSource := func(line api.Line) bool { return strings.Contains(line.Text, q.source) }
	return file != nil && file.IsOwnSource && slices.ContainsFunc(result.Lines, isSource)
}

// printShares writes a kind's row, and one for each of its forms if it has several.
func printShares(out io.Writer, kind typedKind, outcomes []typedOutcome) {
	row := func(title string, of []typedOutcome) {
		var direct, found int
		for _, o := range of {
			if o.foundDirectly {
				direct++
			}
			if o.found {
				found++
			}
		}
		followed := ""
		if kind.follows {
			followed = share(found, len(of))
		}
		fmt.Fprintf(out, "| %s | %d | %s | %s |\n", title, len(of), share(direct, len(of)), followed)
	}
	row("**"+kind.title+"**", outcomes)
	var forms []string
	for _, o := range outcomes {
		forms = appendIfNew(forms, o.form)
	}
	if len(forms) < 2 {
		return
	}
	slices.Sort(forms)
	for _, form := range forms {
		row(form, slices.DeleteFunc(slices.Clone(outcomes), func(o typedOutcome) bool { return o.form != form }))
	}
}

func appendIfNew[T comparable](items []T, item T) []T {
	if slices.Contains(items, item) {
		return items
	}
	return append(items, item)
}

// share gives a percentage with its 95% confidence interval.
func share(some, all int) string {
	p := float64(some) / float64(max(all, 1))
	return fmt.Sprintf("%.1f%% ± %.1f", 100*p, 196*math.Sqrt(p*(1-p)/float64(max(all, 1))))
}
