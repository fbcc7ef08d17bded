//go:build integration

package api_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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
		"a count says what it couldn't search":             countsReportGaps,
		"a count by owner goes by its snapshot":            ownersAreThoseOfTheSnapshot,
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
	require.Equal(w, len(counted.PartialReasons) > 0, counted.Partial)
	require.Equal(w, counted.Exact, counted.Low == nil && counted.High == nil && counted.Shards.Missing == 0, "it is exact unless it has bounds or lacks shards")
	return counted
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

func ownersAreThoseOfTheSnapshot(w *world) {
	for _, repo := range []string{"moved", "stays", "stays-too"} {
		w.push(repo, files{"f": w.expand("@word in " + repo)})
	}
	request := api.CountRequest{Query: "@word", By: api.ByOrg}
	snapshot := w.count(request).Snapshot
	buyer := unique("buyer")
	w.patch("moved", contract.Patch{"name": buyer + "/moved"})
	require.Equal(w, map[string]int64{w.owner: 2, buyer: 1}, groupsOf(w.count(request)))

	request.Snapshot = snapshot
	require.Equal(w, map[string]int64{w.owner: 3}, groupsOf(w.count(request)))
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

// costly returns files whose text takes about 20 µs each to verify. One in 15 has the word.
func costly(n int, word string) files {
	all, filler := files{}, strings.Repeat("some filler text, to be read in vain\n", 300)
	for i := range n {
		last := "nothing"
		if i%15 == 0 {
			last = word
		}
		all[fmt.Sprintf("f%d.txt", i)] = fmt.Sprintf("%s%d\n%s\n", filler, i, last)
	}
	return all
}

// slowRegex has no trigram, and matches a line of two characters.
const slowRegex = `/^\S\pL$/`

// slowerRegexes matches the same files, and reads each many times over. On the costly files below, one
// core can't count them exactly even with the longest timeout, which a stalled machine can't use up.
func slowerRegexes() string {
	terms := []string{slowRegex}
	for length := 8; length < 28; length++ {
		terms = append(terms, fmt.Sprintf(`content:/^\S.{%d}$/`, length))
	}
	return "(" + strings.Join(terms, " OR ") + ")"
}

func countsReportGaps(w *world) {
	w.push("r", files{"a.txt": w.expand("@word\n")})
	w.change("r", contract.File{Path: "huge.txt", Oversized: true})
	counted := w.count(api.CountRequest{Query: "@word org:@"})
	require.Equal(w, []string{api.ReasonOversizedFiles}, counted.PartialReasons)
	require.Equal(w, 1, counted.OversizedFiles)
	require.NotEmpty(w, w.count(api.CountRequest{Query: "repo:@/r repo:@/other"}).Hint)
}

func costlyCount() api.CountRequest {
	return api.CountRequest{Query: "org:@ " + slowerRegexes(), By: api.ByLanguage}
}

// withCostlyFiles also returns a user who can read none of those, and their costlyCount from before the files came.
func withCostlyFiles(t *testing.T, binary string) (w, outsider *world, before *api.CountResponse) {
	t.Parallel()
	cluster := harness.NewCluster(t)
	cluster.Binary = binary
	cluster.Env = []string{"GOMAXPROCS=2"} // A caller's share is then one core, on any machine.
	cluster.Start("--shards", "80", "--nodes", "2", "--replicas", "1", "--restart-after", "1h")
	w = newWorld(t, cluster)
	outsider = w.as(w.signIn("outsider"))
	w.push("own", files{"a.txt": "xy\n", "b.go": "xy\n\n"})
	w.put("own", contract.Settings{Readers: []string{"user:outsider"}})
	before = outsider.count(costlyCount())
	require.True(t, before.Exact)
	require.EqualValues(t, 2, before.Files)

	w.push("many", costly(60_000, "xy"))
	w.push("copies", copies(60_000, "v", "xy\n"))
	w.put("secret", contract.Settings{})
	w.push("secret", copies(2000, "py", "xy\n"))
	w.change("secret", contract.File{Path: "huge.txt", Oversized: true})
	return w, outsider, before
}

func TestCountsOfCostlyFiles(t *testing.T) {
	w, outsider, before := withCostlyFiles(t, harness.Binary(t))
	request := costlyCount()
	t.Run("unreadable files change nothing", func(t *testing.T) {
		outsider.T = t
		after := outsider.count(request)
		after.Snapshot, after.Stats = before.Snapshot, before.Stats
		require.Equal(t, before, after)
		require.False(t, outsider.as(w.admin).count(request).Exact, "the same files do cost their reader the exact count")
	})
	t.Run("the shortest timeout hides nothing", func(t *testing.T) {
		outsider.T = t
		hurriedCount(outsider, before)
	})
	t.Run("an estimate holds though one file has most copies", func(t *testing.T) {
		w.T = t
		estimatesHold(t, w)
	})
}

func TestTheShortestTimeoutLeavesACheapCountWhole(t *testing.T) {
	_, outsider, whole := withCostlyFiles(t, harness.UnhurriedBinary(t))
	require.Equal(t, whole, hurriedCount(outsider, whole))
	// Only a search reports its work.
	outsider.search("org:@ " + slowRegex)
	harness.RequireLittleWork(t, outsider.admin, 5*time.Millisecond)
}

// hurriedCount has a timeout of 1 ms. On a stalled machine that can make shards miss, or leave only an estimate. The answer must say so, or be the whole one.
func hurriedCount(w *world, whole *api.CountResponse) (counted *api.CountResponse) {
	harness.Eventually(w, "the caller's share to allow a count", func(context.Context) (err error) {
		counted, err = w.tryCount(api.CountRequest{Query: "org:@ " + slowRegex, By: api.ByLanguage, TimeoutMS: 1})
		require.True(w, err == nil || api.HasCode(err, api.CodeRateLimited), err)
		return err
	})
	counted.Snapshot, counted.Stats = whole.Snapshot, whole.Stats
	switch {
	case counted.Shards.Missing > 0:
		require.True(w, counted.Partial)
		require.Contains(w, counted.PartialReasons, api.ReasonShardsMissing)
	case counted.Exact:
		require.Equal(w, whole, counted)
	}
	return counted
}

// Nearly all matches are copies of one file, in one shard. A sample of shards or of blobs would be far out.
func estimatesHold(t *testing.T, w *world) {
	const truth, trials = 64_000, 40

	held, near := 0, 0
	for range trials {
		counted := w.count(api.CountRequest{Query: slowerRegexes(), By: api.ByRepo})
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
