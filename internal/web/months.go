package web

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

const mainlineFilter = "is:mainline"

// boundsOf returns the first day of a trend's month, such as 2025-03, and that of the next.
func boundsOf(month string) (first, next string, _ error) {
	start, err := time.Parse("2006-01", month)
	if err != nil {
		return "", "", api.Errorf(api.CodeInvalidQuery, "Write it like 2025-03.", "%.40q isn't a month", month)
	}
	return start.Format(time.DateOnly), start.AddDate(0, 1, 0).Format(time.DateOnly), nil
}

// keepToMonth turns a trend's query into one for the patches of a month.
func keepToMonth(draft *query.Draft, month string) error {
	first, next, err := boundsOf(month)
	if err != nil {
		return err
	}
	draft.SetHistory(true)
	return errors.Join(draft.Require(mainlineFilter), draft.Require("after:"+first), draft.Require("before:"+next))
}

// atEndOf turns a trend's query into one for the lines that matched at the end of a month.
func atEndOf(draft *query.Draft, month string) (string, error) {
	_, next, err := boundsOf(month)
	if err != nil {
		return "", err
	}
	draft.SetHistory(false)
	draft.SetNewestFirst(false)
	text, err := draft.Text()
	return text + " rev:at.time(" + next + ")", err
}

// inTime has the queries of the buttons that lead from a search to its history, trend and watch.
type inTime struct {
	// HasOtherType says that the query is valid with type:diff switched.
	HasOtherType bool `json:"has_other_type"`
	// Trend is empty if the query has none.
	Trend string `json:"trend"`
	Watch string `json:"watch"`
}

// inTimeOf takes a query whose draft can be made. A trend has every month and a watch is for what is to come, so neither keeps its dates.
func inTimeOf(text string) *inTime {
	edited := func(edits ...func(*query.Draft)) (string, *query.Query) {
		draft, _ := query.NewDraft(text)
		for _, edit := range edits {
			edit(draft)
		}
		result, _ := draft.Text() // It is "" on failure, which doesn't parse.
		parsed, _ := query.Parse(result)
		return result, parsed
	}
	_, switched := edited(func(d *query.Draft) { d.SetHistory(!d.History()) })
	watch, _ := edited(removeDates)
	buttons := &inTime{HasOtherType: switched != nil, Watch: cmp.Or(watch, text)}
	if trend, parsed := edited(removeDates, func(d *query.Draft) { d.SetHistory(false) }); parsed != nil {
		if _, err := parsed.ForTrend(); err == nil {
			buttons.Trend = trend
		}
	}
	return buttons
}

func removeDates(draft *query.Draft) {
	for _, filter := range draft.Filters() {
		if name, _ := query.CutQualifier(strings.TrimPrefix(filter, "-")); name == "after" || name == "before" {
			draft.Remove(filter)
		}
	}
}
