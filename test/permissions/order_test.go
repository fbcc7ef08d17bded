//go:build integration

package permissions_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

// commit adds a file that has a word as its name and its text, and returns its blob.
func (g *gitea) commit(repo, word string) (blob string) {
	var made struct{ Content struct{ SHA string } }
	file := object{"content": base64.StdEncoding.EncodeToString([]byte(word + "\n"))}
	require.True(g.t, g.send("POST /repos/"+repo+"/contents/"+word, file, "token "+g.Token, &made))
	return made.Content.SHA
}

// finds is false for someone who is off the roster. A proxy may still be asking as the test ends.
func (s *spur) finds(token, word string) bool {
	s.t.Helper()
	answer, err := s.as(token).Search(context.WithoutCancel(s.t.Context()), api.SearchRequest{Query: word, TimeoutMS: 10_000})
	if api.HasCode(err, api.CodeUnauthenticated) {
		return false
	}
	require.NoError(s.t, err)
	return len(answer.Results) > 0
}

func (s *spur) awaitWord(token, word string) {
	harness.Eventually(s.t, word, func(context.Context) error { return unless(s.finds(token, word)) })
}

// behind returns the flag that has a sync reach the server through a proxy. Each request is given to around, with the way to the server.
func (s *spur) behind(around func(w http.ResponseWriter, r *http.Request, server http.Handler)) string {
	target, err := url.Parse(s.URL)
	require.NoError(s.t, err)
	forward := harness.NewReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { around(w, r, forward) }))
	s.t.Cleanup(proxy.Close)
	return "--server=" + proxy.URL
}

func TestANewReaderNeverFindsWhatWasRemovedBeforeTheyCame(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	blobs := map[string]string{"acme/api": c.commit("acme/api", "password"), "acme/web": c.commit("acme/web", "password")}
	c.s.once()
	for repo, blob := range blobs {
		c.do("DELETE /repos/"+repo+"/contents/password", object{"sha": blob})
	}
	c.addUsers("dee")
	c.do("PUT "+c.team+"/members/dee", nil)
	c.collaborate("acme/web", "dee")
	dee := c.s.tokenOf(c.people["dee"].id)

	c.s.once(c.s.behind(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if c.s.finds(dee, "password") {
			t.Errorf("the newcomer finds it before %s %s", r.Method, r.URL.Path)
		}
		server.ServeHTTP(w, r)
	}))
	require.Equal(t, []string{"acme/api", "acme/web"}, c.s.found(dee))
}

func TestARepositoryThatCannotBeFetchedKeepsOnlyItsEarlierReaders(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.do("DELETE /repos/acme/web/collaborators/cy", nil)
	c.do("PUT "+c.team+"/repos/acme/web", nil)
	c.s.once()
	c.requireFinds("api web", "api web", "")

	stop := c.intercept("acme/api.git/info/refs", failing(http.StatusBadGateway))
	c.do("PUT "+c.team+"/members/cy", nil)
	require.Contains(t, c.s.tryOnce().Stderr, "get no new readers")
	c.requireFinds("api web", "api web", "web")

	c.do("DELETE "+c.team+"/members/bob", nil)
	c.s.tryOnce()
	c.requireFinds("api web", "", "web")

	stop()
	c.s.once()
	c.requireFinds("api web", "", "api web")
	require.NotContains(t, c.s.run("repo", "show", "acme/api").Stdout, "host/earlier")
}

func TestAnExcludedRepositoryLosesReadersAndKeepsNoNewcomerOut(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.do("PUT "+c.team+"/repos/acme/web", nil)
	c.s.once()
	c.requireFinds("api web", "api web", "web")

	c.addUsers("dee")
	c.do("PUT "+c.team+"/members/dee", nil)
	c.do("DELETE "+c.team+"/members/bob", nil)
	require.Contains(t, c.s.tryOnce("--exclude=acme/api").Stderr, "get no new readers")
	c.requireFinds("api web", "", "web")
	dee := c.s.tokenOf(c.people["dee"].id)
	require.Equal(t, []string{"acme/web"}, c.s.found(dee))

	c.s.once()
	require.Equal(t, []string{"acme/api", "acme/web"}, c.s.found(dee))
}

func TestManyRepositoriesThatCannotBeFetchedKeepNoNewcomerOut(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	for i := range 11 {
		c.addRepo(fmt.Sprint("acme/attic", i), false)
	}
	c.s.once()
	c.intercept("/info/refs", func(w http.ResponseWriter, r *http.Request) bool {
		return strings.Contains(r.URL.Path, "attic") && failing(http.StatusInternalServerError)(w, r)
	})
	c.addUsers("dee")
	c.do("PUT "+c.team+"/members/dee", nil)
	require.Contains(t, c.s.tryOnce().Stderr, "11 repositories get no new readers")
	require.Equal(t, []string{"acme/api"}, c.s.found(c.s.tokenOf(c.people["dee"].id)))
}

func TestARepositoryWhoseNewNameIsTakenGetsNewReaders(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	require.NoError(t, c.s.admin.PutRepo(t.Context(), "acme/taken", api.RepoSettings{}))
	c.do("PATCH /repos/acme/api", object{"name": "taken"})
	c.do("PUT "+c.team+"/members/cy", nil)
	require.Contains(t, c.s.tryOnce().Stderr, "keeps its name")
	c.requireFinds("api", "api", "api web")
}

// startOpenCompany adds acme/plans, which ann and bob read only because it is open to acme's members.
func startOpenCompany(t *testing.T) *company {
	c := startCompany(t)
	c.addRepo("acme/plans", false)
	c.s.once()
	c.requireFinds("api plans", "api plans", "web")
	return c
}

// keepSyncing starts a sync that polls often, and waits for its first pass of permissions.
func (s *spur) keepSyncing(more ...string) {
	before := s.lease().CopiedAt
	running := s.shop.Spawn("sync", s.syncArgs("sync", append(more, "--every=500ms")...)...)
	s.t.Cleanup(func() { running.Stop() })
	s.awaitPassAfter(before)
}

func (s *spur) awaitPassAfter(before time.Time) {
	harness.Eventually(s.t, "a pass", func(context.Context) error { return unless(s.lease().CopiedAt.After(before)) })
}

func TestACommitAfterAClosingReachesNoFormerReader(t *testing.T) {
	t.Parallel()
	c := startOpenCompany(t)
	c.s.keepSyncing()
	c.do("PATCH /repos/acme/plans", object{"private": true})
	c.commit("acme/plans", "merger")
	c.s.awaitWord(c.s.AdminToken, "merger")
	require.False(t, c.s.finds(c.ann, "merger"))
}

func TestAPassThatSparesAFormerReaderReleasesNoCommit(t *testing.T) {
	t.Parallel()
	c := startOpenCompany(t)
	c.do("PATCH /repos/acme/plans", object{"private": true})
	c.commit("acme/plans", "merger")
	stop := c.intercept("orgs/acme/members", failing(http.StatusBadGateway))
	c.s.tryOnce()
	require.False(t, c.s.finds(c.ann, "merger"))
	stop()
	c.s.once()
	require.True(t, c.s.finds(c.s.AdminToken, "merger"))
}

func TestASurveyFromBeforeAClosingGrantsNoLaterCommit(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.s.keepSyncing(c.s.behind(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if strings.HasSuffix(r.URL.Path, "permissions/finish") && c.s.finds(c.ann, "merger") {
			t.Error("a pass has granted it")
		}
		server.ServeHTTP(w, r)
	}))
	surveying, resume := make(chan struct{}), make(chan struct{})
	pause := sync.OnceFunc(func() {
		close(surveying)
		<-resume
	})
	c.intercept("acme/web/collaborators", func(http.ResponseWriter, *http.Request) bool {
		pause()
		return false
	})
	c.addRepo("acme/plans", false)
	<-surveying
	c.do("PATCH /repos/acme/plans", object{"private": true})
	c.collaborate("acme/plans", "cy")
	c.commit("acme/plans", "merger")
	c.s.awaitWord(c.s.AdminToken, "merger")
	close(resume)
	c.s.awaitWord(c.cy, "merger")
	require.False(t, c.s.finds(c.ann, "merger"))
}

func TestAnAccountIsNotAdmittedWhileAWriteOfItsRightsFails(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.addUsers("dee")
	c.do("PUT "+c.team+"/members/dee", nil)
	c.s.tryOnce(c.s.behind(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodPatch && strings.Contains(r.URL.Path, "teams/host/team/") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		server.ServeHTTP(w, r)
	}))
	dee := c.s.tokenOf(c.people["dee"].id)
	require.True(t, api.HasCode(c.s.refusal(dee), api.CodeUnauthenticated))
	c.s.once()
	require.Equal(t, []string{"acme/api"}, c.s.found(dee))
}

func TestAProxys404StripsNoReader(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	for _, path := range []string{"/collaborators", c.team + "/members", c.team + "/repos", "acme/teams"} {
		stop := c.intercept(path, failing(http.StatusNotFound))
		c.s.failsOnce()
		c.requireFinds("api", "api", "web")
		stop()
		c.s.once()
	}
}

func TestADeletedOrganisationStopsNoRemovalElsewhere(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.addOrg("side", "boss", "private")
	c.addRepo("side/toy", true)
	c.s.source[1] += "/acme"
	c.s.source = append(c.s.source, "--gitea", c.proxyURL+"/side")
	c.s.once()
	c.do("DELETE /repos/side/toy", nil)
	c.do("DELETE /orgs/side", nil)
	c.do("DELETE "+c.team+"/members/bob", nil)
	c.s.tryOnce()
	c.requireFinds("api", "", "web")
	before := c.s.lease().CopiedAt
	c.s.tryOnce()
	require.True(t, c.s.lease().CopiedAt.After(before))
}

func TestAnOrganisationThatIsRefusedCostsOnlyItsOwnReaders(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.addOrg("side", "boss", "private")
	c.addRepo("side/toy", true)
	c.addTeam("side", "players", "read", code, nil, "bob")
	c.s.once()
	c.do("DELETE "+c.team+"/members/bob", nil)
	c.intercept("side/teams", failing(http.StatusForbidden))
	c.s.tryOnce()
	require.Equal(t, []string{"side/toy"}, c.s.found(c.bob), "one failure spares its readers, and stops no removal elsewhere")
	before := c.s.lease().CopiedAt
	c.s.tryOnce()
	require.True(t, c.s.lease().CopiedAt.After(before))
	c.requireFinds("api", "", "web")
}

func TestAnOrganisationWhoseRepositoriesAreNotListedCostsOnlyItsOwnReaders(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.addOrg("side", "boss", "private")
	c.addRepo("side/toy", true)
	c.addTeam("side", "players", "read", code, nil, "bob")
	c.s.source[1] += "/acme"
	c.s.source = append(c.s.source, "--gitea", c.proxyURL+"/side")
	c.s.once()
	c.do("DELETE "+c.team+"/members/bob", nil)
	c.intercept("side/repos", failing(http.StatusForbidden))
	c.s.tryOnce()
	before := c.s.lease().CopiedAt
	c.s.tryOnce()
	require.True(t, c.s.lease().CopiedAt.After(before))
	c.requireFinds("api", "", "web")
}

func TestAHostThatGrowsDuringEachListingFailsNoPass(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.do("DELETE "+c.team+"/members/bob", nil)
	made := 0
	c.intercept("repos/search", func(_ http.ResponseWriter, r *http.Request) bool {
		if r.FormValue("page") == "2" {
			made++
			c.addRepo(fmt.Sprint("boss/import", made), true)
		}
		return false
	})
	c.addRepo("boss/import0", true)
	before := c.s.lease().CopiedAt
	c.s.tryOnce()
	require.True(t, c.s.lease().CopiedAt.After(before))
	c.requireFinds("api", "", "web")
}

// Parallel removals leave Gitea's stored count of a team's members too high for good.
func TestAWrongCountOfATeamFailsNoPass(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.do("DELETE "+c.team+"/members/bob", nil)
	c.intercept(c.team+"/members", func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("X-Total-Count", "2")
		_, _ = w.Write(c.Call("GET "+c.team+"/members?"+r.URL.RawQuery, ""))
		return true
	})
	c.s.once()
	c.requireFinds("api", "", "web")
}

func TestAResetInMidPassIsFollowedByAnotherPassAtOnce(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	reset := sync.OnceFunc(func() { require.NoError(t, c.s.admin.ResetPermissions(t.Context())) })
	c.intercept("/collaborators", func(http.ResponseWriter, *http.Request) bool {
		reset()
		return false
	})
	c.s.keepSyncing()
	c.s.awaitFound(c.s.tokenOf(c.people["ann"].id), "acme/api")
}
