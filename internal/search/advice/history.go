package advice

import (
	"fmt"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// forHistory is For with type:diff. The likeliest cause of a miss is then a history that isn't there, and the rules for pasted text don't apply.
// A history that the caller can't read gets the same words as none.
func forHistory(q *query.Query, facts Facts) Advice {
	const howToTurnOn = "History is off until the admin turns it on, with 'spur repo set NAME --history=readers'."
	var hints, absent []string
	if facts.HasWithheld {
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
	case facts.Empty && mistakes.Hint == "":
		hints = append(hints, "type:diff searches only the histories that you can read, and its words match changed lines, not paths.", howToTurnOn)
	}
	return Advice{Hint: strings.Join(hints, " ")}.with(mistakes)
}
