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
var usualName = regexp.MustCompile(`[\pL\pM\pN_$]+`)

// finder finds the matches of the terms that an answer marks, in the lines of one file at a time.
type finder struct {
	texts []*match.Matcher
	names []nameTerm
	// grammars are those that the file may be written in.
	grammars []symbols.Grammar
}

// nameTerm is a symbol: term.
type nameTerm struct {
	*match.Matcher
	// candidates finds what may be the names that it matches.
	candidates *regexp.Regexp
}

// newFinder's result finds nothing if the query is invalid, which the server reports.
// Nor does it for a query of one term, whose matches are never merged.
func newFinder(written string) finder {
	parsed, err := query.Parse(written)
	if err != nil {
		return finder{}
	}
	var f finder
	for _, term := range parsed.Terms {
		switch {
		case !term.Positive:
		case term.Kind == query.Text || term.Kind == query.Content || term.Kind == query.Uses:
			f.texts = append(f.texts, match.Compile(term.Pattern))
		case term.Kind == query.Symbol:
			f.names = append(f.names, nameTerm{match.Compile(term.Pattern), candidatesOf(term)})
		}
	}
	if len(f.texts)+len(f.names) < 2 {
		return finder{}
	}
	return f
}

func candidatesOf(term query.Term) *regexp.Regexp {
	if literal, isLiteral := term.Pattern.Literal(); isLiteral && term.Qualified == nil {
		if exact, err := regexp.Compile("(?i)" + regexp.QuoteMeta(literal)); err == nil {
			return exact
		}
	}
	return usualName
}

// enter begins the lines of a file.
func (f *finder) enter(result api.Result) {
	if len(f.names) > 0 {
		f.grammars = grammarsOf(result)
	}
}

// grammarsOf allows for an export's results, which name no language. If the path doesn't tell it either, as a script's doesn't, it may be any.
func grammarsOf(result api.Result) (grammars []symbols.Grammar) {
	language := result.Language
	if language == "" && len(result.Locations) > 0 {
		language = linguist.NewFile(nil).Classify(result.Locations[0].Path).Language
	}
	if grammar := symbols.GrammarOf(language); grammar != symbols.None {
		return []symbols.Grammar{grammar}
	}
	for grammar := symbols.C; grammar <= symbols.Component; grammar++ {
		grammars = append(grammars, grammar)
	}
	return grammars
}

// matchesIn returns the matches of all terms by their start, and the longest first.
func (f *finder) matchesIn(line api.Line) (found [][2]int) {
	text := []byte(line.Text)
	for _, term := range f.texts {
		_, _ = term.Each(text, nil, func(start, end int) bool { // Only a yield can fail.
			found = append(found, [2]int{start, end})
			return true
		})
	}
	if line.Definition && len(f.names) > 0 {
		found = append(found, f.namesIn(text)...)
	}
	slices.SortFunc(found, func(a, b [2]int) int { return cmp.Or(a[0]-b[0], b[1]-a[1]) })
	return found
}

// namesIn returns each name that a term matches, on a line that defines one.
func (f *finder) namesIn(text []byte) (found [][2]int) {
	// The grammar knows names with punctuation, but misses a definition that takes more than this line.
	var defined [][]int
	for _, grammar := range f.grammars {
		for _, symbol := range symbols.Find(grammar, text, nil) {
			defined = append(defined, []int{symbol.Start, symbol.End})
		}
	}
	for _, term := range f.names {
		for _, at := range append(term.candidates.FindAllIndex(text, -1), defined...) {
			if term.Match(text[at[0]:at[1]]) {
				found = append(found, [2]int(at))
			}
		}
	}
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
