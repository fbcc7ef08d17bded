//go:build integration

package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestTokens(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"a push token pushes to its owners alone":       pushTokenKeepsToItsOwners,
		"a push token reads no code":                    pushTokenReadsNothing,
		"a push token changes no setting":               pushTokenChangesNoSetting,
		"a push token sees no readers":                  pushTokenSeesNoReaders,
		"a push token leaves no links to an old source": pushTokenLeavesNoLinksToAnOldSource,
		"a push token can't use others' content":        pushTokenBorrowsNoContent,
		"tokens are listed, and revoked by id":          tokensAreListed,
		"teams are listed":                              teamsAreListed,
		"a push token's owners must be well formed":     badOwners,
	})
}

// pusher returns a caller who can only push, to this world's owner.
func (w *world) pusher() *contract.Client {
	request := api.TokenRequest{User: w.owner, Push: []string{strings.ToUpper(w.owner)}}
	body, err := w.admin.JSON(w.Context(), http.MethodPost, "/api/v1/tokens", request)
	require.NoError(w, err)
	var token api.Token
	require.NoError(w, json.Unmarshal(body, &token))
	return w.admin.As(token.Token)
}

func (w *world) goClient() *client.Client {
	c, err := client.New(client.Config{Server: w.admin.URL, Token: w.admin.Token})
	require.NoError(w, err)
	return c
}

func pushTokenKeepsToItsOwners(w *world) {
	pusher := w.pusher()
	push := w.next("r", contract.File{Path: "f", Content: w.expand("@word\n")})
	_, err := pusher.Push(w.Context(), push)
	require.NoError(w, err)
	w.finds("@word", "r/f:1")
	repo, err := pusher.Repo(w.Context(), w.name("r"), "")
	require.NoError(w, err)
	require.Equal(w, push.Commit, repo.Acknowledged)

	other := newWorld(w.T, w.cluster)
	other.pushWord()
	for _, name := range []string{other.name("r"), other.name("absent"), w.owner + "x/r"} {
		w.refused(errorOf(pusher.Repo(w.Context(), name, "")), "forbidden", name)
		w.refused(errorOf(pusher.Push(w.Context(), contract.Push{Repo: name, Commit: "c", Full: true})), "forbidden", name)
		w.refused(errorOf(pusher.JSON(w.Context(), http.MethodPatch, "/api/v1/repos/"+name, map[string]string{"source": "s"})), "forbidden", name)
	}
	other.finds("@word", "r/f:1")
}

// The token's user may read the repository, and the token still may not.
func pushTokenReadsNothing(w *world) {
	w.pushWord()
	pusher := w.pusher()
	for _, path := range []string{
		"search?q=@word", "export?q=@word", "count?q=@word", "file?repo=@/r&path=f", "tree?repo=@/r", "repos", "teams", "tokens", "status",
	} {
		w.refused(errorOf(pusher.Do(w.Context(), http.MethodGet, w.expand("/api/v1/"+path), nil, nil)), "forbidden", path)
	}
	w.refused(errorOf(w.admin.As("").JSON(w.Context(), http.MethodPost, "/api/v1/session", api.Token{Token: pusher.Token})), "forbidden")
}

func pushTokenChangesNoSetting(w *world) {
	w.pushWord()
	pusher := w.pusher()
	send := func(method, path, body string, header http.Header) error {
		return errorOf(pusher.Do(w.Context(), method, w.expand("/api/v1/"+path), strings.NewReader(w.expand(body)), header))
	}
	ifAbsent := http.Header{"If-None-Match": {"*"}}
	for _, call := range [][3]string{
		{"PATCH", "repos/@/r", `{"public": true}`},
		{"PATCH", "repos/@/r", `{"readers": ["user:x"], "source": "s"}`},
		{"PATCH", "repos/@/r", `{"name": "@/moved"}`},
		{"PATCH", "repos/@/r", `{"web_url": "https://example.com/{path}#L{line}"}`},
		{"PUT", "repos/@/r", `{}`},
		{"DELETE", "repos/@/r", ``},
		{"PUT", "teams/@", `{"members": ["x"]}`},
		{"POST", "tokens", `{"user": "@"}`},
		{"DELETE", "tokens", `{"user": "@"}`},
	} {
		w.refused(send(call[0], call[1], call[2], nil), "forbidden", call)
	}
	w.refused(send("PUT", "repos/@/new", `{"web_url": "https://example.com/{path}#L{line}"}`, ifAbsent), "forbidden")
	w.refused(send("PUT", "repos/@/new", `{"public": true}`, ifAbsent), "forbidden")
	w.refused(send("PUT", "repos/@/new", `{"readers": ["user:x"]}`, ifAbsent), "forbidden")
	require.NoError(w, send("PUT", "repos/@/new", `{"source": "s"}`, ifAbsent))
	require.NoError(w, send("PATCH", "repos/@/r", `{"source": "s"}`, nil))
	w.finds("@word", "r/f:1")
	w.as(w.admin.As("")).finds("@word")
}

func pushTokenLeavesNoLinksToAnOldSource(w *world) {
	const links = "https://example.com/old/{path}#L{line}"
	pusher := w.pusher()
	send := func(caller *contract.Client, method, path, body string) string {
		answer, err := caller.Do(w.Context(), method, w.expand("/api/v1/"+path), strings.NewReader(w.expand(body)), nil)
		require.NoError(w, err)
		return string(answer)
	}
	push := func(commit, source string) func() {
		return func() {
			header := `{"repo": "@/r", "full": true, "files": 1, "take_over": true, "commit": "` + commit + `", "source": "` + source + `"}`
			send(pusher, http.MethodPost, "push?wait=true", header+"\n"+`{"path": "f", "content": "@word"}`)
		}
	}
	push("1", "")()
	for _, step := range []struct {
		what  string
		do    func()
		keeps bool
	}{
		{"a first source", push("2", "a"), true},
		{"the same source", push("3", "a"), true},
		{"another source", push("4", "b"), false},
		{"another source with the same commit", push("4", "c"), false},
		{"a patch of the source", func() { send(pusher, http.MethodPatch, "repos/@/r", `{"source": "d"}`) }, false},
		{"the admin's patch of the source", func() { send(w.admin, http.MethodPatch, "repos/@/r", `{"source": "e"}`) }, true},
		{"clearing the source", func() { send(pusher, http.MethodPatch, "repos/@/r", `{"source": ""}`) }, false},
		{"clearing it again", func() { send(pusher, http.MethodPatch, "repos/@/r", `{"source": ""}`) }, true},
	} {
		send(w.admin, http.MethodPatch, "repos/@/r", `{"web_url": "`+links+`"}`)
		step.do()
		require.Equal(w, step.keeps, strings.Contains(send(w.admin, http.MethodGet, "search?q=@word", ""), links), step.what)
	}
}

func pushTokenSeesNoReaders(w *world) {
	w.pushWord()
	describe := func(caller *contract.Client) string {
		body, err := caller.Do(w.Context(), http.MethodGet, "/api/v1/repos/"+w.name("r"), nil, nil)
		require.NoError(w, err)
		return string(body)
	}
	require.Contains(w, describe(w.admin), "user:")
	require.NotContains(w, describe(w.pusher()), "user:")
}

func pushTokenBorrowsNoContent(w *world) {
	other := newWorld(w.T, w.cluster)
	other.pushWord()
	secret := other.only("@word").Blob

	pusher := w.pusher()
	missing, err := pusher.MissingBlobs(w.Context(), secret)
	require.NoError(w, err)
	require.Equal(w, []string{secret}, missing)
	copied := w.next("r", contract.File{Path: "copy", Blob: secret})
	w.refused(errorOf(pusher.Push(w.Context(), copied)), "missing_blobs")
	w.send(copied)
}

func tokensAreListed(w *world) {
	const many = 1100 // more than a page
	var group errgroup.Group
	group.SetLimit(32)
	for range many {
		group.Go(func() error { return errorOf(w.admin.NewToken(w.Context(), w.owner+"-busy", 3600)) })
	}
	require.NoError(w, group.Wait())
	pusher, c := w.pusher(), w.goClient()
	list := func(user string) map[string]api.TokenInfo {
		byID := map[string]api.TokenInfo{}
		for token, err := range c.Tokens(w.Context(), user) {
			require.NoError(w, err)
			require.NotContains(w, byID, token.ID)
			byID[token.ID] = token
		}
		return byID
	}
	require.Len(w, list(w.owner+"-busy"), many)
	own, all := list(w.owner), list("")
	require.Len(w, own, 2)
	for id, token := range own {
		require.Equal(w, token, all[id])
		if token.Push != nil {
			require.Equal(w, []string{w.owner}, token.Push)
			require.NoError(w, c.RevokeTokens(w.Context(), api.RevokeRequest{ID: id}))
		}
	}
	require.Len(w, list(w.owner), 1)
	w.refused(errorOf(pusher.Push(w.Context(), w.next("r"))), "unauthenticated")
	w.finds("@word")
	w.refused(w.raw(http.MethodDelete, "/api/v1/tokens", `{"id": "abc"}`), "invalid_request")
	w.refused(errorOf(w.user.Do(w.Context(), http.MethodGet, "/api/v1/tokens", nil, nil)), "forbidden")
}

func teamsAreListed(w *world) {
	want := make([]string, 1100)
	var group errgroup.Group
	group.SetLimit(32)
	for i := range want {
		want[i] = fmt.Sprintf("%s/t%04d", w.owner, i)
		group.Go(func() error { return w.admin.PutTeam(w.Context(), want[i], "ann") })
	}
	require.NoError(w, group.Wait())
	var got []string
	for name, err := range w.goClient().Teams(w.Context()) {
		require.NoError(w, err)
		got = append(got, name)
	}
	require.Equal(w, want, got)
}

func badOwners(w *world) {
	for _, owners := range []string{`[]`, `[""]`, `["acme/api"]`, `["*"]`} {
		w.refused(w.raw(http.MethodPost, "/api/v1/tokens", `{"user": "u", "push": `+owners+`}`), "invalid_request", owners)
	}
}
