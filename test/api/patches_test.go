//go:build integration

package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/test/harness"
)

func TestPatches(t *testing.T) {
	cluster := harness.Up(t)
	for name, test := range map[string]func(*patchWorld){
		"lines, signs and numbers":          patchesHaveSignsAndNumbers,
		"qualifiers":                        patchesHaveQualifiers,
		"dates":                             patchesHaveDates,
		"a large patch comes in pieces":     largePatchComesInPieces,
		"a large merge":                     largeMergeGetsItsDate,
		"a trend":                           trendAddsUpMonths,
		"a past date":                       pastDateAddsUpPatches,
		"a past date of many patches":       pastDateOfManyPatches,
		"the cursor of a past date":         pastDateHasASearchsCursor,
		"sums that are refused":             sumsAreWholeOrRefused,
		"readers":                           historyHasItsOwnReaders,
		"only type:diff shows a patch":      onlyHistorySearchShowsPatches,
		"a rewrite withholds":               rewriteWithholdsHistory,
		"a rewrite during the upload":       rewriteRefusesUpload,
		"a push token revives nothing":      pushTokenRevivesNothing,
		"an oversized patch refuses sums":   oversizedPatchRefusesSums,
		"a branch with no commit":           blankBranchLacksNothing,
		"an unfinished push":                unfinishedHistoryIsWithheld,
		"a watch has new patches":           watchHasNewPatches,
		"a watch in pages":                  watchComesInPages,
		"a watch of large patches":          watchOfLargePatches,
		"a watch follows access":            watchFollowsAccess,
		"a purge reaches watches":           purgeReachesWatches,
		"a watch waits for an import":       watchWaitsForImport,
		"a patch arrives once":              patchArrivesOnce,
		"a patch arrives once in parts":     patchArrivesOnceInParts,
		"a rebase of a named patch":         rebaseRepeatsNoNamedPatch,
		"a pull is no news":                 pullIsNoNewsToAnyQuery,
		"a merge repeats no event":          mergeRepeatsNoEvent,
		"a watch made during an import":     watchMadeDuringImport,
		"a watch outlasts an empty branch":  watchOutlastsBlankBranch,
		"a watch of many withheld":          watchOfManyWithheld,
		"a feed has all, by arrival":        feedHasAllByArrival,
		"a slower pusher cuts nothing":      slowerPusherCutsNothing,
		"an old history is put right":       oldHistoryIsPutRight,
		"what was not searched":             answersCountReposWithoutHistory,
		"a negated repo tells no commit":    negatedRepoTellsNoCommit,
		"a cursor beside a rewrite":         cursorRepeatsNoSharedPatch,
		"a feed ends":                       feedEnds,
		"watches that are refused":          badWatchesAreRefused,
		"bad pushes":                        badHistoryPushesChangeNothing,
		"off deletes, and refs leave it be": historyEndsWithItsSetting,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &patchWorld{T: t, cluster: cluster, owner: strings.NewReplacer(" ", "-", ",", "", ":", "").Replace(name)}
			w.repo, w.admin = w.owner+"/r", w.clientWith(cluster.AdminToken)
			test(w)
		})
	}
}

// patchWorld is one repository, with the public client.
type patchWorld struct {
	*testing.T
	cluster     *harness.Cluster
	owner, repo string
	admin       *client.Client
	head        string
}

func (w *patchWorld) clientWith(token string) *client.Client {
	c, err := client.New(client.Config{Server: w.cluster.URL, Token: token})
	require.NoError(w, err)
	return c
}

func (w *patchWorld) clientOf(req api.TokenRequest) *client.Client {
	token, err := w.admin.CreateToken(w.Context(), req)
	require.NoError(w, err)
	return w.clientWith(token.Token)
}

func (w *patchWorld) set(patch api.RepoPatch) {
	require.NoError(w, w.admin.PatchRepo(w.Context(), w.repo, patch))
}

func (w *patchWorld) send(header api.PushHeader, lines ...api.PushLine) (*api.PushResponse, error) {
	header.Files = len(lines)
	return w.admin.Push(w.Context(), client.Push{Header: header, Wait: true, Lines: func(yield func(api.PushLine, error) bool) {
		for _, line := range lines {
			if !yield(line, nil) {
				return
			}
		}
	}})
}

func (w *patchWorld) pushBranch(commit string, fastForward bool) *api.PushResponse {
	answer, err := w.send(api.PushHeader{Repo: w.repo, Commit: commit, Full: true, FastForward: fastForward}, patchLine("now.go", "present\n"))
	require.NoError(w, err)
	w.head = commit
	return answer
}

func (w *patchWorld) historyHeader(base string) api.PushHeader {
	return api.PushHeader{Repo: api.LongName(w.repo, api.HistoryRef), Commit: w.head, Base: &base}
}

func (w *patchWorld) pushHistory(base string, lines ...api.PushLine) {
	answer, err := w.send(w.historyHeader(base), lines...)
	require.NoError(w, err)
	require.True(w, answer.Searchable)
	require.Equal(w, w.head, *answer.HistoryCommit)
}

// begin makes a repository whose branch is at a commit, and whose history is on.
func (w *patchWorld) begin(commit string) {
	require.NoError(w, w.admin.PutRepo(w.Context(), w.repo, api.RepoSettings{History: api.HistoryReaders}))
	require.Equal(w, "", *w.pushBranch(commit, false).HistoryCommit)
}

func (w *patchWorld) beginWithSecret() {
	w.begin("c2")
	w.pushHistory("", mainline("c1", "", 1), added("a.go", "start"), mainline("c2", "c1", 2), added("key.env", "secret"))
}

func dayOf(day int) time.Time { return time.Date(2020, 1, day, 0, 0, 0, 0, time.UTC) }

func mainline(commit, parent string, day int) api.PushLine {
	return api.PushLine{Commit: commit, Parent: parent, Date: dayOf(day)}
}

func side(commit string, day int) api.PushLine {
	return api.PushLine{Commit: commit, Side: true, Date: dayOf(day)}
}

func patchLine(path, content string) api.PushLine { return api.PushLine{Path: path, Content: &content} }
func added(path, text string) api.PushLine        { return patchLine(path, "@@ -0,0 +1 @@\n+"+text+"\n") }

func (w *patchWorld) searchAs(c *client.Client, query string) *api.SearchResponse {
	page, err := c.Search(w.Context(), api.SearchRequest{Query: "type:diff org:" + w.owner + " " + query, MaxLines: 100, TimeoutMS: longest})
	require.NoError(w, err, query)
	return page
}

func showPatch(commit, path string, lines []api.Line) string {
	shown := commit + " " + path
	for _, line := range lines {
		shown += fmt.Sprintf(" %s%d", line.Sign, line.Number)
	}
	return shown
}

// findsAs wants the patches in order, and an export and a count that agree.
func (w *patchWorld) findsAs(c *client.Client, query string, want ...string) *api.SearchResponse {
	w.Helper()
	page := w.searchAs(c, query)
	var found, exported []string
	for _, result := range page.Results {
		for _, at := range result.Locations {
			require.Equal(w, w.repo, at.Repo)
			require.Empty(w, at.Ref)
			found = append(found, showPatch(at.Commit, at.Path, result.Lines))
		}
	}
	require.Equal(w, want, found, query)
	query = "type:diff org:" + w.owner + " " + query
	done, err := c.Export(w.Context(), query, func(f *api.ExportFile) error {
		exported = append(exported, showPatch(f.Commit, f.Path, f.Lines))
		return nil
	})
	require.NoError(w, err)
	require.ElementsMatch(w, want, exported, query)
	count, err := c.Count(w.Context(), api.CountRequest{Query: query, By: api.ByRepo, TimeoutMS: longest})
	require.NoError(w, err)
	require.EqualValues(w, len(want), count.Files, query)
	if len(want) > 0 {
		require.Equal(w, w.repo, count.Groups[0].Name)
	}
	require.Equal(w, page.Withheld, done.Withheld)
	require.Equal(w, page.Withheld, count.Withheld)
	return page
}

func (w *patchWorld) finds(query string, want ...string) {
	w.Helper()
	require.False(w, w.findsAs(w.admin, query, want...).Partial, query)
}

func (w *patchWorld) isWithheld() {
	w.Helper()
	page := w.findsAs(w.admin, "/./")
	require.Equal(w, []string{api.ReasonHistory}, page.PartialReasons)
	require.Equal(w, []string{w.repo}, page.Withheld)
	require.True(w, w.info(w.admin).HistoryWithheld)
}

func (w *patchWorld) info(c *client.Client) *api.Repo {
	repo, err := c.Repo(w.Context(), w.repo)
	require.NoError(w, err)
	return repo
}

func (w *patchWorld) refuses(code string, header api.PushHeader, lines ...api.PushLine) {
	w.Helper()
	_, err := w.send(header, lines...)
	require.True(w, api.HasCode(err, code), "wanted %s, got %v", code, err)
}

func patchesHaveSignsAndNumbers(w *patchWorld) {
	w.begin("c2")
	w.pushHistory("", mainline("c1", "", 1), added("a.go", "alpha one"), mainline("c2", "c1", 2),
		patchLine("a.go", "@@ -12,2 +14,3 @@\n-alpha two\n-\n+beta\n+alpha three\n+-gamma\n@@ -40 +42,0 @@\n-@@ alpha\n"))
	w.finds("alpha", "c2 a.go -12 +15 -40", "c1 a.go +1")
	w.finds("/^alpha/ select:commit.diff.added", "c2 a.go +15", "c1 a.go +1")
	w.finds("alpha select:commit.diff.removed", "c2 a.go -12 -40")
	w.finds("beta select:commit.diff.removed")
	w.finds("alpha NOT beta select:commit.diff.removed", "c2 a.go -12 -40")
	w.finds("alpha NOT beta", "c1 a.go +1")
	w.finds("/^$/", "c2 a.go -13")
	w.finds("@@", "c2 a.go -40")
	w.finds("/^-/", "c2 a.go +16")
	w.finds("path:a.go select:commit.diff.removed", "c2 a.go -12 -13 -40")
	require.Contains(w, w.searchAs(w.admin, "café").Hint, "isn't UTF-8")
	require.Contains(w, w.searchAs(w.admin, "path:*.jks").Hint, "binary files")
	require.Contains(w, w.searchAs(w.admin, "alpha -is:generated").Hint, "path alone")
	for _, inSyntax := range []string{`"+beta"`, "12,2", "a.go", "c1"} {
		w.finds(inSyntax)
	}
	page, err := w.admin.Search(w.Context(), api.SearchRequest{Query: "type:diff three repo:" + w.repo, Context: 3, TimeoutMS: longest})
	require.NoError(w, err)
	want := api.Line{Number: 15, Sign: "+", Text: "alpha three", Ranges: [][2]int{{6, 11}}, Before: []string{"beta"}, After: []string{"-gamma"}}
	require.Equal(w, []api.Line{want}, page.Results[0].Lines)
	require.Equal(w, map[string]string{w.repo: "c2"}, page.Commits)
}

func patchesHaveQualifiers(w *patchWorld) {
	w.begin("c3")
	lines := []api.PushLine{mainline("c1", "", 1), added("src/a.go", "word 1")}
	for i := range 100 { // Enough for an index of paths.
		lines = append(lines, added(fmt.Sprint("other/", i), "filler"))
	}
	w.pushHistory("", append(lines, mainline("c2", "c1", 2), api.PushLine{Commit: "s1", Side: true}, added("b_test.py", "word 2"), mainline("c3", "c2", 3))...)
	w.finds("word", "s1 b_test.py +1", "c1 src/a.go +1")
	w.finds("word is:mainline", "c1 src/a.go +1")
	w.finds("word -is:mainline", "s1 b_test.py +1")
	w.finds("word lang:go", "c1 src/a.go +1")
	w.finds("word path:*.py", "s1 b_test.py +1")
	w.finds("path:/^src\\/a/", "c1 src/a.go")
	w.finds("path:c1")
	w.finds("NOT filler", "s1 b_test.py", "c1 src/a.go")
	w.finds("word repo:"+w.owner+"/* before:2020-01-03", "c1 src/a.go +1")
	w.finds("word -repo:" + w.repo)
	require.False(w, *w.searchAs(w.admin, "word").Results[0].Locations[0].Mainline)

	w.pushBranch("c4", true)
	w.pushHistory("c3", mainline("c4", "c3", 4), api.PushLine{Path: "huge.txt", Oversized: true})
	require.Equal(w, 1, w.searchAs(w.admin, "word").OversizedFiles)
	w.finds("word path:*.go", "c1 src/a.go +1")
}

func patchesHaveDates(w *patchWorld) {
	w.begin("c4")
	future := api.PushLine{Commit: "c3", Parent: "c2", Date: time.Now().Add(48 * time.Hour)}
	w.pushHistory("", mainline("c1", "", 5), added("f", "v1"), mainline("c2", "c1", 2), added("f", "v2"), future, added("f", "v3"),
		api.PushLine{Commit: "s", Side: true}, added("f", "v4"), side("own", 3), added("f", "v5"),
		api.PushLine{Commit: "ahead", Side: true, Date: future.Date}, added("f", "v6"),
		api.PushLine{Commit: "first", Side: true, Date: time.Unix(0, 0)}, added("f", "v7"), mainline("c4", "c3", 9))
	dates := map[string]time.Time{}
	for _, result := range w.searchAs(w.admin, "v").Results {
		dates[result.Locations[0].Commit] = result.Locations[0].Date
	}
	require.Equal(w, map[string]time.Time{"c1": dayOf(5), "c2": dayOf(5), "c3": dayOf(5), "s": dayOf(9), "own": dayOf(3), "ahead": dayOf(9), "first": time.Unix(1, 0).UTC()}, dates)
}

func largePatchComesInPieces(w *patchWorld) {
	const hunks, each = 3, 20_000
	var text strings.Builder
	var want []string
	for hunk := range hunks {
		first := 1 + hunk*100_000
		fmt.Fprintf(&text, "@@ -%d,%d +%d,%d @@\n", first, each, first+7, each)
		for side, sign := range []string{"-", "+"} {
			for i := range each {
				line := fmt.Sprint(sign, first+7*side+i)
				fmt.Fprintf(&text, "%sline %s\n", sign, line)
				want = append(want, line)
			}
		}
	}
	w.begin("c1")
	w.pushHistory("", mainline("c1", "", 1), patchLine("big", text.String()))
	var got []string
	_, err := w.admin.Export(w.Context(), "type:diff line repo:"+w.repo, func(f *api.ExportFile) error {
		for _, line := range f.Lines {
			got = append(got, fmt.Sprint(line.Sign, line.Number))
		}
		return nil
	})
	require.NoError(w, err)
	require.True(w, slices.Equal(want, got))
	w.finds(`"line +219999"`, "c1 big +219999")
}

func largeMergeGetsItsDate(w *patchWorld) {
	const commits = 3000
	lines := []api.PushLine{mainline("c1", "", 1)}
	for i := range commits {
		lines = append(lines, api.PushLine{Commit: fmt.Sprint("s", i), Side: true}, added("f", fmt.Sprint("side", i, "!", strings.Repeat("x", 2000))))
	}
	w.begin("c2")
	w.pushHistory("", append(lines, mainline("c2", "c1", 7))...)
	w.finds("side0!", "s0 f +1")
	count, err := w.admin.Count(w.Context(), api.CountRequest{Query: "type:diff after:2020-01-07 repo:" + w.repo, TimeoutMS: longest})
	require.NoError(w, err)
	require.EqualValues(w, commits, count.Files)
}

func historyHasItsOwnReaders(w *patchWorld) {
	w.beginWithSecret()
	reader, anyone := w.clientOf(api.TokenRequest{User: w.owner}), w.clientWith("")
	named := "secret repo:" + w.repo
	sees := func(c *client.Client, does bool) {
		w.Helper()
		if does {
			w.findsAs(c, named, "c2 key.env +1")
			w.findsAs(c, "secret", "c2 key.env +1")
			return
		}
		w.findsAs(c, "secret")
		page := w.findsAs(c, named)
		require.False(w, page.Partial)
		require.Empty(w, page.Commits)
		require.Contains(w, page.Hint, "no history that you can read")
	}
	sees(reader, false)
	w.set(api.RepoPatch{Public: new(true)})
	sees(reader, false)
	require.Empty(w, w.info(anyone).History)
	require.Nil(w, w.info(anyone).HistoryCommit)
	w.set(api.RepoPatch{Readers: &[]string{"user:" + w.owner}})
	sees(reader, true)
	sees(anyone, false)
	require.NoError(w, w.admin.PutRepo(w.Context(), w.repo, api.RepoSettings{Public: true}))
	require.Equal(w, api.HistoryReaders, w.info(w.admin).History)
	sees(reader, false)
	w.set(api.RepoPatch{History: new(api.HistoryPublic)})
	sees(anyone, true)
	w.set(api.RepoPatch{Name: new(w.repo + "2")})
	w.repo, named = w.repo+"2", named+"2"
	sees(anyone, true)
	w.set(api.RepoPatch{Public: new(false)})
	sees(anyone, false)

	w.set(api.RepoPatch{Public: new(true), History: new(api.HistoryReaders)})
	w.pushBranch("other", false)
	sees(anyone, false) // It isn't told that anything is withheld.
	pusher := w.clientOf(api.TokenRequest{User: "pusher", Push: []string{w.owner}})
	require.Equal(w, "c2", *w.info(w.admin).HistoryCommit)
	require.Empty(w, *w.info(pusher).HistoryCommit)
	require.True(w, api.HasCode(pusher.PatchRepo(w.Context(), w.repo, api.RepoPatch{History: new(api.HistoryPublic)}), api.CodeForbidden))
}

func onlyHistorySearchShowsPatches(w *patchWorld) {
	w.beginWithSecret()
	for _, scope := range []string{"", "ref:*", "ref:**", "ref:history"} {
		page, err := w.admin.Search(w.Context(), api.SearchRequest{Query: "secret org:" + w.owner + " " + scope, TimeoutMS: longest})
		require.NoError(w, err)
		require.Empty(w, page.Results)
	}
	w.finds("present")
	hidden := api.LongName(w.repo, api.HistoryRef)
	_, infoErr := w.admin.Repo(w.Context(), hidden)
	_, treeErr := w.admin.Tree(w.Context(), hidden, "", "")
	_, fileErr := w.admin.File(w.Context(), hidden, "00000002mc2/key.env", "")
	for _, err := range []error{infoErr, treeErr, fileErr, w.admin.DeleteRepo(w.Context(), hidden)} {
		require.True(w, api.HasCode(err, api.CodeInvalidRequest), err)
	}
	refs, err := w.admin.Refs(w.Context(), w.repo, "")
	require.NoError(w, err)
	require.Empty(w, refs.Refs)
}

func rewriteWithholdsHistory(w *patchWorld) {
	w.begin("c2")
	w.isWithheld()
	w.pushHistory("", mainline("c1", "", 1), added("a.go", "start"), mainline("c2", "c1", 2), added("key.env", "secret"))
	require.Equal(w, "c2", *w.pushBranch("c3", true).HistoryCommit)
	w.pushBranch("c3", false) // It is no new commit.
	w.finds("secret", "c2 key.env +1")
	before := w.searchAs(w.admin, "secret").Snapshot

	w.pushBranch("d2", false)
	w.isWithheld()
	require.Equal(w, w.repo, w.searchAs(w.admin, "secret").Lag.Behind[0].Repo)
	during := w.searchAs(w.admin, "secret").Snapshot
	w.pushBranch("d3", true)
	w.isWithheld()
	w.pushHistory("c1", mainline("d2", "c1", 2), added("key.env", "clean"), mainline("d3", "d2", 3))
	w.finds("/./", "d2 key.env +1", "c1 a.go +1")
	for _, snapshot := range []string{before, during} {
		page, err := w.admin.Search(w.Context(), api.SearchRequest{Query: "type:diff secret repo:" + w.repo, Snapshot: snapshot, TimeoutMS: longest})
		require.NoError(w, err)
		require.Empty(w, page.Results)
		require.Equal(w, []string{w.repo}, page.Withheld)
	}
	w.refuses(api.CodeBaseMismatch, w.historyHeader("c2"), mainline("d3", "c2", 3))
	w.pushHistory("c1", mainline("d2", "c1", 2), added("key.env", "clean"), mainline("d3", "d2", 3)) // A retry.
	w.finds("/./", "d2 key.env +1", "c1 a.go +1")

	w.pushBranch("c1", false)
	w.pushHistory("c1")
	w.finds("/./", "c1 a.go +1")
}

func rewriteRefusesUpload(w *patchWorld) {
	w.beginWithSecret()
	w.pushBranch("c3", true)
	header := w.historyHeader("c2")
	header.Files = 2
	var isRewritten bool
	_, err := w.admin.Push(w.Context(), client.Push{Header: header, Lines: func(yield func(api.PushLine, error) bool) {
		// No buffer holds this line, so the gateway has begun the push before the branch moves.
		yield(mainline("c3", "c2", 3), nil)
		yield(added("f", strings.Repeat("x", 60<<20)), nil)
		if !isRewritten {
			isRewritten = true
			w.pushBranch("d1", false)
			w.pushBranch("c3", false)
		}
	}})
	require.True(w, api.HasCode(err, api.CodeBaseMismatch), err)
	w.isWithheld()
}

// The server can't check a commit's parent, so this token would otherwise hang the purged commits under the new one, and read them as anyone.
func pushTokenRevivesNothing(w *patchWorld) {
	w.beginWithSecret()
	w.pushBranch("d2", false)
	w.set(api.RepoPatch{Public: new(true), History: new(api.HistoryPublic)})
	pusher := *w
	pusher.admin = w.clientOf(api.TokenRequest{User: "pusher", Push: []string{w.owner}})
	_, err := pusher.send(w.historyHeader("c2"), mainline("d2", "c2", 3))
	w.findsAs(w.clientWith(""), "secret")
	require.True(w, api.HasCode(err, api.CodeBaseMismatch), err)
	pusher.refuses(api.CodeBaseMismatch, w.historyHeader("c1"), mainline("d2", "c1", 3))
	require.Empty(w, *pusher.pushBranch("c2", false).HistoryCommit)
	pusher.refuses(api.CodeBaseMismatch, pusher.historyHeader("c2"))
	w.isWithheld()

	// It may send the history anew, in parts, and go on from that.
	sendFirstPart := func() {
		header := pusher.historyHeader("")
		header.Unfinished = true
		_, err := pusher.send(header, mainline("c1", "", 1), added("a.go", "start"))
		require.NoError(w, err)
		require.Equal(w, "c1", *w.info(pusher.admin).HistoryCommit)
	}
	sendFirstPart()
	pusher.pushBranch("d2", false)
	pusher.refuses(api.CodeBaseMismatch, pusher.historyHeader("c1"), mainline("d2", "c1", 2))
	sendFirstPart()
	pusher.pushHistory("c1", mainline("d2", "c1", 2))
	require.Equal(w, "d2", *pusher.pushBranch("d3", true).HistoryCommit)
	pusher.pushHistory("d2", mainline("d3", "d2", 3), added("f", "third"))
	w.finds("/./", "d3 f +1", "c1 a.go +1")
}

func blankBranchLacksNothing(w *patchWorld) {
	require.NoError(w, w.admin.PutRepo(w.Context(), w.repo, api.RepoSettings{History: api.HistoryReaders}))
	w.finds("/./")
	w.pushBranch("c1", false)
	w.isWithheld()
	w.pushHistory("", mainline("c1", "", 1), added("key.env", "secret"))
	before := w.searchAs(w.admin, "secret").Snapshot

	_, err := w.send(api.PushHeader{Repo: w.repo, Commit: api.NoCommit, Full: true})
	require.NoError(w, err)
	w.finds("/./")
	require.Empty(w, w.searchAs(w.admin, "secret").Lag.Behind)
	page, err := w.admin.Search(w.Context(), api.SearchRequest{Query: "type:diff secret repo:" + w.repo, Snapshot: before, TimeoutMS: longest})
	require.NoError(w, err)
	require.Empty(w, page.Results)
	require.Equal(w, []string{w.repo}, page.Withheld)

	w.pushBranch("d1", true)
	w.isWithheld()

	w.pushBranch(api.FolderCommit+"1", false)
	w.finds("/./")
	require.Equal(w, 1, w.searchAs(w.admin, "/./").Unsearched())
	w.pushBranch(api.NoCommit, false) // It has a file, so that id is like any other.
	w.isWithheld()
}

func unfinishedHistoryIsWithheld(w *patchWorld) {
	w.beginWithSecret()
	w.pushBranch("c4", true)
	header := w.historyHeader("c2")
	header.Unfinished = true
	answer, err := w.send(header, mainline("c3", "c2", 3), added("f", "third"))
	require.NoError(w, err)
	require.Equal(w, "c3", *answer.HistoryCommit)
	w.isWithheld()
	w.pushHistory("c3", mainline("c4", "c3", 4))
	w.finds("(third OR secret)", "c3 f +1", "c2 key.env +1")
}

func badHistoryPushesChangeNothing(w *patchWorld) {
	w.beginWithSecret()
	old := w.historyHeader("c2")
	w.pushBranch("c3", true)
	w.refuses(api.CodeBaseMismatch, old)
	w.refuses(api.CodeBaseMismatch, w.historyHeader("c0"), mainline("c3", "c0", 3))
	next := mainline("c3", "c2", 3)
	for _, lines := range [][]api.PushLine{
		nil,
		{mainline("c3", "c1", 3)},
		{mainline("c9", "c2", 3)},
		{added("f", "x"), next},
		{next, side("s", 3)},
		{next, added("f", "x"), added("f", "y")},
		{next, patchLine("f", "plain text\n")},
		{next, {Path: "f", Delete: true}},
		{next, added(strings.Repeat("p", 4000), "x")},
		{{Commit: "a/b", Side: true}, next},
		{{Commit: "c3", Parent: "c2", Path: "f"}},
	} {
		w.refuses(api.CodeInvalidRequest, w.historyHeader("c2"), lines...)
	}
	w.refuses(api.CodeInvalidRequest, api.PushHeader{Repo: w.repo, Commit: "c4", Full: true}, next)
	w.finds("/./", "c2 key.env +1", "c1 a.go +1")
}

func historyEndsWithItsSetting(w *patchWorld) {
	w.beginWithSecret()
	_, err := w.send(api.PushHeader{Repo: api.LongName(w.repo, "refs/tags/v1"), Commit: "c1", Full: true}, patchLine("f", "secret\n"))
	require.NoError(w, err)
	w.finds("secret", "c2 key.env +1")
	w.set(api.RepoPatch{RefFate: api.RefFate{DropRefs: true}})
	w.finds("secret", "c2 key.env +1")
	snapshot := w.searchAs(w.admin, "secret").Snapshot

	w.set(api.RepoPatch{History: new(api.HistoryOff)})
	w.finds("secret")
	require.Nil(w, w.pushBranch("c3", true).HistoryCommit)
	w.refuses(api.CodeNotFound, w.historyHeader(""), mainline("c3", "", 1))
	w.set(api.RepoPatch{History: new(api.HistoryReaders)})
	w.isWithheld()
	page, err := w.admin.Search(w.Context(), api.SearchRequest{Query: "type:diff secret repo:" + w.repo, Snapshot: snapshot, TimeoutMS: longest})
	require.NoError(w, err)
	require.Empty(w, page.Results)
	w.pushHistory("", mainline("c3", "", 1), added("f", "anew"))
	w.finds("/./", "c3 f +1")

	require.NoError(w, w.admin.DeleteRepo(w.Context(), w.repo))
	w.finds("/./")
	_, err = w.send(api.PushHeader{Repo: w.repo, Commit: "c1", Full: true, Settings: &api.FirstSettings{History: api.HistoryPublic}})
	require.NoError(w, err)
	w.isWithheld()
}
