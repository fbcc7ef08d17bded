//go:build integration

package api_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// A shard stores each of these in another way: as it is, as nothing, or changed.
var popular = []string{
	"package p\n\nfunc Needle() {}\n\ndef Needle(): pass\n// other\nvar x = Needle()\n",
	"needle\x00binary",
	"needle caf\xe9\n",
	strings.Repeat("needle, and much other text on each of its lines\n", 3000),
}

func spreadCluster(t *testing.T, shards, nodes int) *harness.Cluster {
	cluster := harness.Up(t, "--shards", fmt.Sprint(shards), "--nodes", fmt.Sprint(nodes), "--replicas", "1", "--checkpoint-every", "1s")
	require.NoError(t, cluster.Admin.Spread(t.Context(), "seed/copies", popular...))
	return cluster
}

// twins are two clusters that are given the same writes. The first has one shard, and so nothing to join.
type twins struct {
	*testing.T
	oracle.Generator
	admins, users, pushers [2]*contract.Client
	trees                  map[string]files
}

func (w *twins) push(repo string) {
	old := w.trees[repo]
	if old == nil {
		settings := contract.Settings{Public: w.OneIn(2), Stars: oracle.Pick(w.Generator, 0, 30, 9000), Fork: w.OneIn(4)}
		if w.OneIn(2) {
			settings.Readers = []string{"user:ann"}
		}
		for _, admin := range w.admins {
			require.NoError(w, admin.PutRepo(w.Context(), repo, settings))
		}
	}
	tree, changed := files{}, map[string]bool{}
	maps.Copy(tree, old)
	for range 1 + w.IntN(12) {
		path := oracle.Pick(w.Generator, "", "vendor/", "test/", "src/") + oracle.Pick(w.Generator, "needle", "a", "b") + oracle.Pick(w.Generator, ".go", ".py", ".txt")
		changed[path], tree[path] = true, oracle.Pick(w.Generator, append(popular, "", "", fmt.Sprintln("needle", w.IntN(8)))...)
		if w.OneIn(4) {
			delete(tree, path)
		}
	}
	state, err := w.admins[0].Repo(w.Context(), repo, "")
	require.NoError(w, err)
	push := contract.Push{Repo: repo, Commit: unique("commit"), Base: &state.Acknowledged, Full: w.OneIn(3), Wait: true}
	push.Date = time.Unix(int64(1e9+w.IntN(20)), 0)
	senders, canName := w.admins, w.searchable()
	if w.OneIn(3) {
		senders, canName = w.pushers, map[string]bool{}
	}
	if push.Full {
		changed = map[string]bool{}
		for path := range tree {
			changed[path] = true
		}
	}
	for _, path := range slices.Sorted(maps.Keys(changed)) {
		content, exists := tree[path]
		file := contract.File{Path: path, Content: content, Delete: !exists}
		if exists && canName[content] && !w.OneIn(4) {
			file.Blob = contract.BlobID(content)
		}
		if before, existed := old[path]; exists && existed && before == content && !push.Full && w.OneIn(2) {
			push.Files = append(push.Files, contract.File{Path: path, OnlyDate: true, Date: push.Date})
			continue
		}
		canName[content] = canName[content] || exists
		push.Files = append(push.Files, file)
	}
	for _, sender := range senders {
		harness.PushSearchable(w, sender, push)
		_, err := sender.Push(w.Context(), push)
		require.NoError(w, err, "a repeat")
	}
	w.trees[repo] = tree
}

func (w *twins) searchable() map[string]bool {
	contents := map[string]bool{}
	for _, tree := range w.trees {
		for _, content := range tree {
			contents[content] = true
		}
	}
	return contents
}

// pages returns all that a search's pages say of its files.
func (w *twins) pages(caller *contract.Client, search contract.Search) (pages []any) {
	for search.TimeoutMS = longest; ; {
		page, err := caller.Search(w.Context(), search)
		require.NoError(w, err)
		pages = append(pages, page.Results, page.Reasons)
		search.Cursor = page.Cursor
		if page.Cursor == "" {
			return pages
		}
	}
}

func (w *twins) agree(what string, ask func(*contract.Client) any) {
	for _, callers := range [][2]*contract.Client{w.admins, w.users} {
		require.Equal(w, ask(callers[0]), ask(callers[1]), what)
	}
}

func (w *twins) compare() {
	for _, query := range []string{
		"Needle", "path:.", "symbol:Needle", "content:needle lang:python", "(content:other lang:go) OR (content:def -lang:go) OR path:txt",
		"(content:much lang:go) OR content:lines", "needle repo:o/r1", "is:vendored", "path:. sort:updated", "Needle before:2100-01-01 sort:updated",
	} {
		for _, search := range []contract.Search{{Limit: 1, MaxLocations: 1}, {Limit: 3, Context: 1}, {MaxLocations: 1000, MaxLines: 2000}} {
			search.Query = query
			w.agree(fmt.Sprint(search), func(c *contract.Client) any { return w.pages(c, search) })
		}
		w.agree("count of "+query, func(c *contract.Client) any {
			var count *contract.Count
			harness.Eventually(w, "an exact count", func(ctx context.Context) (err error) {
				if count, err = c.CountBy(ctx, "repo", query); err == nil && !count.Exact {
					return errors.New("the machine was too busy for more than an estimate")
				}
				return err
			})
			return []any{count.Files, count.Groups}
		})
	}
	w.agree("export", func(c *contract.Client) any {
		export, err := c.Export(w.Context(), "content:func OR path:a.")
		require.NoError(w, err)
		return slices.SortedFunc(slices.Values(export.Files), func(a, b contract.Exported) int { return strings.Compare(a.Repo+" "+a.Path, b.Repo+" "+b.Path) })
	})
	for repo, tree := range w.trees {
		w.agree("the root of "+repo, func(c *contract.Client) any {
			root, _ := c.Tree(w.Context(), repo, "")
			return root
		})
		for path, content := range tree {
			_, header, err := w.admins[1].Exchange(w.Context(), "GET", "/api/v1/file?repo="+repo+"&path="+path+"&blob="+contract.BlobID(content), nil, nil)
			if content != popular[1] {
				require.NoError(w, err)
				require.Equal(w, contract.BlobID(content), header.Get("Spur-Blob"))
			}
		}
	}
	verify := harness.Run(w, w.admins[1].Token, "verify", "--server", w.admins[1].URL)
	require.Zero(w, verify.ExitCode, verify.Stdout+verify.Stderr)
}

func TestSpreadBlobsAnswerAsIfOneShardHadThem(t *testing.T) {
	t.Parallel()
	w := &twins{T: t, Generator: oracle.NewGenerator(1, 0), trees: map[string]files{}}
	for i, shards := range []int{1, 5} {
		w.admins[i] = spreadCluster(t, shards, 1+i).Admin
		user, err := w.admins[i].NewToken(t.Context(), "ann", 3600)
		require.NoError(t, err)
		pusher, err := w.admins[i].NewToken(t.Context(), "ci", 3600, "o")
		require.NoError(t, err)
		w.users[i], w.pushers[i] = w.admins[i].As(user), w.admins[i].As(pusher)
	}
	for round := range 3 {
		for range 25 {
			w.push(fmt.Sprint("o/r", w.IntN(12)))
		}
		gone := slices.Min(slices.Collect(maps.Keys(w.trees)))
		for _, admin := range w.admins {
			require.NoError(t, admin.DeleteRepo(t.Context(), gone))
		}
		delete(w.trees, gone)
		if round == 1 {
			require.NoError(t, w.admins[1].Resize(t.Context(), 8))
			harness.AwaitGrown(t, w.admins[1])
		}
		w.compare()
	}
}

func TestOnlyPublicCopiesMakeABlobPopularAndAllItsLocationsAreFound(t *testing.T) {
	t.Parallel()
	const secret, copies = "a private file\n", 12_000
	w := newWorld(t, harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1", "--checkpoint-every", "1s"))
	many := func(content string) (list []contract.File) {
		list = append(list, contract.File{Path: "first", Content: content})
		for n := range copies - 1 {
			list = append(list, contract.File{Path: fmt.Sprintf("%05d/%s", n, strings.Repeat("long", 30)), Blob: contract.BlobID(content)})
		}
		return list
	}
	w.change("private", many(secret)...)
	// The look that finds the second blob has passed the first.
	require.NoError(t, w.admin.Spread(t.Context(), "seed/copies", popular[0]))
	require.NoError(t, w.admin.Resize(t.Context(), 4))
	harness.AwaitGrown(t, w.admin)
	status, err := w.admin.Status(t.Context())
	require.NoError(t, err)
	require.Equal(t, 2, status.SpreadBlobs, "the empty file, and the public one")

	w.change("copies", many(popular[0])...)
	want := many(popular[0])[1:]
	for _, limit := range []int{5, 3000, longest} {
		page := w.page(contract.Search{Query: "Needle org:@ path:long", MaxLocations: limit})
		require.Len(t, page.Results, 1)
		require.Equal(t, []string{contract.ReasonLocations}, page.Reasons)
		require.True(t, slices.EqualFunc(want[:limit], page.Results[0].Locations, func(f contract.File, at contract.Location) bool { return f.Path == at.Path }))
	}
	require.Equal(t, copies, w.export("Needle org:@").Closing.Files)

	alias := []byte(contract.BlobID(popular[0]))
	alias[32] = map[bool]byte{true: '8', false: '0'}[alias[32] == '0']
	_, err = w.admin.Push(t.Context(), w.next("copies", contract.File{Path: "alias", Blob: string(alias)}))
	require.Equal(t, []string{string(alias)}, w.refused(err, "missing_blobs").Blobs)
	asked := []string{contract.BlobID("absent"), string(alias), contract.BlobID(popular[0]), string(alias)}
	missing, err := w.admin.MissingBlobs(t.Context(), asked...)
	require.NoError(t, err)
	require.Equal(t, asked[:2], missing)
	w.remove("copies")
	harness.Eventually(t, "the last copy to go", func(ctx context.Context) error {
		missing, err := w.admin.MissingBlobs(ctx, contract.BlobID(popular[0]))
		if err == nil && len(missing) == 0 {
			return errors.New("the huge repositories aren't refiled yet")
		}
		return err
	})
	_, err = w.admin.Push(t.Context(), w.next("late", contract.File{Path: "gone", Blob: contract.BlobID(popular[0])}))
	require.Equal(t, []string{contract.BlobID(popular[0])}, w.refused(err, "missing_blobs").Blobs)
}

func TestEveryShardHasAPartOfASpreadBlobAndAMissingOneCostsOnlyThat(t *testing.T) {
	t.Parallel()
	const copies = 20_000
	w := newWorld(t, spreadCluster(t, 2, 2))
	w.push("first", files{"f": popular[1]})
	var list []contract.File
	for n := range copies {
		list = append(list, contract.File{Path: fmt.Sprint("empty/", n)}, contract.File{Path: fmt.Sprint("named/", n), Blob: contract.BlobID(popular[1])})
	}
	w.change("r", list...)
	for _, query := range []string{"path:empty/", "path:named/"} {
		require.Equal(t, copies, w.export(query).Closing.Files)
	}
	process := w.cluster.Processes("shard")[0]
	process.Pause(t)
	defer process.Resume(t)
	for _, query := range []string{"path:empty/", "path:named/"} {
		left := w.export(query).Closing
		require.Equal(t, 1, left.Shards.Missing)
		require.InDelta(t, copies/2, left.Files, copies/3)
		page := w.search(query)
		require.Equal(t, []string{contract.ReasonLocations, contract.ReasonMissing}, page.Reasons)
		require.Len(t, page.Results, 1)
	}
}
