package query

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/agnivade/levenshtein"

	"github.com/spur-search/spur/api"
)

// refusal is why a query doesn't parse.
type refusal struct {
	message, hint string
	// remedy is the likeliest way past this fault, or no edit at all.
	remedy edit
}

func (r *refusal) Error() string { return r.message }

func (r *refusal) mend(remedy edit) *refusal {
	r.remedy = remedy
	return r
}

// invalid makes a refusal about the byte at offset at. Columns count characters, from 1.
func invalid(src string, at int, hint, format string, args ...any) *refusal {
	column := utf8.RuneCountInString(src[:at]) + 1
	return &refusal{hint: hint, message: fmt.Sprintf("column %d: %s", column, fmt.Sprintf(format, args...))}
}

// withSuggestion gives a refusal of src its public form.
func withSuggestion(src string, err error) error {
	fault, ok := errors.AsType[*refusal](err)
	if !ok {
		return err
	}
	public := &api.Error{Code: api.CodeInvalidQuery, Message: fault.message, Hint: fault.hint}
	if len(src) <= MaxLength && utf8.ValidString(src) {
		advice := advise(src, nil, err, Facts{Empty: true})
		public.Hint, public.Suggestion = advice.Hint, advice.Suggestion
	}
	return public
}

func tooLong(src string) error {
	return &refusal{
		message: fmt.Sprintf("the query has %d bytes, and the limit is %d", len(src), MaxLength),
		hint:    "Search for a shorter part of it, or split it into several queries.",
	}
}

func tooDeep(src string, at int) error {
	return invalid(src, at, "Use fewer parentheses and NOTs.", "the query nests more than %d deep", MaxDepth)
}

func tooManyTerms(src string, at int) error {
	return invalid(src, at, "Split it into several queries, or use org: in place of many repo: terms.", "the query has more than %d terms", MaxTerms)
}

// unclosedQuote suggests closing it before the next qualifier, or else at the end.
func unclosedQuote(src string, at int) error {
	end := at
	for end < len(src) {
		if isSpace(src[end]) {
			if name, _ := cutQualifier(src[end+1:]); name != "" {
				break
			}
		}
		end++
	}
	end = len(strings.TrimRight(src[:end], spaces))
	remedy := edit{end, end, `"`}
	if end == at+1 {
		remedy = edit{at, at, `\`}
	}
	return invalid(src, at, `Close it, or write \" to search for a quotation mark.`, "the quotation mark is never closed").mend(remedy)
}

// neighbour returns the token that lies step places after t, or before it if step is negative.
func (p *parser) neighbour(t token, step int) token {
	return tokenAt(p.all, indexOf(p.all, t.at)+step)
}

func (p *parser) without(t token) edit { return removal(p.all, indexOf(p.all, t.at)) }

// danglingOperator mends a query in which t stands where a term should.
func (p *parser) danglingOperator(t token) edit {
	before := p.neighbour(t, -1)
	if before.kind == tokenOpen {
		return edit{before.at, t.end, Quote(p.src[before.at:t.end])}
	}
	return edit{before.at, before.end, ""}
}

// unclosedGroup closes a group that holds an OR. Any other is taken for pasted code.
func (p *parser) unclosedGroup(open token) edit {
	inside := p.all[indexOf(p.all, open.at)+1:]
	if first := inside[0]; first.isText() && first.form == bare && first.at == open.end &&
		!slices.ContainsFunc(inside, func(t token) bool { return t.kind == tokenOr }) {
		return edit{open.at, first.end, Quote("(" + first.value)}
	}
	end := len(strings.TrimRight(p.src, spaces))
	return edit{end, end, ")"}
}

// missingValue closes the gap in "lang: go". Where no value follows, the qualifier is taken for text.
func (p *parser) missingValue(t token) edit {
	if next := p.neighbour(t, 1); t.form == bare && next.isText() {
		return edit{t.end, next.at, ""}
	}
	return edit{t.at, t.end, Quote(p.src[t.at:t.end])}
}

func (p *parser) likelyCase(t token) edit {
	value := strings.ToLower(t.value)
	switch value {
	case "yes", "y", "true", "on", "1", "sensitive", "exact", "match":
		return edit{t.valueAt, t.end, "yes"}
	case "no", "n", "false", "off", "0", "insensitive", "ignore", "auto", "smart":
		return edit{t.valueAt, t.end, "no"}
	case "":
		return p.missingValue(t)
	}
	return edit{t.at, t.end, Quote(p.src[t.at:t.end])}
}

// likelyClass mends the spelling of an is: value, or drops one that Spur has nothing like.
func (p *parser) likelyClass(t token) edit {
	if class := nearest(strings.ToLower(t.value), kindNames[Vendored:]); class != "" {
		return edit{t.valueAt, t.end, class}
	}
	return p.without(t)
}

// namesInRegex drops the slashes of repo:/a\/b/. What is left is then reviewed as a name.
func namesInRegex(t token) edit { return edit{t.valueAt, t.end, t.value} }

// popularLanguages win where a misspelling is as near to a rare one, as pyton is to pycon.
var popularLanguages = strings.Fields("python javascript typescript java go golang rust ruby php kotlin swift scala shell html css sql yaml json markdown dockerfile")

var languageSpellings = sync.OnceValue(func() []string {
	return slices.Concat(popularLanguages, slices.Sorted(maps.Keys(languageKeys())))
})

// joinedLanguage reports whether t is a lang: term whose name goes on in the next token.
func joinedLanguage(t, next token) (remedy edit, ok bool) {
	if t.qualifier != "lang" && t.qualifier != "language" || t.form != bare || !next.isWord() {
		return edit{}, false
	}
	if strings.HasSuffix(t.value, ",") {
		_, ok = LookUpLanguage(strings.ToLower(strings.TrimSuffix(next.value, ",")))
		return edit{t.end, next.at, ""}, ok
	}
	joined := strings.Trim(t.value+"-"+next.value, "'`")
	_, ok = LookUpLanguage(strings.ToLower(joined))
	return edit{t.valueAt, next.end, joined}, ok && strings.ContainsFunc(next.value, unicode.IsLetter)
}

func (p *parser) unknownLanguage(t token) error {
	fault := invalid(p.src, t.at, `Use a name or alias from GitHub Linguist, such as lang:go, lang:c++ or lang:emacs-lisp. For an extension, use path:*.ext.`,
		"%q is not a known language", t.value)
	whole := p.neighbour(t, 0)
	name := strings.ToLower(strings.Trim(t.value, "'`"))
	isOnly := len(choices(whole)) == 1
	replace := func(with string) error {
		return fault.mend(edit{whole.valueAt, whole.end, strings.Replace(p.src[whole.valueAt:whole.end], t.value, with, 1)})
	}
	if remedy, ok := joinedLanguage(whole, p.neighbour(t, 1)); ok {
		return fault.mend(remedy)
	}
	_, knownUnquoted := LookUpLanguage(name)
	switch {
	case knownUnquoted:
		return replace(name)
	case strings.ContainsAny(name, "|/;"):
		return replace(strings.NewReplacer("|", ",", "/", ",", ";", ",").Replace(strings.Trim(name, "()")))
	case isOnly && (len(languagesOfExtension(name)) > 0 || strings.HasPrefix(name, "*.")):
		return fault.mend(edit{t.at, t.end, t.sign() + "path:*." + strings.TrimLeft(name, "*.")})
	}
	if key := nearest(separators.Replace(name), languageSpellings()); key != "" {
		return replace(key)
	}
	if isOnly {
		return fault.mend(p.without(t))
	}
	others := slices.DeleteFunc(strings.Split(whole.value, ","), func(other string) bool { return other == t.value })
	return fault.mend(edit{t.valueAt, t.end, asValue(strings.Join(others, ","))})
}

// nearest returns the first of the words that is fewest edits from word, or "" if none is close.
func nearest(word string, words []string) string {
	// One slip in a short word, or two in a longer one. Swapping two letters counts as two.
	best, least := "", min(len(word)/2, 2)+1
	for _, candidate := range words {
		if len(word) > 3 && best == "" && strings.HasPrefix(candidate, word) {
			best, least = candidate, 2 // A word that was cut short is as near as one with two slips.
		}
		if max(len(word)-len(candidate), len(candidate)-len(word)) >= least {
			continue
		}
		distance := levenshtein.ComputeDistance(word, candidate)
		if distance < least && (distance < 2 && len(word) > 3 || candidate[0] == word[0] && len(word) > 2) {
			best, least = candidate, distance
		}
	}
	return best
}
