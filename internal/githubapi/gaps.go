package githubapi

import (
	"context"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

// GitHub's answer has no place for a reason, a hint or lag, and gh doesn't even show incomplete_results. So an answer
// that leaves anything out is an error: 503 if a later try may be whole, and otherwise 422, with a query that is.

// promisedLag is how many seconds a push may take to become searchable without an answer saying so.
const promisedLag = 60

const notOversized = "-is:oversized"

func errAgain(format string, args ...any) *api.Error {
	return api.Errorf(api.CodeUnavailable, "Try again in a moment.", format, args...)
}

// firstGap returns the first reason that no later page makes up for, or "".
func firstGap(reasons []string) string {
	for _, reason := range reasons {
		if !slices.Contains([]string{api.ReasonLimit, api.ReasonLines, api.ReasonLocations, api.ReasonGroups}, reason) {
			return reason
		}
	}
	return ""
}

// checkWhole fails if one of Spur's answers leaves out what a page should have.
func (r request) checkWhole(answer *api.SearchResponse, found *page) error {
	has := func(reason string) bool { return slices.Contains(answer.PartialReasons, reason) }
	switch gap := firstGap(answer.PartialReasons); {
	case has(api.ReasonShardsMissing):
		return errAgain("%d of %d shards are missing, so matches would be left out", answer.Shards.Missing, answer.Shards.Total)
	case has(api.ReasonBudget):
		return api.Errorf(api.CodeUnavailable, "Try again, or narrow the query.", "the search ran out of time, so matches would be left out")
	case has(api.ReasonAccessLost):
		return errChanged()
	case has(api.ReasonDamaged):
		return r.errLasting(leavingOut(answer.Damaged), "%s damaged, and can't be searched", english.Plural(answer.DamagedRepos, "repository in scope is", "repositories in scope are"))
	case has(api.ReasonOversizedFiles):
		return r.errLasting(notOversized, "%s too large to be searched whole, in bytes or in definitions", english.Plural(answer.OversizedFiles, "file in scope is", "files in scope are"))
	case gap != "":
		return r.errLasting(leavingOut(answer.Withheld), "a part of the scope can't be searched (%s)", gap)
	case found.lacksLines, found.file.isCut && found.file.end < found.end:
		return r.errLasting("", "a file has too many copies to list them all")
	case found.snapshot == "" && answer.Lag.MaxSeconds > promisedLag:
		return r.errLag(answer.Lag)
	}
	return nil
}

func (r request) errLag(lag api.Lag) error {
	var late []string
	for _, behind := range lag.Behind {
		if behind.Seconds > promisedLag {
			late = append(late, behind.Repo)
		}
	}
	refusal := errAgain("%s", lag)
	refusal.Suggestion = r.narrowed(leavingOut(late))
	return refusal
}

func (r request) errLasting(exclusion, format string, args ...any) error {
	refusal := api.Errorf(api.CodeInvalidQuery, "Narrow the query, or use Spur's own API, which tells what it leaves out.", format, args...)
	refusal.Suggestion = r.narrowed(exclusion)
	return refusal
}

// leavingOut returns the terms that exclude the repositories of some long names.
func leavingOut(longNames []string) string {
	var terms []string
	for _, longName := range longNames {
		name, _ := api.SplitLongName(longName)
		terms = append(terms, "-repo:"+name)
	}
	slices.Sort(terms)
	return strings.Join(slices.Compact(terms), " ")
}

// narrowed returns the query with more terms for all its alternatives, or "" if that would be no new and valid query.
func (r request) narrowed(terms string) string {
	if strings.Contains(r.typed, terms) {
		return ""
	}
	want := r.typed + " " + terms
	if translated, err := translate(want, r.isGh); err == nil && !holdsForAll(translated, terms) {
		want = "(" + r.typed + ") " + terms
	}
	if _, err := translate(want, r.isGh); err != nil {
		return ""
	}
	return want
}

// holdsForAll reports whether the terms at a query's end apply to all of it, and not just to its last alternative.
func holdsForAll(text, terms string) bool {
	parsed, err := query.Parse(text)
	return err == nil && parsed.Root.Op == query.And && strings.HasSuffix(text, terms)
}

// checkCanMatch fails for an empty answer whose query names only what doesn't exist. gh gets every hint so, since a person reads it.
func (s *Server) checkCanMatch(ctx context.Context, req request, empty *api.SearchResponse) error {
	if empty.Hint == "" {
		return nil
	}
	if !req.isGh {
		names := requiredNames(req.query)
		if names == "" {
			return nil
		}
		scope, err := s.spur.Search(ctx, api.SearchRequest{Query: names, Limit: 1, MaxLocations: 1, Snapshot: empty.Snapshot, TimeoutMS: api.MaxTimeoutMS})
		if err != nil || len(scope.Results) > 0 || scope.Partial || scope.Hint == "" {
			return err
		}
	}
	refusal := api.Errorf(api.CodeInvalidQuery, empty.Hint, "no file matches")
	refusal.Suggestion = empty.Suggestion
	return refusal
}

// requiredNames returns a query for all files of the repositories and refs that every match must be in, or "" if there are none.
func requiredNames(text string) string {
	parsed, err := query.Parse(text)
	if err != nil {
		return ""
	}
	var required []string
	for _, isOfKind := range []func(query.Kind) bool{query.Kind.NamesRepos, func(k query.Kind) bool { return k == query.Ref }} {
		isName := func(term int) bool { return parsed.Terms[term].Positive && isOfKind(parsed.Terms[term].Kind) }
		if !parsed.Requires(isName) {
			continue
		}
		var names []string
		for i, term := range parsed.Terms {
			if isName(i) {
				names = append(names, term.String())
			}
		}
		required = append(required, anyOf(names))
	}
	return strings.Join(required, " ")
}
