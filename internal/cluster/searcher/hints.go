package searcher

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// advise gives an answer its hint and suggestion. empty means that the whole search,
// and not just this page, found nothing. All that it uses must come from the query, or
// from what the caller can read.
func (j *job) advise(ctx context.Context, empty bool) query.Advice {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	advice := j.query.Advise(query.Facts{
		Empty: empty, Absent: j.begin.Absent,
		Readable: func(names []query.Term) []bool { return j.readable(ctx, names) },
	})
	if empty {
		files := j.query.Explain(j.gaps.obstacles)
		advice.Hint = strings.TrimSpace(advice.Hint + " " + files.Hint)
		advice.Suggestion = cmp.Or(advice.Suggestion, files.Suggestion)
	}
	if j.gaps.outOfBudget {
		advice.Hint = strings.TrimSpace("The search stopped before it had read every candidate. " + narrowing + " " + advice.Hint)
	}
	return advice
}

// readable asks the catalog which of these repo: and org: terms name something that the
// caller can read, as the caller could by searching for them. It returns nil if that fails.
func (j *job) readable(ctx context.Context, names []query.Term) []bool {
	terms := make([]string, len(names))
	for i, name := range names {
		terms[i] = name.String()
	}
	begin, err := j.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: j.caller, Query: strings.Join(terms, " ")})
	if err != nil {
		return nil
	}
	readable := make([]bool, len(names))
	for i := range readable {
		readable[i] = !slices.Contains(begin.Absent, uint32(i))
	}
	return readable
}
