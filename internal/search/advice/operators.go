package advice

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// oftenExcluded are words that follow a dash far more often to be excluded than to be found.
var oftenExcluded = []string{"test", "tests", "spec", "mock", "mocks", "vendor", "node_modules", "generated", "docs", "example", "examples"}

// dashedWord matches a dash before a word of two or more letters, a phrase, a regex or a group.
var dashedWord = regexp.MustCompile(`^[-!](?:\pL[\pL\pN_./*-]+$|".+"$|/.+/$|\(.)`)

// excludedWord finds "a -b". A dash negates only a qualifier, so that -Wall can be searched for.
func excludedWord(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsWord() || len(r.Terms) < 2 {
		return nil
	}
	typed := r.typed(t)
	word, ok := strings.CutPrefix(typed, "+")
	if ok && word != "" && query.IsWordRune([]rune(word)[0]) {
		return found(guess, "Every term is required anyway, and a + before one is searched for.", edit{t.At, t.At + 1, ""})
	}
	if !dashedWord.MatchString(typed) || !r.Terms[r.termOf(t)].Positive {
		return nil
	}
	certainty := guess
	switch {
	case typed[0] == '-' && slices.Contains(oftenExcluded, strings.ToLower(typed[1:])):
		certainty = evident
	case typed[0] == '-' && strings.ContainsAny(typed[1:2], `"/`):
		certainty = likely
	}
	return found(certainty, fmt.Sprintf("%s was searched for with its %c. To exclude files that have a term, put NOT before it.", brief(typed), typed[0]),
		edit{t.At, t.At + 1, "NOT "})
}

// foreignOperator finds or, not, || and the like between terms.
func foreignOperator(r *review, i int) *finding {
	t, before, after := r.Tokens[i], query.TokenAt(r.Tokens, i-1), query.TokenAt(r.Tokens, i+1)
	if !t.IsWord() || !after.StartsTerm() {
		return nil
	}
	// Beside a qualifier or a group, it can't be a word of a sentence or of pasted code.
	besideSyntax := after.Kind == query.TokenOpen || after.Qualifier != "" && (before.Qualifier != "" || strings.EqualFold(t.Value, "not"))
	var texts int
	for _, other := range r.Tokens {
		if other.IsText() {
			texts++
		}
	}
	var operator string
	certainty := guess
	word := strings.ToLower(t.Value)
	switch {
	case word == "not" && (besideSyntax || strings.EqualFold(before.Value, "and") || texts == 3 && before.IsText()):
		operator = "NOT"
	case !before.EndsTerm():
		return nil
	case word == "or", word == "|", word == "||":
		operator = "OR"
		if word == "or" && texts == 3 && before.IsText() && after.IsText() {
			certainty = evident // "or" is in nearly every file, so results are those that have both.
		}
	case word == "and", word == "&&":
		operator = "AND"
	default:
		return nil
	}
	if besideSyntax && before.Qualifier == after.Qualifier && after.Qualifier != "" {
		certainty = evident
	}
	return found(certainty, fmt.Sprintf("%s was searched for as text. The operators are AND, OR and NOT, in capitals.", t.Value), edit{t.At, t.End, operator})
}

// sqlKeywords are those that follow each of the query language's operators in SQL.
var sqlKeywords = map[query.TokenKind][]string{query.TokenNot: {"NULL", "EXISTS", "IN", "LIKE", "FOUND"}, query.TokenOr: {"REPLACE", "IGNORE", "ALTER"}}

// pastedOperator finds SQL such as IS NOT NULL, which excludes the very files that were wanted.
func pastedOperator(r *review, i int) *finding {
	t, after := r.Tokens[i], query.TokenAt(r.Tokens, i+1)
	if !after.IsWord() || !slices.Contains(sqlKeywords[t.Kind], strings.TrimRight(after.Value, ",;")) {
		return nil
	}
	phrase := r.Source[t.At:after.End]
	return found(evident, fmt.Sprintf("%s is an operator. To search for %s, put it in quotes.", t.Value, brief(phrase)), edit{t.At, after.End, query.Quote(phrase)})
}

// swallowedOperator finds log(" OR print(", whose two quotation marks make one string of the operator.
func swallowedOperator(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsWord() || !strings.Contains(t.Value, `" OR `) {
		return nil
	}
	choices := strings.Split(t.Value, " OR ")
	for i, choice := range choices {
		choices[i] = query.Quote(choice)
	}
	return found(likely, "A quoted string inside a term keeps its spaces, so this OR was searched for as text.", edit{t.At, t.End, strings.Join(choices, " OR ")})
}

var groupAfterQualifier = regexp.MustCompile(`(?:^|[ (])((-?)(repo|org|user|lang|language|path|content):\(([^()]+ (?:OR|or) [^()]+)\))`)

// groupedValues finds lang:(go OR c). It works on the text, which may not parse. r.Query is nil in that case.
func groupedValues(r *review, text string) (findings []*finding) {
	if !strings.Contains(text, ":(") {
		return nil
	}
	for _, match := range groupAfterQualifier.FindAllStringSubmatchIndex(text, -1) {
		start, end := match[2], match[3]
		if r.Query != nil && query.TokenAt(r.Tokens, query.IndexOf(r.Tokens, start)).At != start {
			continue // It is inside a literal.
		}
		values := strings.Split(strings.ReplaceAll(text[match[8]:match[9]], " or ", " OR "), " OR ")
		either := anyOf(text[match[6]:match[7]], values, match[4] < match[5])
		findings = append(findings, found(evident, "A qualifier takes no group. Repeat it before each value.", edit{start, end, either}))
	}
	return findings
}

// anyOf writes a group that holds where a qualifier has any of the values, or if negated, none.
func anyOf(qualifier string, values []string, negated bool) string {
	group := "(" + qualifier + ":" + strings.Join(values, " OR "+qualifier+":") + ")"
	if negated {
		return "NOT " + group
	}
	return group
}

var fuzzyTerm = regexp.MustCompile(`^(\w{3,}|".+")~\d?$`)

// fuzzyMark finds Lucene's word~2 and "two words"~3.
func fuzzyMark(r *review, i int) *finding {
	t := r.Tokens[i]
	if !t.IsWord() || !strings.Contains(r.typed(t), "~") {
		return nil
	}
	match := fuzzyTerm.FindStringSubmatch(r.typed(t))
	if match == nil {
		return nil
	}
	return found(guess, "Spur has no fuzzy or proximity search, so the ~ was searched for as text.", edit{t.At, t.End, match[1]})
}
