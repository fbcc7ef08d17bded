package gateway

import (
	"net/url"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
)

const dev = "o/r:refs/heads/dev"

func pushBody(header api.PushHeader, lines ...string) string {
	header.Files = len(lines)
	first, _ := json.Marshal(header)
	return string(first) + "\n" + strings.Join(lines, "\n")
}

func (c *cluster) pushAs(token string, header api.PushHeader, lines ...string) {
	c.Helper()
	require.True(c, as[api.PushResponse](c, c.ok(token, "POST push?wait=true", pushBody(header, lines...))).Searchable)
}

func (c *cluster) refsSeenBy(token string) api.RefList {
	return as[api.RefList](c, c.ok(token, "GET refs?repo=o/r", ""))
}

func TestARefIsReadAndDeletedByItsLongName(t *testing.T) {
	c := start(t)
	c.refused(api.CodeNotFound, root, "POST push", pushBody(api.PushHeader{Repo: dev, Commit: "d1", Full: true}))
	c.ok(root, "PUT repos/o/r", `{"readers": ["user:ann"], "stars": 7, "web_url": "https://example.com/{commit}/{path}"}`)
	c.pushAs(root, api.PushHeader{Repo: "o/r", Branch: "main", Commit: "c1", Full: true}, `{"path": "a", "content": "default"}`)
	ann, bob := c.token("ann"), c.token("bob")
	require.JSONEq(t, `{"branch": "main", "refs": []}`, string(c.ok(ann, "GET refs?repo=o/r", "").body))

	for _, ref := range []string{"refs/heads/fix", "refs/heads/fix/a", "refs/tags/@shop/core@2.0", `refs/heads/é#%&+"<b>`} {
		name := api.LongName("o/r", ref)
		inQuery, inPath := "?repo="+url.QueryEscape(name), "repos/"+url.PathEscape(name)
		c.pushAs(root, api.PushHeader{Repo: api.LongName("O/R", ref), Commit: "d1", Full: true}, `{"path": "b", "content": "on the ref"}`)
		require.Equal(t, "on the ref", string(c.ok(ann, "GET file"+inQuery+"&path=b", "").body))
		require.Equal(t, name, as[api.Tree](c, c.ok(ann, "GET tree"+inQuery, "")).Repo)
		want := api.Repo{Name: name, AcknowledgedCommit: "d1", IndexedCommit: "d1", Stars: 7, WebURL: "https://example.com/{commit}/{path}"}
		require.Equal(t, want, as[api.Repo](c, c.ok(ann, "GET "+inPath, "")))
		require.Equal(t, []api.Ref{{Name: name, Ref: ref, AcknowledgedCommit: "d1", IndexedCommit: "d1"}}, c.refsSeenBy(ann).Refs)
		require.Len(t, as[api.RepoList](c, c.ok(root, "GET repos", "")).Repos, 1)
		for _, token := range []string{root, ann} {
			require.Len(t, as[api.RepoList](c, c.ok(token, "GET readable", "")).Repos, 1)
		}
		c.refused(api.CodeInvalidRequest, root, "PUT "+inPath, `{"public": true}`)
		c.refused(api.CodeInvalidRequest, root, "PATCH "+inPath, `{"public": true}`)
		c.refused(api.CodeInvalidRequest, ann, "GET refs"+inQuery, "")
		c.refused(api.CodeNotFound, bob, "GET refs?repo=o/r", "")
		c.refused(api.CodeNotFound, bob, "GET file"+inQuery+"&path=b", "")
		hidden := c.refused(api.CodeNotFound, bob, "GET "+inPath, "")

		c.refused(api.CodeForbidden, ann, "DELETE "+inPath, "")
		c.ok(root, "DELETE "+inPath, "")
		require.Equal(t, hidden.body, c.refused(api.CodeNotFound, ann, "GET "+inPath, "").body)
		c.refused(api.CodeNotFound, root, "DELETE "+inPath, "")
	}
	for _, name := range []string{"o/r:", "o/r:dev", "o/r:HEAD", "o/r:refs/heads/", "o/r:refs/pull/1/head", "o/r:refs/heads/a..b"} {
		c.refused(api.CodeInvalidRequest, root, "DELETE repos/"+name, "")
		c.refused(api.CodeInvalidRequest, root, "POST push", pushBody(api.PushHeader{Repo: name, Commit: "d1", Full: true}))
	}
	c.refused(api.CodeInvalidRequest, root, "PATCH repos/o/r", `{"name": "`+dev+`"}`)
	for _, line := range []string{"DELETE repos/o/r?ref=dev", "GET file?repo=o/r&path=a&rev=refs/heads/dev"} {
		require.Contains(t, as[api.ErrorResponse](c, c.refused(api.CodeInvalidRequest, root, line, "")).Error.Hint, dev)
	}
	require.Equal(t, "default", string(c.ok(ann, "GET file?repo=o/r&path=a", "").body))
}

func TestATokenThatPushesToARepositoryKeepsItsRefs(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a", "content": "secret"}`)
	tokenFor := func(owner string) string {
		return as[api.Token](c, c.ok(root, "POST tokens", `{"user": "hook", "push": ["`+owner+`"]}`)).Token
	}
	hook, other := tokenFor("o"), tokenFor("p")
	header := api.PushHeader{Repo: dev, Commit: "d1", Full: true}
	id, _ := blob.Hash([]byte("secret"))
	byID := `{"path": "a", "blob": "` + id.String() + `"}`
	c.refused(api.CodeMissingBlobs, hook, "POST push", pushBody(header, byID)) // It could otherwise confirm a guess.
	c.pushAs(hook, header, `{"path": "a", "content": "own"}`)
	require.Len(t, c.refsSeenBy(hook).Refs, 1)
	c.ok(hook, "GET repos/"+dev, "")
	c.refused(api.CodeForbidden, hook, "GET file?path=a&repo="+dev, "")
	c.refused(api.CodeForbidden, hook, "DELETE repos/o/r", "")

	c.refused(api.CodeForbidden, other, "POST push", pushBody(header))
	for _, line := range []string{"GET refs?repo=o/r", "GET repos/" + dev, "DELETE repos/" + dev} {
		c.refused(api.CodeForbidden, other, line, "")
	}
	c.ok(hook, "DELETE repos/"+dev, "")
	c.pushAs(root, header, byID)
}

func TestAPushToARefCannotChangeItsRepository(t *testing.T) {
	c := start(t)
	c.ok(root, "PUT repos/o/r", `{"public": true, "source": "here"}`)
	for _, refused := range []struct {
		code   string
		header api.PushHeader
	}{
		{api.CodeInvalidRequest, api.PushHeader{Branch: "dev"}},
		{api.CodeInvalidRequest, api.PushHeader{Source: "there", TakeOver: true}},
		{api.CodeInvalidRequest, api.PushHeader{Settings: &api.FirstSettings{Public: true}}},
		{api.CodeOtherSource, api.PushHeader{Source: "there"}},
		{api.CodeHasReaders, api.PushHeader{Guess: true}},
	} {
		header := refused.header
		header.Repo, header.Commit, header.Full = dev, "d1", true
		c.refused(refused.code, root, "POST push", pushBody(header))
	}
	require.Empty(t, c.refsSeenBy(root).Refs)
}

func TestTheDefaultBranchKeepsItsNameUntilAPushGivesAnother(t *testing.T) {
	c := start(t)
	c.refused(api.CodeInvalidRequest, root, "POST push", pushBody(api.PushHeader{Repo: "o/r", Branch: "a b", Commit: "c1", Full: true}))
	c.pushAs(root, api.PushHeader{Repo: "o/r", Branch: "master", Commit: "c1", Full: true})
	c.push("c2", `{"path": "a", "content": "kept"}`)
	require.Equal(t, "master", c.refsSeenBy(root).Branch)
	for range 2 {
		c.pushAs(root, api.PushHeader{Repo: "o/r", Branch: "main", Commit: "c2", Base: new("c2")})
	}
	require.Equal(t, "main", as[api.Repo](c, c.ok(root, "GET repos/o/r", "")).Branch)
	require.Equal(t, "kept", string(c.ok(root, "GET file?repo=o/r&path=a", "").body))
	c.push("c2", `{"path": "a", "content": "kept"}`)
}

func TestTheStatusCountsRefsAndVerifyComparesThem(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a", "content": "a"}`)
	requireFiles := func(files int64) {
		status := as[api.Status](c, c.ok(root, "GET status", ""))
		require.Equal(t, []int64{1, 1, files}, []int64{status.Repos, status.Refs, status.RefFiles})
		report := as[api.VerifyReport](c, c.ok(root, "POST verify", ""))
		require.Empty(t, report.Mismatches)
		require.Equal(t, 1+files, report.Files)
	}
	c.pushAs(root, api.PushHeader{Repo: dev, Commit: "d1", Full: true}, `{"path": "a", "content": "a"}`, `{"path": "b", "content": "b"}`, `{"path": "e", "content": ""}`)
	requireFiles(3)
	c.pushAs(root, api.PushHeader{Repo: dev, Commit: "d2", Base: new("d1")}, `{"path": "a", "content": "changed"}`, `{"path": "b", "delete": true}`,
		`{"path": "never", "delete": true}`, `{"path": "c", "content": "c"}`, `{"path": "d", "oversized": true}`, `{"path": "e", "content": ""}`)
	requireFiles(4)
	c.pushAs(root, api.PushHeader{Repo: dev, Commit: "d3", Full: true}, `{"path": "c", "content": "c"}`)
	requireFiles(1)
}
