package query

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Advice says why a query probably doesn't mean what its author wanted.
type Advice struct {
	// Hint names the causes, in whole sentences.
	Hint string
	// Suggestion is the query with those causes mended and all else as it was typed.
	// It parses. It is empty where there is no likely one.
	Suggestion string
}

// Facts is what a search has learned that bears on advice. Advice depends on nothing
// but these and the query, so it can tell a caller only what these do.
type Facts struct {
	// Empty means that the search found nothing.
	Empty bool
	// Absent indexes the Repo and Org terms that name nothing that the caller can read.
	Absent []uint32
	// Readable, if set, reports which of some Repo and Org terms name something that the
	// caller can read. It chooses among readings of a mistyped name, and may return nil.
	Readable func([]Term) []bool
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
	// A sure mistake is pointed out whatever was found.
	sure
)

// finding is one mistake, and the edits that mend it.
type finding struct {
	confidence
	hint  string
	edits []edit
}

func found(c confidence, hint string, edits ...edit) *finding { return &finding{c, hint, edits} }

// tokenRules each look at one token. The first that finds a mistake in it decides.
var tokenRules = []func(r *review, i int) *finding{
	grepCommand, grepFlag, singleQuotes, escapedSpace, wrongName, splitLanguage, foreignQualifier, regexFlags, wrongPath, excludedWord,
	foreignOperator, pastedOperator, swallowedOperator, severalLines, wildcards, brokenSlashes, missingSlashes, misleadingRegex, pastedPath,
	fuzzyMark, pastedRepo,
}

// queryRules look at how terms are combined.
var queryRules = []func(r *review) *finding{
	contradiction,
	halfScoped,
}

// Advise looks for the mistakes that people make: habits of other tools, and the marks that pasting leaves.
func (q *Query) Advise(facts Facts) Advice { return advise(q.source, q, nil, facts) }

// advise takes src with the result of parsing it, and mends it round by round.
func advise(src string, q *Query, err error, facts Facts) Advice {
	r := &review{Facts: facts, absent: map[string]bool{}}
	for _, i := range facts.Absent {
		r.absent[q.Terms[i].String()] = true
	}
	var hints []string
	suggestion, text := "", src
	for round := range maxRounds {
		r.Query = q
		var edits []edit
		for _, f := range r.findings(text, err, round == 0) {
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
		q, err = parse(text)
		if err == nil {
			suggestion = text
		}
	}
	return Advice{strings.Join(hints[:min(len(hints), maxCauses)], " "), suggestion}
}

// review is the state of one call to advise.
type review struct {
	Facts
	// Query is the query as mended so far.
	*Query
	// absent holds the terms, in print, that are known to name nothing.
	absent map[string]bool
	// lookups counts the calls to Readable.
	lookups int
}

// findings returns the mistakes that are worth pointing out. If text doesn't parse, err says why.
func (r *review) findings(text string, err error, mayGuess bool) []*finding {
	if odd := oddCharacters(r, text); len(odd) > 0 {
		return odd // They hide where terms begin and end.
	}
	if groups := groupedValues(r, text); len(groups) > 0 {
		return groups
	}
	if fault, ok := errors.AsType[*refusal](err); ok {
		return []*finding{found(sure, fault.hint, fault.remedy)}
	}
	var kept, guesses []*finding
	keep := func(f *finding, unproven bool) {
		switch {
		case f == nil:
		case f.confidence == sure, f.confidence == likely && unproven:
			kept = append(kept, f)
		case r.Empty && mayGuess:
			guesses = append(guesses, f)
		}
	}
	mendedTo := 0
	for i, t := range r.tokens {
		if t.kind == tokenEnd || t.at < mendedTo {
			continue
		}
		f := r.firstFinding(i)
		if f == nil {
			continue
		}
		keep(f, r.Empty || !r.required(t))
		if len(f.edits) > 0 && f.edits[0].start >= t.at && f.edits[0].text != "" {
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
		if f := rule(r, i); f != nil {
			return f
		}
	}
	return nil
}

// required reports whether every result satisfies the term of token t. It is true of other tokens.
func (r *review) required(t token) bool {
	return t.kind != tokenTerm || r.Requires(func(term int) bool { return r.Terms[term].at == t.at })
}

// typed returns a token as it stands in the query.
func (r *review) typed(t token) string { return r.source[t.at:t.end] }

// typedValue returns what follows a token's qualifier, with its quotes and escapes.
func (r *review) typedValue(t token) string { return r.source[t.valueAt:t.end] }

// brief shortens a part of a query for use in a hint.
func brief(text string) string {
	const longest = 80
	if short := fmt.Sprintf("%.*s", longest, text); short != text {
		return short + "…"
	}
	return text
}
