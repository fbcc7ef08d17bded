package advice

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/search/query"
)

const dateForms = "after: and before: take a day such as 2025-03-01, or a time such as 2025-03-01T12:00:00Z."

// translateDate is translate for other tools' ways to filter and sort by date.
func translateDate(name, value, sign string) (advice, with string) {
	if name == "sort" && slices.Contains([]string{"updated", "updated-desc", "date", "newest", "recent", "modified", "indexed"}, strings.ToLower(value)) {
		return "Use sort:updated.", "sort:updated"
	}
	own := map[string]string{"after": "after", "since": "after", "before": "before", "until": "before"}[name]
	if slices.Contains([]string{"pushed", "updated", "modified", "date"}, name) {
		own = map[string]string{">": "after", "<": "before"}[value[:1]]
		value = strings.TrimPrefix(value[1:], "=")
	}
	for _, layout := range []string{"2006-1-2", "2006/1/2", "2006-1", "2006"} {
		if day, err := time.Parse(layout, strings.Trim(value, `"`)); err == nil && own != "" {
			return dateForms, sign + own + ":" + day.Format(time.DateOnly)
		}
	}
	return "", ""
}

// emptyPeriod reports an after: and a before: that no date satisfies together.
func emptyPeriod(r *review) *finding {
	var required []query.Term
	for i, term := range r.Terms {
		if term.Kind.IsDate() && term.Positive && r.Requires(func(other int) bool { return other == i }) {
			required = append(required, term)
		}
	}
	for _, after := range required {
		for _, before := range required {
			if after.Kind == query.After && before.Kind == query.Before && before.Bound <= after.Bound {
				return found(evident, fmt.Sprintf("No file is dated both %s and %s. A day means its first second in UTC, and before: leaves that out.", after, before))
			}
		}
	}
	return nil
}

// undatedHint is for an empty answer. Its caller may not know that only some ways of pushing give dates.
func undatedHint(q *query.Query, facts Facts) Advice {
	isDate := func(term int) bool { return q.Terms[term].Kind.IsDate() && q.Terms[term].Positive }
	if !q.Requires(isDate) || facts.FirstFiles == nil {
		return Advice{}
	}
	var edits []edit
	for i, term := range q.Terms {
		if t := q.Tokens[query.IndexOf(q.Tokens, term.At)]; isDate(i) {
			edits = append(edits, edit{t.At, t.End, "NOT (after:1970-01-01)"})
		}
	}
	if len(facts.FirstFiles(apply(q.Source, edits), 1)) == 0 {
		return Advice{}
	}
	return Advice{Hint: "Some files would match, but have no date. A plain folder gives none, and a shallow clone only some; a push from a whole clone gives all."}
}
