package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func day(n int) time.Time { return time.Date(2025, time.March, n, 0, 0, 0, 0, time.UTC) }

func on(n int, line api.PushLine) api.PushLine {
	line.Date = day(n)
	return line
}

func onlyDate(path string, n int) api.PushLine { return on(n, api.PushLine{Path: path}) }

func covering(dates api.DateCoverage, header api.PushHeader) api.PushHeader {
	header.Dates = dates
	return header
}

func (c *cluster) theRepo() *repoModel { return c.repos[full("").Repo] }

// requireDays takes the day of each file that has a date, and how many operations the last push had.
func (c *cluster) requireDays(ops int, want map[string]int) {
	c.t.Helper()
	days := map[string]int{}
	for path, d := range c.theRepo().dates {
		days[path] = d.Time().Day()
	}
	require.Equal(c.t, want, days)
	require.Equal(c.t, ops, c.ops)
}

func TestDatesComeFromLinesTheHeaderOrTheStoredFile(t *testing.T) {
	// The large tree is probed, and the small one swept.
	for _, others := range []int{0, 4000} {
		c := newCluster(t)
		rest := bulk("v", others, 1)
		c.must(full("c1"), append(rest, on(1, inline("a", "1")), on(2, inline("b", "2")), inline("c", "3"))...)
		c.requireDays(others+3, map[string]int{"a": 1, "b": 2})

		c.shardsDown = true
		header := change("c1", "c2")
		header.Date = day(4)
		c.must(header, on(3, reference("a", "1")), inline("c", "3"), onlyDate("b", 5), onlyDate("absent", 5))
		c.requireDays(3, map[string]int{"a": 3, "b": 5, "c": 4})

		c.must(change("c2", "c3"), vendored(inline("a", "1")), inline("b", "other"), inline("c", "3"))
		c.requireDays(4, map[string]int{"a": 3, "c": 4})
		c.must(change("c3", "c4"), onlyDate("a", 6))
		require.NotZero(t, c.theRepo().attributes["a"])

		ahead := inline("c", "3")
		ahead.Date = time.Now().Add(mostAhead + time.Hour)
		c.must(full("c5"), append(rest, vendored(inline("a", "1")), inline("b", "other"), ahead)...)
		c.requireDays(1, map[string]int{"a": 6})
	}
}

func TestTheLastCommitCanGetDatesAndNothingElse(t *testing.T) {
	c := newCluster(t)
	first := []api.PushLine{inline("a", "1"), inline("b", "2")}
	c.must(full("c1"), first...)
	require.False(t, c.theRepo().last.Dated)

	require.Equal(t, api.CodeInvalidRequest, c.push(full("c1"), on(1, first[0]), inline("b", "other")))
	require.Equal(t, api.CodeInvalidRequest, c.push(full("c1"), onlyDate("a", 1), first[1]))
	require.Equal(t, api.CodeInvalidRequest, c.push(covering(api.AllDates, change("c1", "c1")), on(1, first[0])))
	require.Equal(t, api.CodeInvalidRequest, c.push(covering("some", change("c1", "c1"))))
	require.Len(t, c.accepts, 1)

	c.must(full("c1"), on(1, first[0]), first[1])
	c.requireDays(1, map[string]int{"a": 1})
	for range 2 {
		c.must(covering(api.AllDates, change("c1", "c1")), onlyDate("a", 1), onlyDate("b", 2))
		c.must(full("c1"), first...)
	}
	c.requireDays(1, map[string]int{"a": 1, "b": 2})
	require.Len(t, c.accepts, 3)
	require.NotEqual(t, c.accepts[1].Commit.Digest, c.accepts[2].Commit.Digest, "the catalog would take one for the other's twin")

	c.must(covering(api.ChangedDates, change("c1", "c2")), on(3, inline("a", "3")))
	require.True(t, c.theRepo().last.Dated)
	c.must(change("c2", "c3"), inline("a", "4"))
	c.must(covering(api.ChangedDates, change("c3", "c4")), on(4, inline("b", "5")))
	require.False(t, c.theRepo().last.Dated)
}

func TestALineOfADateAloneTellsAPushTokenNothing(t *testing.T) {
	c := newCluster(t)
	c.must(full("c1"), inline("a", "secret"))
	asToken := func(header api.PushHeader, lines ...api.PushLine) string {
		result, _ := c.pushWithToken(header, lines...)
		return result
	}
	require.Equal(t, outcome(nil), asToken(covering(api.AllDates, change("c1", "c1")), onlyDate("a", 1), onlyDate("absent", 1)))
	c.requireDays(1, map[string]int{"a": 1})
	for _, guess := range []string{"secret", "wrong"} {
		require.Equal(t, api.CodeMissingBlobs, asToken(change("c1", "c2"), onlyDate("a", 2), reference("copy", guess)))
		require.Equal(t, api.CodeInvalidRequest, asToken(covering(api.AllDates, change("c1", "c1")), on(2, inline("a", guess))))
	}
}
