package cli

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
)

// usualName is what a definition's name looks like, unless it is an operator's or the like.
const usualName = `[\pL\pM\pN_$]+`

// finder returns the matches of one term in a line of the file at a path.
type finder func(line api.Line, path string) [][2]int

// findersOf returns a finder for each term whose matches an answer marks. The server reports an invalid query.
func findersOf(written string) (finders []finder) {
	parsed, err := query.Parse(written)
	if err != nil {
		return nil
	}
	for _, term := range parsed.Terms {
		switch {
		case !term.Positive:
		case term.Kind == query.Text || term.Kind == query.Content:
			finders = append(finders, textFinder(term))
		case term.Kind == query.Symbol:
			finders = append(finders, nameFinder(term))
		}
	}
	return finders
}

func textFinder(term query.Term) finder {
	matcher := match.Compile(term.Pattern)
	return func(line api.Line, _ string) (found [][2]int) {
		_, _ = matcher.Each([]byte(line.Text), nil, func(start, end int) bool { // Only a yield can fail.
			found = append(found, [2]int{start, end})
			return true
		})
		return found
	}
}

// nameFinder gives each name that the term matches, on a line that defines one.
func nameFinder(term query.Term) finder {
	matcher, names := match.Compile(term.Pattern), regexp.MustCompile(usualName)
	if literal, isLiteral := term.Pattern.Literal(); isLiteral && term.Qualified == nil {
		if exact, err := regexp.Compile("(?i)" + regexp.QuoteMeta(literal)); err == nil {
			names = exact
		}
	}
	return func(line api.Line, path string) (found [][2]int) {
		if !line.Definition {
			return nil
		}
		// The grammar knows names with punctuation, but misses a definition that takes more than this line.
		candidates := names.FindAllStringIndex(line.Text, -1)
		text := []byte(line.Text)
		language := linguist.NewFile(text).Classify(path).Language // An export's results name none.
		for _, defined := range symbols.Find(symbols.GrammarOf(language), text, nil) {
			candidates = append(candidates, []int{defined.Start, defined.End})
		}
		for _, at := range candidates {
			if matcher.Match([]byte(line.Text[at[0]:at[1]])) {
				found = append(found, [2]int(at))
			}
		}
		return found
	}
}

// matchesIn returns the matches of all terms by their start, and the longest first. One term's are never merged, so it then needn't look.
func matchesIn(finders []finder, line api.Line, path string) (found [][2]int) {
	if len(finders) < 2 {
		return nil
	}
	for _, find := range finders {
		found = append(found, find(line, path)...)
	}
	slices.SortFunc(found, func(a, b [2]int) int { return cmp.Or(a[0]-b[0], b[1]-a[1]) })
	return found
}

// unmerge returns the matches that the API has merged into one range of a line, but for any that lies within another.
// A range that they don't make up stays as it is: it has a part of a match, or of a definition, that the line doesn't hold whole.
func unmerge(matches [][2]int, merged [2]int) [][2]int {
	var parts [][2]int
	reached := merged[0]
	for _, next := range matches {
		within := next[0] >= merged[0] && next[1] <= merged[1]
		if within && next[0] <= reached && next[1] > reached {
			parts, reached = append(parts, next), next[1]
		}
	}
	if reached < merged[1] {
		return [][2]int{merged}
	}
	return parts
}
