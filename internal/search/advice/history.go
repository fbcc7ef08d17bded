package advice

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

// ForTrend is query.Query.ForTrend for a text, with the errors of Parse.
func ForTrend(src string) (string, error) {
	q, err := Parse(src)
	if err != nil {
		return "", err
	}
	trend, err := q.ForTrend()
	if fault, isRefused := errors.AsType[*query.Fault](err); isRefused {
		return "", &api.Error{Code: api.CodeInvalidQuery, Message: fault.Message, Hint: fault.Hint}
	}
	return trend, err
}

// ForWatch returns a watch's query with the type:diff that is implied, or refuses it as Parse does.
func ForWatch(src string) (string, error) {
	if query.IsPast(src) {
		return "", api.Errorf(api.CodeInvalidQuery, "Leave rev:at.time out. after: keeps out old commits.", "a watch takes no past date")
	}
	_, refusal := Parse(src)
	draft, err := query.NewDraft(src)
	if err != nil {
		return "", cmp.Or(refusal, err)
	}
	if refusal != nil && !draft.NeedsHistory() {
		return "", refusal // Otherwise type:diff could stand in for a missing operand.
	}
	draft.SetHistory(true)
	whole, err := draft.Text()
	if err == nil {
		_, err = Parse(whole)
	}
	return whole, err
}

// forHistory is For with type:diff. The likeliest cause of a miss is then a history that isn't there, and the rules for pasted text don't apply.
// A history that the caller can't read gets the same words as none.
func forHistory(q *query.Query, facts Facts) Advice {
	const howToTurnOn = "A repository has a history only once the admin has run 'spur repo set NAME --history=readers'."
	var hints, absent []string
	if facts.HasWithheld && !facts.IsForWatch {
		hints = append(hints, "A history is withheld until it is pushed, and again after each rewrite of its branch.")
	}
	for _, term := range facts.Absent[:min(len(facts.Absent), maxCauses)] {
		absent = append(absent, q.Terms[term].String())
	}
	facts.Absent = nil
	mistakes := advise(q.Source, q, nil, facts)
	switch {
	case len(absent) > 0:
		hints = append(hints, fmt.Sprintf("There is no history that you can read in %s.", strings.Join(absent, " or ")), howToTurnOn)
	case facts.Empty && mistakes.Hint == "" && !facts.IsForWatch:
		hints = append(hints, "In a history, words match changed lines and not paths. Empty and binary files have no patches, and nor has UTF-16 without a byte order mark.")
		if strings.ContainsFunc(q.Source, func(r rune) bool { return r > unicode.MaxASCII }) {
			hints = append(hints, "In a file that isn't UTF-8, only ASCII can be found, so try a regex with . for each other letter.")
		}
		if facts.LacksHistories {
			hints = append(hints, "Only the histories that you can read are searched.", howToTurnOn)
		}
	}
	if slices.ContainsFunc(q.Terms, isOfClass) {
		hints = append(hints, "In a history, lang:, is:generated and is:vendored go by the path alone, so they may choose other files than in a search of today's.")
	}
	return Advice{Hint: strings.Join(hints, " ")}.with(mistakes)
}

// isOfClass reports a term that, for a file, goes by its content or its attributes too.
func isOfClass(t query.Term) bool {
	return t.Kind == query.Language || t.Kind == query.Generated || t.Kind == query.Vendored
}
