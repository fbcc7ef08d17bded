package web

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoButtonLeadsToAQueryThatFails(t *testing.T) {
	month := edit(url.Values{"q": {"old_call lang:go"}, "month": {"2025-03"}})
	require.Equal(t, &inTime{HasOtherType: true, Trend: "old_call lang:go", Watch: "old_call lang:go type:diff is:mainline"}, month.InTime)
	require.Equal(t, "old_call lang:go after:2025-03-01 before:2025-04-01", edit(url.Values{"q": {month.Query}, "type": {"file"}}).Query)

	require.Equal(t, &inTime{Watch: "symbol:Open"}, edit(url.Values{"q": {"symbol:Open"}}).InTime)
	require.Empty(t, edit(url.Values{"q": {"two words"}}).InTime.Trend)
}

func TestAGlobJoinsTheRepositoriesThatAreChosen(t *testing.T) {
	allow := func(query, filter string) string { return edit(url.Values{"q": {query}, "allow": {filter}}).Query }
	require.Equal(t, "x ( repo:acme/payroll OR repo:acme/pay-* )", allow("x repo:acme/payroll", "repo:acme/pay-*"))
	require.Equal(t, "x repo:acme/pay-* repo:acme/pay-api", allow("x repo:acme/pay-*", "repo:acme/pay-api"))
	require.Equal(t, "x ( topic:go OR topic:rust )", allow("x topic:go", "topic:rust"))
}
