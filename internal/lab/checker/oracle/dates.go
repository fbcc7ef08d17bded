package oracle

import "time"

// FarFuture is a date that a push may give, and that is then unknown.
var FarFuture = time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)

// timeOf reads the value of an after: or a before:. A day is its first second in UTC.
func timeOf(value string) time.Time {
	t, err := time.Parse(time.RFC3339, value)
	if err != nil {
		t, _ = time.Parse(time.DateOnly, value) // The generator writes no third form.
	}
	return t
}

// Time returns one of a few midnights, or a second beside one, in any zone. So dates often equal each other and a query's bounds.
func (g Generator) Time() time.Time {
	t := time.Date(2025, time.March, 1+g.IntN(6), 0, 0, g.IntN(3)-1, 0, time.UTC)
	return t.In(Pick(g, time.UTC, time.FixedZone("", -7*3600), time.FixedZone("", 5*3600+1800)))
}

// WithDates may give a query a term of dates, and may sort it by them. It keeps the scope, and leaves most queries as they are.
func (g Generator) WithDates(q Query) Query {
	if g.OneIn(5) {
		bound := func() Node {
			return Term(Pick(g, OpAfter, OpBefore), g.Time().Format(Pick(g, time.RFC3339, time.DateOnly)))
		}
		q.Root = And(q.Root, Pick(g, bound(), bound(), Not(bound()), And(bound(), bound()), Or(bound(), Term(OpText, g.literal()))))
	}
	q.NewestFirst = g.OneIn(5)
	return q
}
