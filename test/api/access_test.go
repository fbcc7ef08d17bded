//go:build integration

package api_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestAccess(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"readers, teams and public":       readersTeamsAndPublic,
		"put replaces and patch keeps":    putAndPatch,
		"only the admin writes":           onlyAdminWrites,
		"bad and expired tokens":          badTokens,
		"nothing comes from the hidden":   nothingFromHidden,
		"a cursor carries no rights":      cursorCarriesNoRights,
		"a snapshot carries no rights":    snapshotCarriesNoRights,
		"a deleted name starts afresh":    deletedNameStartsAfresh,
		"thousands of reader lists":       manyReaderLists,
		"rename":                          rename,
		"bad settings change nothing":     badSettings,
		"a later page ignores a grant":    laterPageIgnoresGrant,
		"an unknown repository is hidden": pushCreatesPrivate,
	})
}

// reads requires that every way of reading r/f works for the caller, or that none does.
func (w *world) reads(allowed bool) {
	w.Helper()
	repoErr := errorOf(w.user.Repo(w.Context(), w.name("r"), ""))
	fileErr := errorOf(w.user.File(w.Context(), w.name("r"), "f", ""))
	var want []string
	if allowed {
		want = []string{"r/f:1"}
		require.NoError(w, repoErr)
		require.NoError(w, fileErr)
	} else {
		w.refused(repoErr, "not_found")
		w.refused(fileErr, "not_found")
	}
	for _, query := range []string{`@word`, `@word org:@`, `@word repo:@/r`} {
		w.finds(query, want...)
	}
}

func (w *world) pushWord() { w.push("r", files{"f": w.expand("@word\n")}) }

func readersTeamsAndPublic(w *world) {
	w.pushWord()
	team, member := w.name("eng"), unique("member")
	anonymous, colleague := w.as(w.admin.As("")), w.as(w.signIn(member))
	expect := func(user, inTeam, public bool) {
		w.Helper()
		w.reads(user)
		colleague.reads(inTeam)
		anonymous.reads(public)
		w.as(w.admin).reads(true)
	}
	expect(true, false, false)
	w.patch("r", contract.Patch{"readers": []string{"team:" + team}})
	expect(false, false, false)
	require.NoError(w, w.admin.PutTeam(w.Context(), team, member))
	expect(false, true, false)
	require.NoError(w, w.admin.PutTeam(w.Context(), team, w.owner))
	expect(true, false, false)
	require.NoError(w, w.admin.PutTeam(w.Context(), team))
	expect(false, false, false)
	w.patch("r", contract.Patch{"public": true})
	expect(true, true, true)
	w.patch("r", contract.Patch{"public": false, "readers": []string{"team:" + member, "user:" + member + "x"}})
	expect(false, false, false)
}

func putAndPatch(w *world) {
	w.pushWord()
	w.patch("r", contract.Patch{"stars": 7, "public": true})
	w.patch("r", contract.Patch{"fork": true})
	require.True(w, w.repo("r", "").Public)
	w.patch("r", contract.Patch{"public": false})
	w.reads(true)
	w.patch("r", contract.Patch{"readers": []string{}})
	w.reads(false)
	w.put("r", contract.Settings{Public: true})
	w.finds(`@word -is:fork`, "r/f:1")
	require.NoError(w, w.raw(http.MethodPut, "/api/v1/repos/@/r", `{}`))
	w.reads(false)
	w.as(w.admin).reads(true)
}

func onlyAdminWrites(w *world) {
	w.pushWord()
	ctx, head := w.Context(), w.heads["r"]
	for code, caller := range map[string]*contract.Client{"forbidden": w.user, "unauthenticated": w.admin.As("")} {
		for i, err := range []error{
			errorOf(caller.NewToken(ctx, "someone", 60)),
			caller.PutRepo(ctx, w.name("r"), contract.Settings{Public: true}),
			caller.PatchRepo(ctx, w.name("r"), contract.Patch{"public": true}),
			caller.DeleteRepo(ctx, w.name("r")),
			caller.PutTeam(ctx, w.name("team"), w.owner),
			errorOf(caller.Push(ctx, w.next("r", contract.File{Path: "f", Delete: true}))),
			errorOf(caller.MissingBlobs(ctx, contract.BlobID("x"))),
			errorOf(caller.Status(ctx)),
		} {
			w.refused(err, code, fmt.Sprint("call ", i))
		}
	}
	require.Equal(w, &contract.Repo{Name: w.name("r"), Acknowledged: head, Indexed: head}, w.repo("r", ""))
}

func badTokens(w *world) {
	search := func(token string) error {
		return errorOf(w.admin.As(token).Search(w.Context(), contract.Search{Query: "word", TimeoutMS: longest}))
	}
	for _, token := range []string{"nonsense", w.user.Token[:len(w.user.Token)-4], w.admin.Token + "x"} {
		w.refused(search(token), "unauthenticated")
	}
	brief, err := w.admin.NewToken(w.Context(), w.owner, 1)
	require.NoError(w, err)
	harness.Eventually(w, "a token to expire", func(context.Context) error {
		if err := search(brief); contract.StatusOf(err) != http.StatusUnauthorized {
			return fmt.Errorf("a search gives %w", err)
		}
		return nil
	})
	for _, body := range []string{`{"user": "", "ttl_seconds": 5}`, `{"user": "u", "ttl_seconds": -5}`} {
		w.refused(w.raw(http.MethodPost, "/api/v1/tokens", body), "invalid_request", body)
	}
	// A user's name gives no rights.
	w.pushWord()
	w.as(w.signIn("admin")).reads(false)
}

func nothingFromHidden(w *world) {
	const content = "twin\n"
	w.push("r", files{"vendor/x.py": content})
	w.put("hidden", contract.Settings{Stars: 9000})
	hidden := numbered(60, "twin")
	for i := range 10 {
		hidden[fmt.Sprintf("x%d.go", i)] = content
	}
	w.push("hidden", hidden)
	page := w.search(`twin`)
	require.False(w, page.Partial, page.Reasons)
	require.Equal(w, []string{"r/vendor/x.py:1"}, w.describe(page.Results))
	require.Equal(w, "Python", page.Results[0].Language)
	require.Len(w, page.Commits, 1)
}

func cursorCarriesNoRights(w *world) {
	for name, revoke := range map[string]func(repo string){
		"readers": func(repo string) { w.patch(repo, contract.Patch{"readers": []string{}}) },
		"delete":  w.remove,
		"replace": func(repo string) {
			w.remove(repo)
			w.push(repo, numbered(9, "replace"))
		},
	} {
		w.push(name, numbered(9, name))
		for _, query := range []string{name, name + ` repo:@/` + name} {
			search := contract.Search{Query: query, Limit: 2}
			search.Cursor = w.page(search).Cursor
			// Another caller may be refused, or may get a page of their own.
			search.Query = w.expand(query)
			if page, err := w.admin.As("").Search(w.Context(), search); contract.StatusOf(err)/100 != 4 {
				require.NoError(w, err)
				require.Empty(w, page.Results)
				require.Empty(w, page.Commits)
			}
			revoke(name)
			page := w.page(search)
			require.Empty(w, page.Results, name)
			for _, commit := range page.Commits {
				require.Empty(w, commit, name)
			}
			w.create(name)
			w.push(name, numbered(9, name))
		}
	}
}

func laterPageIgnoresGrant(w *world) {
	w.push("r", numbered(20, "granted"))
	w.put("late", contract.Settings{})
	w.push("late", numbered(20, "granted"))
	first := w.page(contract.Search{Query: `granted`, Limit: 5})
	w.create("late")
	rest := w.walk(contract.Search{Query: `granted`, Limit: 5, Cursor: first.Cursor})
	require.Len(w, rest, 15)
	require.Len(w, w.describe(rest), 15, "the caller couldn't read late at that snapshot")
	require.Len(w, w.describe(w.walk(contract.Search{Query: `granted`})), 40, "but a new search sees it")
}

func snapshotCarriesNoRights(w *world) {
	w.pushWord()
	snapshot := w.search(`@word`).Snapshot
	w.put("r", contract.Settings{})
	w.refused(errorOf(w.user.Repo(w.Context(), w.name("r"), snapshot)), "not_found")
	w.refused(errorOf(w.user.File(w.Context(), w.name("r"), "f", snapshot)), "not_found")
	w.remove("r")
	w.create("r")
	w.refused(errorOf(w.user.File(w.Context(), w.name("r"), "f", snapshot)), "not_found")
}

func deletedNameStartsAfresh(w *world) {
	w.pushWord()
	stale := w.next("r", contract.File{Path: "g", Content: "late\n"})
	w.remove("r")
	w.as(w.admin).reads(false)
	w.refused(w.admin.DeleteRepo(w.Context(), w.name("r")), "not_found")
	w.refused(w.admin.PatchRepo(w.Context(), w.name("r"), contract.Patch{"public": true}), "not_found")
	w.refused(errorOf(w.admin.Push(w.Context(), stale)), "base_mismatch")
	w.as(w.admin).reads(false)
	w.create("r")
	require.Equal(w, &contract.Repo{Name: w.name("r")}, w.repo("r", ""))
	w.push("r", files{"new": "text\n"})
	w.finds(`org:@`, "r/new")
}

func rename(w *world) {
	w.pushWord()
	w.push("taken", files{"t": "other\n"})
	err := w.admin.PatchRepo(w.Context(), w.name("r"), contract.Patch{"name": w.name("taken"), "public": true})
	require.Equal(w, 4, contract.StatusOf(err)/100, "renaming onto another repository: %v", err)
	require.False(w, w.repo("r", "").Public)
	w.finds(`org:@`, "r/f", "taken/t")

	moved := w.owner + "-moved/r"
	w.patch("r", contract.Patch{"name": moved})
	w.refused(errorOf(w.user.Repo(w.Context(), w.name("r"), "")), "not_found")
	w.finds(`org:@`, "taken/t")
	w.finds(`repo:@/r`)
	w.finds(`@word org:@-moved`, moved+"/f:1")
	w.rename("taken", "r")
	w.finds(`repo:@/r`, "r/t")
}

func badSettings(w *world) {
	w.pushWord()
	for _, body := range []string{`{"readers": ["u1"]}`, `{"readers": ["user:"]}`, `{"public": "yes"}`, `{"stars": -1}`, `{"public": true`, `[]`} {
		w.refused(w.raw(http.MethodPut, "/api/v1/repos/@/r", body), "invalid_request", body)
		w.refused(w.raw(http.MethodPatch, "/api/v1/repos/@/r", body), "invalid_request", body)
	}
	for _, name := range []string{"", "bare", "a/b/c/", "/a", "a/", "a/b\nc", "a/" + strings.Repeat("x", 10_000)} {
		w.refused(w.admin.PatchRepo(w.Context(), w.name("r"), contract.Patch{"name": name}), "invalid_request", name)
	}
	w.reads(true)
}

func pushCreatesPrivate(w *world) {
	w.send(contract.Push{Repo: w.name("r"), Commit: "c", Full: true, Wait: true, Files: files{"f": w.expand("@word\n")}.list()})
	w.reads(false)
	w.as(w.admin).reads(true)
}

// No two repositories have the same readers, so the caller's rights are a long list.
func manyReaderLists(w *world) {
	const repos = 3000
	team := w.name("all")
	require.NoError(w, w.admin.PutTeam(w.Context(), team, w.owner))
	var puts errgroup.Group
	puts.SetLimit(64)
	for i := range repos {
		readers := []string{fmt.Sprint("user:other", i), []string{"user:" + w.owner, "team:" + team, "user:else"}[i%3]}
		puts.Go(func() error {
			return w.admin.PutRepo(w.Context(), w.name(fmt.Sprint("r", i)), contract.Settings{Readers: readers})
		})
	}
	require.NoError(w, puts.Wait())
	for _, repo := range []string{"r2997", "r2998", "r2999"} {
		w.send(contract.Push{Repo: w.name(repo), Commit: "c", Full: true, Wait: true, Files: files{"f": w.expand("@word\n")}.list()})
	}
	w.finds(`@word`, "r2997/f:1", "r2998/f:1")
	require.NoError(w, w.admin.PutTeam(w.Context(), team))
	w.finds(`@word`, "r2997/f:1")
	w.patch("r2999", contract.Patch{"readers": []string{"user:" + w.owner, "user:new"}})
	w.finds(`@word`, "r2997/f:1", "r2999/f:1")
}
