package checker

import (
	"testing"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

func day(n int) time.Time { return time.Date(2025, time.March, n, 0, 0, 0, 0, time.UTC) }

// datedHit is a hit at c2 with the date of a day, or none for 0.
func datedHit(tag string, n int) contract.Result {
	result := hit(tag, "c2")
	if n > 0 {
		result.Locations[0].Date = day(n)
	}
	return result
}

func TestDatesAndTheirOrderAreJudged(t *testing.T) {
	word := oracle.Term(oracle.OpText, "word")
	plain, sorted := oracle.Query{Root: word}, oracle.Query{Root: word, NewestFirst: true}
	bounded := func(op oracle.Op) oracle.Query {
		return oracle.Query{Root: oracle.And(word, oracle.Term(op, "2025-03-02"))}
	}
	a, b, c := datedHit("a1", 1), datedHit("b1", 0), datedHit("c2", 2)
	for name, told := range map[string]struct {
		broken  []Rule
		query   oracle.Query
		results []contract.Result
		// isCut makes the results a full first page.
		isCut bool
	}{
		"right":                      {nil, plain, []contract.Result{a, b, c}, false},
		"a lost date":                {[]Rule{RuleDate}, plain, []contract.Result{datedHit("a1", 0), b, c}, false},
		"a date from nowhere":        {[]Rule{RuleDate}, plain, []contract.Result{a, datedHit("b1", 2), c}, false},
		"after":                      {nil, bounded(oracle.OpAfter), []contract.Result{c}, false},
		"after lacks its own day":    {[]Rule{RuleComplete}, bounded(oracle.OpAfter), nil, false},
		"before":                     {nil, bounded(oracle.OpBefore), []contract.Result{a}, false},
		"before has the undated":     {[]Rule{RuleMatch}, bounded(oracle.OpBefore), []contract.Result{a, b}, false},
		"sorted":                     {nil, sorted, []contract.Result{c, a, b}, false},
		"undated first":              {[]Rule{RuleOrder}, sorted, []contract.Result{b, c, a}, false},
		"a first page":               {nil, sorted, []contract.Result{c}, true},
		"a first page lacks a newer": {[]Rule{RuleComplete}, sorted, []contract.Result{a}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			s.push("c2", "c1", contract.File{Path: "a", Date: day(1), OnlyDate: true}, contract.File{Path: "c", Content: "word c2", Date: day(2)}).Ack.Searchable = true
			p, request := s.page("s", told.results...), contract.Search{}
			if told.isCut {
				request.Limit = len(partial(p.Answer, contract.ReasonLimit).Results)
			}
			s.events = append(s.events, event{Search: &search{User: "ann", Query: told.query, Request: request, Pages: []page{p}}})
			s.requireBroken(t, told.broken...)
		})
	}
}
