// Package advice says why a query probably doesn't mean what its author wanted, and suggests one that does.
//
// It is pure, and changes nothing about what a query matches. It knows only the query and some
// Facts, so it can tell a caller only what those do. Every suggestion parses, and keeps the query's scope.
package advice

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// Advice says why a query probably doesn't mean what its author wanted.
type Advice struct {
	// Hint names the causes, in whole sentences.
	Hint string
	// Suggestion is the query with those causes mended and all else as it was typed.
	// It parses. It is empty where there is no likely one.
	Suggestion string
	// Sure says that the suggestion is worth running unasked.
	Sure bool
	// Fallback is a looser query, for when a sure suggestion finds nothing. It parses, or is empty.
	Fallback string
}

// Facts is what a search has learned that bears on advice.
type Facts struct {
	// Empty means that the search found nothing.
	Empty bool
	// LacksPhrase means that it found something, but no file that has the query's words in a row.
	LacksPhrase bool
	// LacksSource means that its best file is a document or a test, and IsInTest that it is a test.
	LacksSource, IsInTest bool
	// Obstacles are those that an empty search found in its scope.
	Obstacles query.Obstacles
	// Absent indexes the Repo, Org and Group terms that name nothing that the caller can read.
	Absent []uint32
	// HasWithheld means that a history in scope was left out.
	HasWithheld bool
	// LacksHistories means that some repository in scope may have no history that the caller can read.
	LacksHistories bool
	// IsForWatch asks only for the mistakes that would keep a new watch silent. Nothing has been searched.
	IsForWatch bool
	// Readable, if set, reports which of some Repo, Org and Group terms name something that the
	// caller can read. It chooses among readings of a mistyped name, and may return nil.
	Readable func([]query.Term) []bool
	// Called, if set, returns repositories that the caller can read, and whose names end with these parts.
	Called func(name string) []string
	// AskWhyUnsearched, if set, begins to look for a hint for an empty answer whose path isn't in the index. await returns that, or "".
	// It seldom finds one, so the searches for other hints go on meanwhile.
	AskWhyUnsearched func() (await func() string)
	// PathIsCommon, if set, reports whether the scope is known to have many files at the query's path, as it is typed.
	PathIsCommon func() bool
	// FirstFiles, if set, returns the best files for another query, by the same caller at the same snapshot.
	FirstFiles func(query string, limit int) []File
}

// File is one that a search has found.
type File struct {
	Repo, Path, Language string
	// Line is its best matching line, if it has one.
	Line string
}

const (
	// maxRounds bounds the parses that one suggestion takes. Mending one fault may
	// uncover another, as in “r:https://host/a/b”.
	maxRounds = 6
	// maxCauses keeps a hint short enough to be read.
	maxCauses = 4
)

// confidence is how sure a rule is that a part of a query is a mistake.
type confidence uint8

const (
	// A guess is offered only if an answer is empty and nothing else explains it.
	guess confidence = iota
	// A likely mistake is pointed out if the answer is empty. It is also pointed out under
	// NOT or OR, where results are no sign that the term matched anything.
	likely
	// An evident mistake is pointed out whatever was found.
	evident
	// A sure one has so clear a remedy that clients try it by themselves: see Advice.Sure.
	sure
)

// finding is one mistake, and the edits that mend it.
type finding struct {
	confidence
	hint  string
	edits []edit
	// fallback is a looser replacement for a pasted name or place, for when the edit's finds nothing.
	fallback string
	// isTried says that the edit is suggested only if it finds something. If it finds no code, the source of message is looked for.
	isTried bool
	message string
}

func found(c confidence, hint string, edits ...edit) *finding {
	return &finding{confidence: c, hint: hint, edits: edits}
}

// tokenRules each look at one token. The first that finds a mistake in it decides.
var tokenRules = []func(r *review, i int) *finding{
	grepCommand, grepFlag, singleQuotes, escapedSpace, revisionInName, wrongTopic, wrongName, absentRef, splitLanguage, symbolType, languageWithoutDefinitions, nameAsWritten,
	foreignQualifier, regexFlags, wrongPath, excludedWord,
	foreignOperator, pastedOperator, swallowedOperator, severalLines, wildcards, brokenSlashes, pastedEscapes, missingSlashes, misleadingRegex, pastedPath,
	fuzzyMark, pastedRepo, inheritedName,
}

// lastRules each name a limit that a term may have met. Any empty answer may seem to meet one, so they speak only if no mistake is found.
var lastRules = []struct {
	find func(r *review, i int) *finding
	// isTried says that the hint is given only if its suggestion finds something. A regex across lines costs too much to try.
	isTried bool
}{{exactPathCase, true}, {blanksWithinLine, false}, {notADefinition, true}}

// queryRules look at how terms are combined.
var queryRules = []func(r *review) *finding{
	contradiction,
	emptyPeriod,
	halfScoped,
}

// For looks for the mistakes that people make: habits of other tools, and the marks that pasting leaves.
func For(q *query.Query, facts Facts) Advice {
	if q.History {
		return forHistory(q, facts)
	}
	advice, isPasted := forPasted(q, facts)
	if isPasted {
		return advice
	}
	advice = advise(q.Source, q, nil, facts)
	if advice.Suggestion != "" {
		return advice
	}
	skipped := skippedUses(q, facts)
	advice = advice.with(skipped)
	if !facts.Empty {
		return advice
	}
	if skipped.Hint != "" {
		facts.Obstacles &^= query.NoDefinitions
	}
	obstacles := Advice{Hint: strings.Join(obstacleHints(q, facts.Obstacles&q.Obstacles()), " ")}
	if advice.Hint != "" {
		return advice.with(obstacles)
	}
	if undated := undatedHint(q, facts); undated.Hint != "" {
		return undated.with(obstacles)
	}
	whyUnsearched := func() string { return "" }
	if obstacles.Hint == "" && facts.AskWhyUnsearched != nil {
		whyUnsearched = facts.AskWhyUnsearched()
	}
	last := lastAdvice(q, facts)
	if hint := whyUnsearched(); hint != "" {
		return Advice{Hint: hint}
	}
	return last.with(obstacles)
}

// with adds another's hint, and its suggestion if there is none.
func (a Advice) with(other Advice) Advice {
	a.Hint, a.Suggestion = strings.TrimSpace(a.Hint+" "+other.Hint), cmp.Or(a.Suggestion, other.Suggestion)
	return a
}

// lastAdvice is for an empty answer that no mistake explains.
func lastAdvice(q *query.Query, facts Facts) Advice {
	r := &review{Facts: facts, Query: q}
	for _, rule := range lastRules {
		var hint string
		var edits []edit
		for i, t := range q.Tokens {
			if t.Kind != query.TokenTerm || r.termOf(t) < 0 || r.excludes(t) {
				continue
			}
			if f := rule.find(r, i); f != nil {
				hint, edits = f.hint, append(edits, f.edits...)
			}
		}
		if hint == "" {
			continue
		}
		suggestion := parsing(apply(q.Source, edits))
		if !rule.isTried || facts.FirstFiles == nil || suggestion != "" && len(facts.FirstFiles(suggestion, 1)) > 0 {
			return Advice{Hint: hint, Suggestion: suggestion}
		}
	}
	return Advice{}
}

// parsing returns a query if it parses, and otherwise "".
func parsing(source string) string {
	if _, err := query.Parse(source); err != nil {
		return ""
	}
	return source
}

// forPasted recognizes a query whose whole text is a name, a stack frame, a place in a file or a message. The
// rules for single tokens would only take its parts for mistakes. Its scope stays as it is.
func forPasted(q *query.Query, facts Facts) (Advice, bool) {
	passage, ok := q.Passage()
	if !ok || len(facts.Absent) > 0 {
		return Advice{}, false
	}
	r := &review{Facts: facts, Query: q}
	f := r.pasted(passage)
	if f == nil || r.hasPlainerMistake() {
		return Advice{}, false
	}
	advice := Advice{
		Hint:       f.hint,
		Suggestion: replacePassage(q, passage, f.edits[0].text),
		Sure:       f.confidence == sure,
		Fallback:   replacePassage(q, passage, f.fallback),
	}
	if f.isTried && facts.FirstFiles != nil {
		advice.Suggestion = r.tryMessage(passage, f.edits[0].text, f.message)
		advice.Sure = advice.Sure && advice.Suggestion != ""
		return advice, true
	}
	return advice, advice.Suggestion != ""
}

// replacePassage returns the query with text in place of its passage, or "" if text is empty or the result doesn't parse.
func replacePassage(q *query.Query, passage query.Passage, text string) string {
	if text == "" {
		return ""
	}
	// A passage may touch the next term, where it ends with a group's parenthesis.
	if rest := q.Source[passage.End:]; rest != "" && !strings.ContainsAny(rest[:1], spaces) {
		text += " "
	}
	return parsing(apply(q.Source, []edit{{passage.At, passage.End, text}}))
}

// pasted tries each kind of pasted text, and returns the first that fits. Its one edit has only a text, which replaces the passage.
func (r *review) pasted(passage query.Passage) *finding {
	text := r.Source[passage.At:passage.End]
	notFoundAsTyped := r.Empty || r.LacksPhrase
	f := pastedName(text, notFoundAsTyped)
	if f == nil && r.Empty {
		f = pastedPlace(text)
	}
	if f == nil && notFoundAsTyped {
		f = pastedRecord(text)
	}
	if f == nil && len(passage.Words()) > 1 {
		f = pastedMessage(text, r.phrasePlace())
	}
	return f
}

// hasPlainerMistake reports a command, another tool's qualifier, or a scope that can't hold anything.
func (r *review) hasPlainerMistake() bool {
	if r.isCommand() || contradiction(r) != nil || r.Empty && len(oddCharacters(r, r.Source)) > 0 {
		return true
	}
	// Some of these rules keep quiet unless the answer is empty, so they are told that it is.
	ifEmpty := &review{Facts: Facts{Empty: true}, Query: r.Query}
	for i := range r.Tokens[:len(r.Tokens)-1] {
		for _, rule := range []func(*review, int) *finding{wrongName, wrongPath, symbolType, foreignQualifier, grepFlag, excludedWord} {
			f := rule(ifEmpty, i)
			if f != nil && f.confidence > guess {
				return true
			}
		}
	}
	return false
}

// advise takes src with the result of parsing it, and mends it round by round.
func advise(src string, q *query.Query, err error, facts Facts) Advice {
	r := &review{Facts: facts, absent: map[string]bool{}}
	for _, i := range facts.Absent {
		r.absent[q.Terms[i].String()] = true
	}
	var hints []string
	suggestion, text := "", src
	for round := range maxRounds {
		r.Query, r.isMended = q, round > 0
		var edits []edit
		for _, f := range r.findings(text, err) {
			if !slices.Contains(hints, f.hint) {
				hints = append(hints, f.hint)
			}
			edits = append(edits, f.edits...)
		}
		mended := apply(text, edits)
		if mended == strings.Trim(text, spaces) || mended == "" {
			break
		}
		text = mended
		q, err = query.Parse(text)
		if err == nil {
			suggestion = text
		}
	}
	return Advice{Hint: strings.Join(hints[:min(len(hints), maxCauses)], " "), Suggestion: suggestion}
}

// review is the state of one call to advise.
type review struct {
	Facts
	// Query is the query as mended so far.
	*query.Query
	// isMended says that Query is no longer the one that was typed.
	isMended bool
	// absent holds the terms, in print, that are known to name nothing.
	absent map[string]bool
	// lookups counts the calls to Readable.
	lookups int
}

// findings returns the mistakes that are worth pointing out, and guesses only if there is no other. If text doesn't parse, err says why.
func (r *review) findings(text string, err error) []*finding {
	odd := oddCharacters(r, text)
	if len(odd) > 0 {
		return odd // They hide where terms begin and end.
	}
	groups := groupedValues(r, text)
	if len(groups) > 0 {
		return groups
	}
	fault, ok := errors.AsType[*query.Fault](err)
	if ok {
		return []*finding{refusal{fault, text}.finding()}
	}
	// A parenthesis that is left open shows that the query is code, which is meant as it stands.
	mayGuess := !r.isMended && strings.Count(text, "(") <= strings.Count(text, ")")
	var kept, guesses []*finding
	// A term is unproven if the results don't show that it matched anything.
	keep := func(f *finding, unproven bool) {
		switch {
		case f == nil:
		case f.confidence == evident, f.confidence == likely && unproven:
			kept = append(kept, f)
		case r.Empty && mayGuess:
			guesses = append(guesses, f)
		}
	}
	mendedTo := 0
	for i, t := range r.Tokens {
		if t.Kind == query.TokenEnd || t.At < mendedTo {
			continue
		}
		f := r.firstFinding(i)
		if f == nil {
			continue
		}
		keep(f, r.Empty || !r.required(t))
		if len(f.edits) > 0 && f.edits[0].start >= t.At && f.edits[0].text != "" {
			mendedTo = f.edits[0].end
		}
	}
	for _, rule := range queryRules {
		f := rule(r)
		if f != nil && len(kept) > 0 {
			f.edits = nil // They span terms that are being mended, so they wait for the next round.
		}
		keep(f, r.Empty)
	}
	if len(kept) > 0 {
		return kept
	}
	return guesses
}

func (r *review) firstFinding(i int) *finding {
	for _, rule := range tokenRules {
		f := rule(r, i)
		if f != nil {
			return f
		}
	}
	return nil
}

// required reports whether every result satisfies the term of token t. It is true of other tokens.
func (r *review) required(t query.Token) bool {
	return t.Kind != query.TokenTerm || r.Requires(func(term int) bool { return r.Terms[term].At == t.At })
}

// typed returns a token as it stands in the query.
func (r *review) typed(t query.Token) string { return r.Source[t.At:t.End] }

// typedValue returns what follows a token's qualifier, with its quotes and escapes.
func (r *review) typedValue(t query.Token) string { return r.Source[t.ValueAt:t.End] }

// brief shortens a part of a query for use in a hint.
func brief(text string) string {
	const longest = 80
	short := fmt.Sprintf("%.*s", longest, text)
	if short != text {
		return short + "…"
	}
	return text
}
