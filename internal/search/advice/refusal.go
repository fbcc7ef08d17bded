package advice

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/agnivade/levenshtein"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

// Parse is query.Parse, with a query to try where there is a likely one. Its errors are *api.Error.
func Parse(src string) (*query.Query, error) {
	q, err := query.Parse(src)
	fault, refused := errors.AsType[*query.Fault](err)
	if !refused {
		return q, err
	}
	public := &api.Error{Code: api.CodeInvalidQuery, Message: fault.Message, Hint: fault.Hint}
	if fault.Cause == query.BadRegex {
		explained, _ := explainRegex(src, fault)
		public.Message = explained.Message
	}
	if len(src) <= query.MaxLength && utf8.ValidString(src) {
		advice := advise(src, nil, err, Facts{Empty: true})
		public.Hint, public.Suggestion = advice.Hint, advice.Suggestion
	}
	return nil, public
}

// refusal is a query that doesn't parse.
type refusal struct {
	*query.Fault
	src string
}

// finding has the likeliest way past the fault, or no edit at all.
func (p refusal) finding() *finding {
	if f := p.pastedError(); f != nil {
		return f
	}
	t := p.Token
	var remedy edit
	switch p.Cause {
	case query.UnclosedQuote:
		remedy = p.unclosedQuote(t.ValueAt)
	case query.UnclosedGroup:
		end := len(strings.TrimRight(p.src, spaces))
		remedy = edit{end, end, ")"}
	case query.LeadingOperator:
		remedy = edit{t.At, t.End, ""}
	case query.MissingTerm:
		remedy = p.danglingOperator(t)
	case query.MissingValue:
		remedy = p.missingValue(t)
	case query.NegatedCase:
		remedy = p.without(t)
	case query.UnknownCase:
		remedy = p.likelyCase(t)
	case query.UnknownClass:
		remedy = p.likelyClass(t)
	case query.UnknownLanguage:
		remedy = p.likelyLanguage(t)
	case query.RegexForName:
		remedy = edit{t.ValueAt, t.End, t.Value} // What is left without the slashes is then reviewed as a name.
	case query.NotAName:
		remedy = p.likelyUsedName(t)
	case query.BadRegex:
		explained, mended := explainRegex(p.src, p.Fault)
		return found(evident, explained.Hint, edit{t.ValueAt, t.End, "/" + mended + "/"})
	}
	return found(evident, p.Hint, remedy)
}

// unclosedQuote closes it before the next qualifier, or else at the end.
func (p refusal) unclosedQuote(at int) edit {
	end := at
	for end < len(p.src) {
		if strings.IndexByte(spaces, p.src[end]) >= 0 {
			name, _ := query.CutQualifier(p.src[end+1:])
			if name != "" {
				break
			}
		}
		end++
	}
	end = len(strings.TrimRight(p.src[:end], spaces))
	if end == at+1 {
		return edit{at, at, `\`}
	}
	return edit{end, end, `"`}
}

// neighbour returns the token that lies step places after t, or before it if step is negative.
func (p refusal) neighbour(t query.Token, step int) query.Token {
	return query.TokenAt(p.Tokens, query.IndexOf(p.Tokens, t.At)+step)
}

func (p refusal) without(t query.Token) edit { return removal(p.Tokens, query.IndexOf(p.Tokens, t.At)) }

// danglingOperator mends a query in which t stands where a term should.
func (p refusal) danglingOperator(t query.Token) edit {
	before := p.neighbour(t, -1)
	if before.Kind == query.TokenOpen {
		return edit{before.At, t.End, query.Quote(p.src[before.At:t.End])}
	}
	return edit{before.At, before.End, ""}
}

// missingValue closes the gap in "lang: go". Where no value follows, or a sentence comes before, the qualifier is taken for text.
func (p refusal) missingValue(t query.Token) edit {
	isInSentence := p.neighbour(t, -1).IsWord() && p.neighbour(t, -2).IsWord() && readsAsMessage(p.src[:t.At], false)
	next := p.neighbour(t, 1)
	if t.Form == query.Bare && next.IsText() && !isInSentence {
		return edit{t.End, next.At, ""}
	}
	return edit{t.At, t.End, query.Quote(p.src[t.At:t.End])}
}

func (p refusal) likelyCase(t query.Token) edit {
	value := strings.ToLower(t.Value)
	switch value {
	case "yes", "y", "true", "on", "1", "sensitive", "exact", "match":
		return edit{t.ValueAt, t.End, "yes"}
	case "no", "n", "false", "off", "0", "insensitive", "ignore", "auto", "smart":
		return edit{t.ValueAt, t.End, "no"}
	case "":
		return p.missingValue(t)
	}
	return edit{t.At, t.End, query.Quote(p.src[t.At:t.End])}
}

// likelyUsedName takes the name out of uses:Cart.total(1). A workflow's uses:actions/checkout@v4 is taken for text.
func (p refusal) likelyUsedName(t query.Token) edit {
	name, _, _ := strings.Cut(strings.TrimLeft(strings.TrimSuffix(t.Value, "="), "@&*:."), "(")
	switch {
	case t.Form == query.Slashed && t.Negated:
		return edit{t.At, t.ValueAt, "-content:"}
	case t.Form == query.Slashed:
		return edit{t.At, t.ValueAt, ""}
	case strings.Contains(name, "/") && !t.Negated:
		return edit{t.At, t.End, query.Quote("uses: " + t.Value)}
	case !wholeName.MatchString(name) || strings.Contains(name, "/"):
		return edit{}
	}
	if qualified := query.SplitName(name); qualified != nil {
		name = qualified.Name
	}
	return edit{t.ValueAt, t.End, name}
}

// likelyClass mends the spelling of an is: value, or drops one that Spur has nothing like.
func (p refusal) likelyClass(t query.Token) edit {
	class := nearest(strings.ToLower(t.Value), query.ClassNames())
	if class != "" {
		return edit{t.ValueAt, t.End, class}
	}
	return p.without(t)
}

// popularLanguages win where a misspelling is as near to a rare one, as pyton is to pycon.
var popularLanguages = strings.Fields("python javascript typescript java go golang rust ruby php kotlin swift scala shell html css sql yaml json markdown dockerfile")

var languageSpellings = sync.OnceValue(func() []string {
	return slices.Concat(popularLanguages, query.LanguageSpellings())
})

// joinedLanguage reports whether t is a lang: term whose name goes on in the next token.
func joinedLanguage(t, next query.Token) (remedy edit, ok bool) {
	if t.Qualifier != "lang" && t.Qualifier != "language" || t.Form != query.Bare || !next.IsWord() {
		return edit{}, false
	}
	if strings.HasSuffix(t.Value, ",") {
		_, ok = query.LookUpLanguage(strings.ToLower(strings.TrimSuffix(next.Value, ",")))
		return edit{t.End, next.At, ""}, ok
	}
	joined := strings.Trim(t.Value+"-"+next.Value, "'`")
	_, ok = query.LookUpLanguage(strings.ToLower(joined))
	return edit{t.ValueAt, next.End, joined}, ok && strings.ContainsFunc(next.Value, unicode.IsLetter)
}

// likelyLanguage takes one of the choices of a lang: term.
func (p refusal) likelyLanguage(t query.Token) edit {
	whole := p.neighbour(t, 0)
	name := strings.ToLower(strings.Trim(t.Value, "'`"))
	isOnly := len(query.Choices(whole)) == 1
	replace := func(with string) edit {
		return edit{whole.ValueAt, whole.End, strings.Replace(p.src[whole.ValueAt:whole.End], t.Value, with, 1)}
	}
	remedy, ok := joinedLanguage(whole, p.neighbour(t, 1))
	if ok {
		return remedy
	}
	_, knownUnquoted := query.LookUpLanguage(name)
	switch {
	case knownUnquoted:
		return replace(name)
	case strings.ContainsAny(name, "|/;"):
		return replace(strings.NewReplacer("|", ",", "/", ",", ";", ",").Replace(strings.Trim(name, "()")))
	case isOnly && (len(query.LanguagesOfExtension(name)) > 0 || strings.HasPrefix(name, "*.")):
		return edit{t.At, t.End, t.Sign() + "path:*." + strings.TrimLeft(name, "*.")}
	}
	key := nearest(query.WithoutSeparators(name), languageSpellings())
	if key != "" {
		return replace(key)
	}
	if isOnly {
		return p.without(t)
	}
	others := slices.DeleteFunc(strings.Split(whole.Value, ","), func(other string) bool { return other == t.Value })
	return edit{t.ValueAt, t.End, asValue(strings.Join(others, ","))}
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
