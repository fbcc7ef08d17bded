package rank

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/query"
)

const (
	// Each name costs a search a few posting lists, so their number is bounded. Only the maxNames
	// longest names of a phrase are used. A regex with more than maxPhrases alternatives takes no
	// names from them.
	maxNames, maxPhrases = 4, 16
	// In a phrase, unknown stands for word characters that a regex leaves open, and gap for anything else.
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

func isWordByte(b byte) bool { return syntax.IsWordChar(rune(b)) }

// namesOf returns the names of each term. Only positive terms that read content, and match within a line, have any.
func namesOf(q *query.Query) []Names {
	phrases := make([][]string, len(q.Terms))
	var skipped map[string]bool
	for i, term := range q.Terms {
		if term.Positive && term.Kind.ReadsContent() && !term.Pattern.Multiline {
			phrases[i] = phrasesOf(term.Pattern)
		}
		for _, phrase := range phrases[i] {
			if len(identifiers(phrase, keywords)) > 0 {
				skipped = keywords
			}
		}
	}
	all := make([]Names, len(q.Terms))
	for i, term := range q.Terms {
		for _, phrase := range phrases[i] {
			all[i].add(term, phrase, skipped)
			all[i].onlyExact = !term.Pattern.IgnoresCase()
		}
	}
	return all
}

func (n *Names) add(term query.Term, phrase string, skipped map[string]bool) {
	_, isLiteral := term.Pattern.Literal()
	if term.Kind == query.Symbol && isLiteral {
		n.Defined = []string{phrase}
		if term.Qualified != nil {
			n.Defined, n.hasEarlier = append(n.Defined, term.Qualified.Name), term.Qualified.Earlier != ""
		}
		return
	}
	found := identifiers(phrase, skipped)
	if len(found) == 0 {
		return
	}
	// A match's end is where it most often stops short of a word's.
	if last := found[len(found)-1]; term.Kind != query.Symbol && utf8.RuneCountInString(last) == len(last) {
		n.Words = appendNew(n.Words, last)
	}
	if term.Kind == query.Text {
		if base := phrase[strings.LastIndexByte(phrase, '/')+1:]; isLiteral && base != "" && !strings.ContainsAny(base, "()") {
			n.Files = appendNew(n.Files, base)
		}
		if len(found) == 1 {
			n.Files = appendNew(n.Files, found[0])
		}
	}
	// Some languages allow these in a name, as in $scope, empty? and git-sync.
	outsideName := func(r rune) bool { return !inName(r) && !strings.ContainsRune("$?!=-:.", r) }
	if isLiteral && len(found) <= maxNames && !strings.ContainsFunc(phrase, outsideName) {
		n.Defined = appendNew(n.Defined, phrase)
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

func inName(r rune) bool {
	return r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)
}

// identifiers returns those that a phrase spells out in full.
func identifiers(phrase string, skipped map[string]bool) []string {
	found := strings.FieldsFunc(phrase, func(r rune) bool { return !inName(r) && r != rune(unknown[0]) })
	return slices.DeleteFunc(found, func(name string) bool { return skipped[name] || strings.Contains(name, unknown) })
}

// phrasesOf writes a pattern as the texts that it most plainly matches.
func phrasesOf(p *query.Pattern) []string {
	if literal, ok := p.Literal(); ok {
		return []string{literal}
	}
	return expand(p.AsTyped())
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
		if len(all) > maxPhrases {
			return []string{unknown}
		}
		return all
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
	if len(heads)*len(tails) > maxPhrases {
		tails = []string{unknown}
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
	return !slices.ContainsFunc(ranges, func(r rune) bool { return !inName(r) })
}
