//go:build integration

// Package api_test holds the public API to its description, through HTTP, on real processes.
package api_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// longest is the API's top value for timeout_ms, max_lines and max_locations.
const longest = 10_000

// files maps paths to contents.
type files map[string]string

func (f files) list() (list []contract.File) {
	for path, content := range f {
		list = append(list, contract.File{Path: path, Content: content})
	}
	slices.SortFunc(list, func(a, b contract.File) int { return strings.Compare(a.Path, b.Path) })
	return list
}

// world is one test's corner of a shared cluster: an owner, and a user who reads its repositories.
// Methods take repository names without the owner, and in a query @ stands for the owner.
type world struct {
	*testing.T
	cluster *harness.Cluster
	admin   *contract.Client
	user    *contract.Client
	owner   string // also the user's name
	heads   map[string]string
}

var serial atomic.Int64

func unique(prefix string) string { return fmt.Sprintf("%s%04d", prefix, serial.Add(1)) }

func newWorld(t *testing.T, cluster *harness.Cluster) *world {
	w := &world{T: t, cluster: cluster, admin: cluster.Admin, owner: unique("own"), heads: map[string]string{}}
	w.user = w.signIn(w.owner)
	return w
}

// inWorlds runs tests side by side on one cluster.
func inWorlds(t *testing.T, tests map[string]func(*world)) {
	t.Parallel()
	cluster := harness.Up(t, "--shards", "8", "--nodes", "3", "--replicas", "2")
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newWorld(t, cluster))
		})
	}
}

func (w *world) signIn(user string) *contract.Client {
	token, err := w.admin.NewToken(w.Context(), user, 3600)
	require.NoError(w, err)
	return w.admin.As(token)
}

// as returns the same world, as another caller sees it.
func (w *world) as(caller *contract.Client) *world {
	other := *w
	other.user = caller
	return &other
}

func (w *world) name(repo string) string { return w.owner + "/" + repo }

func (w *world) expand(text string) string { return strings.ReplaceAll(text, "@", w.owner) }

// create makes an empty repository that the user can read.
func (w *world) create(repo string) {
	w.Helper()
	w.put(repo, contract.Settings{Readers: []string{"user:" + w.owner}})
}

func (w *world) put(repo string, settings contract.Settings) {
	w.Helper()
	require.NoError(w, w.admin.PutRepo(w.Context(), w.name(repo), settings))
	w.heads[repo] += ""
}

func (w *world) patch(repo string, patch contract.Patch) {
	w.Helper()
	require.NoError(w, w.admin.PatchRepo(w.Context(), w.name(repo), patch))
}

func (w *world) rename(repo, to string) {
	w.Helper()
	w.patch(repo, contract.Patch{"name": w.name(to)})
	w.heads[to] = w.heads[repo]
	delete(w.heads, repo)
}

func (w *world) remove(repo string) {
	w.Helper()
	require.NoError(w, w.admin.DeleteRepo(w.Context(), w.name(repo)))
	delete(w.heads, repo)
}

// next returns a push of these changes to the repository's head, and creates the repository if need be.
func (w *world) next(repo string, changes ...contract.File) contract.Push {
	if _, ok := w.heads[repo]; !ok {
		w.create(repo)
	}
	return contract.Push{Repo: w.name(repo), Commit: unique("commit"), Base: new(w.heads[repo]), Files: changes, Wait: true}
}

// send pushes, and returns the commit once it is searchable.
func (w *world) send(push contract.Push) string {
	w.Helper()
	harness.PushSearchable(w, w.admin, push)
	w.heads[strings.TrimPrefix(push.Repo, w.owner+"/")] = push.Commit
	return push.Commit
}

func (w *world) change(repo string, changes ...contract.File) string {
	w.Helper()
	return w.send(w.next(repo, changes...))
}

func (w *world) push(repo string, contents files) string {
	w.Helper()
	return w.change(repo, contents.list()...)
}

func (w *world) repo(repo, snapshot string) *contract.Repo {
	w.Helper()
	state, err := w.user.Repo(w.Context(), w.name(repo), snapshot)
	require.NoError(w, err)
	return state
}

// page searches with the longest timeout, so that a busy machine can't change the answer.
func (w *world) page(search contract.Search) *contract.Page {
	w.Helper()
	search.Query, search.TimeoutMS = w.expand(search.Query), longest
	page, err := w.user.Search(w.Context(), search)
	require.NoError(w, err, search.Query)
	require.Equal(w, len(page.Reasons) > 0, page.Partial, "partial goes with reasons: %+v", page.Coverage)
	require.Equal(w, page.Has(contract.ReasonLimit), page.Cursor != "", "a cursor goes with the reason limit")
	return page
}

func (w *world) search(query string) *contract.Page {
	w.Helper()
	return w.page(contract.Search{Query: query})
}

// walk follows the cursor from search to the last page, and returns all results.
func (w *world) walk(search contract.Search) (results []contract.Result) {
	w.Helper()
	for {
		page := w.page(search)
		results = append(results, page.Results...)
		if page.Cursor == "" {
			require.Empty(w, page.Reasons, search.Query)
			return results
		}
		require.Equal(w, []string{contract.ReasonLimit}, page.Reasons, search.Query)
		blobs := slices.CompactFunc(page.Results, func(a, b contract.Result) bool { return a.Blob == b.Blob })
		require.Len(w, blobs, search.Limit, "limit means a full page")
		search.Cursor = page.Cursor
	}
}

func (w *world) export(query string) *contract.Export {
	w.Helper()
	export, err := w.user.Export(w.Context(), w.expand(query))
	require.NoError(w, err, query)
	require.Len(w, export.Files, export.Closing.Files)
	return export
}

// finds requires that both a search and an export are complete and return exactly these
// locations, each written repo/path, then :line,line if it has lines.
func (w *world) finds(query string, want ...string) {
	w.Helper()
	everything := contract.Search{Query: query, Limit: 1000, MaxLines: longest, MaxLocations: longest}
	require.ElementsMatch(w, want, w.describe(w.walk(everything)), "search for %s", query)
	export := w.export(query)
	require.False(w, export.Closing.Partial, "export of %s: %v", query, export.Closing.Reasons)
	require.ElementsMatch(w, want, w.describe(asResults(export)), "export of %s", query)
}

func asResults(export *contract.Export) (results []contract.Result) {
	for _, file := range export.Files {
		results = append(results, contract.Result{Blob: file.Blob, Locations: []contract.Location{file.Location}, Lines: file.Lines})
	}
	return results
}

func (w *world) describe(results []contract.Result) (described []string) {
	for _, result := range results {
		for _, location := range result.Locations {
			text, separator := strings.TrimPrefix(location.Repo, w.owner+"/")+"/"+location.RawPath(), ":"
			for _, line := range result.Lines {
				text, separator = fmt.Sprint(text, separator, line.Number), ","
			}
			described = append(described, text)
		}
	}
	return described
}

// only returns the one result of a query.
func (w *world) only(query string) contract.Result {
	w.Helper()
	results := w.search(query).Results
	require.Len(w, results, 1, query)
	return results[0]
}

var statusOfCode = map[string]int{
	"invalid_query": 400, "invalid_request": 400, "unauthenticated": 401, "forbidden": 403, "not_found": 404,
	"base_mismatch": 409, "changed": 412, "has_readers": 409, "snapshot_expired": 410, "too_large": 413, "too_broad": 422, "missing_blobs": 422,
}

// refused requires a refusal with this code, its status, a message and a hint.
func (w *world) refused(err error, code string, about ...any) contract.Refusal {
	w.Helper()
	refusal, ok := errors.AsType[*contract.Refusal](err)
	require.True(w, ok, "want %s, got %v %q", code, err, about)
	require.Equal(w, code, refusal.Code, "%v %q", err, about)
	require.Equal(w, statusOfCode[code], refusal.Status)
	require.NotEmpty(w, refusal.Message)
	require.NotEmpty(w, refusal.Hint, "%v", err)
	return *refusal
}

// raw sends a body as the admin, with @ expanded.
func (w *world) raw(method, path, body string) error {
	_, err := w.admin.Do(w.Context(), method, w.expand(path), strings.NewReader(w.expand(body)), nil)
	return err
}

func errorOf[T any](_ T, err error) error { return err }

// numbered returns n files with different contents that all hold word on their first line.
func numbered(n int, word string) files {
	all := files{}
	for i := range n {
		all[fmt.Sprintf("f%03d.go", i)] = fmt.Sprintf("%s\n// %d\n", word, i)
	}
	return all
}
