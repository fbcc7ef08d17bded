package web

import (
	"errors"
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
	draft.Remove(mainlineFilter)
	text, err := draft.Text()
	return text + " rev:at.time(" + next + ")", err
}
