package api_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestCounts(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"a count equals the export's, in all and by group": countsEqualExports,
		"groups are bounded, and say so":                   groupsAreBounded,
		"unreadable files change nothing in a count":       countsIgnoreUnreadable,
		"a count says what it couldn't search":             countsReportGaps,
	})
}

func (w *world) tryCount(count api.CountRequest) (*api.CountResponse, error) {
	spur, err := client.New(client.Config{Server: w.user.URL, Token: w.user.Token})
	require.NoError(w, err)
	count.Query = w.expand(count.Query)
	return spur.Count(w.Context(), count)
}

func (w *world) count(count api.CountRequest) *api.CountResponse {
	w.Helper()
	if count.TimeoutMS == 0 {
		count.TimeoutMS = longest
	}
	counted, err := w.tryCount(count)
	require.NoError(w, err, count.Query)
	w.checkCountForm(counted)
	return counted
}

// hurriedCount counts with the shortest timeout, which leaves little to spend. A stalled machine
// can make shards miss that timeout, so it waits for an answer from all of them.
func (w *world) hurriedCount(count api.CountRequest) (counted *api.CountResponse) {
	w.Helper()
	count.TimeoutMS = 1
	harness.Eventually(w, "a count that every shard answers", func(context.Context) (err error) {
		counted, err = w.tryCount(count)
		if api.HasCode(err, api.CodeRateLimited) {
			return err
		}
		require.NoError(w, err, count.Query)
		if counted.Shards.Missing > 0 {
			require.Contains(w, counted.PartialReasons, api.ReasonShardsMissing)
			return fmt.Errorf("%d shards are missing", counted.Shards.Missing)
		}
		return nil
	})
	w.checkCountForm(counted)
	return counted
}

func (w *world) checkCountForm(counted *api.CountResponse) {
	w.Helper()
	require.Equal(w, len(counted.PartialReasons) > 0, counted.Partial)
	require.Equal(w, counted.Exact, counted.Low == nil && counted.High == nil, "bounds go with an estimate")
}

func groupsOf(counted *api.CountResponse) map[string]int64 {
	groups := map[string]int64{}
	for _, group := range counted.Groups {
		groups[group.Name] = group.Files
	}
	return groups
}

func copies(n int, folder, content string) files {
	all := files{}
	for i := range n {
		all[fmt.Sprintf("%s/%d/copy.py", folder, i)] = content
	}
	return all
}

func countsEqualExports(w *world) {
	shared := w.expand("@word is shared\n")
	w.push("a", numbered(30, w.expand("@word")))
	w.push("b", copies(300, "vendor", shared))
	w.push("c", copies(200, "src", shared))
	w.push("c", files{"README": shared, w.expand("@word.go"): "package other\n"})
	w.change("b", contract.File{Path: "vendor/7/copy.py", Delete: true}, contract.File{Path: "vendor/8/copy.py", Content: "rewritten\n"})
	w.push("gone", copies(60, "x", shared))
	w.remove("gone")
	w.put("secret", contract.Settings{})
	w.push("secret", copies(400, "src", shared))
	w.patch("a", contract.Patch{"fork": true})

	languages := map[string]string{".go": "Go", ".py": "Python", "DME": ""}
	for _, query := range []string{
		"@word", "content:@word", "@word repo:@/c", "@word -is:vendored", "@word NOT shared", "@word is:fork", "org:@", "org:@ NOT @word",
		`org:@ /^\/\/ \d$/`, "org:@ (path:/1/ OR rewritten)", "@word path:src/1", "@word lang:python -repo:@/b", "@absent",
	} {
		want := map[string]map[string]int64{api.ByRepo: {}, api.ByOrg: {}, api.ByLanguage: {}, "": {}}
		export := w.export(query)
		for _, file := range export.Files {
			want[api.ByRepo][file.Repo]++
			want[api.ByOrg][w.owner]++
			want[api.ByLanguage][languages[file.Path[len(file.Path)-3:]]]++
		}
		for by, groups := range want {
			counted := w.count(api.CountRequest{Query: query, By: by})
			require.True(w, counted.Exact && !counted.Partial, "%s by %s: %+v", query, by, counted)
			require.EqualValues(w, len(export.Files), counted.Files, query)
			require.Equal(w, groups, groupsOf(counted), "%s by %s", query, by)
		}
	}
	require.EqualValues(w, 30+298+200+2, w.count(api.CountRequest{Query: "@word"}).Files)
	require.EqualValues(w, 530+400, w.as(w.admin).count(api.CountRequest{Query: "@word"}).Files)
	require.Zero(w, w.as(w.admin.As("")).count(api.CountRequest{Query: "@word"}).Files)
}

func groupsAreBounded(w *world) {
	for i := range 4 {
		w.push(fmt.Sprint("r", i), numbered(i+1, w.expand("@word")))
	}
	counted := w.count(api.CountRequest{Query: "@word", By: api.ByRepo, Limit: 2})
	require.Equal(w, []api.Group{{Name: w.name("r3"), Tally: api.Tally{Files: 4}}, {Name: w.name("r2"), Tally: api.Tally{Files: 3}}}, counted.Groups)
	require.EqualValues(w, 10, counted.Files)
	require.Equal(w, []string{api.ReasonGroups}, counted.PartialReasons)
	require.False(w, w.count(api.CountRequest{Query: "@word", By: api.ByRepo, Limit: 4}).Partial)

	for _, bad := range []api.CountRequest{{Query: "a", By: "path"}, {Query: "a", Limit: api.MaxGroups + 1}, {Query: "a", TimeoutMS: -1}} {
		require.True(w, api.HasCode(errorOf(w.tryCount(bad)), api.CodeInvalidRequest), "%+v", bad)
	}
	require.True(w, api.HasCode(errorOf(w.tryCount(api.CountRequest{Query: "/(/"})), api.CodeInvalidQuery))
}

// costly returns files whose text takes about 0.1 ms each to verify. One in three has the word.
func costly(n int, word string) files {
	all, filler := files{}, strings.Repeat("some filler text, to be read in vain\n", 1500)
	for i := range n {
		last := "nothing"
		if i%3 == 0 {
			last = word
		}
		all[fmt.Sprintf("f%d.txt", i)] = fmt.Sprintf("%s%d\n%s\n", filler, i, last)
	}
	return all
}

// slowRegex has no trigram, and matches a line of two characters.
const slowRegex = `/^\S\pL$/`

func countsIgnoreUnreadable(w *world) {
	w.push("own", files{"a.txt": "xy\n", "b.go": "xy\n\n"})
	request := api.CountRequest{Query: "org:@ " + slowRegex, By: api.ByLanguage}
	before := w.hurriedCount(request)
	require.True(w, before.Exact)
	require.EqualValues(w, 2, before.Files)

	w.put("secret", contract.Settings{})
	w.push("secret", costly(1000, "xy"))
	w.push("secret", copies(2000, "py", "xy\n"))
	w.change("secret", contract.File{Path: "huge.txt", Oversized: true})
	after := w.hurriedCount(request)
	after.Snapshot, after.Stats = before.Snapshot, before.Stats
	require.Equal(w, before, after)
	require.False(w, w.as(w.admin).hurriedCount(request).Exact, "the same files do cost their reader the exact count")
}

func countsReportGaps(w *world) {
	w.push("r", files{"a.txt": w.expand("@word\n")})
	w.change("r", contract.File{Path: "huge.txt", Oversized: true})
	counted := w.count(api.CountRequest{Query: "@word org:@"})
	require.Equal(w, []string{api.ReasonOversizedFiles}, counted.PartialReasons)
	require.Equal(w, 1, counted.OversizedFiles)
	require.NotEmpty(w, w.count(api.CountRequest{Query: "repo:@/r repo:@/other"}).Hint)
}

// Nearly all matches are copies of one file, in one shard. A sample of shards or of blobs would be far out.
func TestAnEstimateHoldsThoughOneFileHasMostCopies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, harness.Up(t, "--shards", "80", "--nodes", "2", "--replicas", "1", "--restart-after", "1h"))
	w.push("many", costly(12_000, "xy"))
	w.push("copies", copies(60_000, "v", "xy\n"))
	const truth, trials = 64_000, 40

	held, near := 0, 0
	for range trials {
		counted := w.hurriedCount(api.CountRequest{Query: slowRegex, By: api.ByRepo})
		require.False(t, counted.Exact)
		require.Equal(t, []string{api.ReasonGroups}, counted.PartialReasons)
		require.Equal(t, w.name("copies"), counted.Groups[0].Name)
		if *counted.Low <= truth && truth <= *counted.High {
			held++
		}
		if counted.Files > truth*0.85 && counted.Files < truth*1.15 {
			near++
		}
	}
	// With bounds that hold 99 times in 100, this fails once in 400,000 runs.
	require.GreaterOrEqual(t, held, trials-5)
	require.GreaterOrEqual(t, near, trials-5)

	exact := w.count(api.CountRequest{Query: slowRegex})
	require.True(t, exact.Exact)
	require.EqualValues(t, truth, exact.Files)

	w.cluster.Processes("shard")[0].Kill(t)
	rest := w.count(api.CountRequest{Query: "xy path:f*.txt"})
	require.Positive(t, rest.Shards.Missing)
	require.True(t, slices.Contains(rest.PartialReasons, api.ReasonShardsMissing))
	require.EqualValues(t, len(w.export("xy path:f*.txt").Files), rest.Files)
}
