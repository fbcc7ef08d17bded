//go:build integration

package api_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestPrivateCodeStaysPrivate(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"a snapshot from before an opening shows nothing": func(w *world) { snapshotShowsNoPast(w, w.admin.As(""), openToAll) },
		"nor does it to a new reader":                     func(w *world) { snapshotShowsNoPast(w, w.user, openToUser) },
		"nor to a new member of a team":                   func(w *world) { snapshotShowsNoPast(w, w.user, openToTeam) },
		"settings have versions":                          settingsHaveVersions,
		"teams have versions":                             teamsHaveVersions,
		"another source replaces nothing unasked":         sourcesAreKept,
		"a name holds a whole path":                       namesHoldPaths,
	})
}

func openToAll(w *world)  { w.patch("r", contract.Patch{"public": true}) }
func openToUser(w *world) { w.patch("r", contract.Patch{"readers": []string{"user:" + w.owner}}) }
func openToTeam(w *world) { require.NoError(w, w.admin.PutTeam(w.Context(), w.owner, w.owner)) }

func snapshotShowsNoPast(w *world, reader *contract.Client, open func(*world)) {
	w.put("known", contract.Settings{Public: true})
	w.push("known", numbered(3, w.expand("@word")))
	w.put("r", contract.Settings{Readers: []string{"team:" + w.owner}})
	w.push("r", files{"z/key.txt": w.expand("@word hunter2\n"), "kept.txt": w.expand("@word\n")})
	w = w.as(reader)
	before := w.page(contract.Search{Query: "@word", Limit: 1})
	w.change("r", contract.File{Path: "z/key.txt", Delete: true})
	open(w)

	w.refused(errorOf(reader.File(w.Context(), w.name("r"), "z/key.txt", before.Snapshot)), "not_found")
	w.refused(errorOf(reader.Tree(w.Context(), w.name("r"), before.Snapshot)), "not_found")
	w.refused(errorOf(reader.Repo(w.Context(), w.name("r"), before.Snapshot)), "not_found")
	rest := w.page(contract.Search{Query: "@word", Cursor: before.Cursor})
	require.Len(w, w.describe(rest.Results), 2)
	require.NotContains(w, rest.Commits, w.name("r"))
	w.finds("@word repo:@/r", "r/kept.txt:1")
}

func (w *world) write(method, path string, value any, ifMatch string) *contract.Receipt {
	w.Helper()
	receipt, err := w.admin.Change(w.Context(), method, w.expand(path), value, ifMatch)
	require.NoError(w, err)
	require.NotEmpty(w, receipt.ETag)
	return receipt
}

func (w *world) refusesVersion(method, path string, value any, ifMatch string) {
	w.Helper()
	_, err := w.admin.Change(w.Context(), method, w.expand(path), value, ifMatch)
	require.Equal(w, http.StatusPreconditionFailed, contract.StatusOf(err), "%v", err)
}

func (w *world) etag(caller *contract.Client, path string) string {
	w.Helper()
	_, header, err := caller.Exchange(w.Context(), http.MethodGet, w.expand(path), nil, nil)
	require.NoError(w, err)
	return header.Get("ETag")
}

func settingsHaveVersions(w *world) {
	const path = "/api/v1/repos/@/r"
	w.refusesVersion(http.MethodPut, path, contract.Settings{}, "*")
	first := w.write(http.MethodPut, path, contract.Settings{Readers: []string{"user:" + w.owner}}, "").ETag
	w.heads["r"] = ""
	w.push("r", files{"f": "text\n"})
	require.Equal(w, first, w.etag(w.admin, path), "a push changes no setting")
	require.Empty(w, w.etag(w.user, path))

	second := w.write(http.MethodPatch, path, contract.Patch{"stars": 1}, first).ETag
	w.refusesVersion(http.MethodPatch, path, contract.Patch{"public": true}, first)
	w.refusesVersion(http.MethodPatch, path, contract.Patch{"public": true}, `"nonsense"`)
	w.refusesVersion(http.MethodDelete, path, nil, first)
	_, err := w.admin.Do(w.Context(), http.MethodPut, w.expand(path), strings.NewReader(`{"public": true}`), http.Header{"If-None-Match": {"*"}})
	require.Equal(w, http.StatusPreconditionFailed, contract.StatusOf(err))
	require.False(w, w.repo("r", "").Public)

	w.remove("r")
	w.create("r")
	w.refusesVersion(http.MethodPatch, path, contract.Patch{"public": true}, first+", "+second)
}

func teamsHaveVersions(w *world) {
	const path = "/api/v1/teams/@/eng"
	members := func(names ...string) any { return map[string][]string{"members": names} }
	w.refused(errorOf(w.admin.Team(w.Context(), w.name("eng"))), "not_found")
	first := w.write(http.MethodPut, path, members("b", "a"), "").ETag
	team, err := w.admin.Team(w.Context(), w.name("eng"))
	require.NoError(w, err)
	require.Equal(w, []string{"a", "b"}, team.Members)
	emptied := w.write(http.MethodPut, path, members(), first).ETag
	w.refusesVersion(http.MethodPut, path, members("a"), first)
	require.Equal(w, emptied, w.etag(w.admin, path))
	w.refused(errorOf(w.user.Team(w.Context(), w.name("eng"))), "forbidden")
}

func sourcesAreKept(w *world) {
	push := func(commit, more string) error {
		return w.raw(http.MethodPost, "/api/v1/push?wait=true",
			fmt.Sprintf(`{"repo": "@/r", "commit": %q, "full": true, "files": 1%s}`+"\n"+`{"path": "f", "content": "@word%s"}`, commit, more, commit))
	}
	require.NoError(w, push("1", ""))
	require.NoError(w, push("1", `, "source": "here"`), "a repeat records its source")
	w.create("r") // A PUT without a source keeps it.
	require.Equal(w, http.StatusConflict, contract.StatusOf(push("2", `, "source": "there"`)))
	w.finds("@word1", "r/f:1")
	require.NoError(w, push("3", `, "source": "there", "take_over": true`))
	require.Equal(w, http.StatusConflict, contract.StatusOf(push("4", `, "source": "here"`)))
	w.finds("@word3", "r/f:1")
}

func namesHoldPaths(w *world) {
	w.push("bank/web", files{"f": "deep\n"})
	w.push("bank", files{"web/f": "shallow\n"})
	w.finds("org:@ deep", "bank/web/f:1")
	w.finds("repo:@/bank deep")
	w.finds("repo:@/Bank/Web deep", "bank/web/f:1")
	text, err := w.user.File(w.Context(), w.name("bank/web"), "f", "")
	require.NoError(w, err)
	require.Equal(w, "deep\n", text)
}

func TestNewReadersNeverSeeAReplacedCommit(t *testing.T) {
	t.Parallel()

	cluster := harness.Up(t, "--shards", "4", "--nodes", "1", "--replicas", "1")
	w := newWorld(t, cluster)
	old := w.push("r", files{"key.txt": "hunter2\n"})
	removal := w.next("r", contract.File{Path: "key.txt", Delete: true})
	for i := range 20_000 {
		removal.Files = append(removal.Files, contract.File{Path: fmt.Sprint("bulk/", i), Content: strings.Repeat(fmt.Sprintln("filler", i), 100)})
	}
	removal.Wait = false
	_, err := w.admin.Push(t.Context(), removal)
	require.NoError(t, err)

	opened := make(chan error, 1)
	go func() { opened <- w.admin.PatchRepo(t.Context(), w.name("r"), contract.Patch{"public": true}) }()
	stranger := w.as(w.admin.As(""))
	for indexed := ""; indexed != removal.Commit; {
		page := stranger.search("hunter2 repo:@/r")
		require.Empty(t, page.Results)
		commit, named := page.Commits[w.name("r")]
		indexed = commit
		if named && commit == "" {
			require.Equal(t, 1, page.Lag.Repos, "it is not yet indexed for them, and they are told so")
		}
		require.NotEqual(t, old, commit)
		require.Regexp(t, `^404 not_found|^503 unavailable: .* for its new readers`, errorOf(stranger.user.File(t.Context(), w.name("r"), "key.txt", "")))
		if named {
			_, err := stranger.user.File(t.Context(), w.name("r"), "bulk/0", "")
			require.NotEqual(t, http.StatusNotFound, contract.StatusOf(err), "a file that exists is never 404")
		}
		require.NotEmpty(t, w.search("repo:@/r").Results, "its readers see one commit or the other all along")
	}
	require.NoError(t, <-opened)
}

func TestAnAbandonedWriteUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1", "--gateways", "2")
	second := cluster.Processes("gateway")[1]
	paused := &contract.Client{URL: second.URL, Token: cluster.AdminToken}
	harness.Eventually(t, "the second gateway", paused.Ready)

	abandon := func(write func(context.Context, *contract.Client) error, later func()) {
		second.Pause(t)
		require.ErrorIs(t, paused.Abandon(t.Context(), 10*time.Millisecond, write), contract.ErrAbandoned)
		later()
		second.Resume(t)
		// Writes are logged in order, so after a few of its own the gateway has dealt with the one that waited.
		for range 3 {
			require.NoError(t, paused.PutTeam(t.Context(), "later"))
		}
	}
	for range 8 {
		w := newWorld(t, cluster)
		w.put("r", contract.Settings{Readers: []string{"team:" + w.owner}})
		hidden := func() { w.refused(errorOf(w.user.Repo(t.Context(), w.name("r"), "")), "not_found") }
		push := func() { w.push("r", files{"f": unique("fresh")}) }
		kept := func() { require.Equal(t, w.heads["r"], w.as(w.admin).repo("r", "").Acknowledged) }

		abandon(func(ctx context.Context, c *contract.Client) error { return c.PutTeam(ctx, w.owner, w.owner) },
			func() { require.NoError(t, w.admin.PutTeam(t.Context(), w.owner)) })
		hidden()
		abandon(func(ctx context.Context, c *contract.Client) error {
			return c.PutRepo(ctx, w.name("r"), contract.Settings{Public: true})
		}, func() { w.put("r", contract.Settings{}) })
		hidden()
		abandon(func(ctx context.Context, c *contract.Client) error {
			return errorOf(c.Push(ctx, contract.Push{Repo: w.name("r"), Commit: "stale", Full: true}))
		}, push)
		kept()
		abandon(func(ctx context.Context, c *contract.Client) error { return c.DeleteRepo(ctx, w.name("r")) }, push)
		kept()
	}
}

func TestMissingShardsTellNothingOfPrivateRepositories(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--shards", "4", "--nodes", "2", "--replicas", "1", "--restart-after", "1h")
	crowded, absent := newWorld(t, cluster), newWorld(t, cluster)
	for i := range 40 {
		crowded.put(fmt.Sprint("r", i), contract.Settings{})
	}
	cluster.Processes("shard")[0].Kill(t)
	for _, caller := range []*contract.Client{cluster.Admin.As(""), absent.user} {
		var pages []string
		for _, w := range []*world{crowded, absent} {
			page := w.as(caller).search("org:@ needle")
			page.Snapshot = ""
			pages = append(pages, strings.ReplaceAll(fmt.Sprint(page.Coverage), w.owner, "@"))
		}
		require.Equal(t, pages[1], pages[0])
	}
}
