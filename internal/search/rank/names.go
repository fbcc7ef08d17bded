package rank

import (
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// A spelling is a text that a pattern plainly matches, from which its names are read. A literal is its own.
// /func\s+(Open|Close)/ has two: "func Open" and "func Close".

const (
	// Each name costs a search a few posting lists, so their number is bounded. Only the maxNames
	// longest names of a spelling are used, and only the first maxSpellings spellings of a regex.
	maxNames, maxSpellings = 4, 64
	// In a spelling, unknown stands for word characters that a regex leaves open, and gap for anything else.
	unknown, gap = "\x00", " "
)

// keywords introduce or qualify a name, as in "func NewReader". They are names only in a query that has no others.
var keywords = func() map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(`abstract async bool class const def define enum export extends extern final fn fun func
		function impl implements import inline int interface let module namespace new object override package private
		protected protocol pub public record return self static struct sub this trait type typedef union val var virtual void`) {
		set[word] = true
	}
	return set
}()

// namesOf returns the names of each term. Only positive terms that read content have any.
// A uses: term has none, since every use is as good as another.
func namesOf(q *query.Query) []Names {
	spellings := make([][]string, len(q.Terms))
	var skipped map[string]bool
	var space [maxNames]string
	for i, term := range q.Terms {
		if term.Positive && term.Kind.ReadsContent() && term.Kind != query.Uses {
			spellings[i] = spellingsOf(q, term.Pattern)
		}
		for _, spelling := range spellings[i] {
			if skipped == nil && len(identifiers(space[:0], spelling, keywords)) > 0 {
				skipped = keywords
			}
		}
	}
	all := make([]Names, len(q.Terms))
	for i, term := range q.Terms {
		for _, spelling := range spellings[i] {
			all[i].add(term, spelling, skipped)
			all[i].onlyExact = !term.Pattern.IgnoresCase()
		}
	}
	return all
}

func (n *Names) add(term query.Term, spelling string, skipped map[string]bool) {
	_, isLiteral := term.Pattern.Literal()
	if term.Kind == query.Symbol && isLiteral {
		n.Defined = appendNew(n.Defined, spelling)
		if term.Sign != "" {
			n.Defined = append(n.Defined, strings.TrimPrefix(spelling, term.Sign))
		}
		if term.Qualified != nil {
			n.Defined = appendNew(n.Defined, term.Qualified.Name)
			n.hasEarlier = term.Qualified.Earlier != ""
		}
		return
	}
	var space [maxNames]string
	found := identifiers(space[:0], spelling, skipped)
	if len(found) == 0 {
		return
	}
	// Only the last name must be a whole word, since a match most often runs into a longer word at its end.
	last := found[len(found)-1]
	if term.Kind != query.Symbol && isWord(last) {
		n.Words = appendNew(n.Words, last)
	}
	if term.Kind == query.Text {
		base := spelling[strings.LastIndexByte(spelling, '/')+1:]
		if isLiteral && base != "" && !strings.ContainsAny(base, "()") {
			n.Files = appendNew(n.Files, base)
		}
		if len(found) == 1 {
			n.Files = appendNew(n.Files, found[0])
		}
	}
	// Some languages allow these in a name, as in $scope, empty? and git-sync.
	outsideName := func(r rune) bool { return !query.InWord(r) && !strings.ContainsRune("$?!=-:.", r) }
	if isLiteral && len(found) <= maxNames && !strings.ContainsFunc(spelling, outsideName) {
		n.Defined = appendNew(n.Defined, spelling)
	}
	slices.SortStableFunc(found, func(a, b string) int { return len(b) - len(a) })
	for _, name := range found[:min(len(found), maxNames)] {
		n.Defined = appendNew(n.Defined, name)
	}
}

func appendNew(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(names, name)
}

// identifiers appends the names that a spelling spells out in full.
func identifiers(found []string, spelling string, skipped map[string]bool) []string {
	for name := range strings.FieldsFuncSeq(spelling, func(r rune) bool { return !query.InWord(r) && r != rune(unknown[0]) }) {
		if !skipped[name] && !strings.Contains(name, unknown) {
			found = append(found, name)
		}
	}
	return found
}

func isWord(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(letter rune) bool { return !query.InWord(letter) })
}

func spellingsOf(q *query.Query, p *query.Pattern) []string {
	if literal, ok := p.Literal(); ok {
		return q.Spellings(literal)
	}
	return expand(p.WithAlternativesApart())
}

func expand(re *syntax.Regexp) []string {
	switch re.Op {
	case syntax.OpLiteral:
		return []string{string(re.Rune)}
	case syntax.OpEmptyMatch:
		return []string{""}
	case syntax.OpCapture, syntax.OpPlus:
		return expand(re.Sub[0])
	case syntax.OpQuest, syntax.OpStar, syntax.OpRepeat:
		return expandRepeat(re)
	case syntax.OpCharClass:
		if onlyWordCharacters(re.Rune) {
			return []string{unknown}
		}
	case syntax.OpAlternate:
		var all []string
		for _, sub := range re.Sub {
			all = append(all, expand(sub)...)
		}
		return all[:min(len(all), maxSpellings)]
	case syntax.OpConcat:
		all := []string{""}
		for _, sub := range re.Sub {
			all = product(all, expand(sub))
		}
		return all
	}
	return []string{gap}
}

func expandRepeat(re *syntax.Regexp) []string {
	once := expand(re.Sub[0])
	switch {
	case re.Op == syntax.OpRepeat && re.Min > 0:
		return once
	case slices.Equal(once, []string{gap}): // A name ends at \s* or .*
		return once
	case re.Op == syntax.OpQuest && !slices.Equal(once, []string{unknown}):
		return append(once, "")
	}
	return []string{""} // Reader\w* is looking for Reader, among others.
}

func product(heads, tails []string) (all []string) {
	if len(heads)*len(tails) > maxSpellings {
		// There are too many pairs, but each head and each tail is still in one.
		for i := range max(len(heads), len(tails)) {
			all = append(all, heads[i%len(heads)]+tails[i%len(tails)])
		}
		return all
	}
	for _, head := range heads {
		for _, tail := range tails {
			all = append(all, head+tail)
		}
	}
	return all
}

// onlyWordCharacters judges a class's ranges by their ends, which tells \w and [a-f0-9] from \s, \S and [^)].
func onlyWordCharacters(ranges []rune) bool {
	return !slices.ContainsFunc(ranges, func(r rune) bool { return !query.InWord(r) })
}
