package cli

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
)

// matchersOf returns a matcher for each term whose matches an answer marks. The server reports an invalid query.
func matchersOf(written string) (matchers []*match.Matcher) {
	parsed, err := query.Parse(written)
	if err != nil {
		return nil
	}
	for _, term := range parsed.Terms {
		if term.Positive && (term.Kind == query.Text || term.Kind == query.Content) {
			matchers = append(matchers, match.Compile(term.Pattern))
		}
	}
	return matchers
}

// unmerge returns the matches that the API has merged into one range of a line, but for any that lies within another.
// A range that they don't make up stays as it is: it is a definition, or a part of a match that the line doesn't hold whole.
func unmerge(matchers []*match.Matcher, text string, merged [2]int) [][2]int {
	if len(matchers) < 2 {
		return [][2]int{merged}
	}
	var found [][2]int
	for _, matcher := range matchers {
		_, _ = matcher.Each([]byte(text), nil, func(start, end int) bool { // Only a yield can fail.
			if start >= merged[0] && end <= merged[1] {
				found = append(found, [2]int{start, end})
			}
			return end < merged[1]
		})
	}
	slices.SortFunc(found, func(a, b [2]int) int { return cmp.Or(a[0]-b[0], b[1]-a[1]) })
	var parts [][2]int
	reached := merged[0]
	for _, next := range found {
		if next[0] <= reached && next[1] > reached {
			parts, reached = append(parts, next), next[1]
		}
	}
	if reached < merged[1] {
		return [][2]int{merged}
	}
	return parts
}
