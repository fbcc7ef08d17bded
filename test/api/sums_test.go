//go:build integration

package api_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

// beginWithChanges has changes on the first day of January, February and May 2020.
func (w *patchWorld) beginWithChanges() {
	w.begin("c4")
	w.pushHistory("",
		mainline("c1", "", 1), patchLine("a.go", "@@ -0,0 +1,4 @@\n+old twice\n+old once\n+old twice\n+other\n"), added("b.py", "old gone"),
		api.PushLine{Commit: "s", Side: true}, added("c.go", "old side"),
		mainline("c2", "c1", 32), patchLine("a.go", "@@ -2 +2 @@\n-old once\n+new once old\n"), patchLine("b.py", "@@ -1 +0,0 @@\n-old gone\n"),
		mainline("c3", "c2", 32), added("d.go", "old gone"),
		mainline("c4", "c3", 122), patchLine("a.go", "@@ -1 +0,0 @@\n-old twice\n"))
}

func trendAddsUpMonths(w *patchWorld) {
	w.beginWithChanges()
	trend := func(query string, limit int) (months []string) {
		count, err := w.admin.Count(w.Context(), api.CountRequest{Query: query + " repo:" + w.repo, By: api.ByMonth, Limit: limit, TimeoutMS: longest})
		require.NoError(w, err)
		require.True(w, count.Exact)
		require.Equal(w, limit > 0, count.Partial)
		for _, g := range count.Groups {
			months = append(months, fmt.Sprintf("%s +%d -%d =%d", g.Name, *g.Added, *g.Removed, *g.Lines))
		}
		return months
	}
	all := []string{"2020-01 +4 -0 =4", "2020-02 +2 -2 =4", "2020-03 +0 -0 =4", "2020-04 +0 -0 =4", "2020-05 +0 -1 =3"}
	require.Equal(w, all, trend("old", 0))
	require.Equal(w, all, trend("(old OR /tw.ce/ OR new) type:diff is:mainline", 0))
	require.Equal(w, all[3:], trend("old", 2))
	require.Equal(w, []string{"2020-01 +1 -0 =1", "2020-02 +0 -1 =0"}, trend("old -lang:go", 0))
	require.Empty(w, trend("OLD case:yes", 0))
	hidden, err := w.clientWith("").Count(w.Context(), api.CountRequest{Query: "old org:" + w.owner, By: api.ByMonth, TimeoutMS: longest})
	require.NoError(w, err)
	require.Empty(w, hidden.Groups)
}

// The oversized patch removed the first line, and nothing shows that.
func oversizedPatchRefusesSums(w *patchWorld) {
	w.begin("c3")
	w.pushHistory("", mainline("c1", "", 1), added("big.go", "old first"), added("a.go", "old kept"),
		mainline("c2", "c1", 32), api.PushLine{Path: "big.go", Oversized: true}, mainline("c3", "c2", 62), added("big.go", "old last"))
	ask := func(scope, day string) []error {
		query := "old repo:" + w.repo + " " + scope
		past := query + " rev:at.time(" + day + ")"
		_, searchErr := w.admin.Search(w.Context(), api.SearchRequest{Query: past, TimeoutMS: longest})
		_, exportErr := w.admin.Export(w.Context(), past, func(*api.ExportFile) error { return nil })
		_, countErr := w.admin.Count(w.Context(), api.CountRequest{Query: query, By: api.ByMonth, TimeoutMS: longest})
		return []error{searchErr, exportErr, countErr}
	}
	for _, err := range ask("", "2021-01-01") {
		require.True(w, api.HasCode(err, api.CodeTooBroad), err)
		require.ErrorContains(w, err, "big.go in "+w.repo)
	}
	refusal, _ := errors.AsType[*api.Error](ask("(lang:go OR -path:a)", "2021-01-01")[0])
	_, terms, _ := strings.Cut(refusal.Hint, ": ")
	require.Equal(w, []error{nil, nil, nil}, ask(terms, "2021-01-01"))
	require.Equal(w, []error{nil, nil}, ask("", "2020-01-15")[:2])
}

func pastDateAddsUpPatches(w *patchWorld) {
	w.beginWithChanges()
	show := func(commit, path, blob string, lines []api.Line) string {
		require.Empty(w, blob)
		var texts []string
		for _, line := range lines {
			require.Equal(w, []any{0, "", "old"}, []any{line.Number, line.Sign, line.Text[line.Ranges[0][0]:line.Ranges[0][1]]})
			texts = append(texts, line.Text)
		}
		return commit + " " + path + ": " + strings.Join(texts, ", ")
	}
	for day, want := range map[string][]string{
		"2020-01-01":           nil,
		"2020-02-01":           {"c1 a.go: old twice, old twice, old once", "c1 b.py: old gone"},
		"2020-02-01T00:00:01Z": {"c2 a.go: old twice, old twice, new once old", "c3 d.go: old gone"},
		"2030-01-01":           {"c4 a.go: old twice, new once old", "c3 d.go: old gone"},
	} {
		req := api.SearchRequest{Query: "(old rev:at.time(" + day + ")) org:" + w.owner, Limit: 1, TimeoutMS: longest}
		var paged, exported []string
		for more := true; more; more = req.Cursor != "" {
			page, err := w.admin.Search(w.Context(), req)
			require.NoError(w, err)
			require.Equal(w, page.Cursor != "", page.Partial)
			for _, result := range page.Results {
				paged = append(paged, show(result.Locations[0].Commit, result.Locations[0].Path, result.Blob, result.Lines))
			}
			req.Cursor = page.Cursor
		}
		require.Equal(w, want, paged, day)
		done, err := w.admin.Export(w.Context(), req.Query, func(f *api.ExportFile) error {
			exported = append(exported, show(f.Commit, f.Path, f.Blob, f.Lines))
			return nil
		})
		require.NoError(w, err)
		require.False(w, done.Partial)
		require.Equal(w, want, exported, day)
	}

	w.pushBranch("d1", false)
	req := api.SearchRequest{Query: "old rev:at.time(2030-01-01) repo:" + w.repo, TimeoutMS: longest}
	page, err := w.admin.Search(w.Context(), req)
	require.NoError(w, err)
	require.Empty(w, page.Results)
	require.Equal(w, []string{w.repo}, page.Withheld)

	w.pushHistory("", api.PushLine{Commit: "d1", Date: time.Now().Add(72 * time.Hour)}, added("f", "old and undated"))
	page, err = w.admin.Search(w.Context(), req)
	require.NoError(w, err)
	require.Len(w, page.Results, 1)
}

func sumsAreWholeOrRefused(w *patchWorld) {
	const past = " rev:at.time(2030-01-01)"
	for _, query := range []string{"a b", "a NOT b", "a OR b lang:go", "path:x", "symbol:a", `/a\nb/`, "a after:2020-01-01", "a ref:v1", "a is:binary",
		"a type:diff select:commit.diff.added", "a type:diff -is:mainline"} {
		_, trendErr := w.admin.Count(w.Context(), api.CountRequest{Query: query, By: api.ByMonth})
		_, pastErr := w.admin.Search(w.Context(), api.SearchRequest{Query: query + past})
		require.True(w, api.HasCode(trendErr, api.CodeInvalidQuery) && api.HasCode(pastErr, api.CodeInvalidQuery), "%s: %v, %v", query, trendErr, pastErr)
	}
	for _, query := range []string{"a rev:at.time(yesterday)", "a -rev:at.time(2020-01-01)", "a" + past + past} {
		_, err := w.admin.Search(w.Context(), api.SearchRequest{Query: query})
		require.True(w, api.HasCode(err, api.CodeInvalidQuery), query)
	}
	_, err := w.admin.Count(w.Context(), api.CountRequest{Query: "a" + past})
	require.True(w, api.HasCode(err, api.CodeInvalidQuery))

	w.begin("c1")
	w.pushHistory("", mainline("c1", "", 1), added("g", "y"),
		patchLine("f", fmt.Sprintf("@@ -0,0 +1,%d @@\n", api.MaxPastChanges)+strings.Repeat("+x\n", api.MaxPastChanges)))
	export := func(pattern string) error {
		_, err := w.admin.Export(w.Context(), pattern+past+" repo:"+w.repo, func(*api.ExportFile) error { return nil })
		return err
	}
	search := func(pattern string) error {
		_, err := w.admin.Search(w.Context(), api.SearchRequest{Query: pattern + past + " repo:" + w.repo, TimeoutMS: longest})
		return err
	}
	for _, ask := range []func(string) error{export, search} {
		require.NoError(w, ask("x"))
		require.True(w, api.HasCode(ask("/[xy]/"), api.CodeTooBroad))
	}
}

// The sum takes several rounds, and one patch is at more locations than a round brings.
func pastDateOfManyPatches(w *patchWorld) {
	const files = 2500
	first, second := []api.PushLine{mainline("c1", "", 1)}, []api.PushLine{mainline("c2", "c1", 2)}
	for i := range files {
		first = append(first, added(fmt.Sprint("own", i), fmt.Sprint("old ", i)), added(fmt.Sprint("same", i), "old"))
		if i > 0 {
			second = append(second, patchLine(fmt.Sprint("own", i), fmt.Sprintf("@@ -1 +0,0 @@\n-old %d\n", i)), patchLine(fmt.Sprint("same", i), "@@ -1 +0,0 @@\n-old\n"))
		}
	}
	w.begin("c2")
	w.pushHistory("", append(first, second...)...)
	page, err := w.admin.Search(w.Context(), api.SearchRequest{Query: "old rev:at.time(2021-01-01) repo:" + w.repo, TimeoutMS: longest})
	require.NoError(w, err)
	require.Len(w, page.Results, 2)
	require.False(w, page.Partial)
}

func pastDateHasASearchsCursor(w *patchWorld) {
	w.begin("c1")
	generated := patchLine("d", "@@ -1 +0,0 @@\n-old\n")
	generated.Attributes.Generated = new(true) // A sum would see the line come, and not go.
	w.pushHistory("", mainline("c0", "", 1), added("a", "old"), added("b", "old"), added("c", "old"), added("d", "old"), mainline("c1", "c0", 1), generated)
	reader, later := w.reader(), w.sibling("z")
	later.begin("c1")
	later.pushHistory("", mainline("c1", "", 1), added("y", "old"), added("z", "old"))
	later.reader()
	// The default timeout is a part of what is tested, but a busy machine may use it up.
	req := api.SearchRequest{Query: "old -is:generated rev:at.time(2021-01-01) org:" + w.owner, Limit: 1}
	next := func(path string) (page *api.SearchResponse) {
		harness.Eventually(w.T, "a page", func(ctx context.Context) (err error) {
			page, err = reader.Search(ctx, req)
			require.False(w, api.HasCode(err, api.CodeTooBroad) || api.HasCode(err, api.CodeSnapshotExpired), err)
			return err
		})
		require.Equal(w, path, page.Results[0].Locations[0].Path)
		req.Cursor = page.Cursor
		return page
	}
	next("a")
	w.set(api.RepoPatch{Name: new(w.owner + "-moved/r")})
	w.repo = w.owner + "-moved/r"
	next("b")
	next("c")
	w.set(api.RepoPatch{Readers: &[]string{}})
	next("y")
	w.set(api.RepoPatch{Readers: &[]string{"user:" + w.owner}})
	require.Equal(w, []string{api.ReasonAccessLost}, next("z").PartialReasons)
}

func TestAPausedReplicaMakesNoPastDateTooBroad(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--shards=4", "--nodes=2", "--replicas=2")
	w := &patchWorld{T: t, cluster: cluster, owner: "o", repo: "o/r"}
	w.admin = w.clientWith(cluster.AdminToken)
	w.beginWithChanges()
	for _, process := range cluster.Processes("shard") {
		process.Pause(t)
		harness.Eventually(t, "the twin's answer", func(ctx context.Context) error {
			_, err := w.admin.Search(ctx, api.SearchRequest{Query: "old rev:at.time(2021-01-01)"})
			require.False(t, api.HasCode(err, api.CodeTooBroad), err)
			return err
		})
		process.Resume(t)
	}
}
