//go:build integration

package permissions_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

// company is a mirrored Gitea. Its team reads acme/api, and has ann and bob. Cy collaborates on acme/web.
type company struct {
	*gitea
	s    *spur
	team string
	// These are tokens for Spur.
	ann, bob, cy string
}

func startCompany(t *testing.T, upFlags ...string) *company {
	c := &company{gitea: startGitea(t)}
	c.addUsers("ann", "bob", "cy")
	c.addOrg("acme", "boss", "private")
	c.addRepo("acme/api", true)
	c.addRepo("acme/web", true)
	c.team = c.addTeam("acme", "eng", "read", code, []string{"api"}, "ann", "bob")
	c.collaborate("acme/web", "cy")
	c.s = c.mirror(upFlags...)
	c.s.once()
	c.ann, c.bob, c.cy = c.s.tokenOf(c.people["ann"].id), c.s.tokenOf(c.people["bob"].id), c.s.tokenOf(c.people["cy"].id)
	c.requireFinds("api", "api", "web")
	return c
}

// requireFinds takes the names of acme's repositories that ann, bob and cy find, each with spaces between them.
func (c *company) requireFinds(want ...string) {
	c.t.Helper()
	var got []string
	for _, token := range []string{c.ann, c.bob, c.cy} {
		got = append(got, strings.ReplaceAll(strings.Join(c.s.found(token), " "), "acme/", ""))
	}
	require.Equal(c.t, want, got)
}

func TestWhenUnsureNothingIsGrantedOrRenewed(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.do("PUT "+c.team+"/members/cy", nil)
	c.collaborate("acme/web", "ann")

	onSecondPage := func(answer func(http.ResponseWriter)) func(http.ResponseWriter, *http.Request) bool {
		return func(w http.ResponseWriter, r *http.Request) bool {
			if r.FormValue("page") == "2" {
				answer(w)
			}
			return r.FormValue("page") == "2"
		}
	}
	for said, trouble := range map[string]func(http.ResponseWriter){
		"502":       func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
		"add up":    func(w http.ResponseWriter) { w.Header().Set("X-Total-Count", "4"); fmt.Fprint(w, "[]") },
		"its total": func(w http.ResponseWriter) { w.Header().Set("X-Total-Count", "2"); fmt.Fprint(w, "[]") },
		"no field": func(w http.ResponseWriter) {
			w.Header().Set("X-Total-Count", "4")
			fmt.Fprint(w, `[{"id": 3}, {"id": 4}]`)
		},
		"rate limit": func(w http.ResponseWriter) {
			w.Header().Set("Retry-After", "600")
			w.WriteHeader(http.StatusTooManyRequests)
		},
	} {
		stop := c.intercept("/admin/users", onSecondPage(trouble))
		require.Contains(t, c.s.failsOnce(), said)
		stop()
		c.requireFinds("api", "api", "web")
	}
	require.Contains(t, c.s.run("status").Stdout, "permissions of "+c.proxyURL)

	c.editUser("bob", "admin", true)
	bobs := c.NewToken("--username=bob", "--token-name=sync", "--scopes="+syncScopes)
	c.s.useHostToken(bobs)
	demote := sync.OnceFunc(func() { c.editUser("bob", "admin", false) })
	stop := c.intercept("/collaborators", func(http.ResponseWriter, *http.Request) bool {
		demote()
		return false
	})
	require.Contains(t, c.s.failsOnce(), "a site admin's token", "it loses its rank in mid-pass")
	stop()
	for _, scopes := range []string{"read:organization,read:repository,read:user", "read:admin,read:repository,read:user"} {
		c.s.useHostToken(c.adminToken(scopes))
		require.Contains(t, c.s.failsOnce(), "a site admin's token", scopes)
	}
	// This one is shown no private repository, and gets no error for that.
	c.s.useHostToken(c.adminToken("public-only," + syncScopes))
	require.Contains(t, c.s.failsOnce(), "a site admin's token")
	c.requireFinds("api", "api", "web")

	c.s.useHostToken(c.adminToken(syncScopes))
	c.s.once()
	c.requireFinds("api web", "api", "api web")
	require.NotContains(t, c.s.run("status").Stdout, "permissions of")
}

func TestATeamOrRepositoryThatFailsTwiceAdmitsNoOne(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.collaborate("acme/web", "ann")
	c.do("DELETE /repos/acme/web/collaborators/cy", nil)
	stop := c.intercept(c.team+"/members", failing(http.StatusInternalServerError))
	require.Contains(t, c.s.failsOnce(), "can't be read")
	c.requireFinds("api", "api", "")

	before := c.s.lease().CopiedAt
	require.Contains(t, c.s.tryOnce().Stderr, "admits no one")
	require.True(t, c.s.lease().CopiedAt.After(before))
	c.requireFinds("web", "", "")

	stop()
	c.s.once()
	c.intercept("acme/api/collaborators", failing(http.StatusInternalServerError))
	c.s.failsOnce()
	c.requireFinds("api web", "api", "")
	require.Contains(t, c.s.tryOnce().Stderr, "admits no one")
	c.requireFinds("web", "", "")
}

func TestAPartThatFailsWhileTheLeaseRunsOutLocksOutNoOneElse(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	// The next run's passes are ten minutes apart, so this lease won't last until its second.
	c.s.once("--permissions-ttl=9m")
	before := c.s.lease().CopiedAt
	c.intercept(c.team+"/members", failing(http.StatusInternalServerError))
	require.Contains(t, c.s.tryOnce().Stderr, "admits no one")
	require.True(t, c.s.lease().CopiedAt.After(before))
	c.requireFinds("", "", "web")
}

func TestASyncThatIsPausedInMidPassUndoesNoRemoval(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	// The first sync has read the team, with bob, when it is held up. Only its last requests are for the token's own user.
	var asked atomic.Int32
	held, resume := make(chan struct{}), make(chan struct{})
	c.intercept("/api/v1/user", func(http.ResponseWriter, *http.Request) bool {
		if asked.Add(1) == 2 {
			close(held)
			<-resume
		}
		return false
	})
	var first harness.Output
	var running sync.WaitGroup
	running.Go(func() { first = c.s.tryOnce() })
	<-held

	c.do("DELETE "+c.team+"/members/bob", nil)
	second := harness.Run(t, c.s.AdminToken, c.s.syncArgs("second", "--once")...)
	renewed := c.s.lease().CopiedAt
	close(resume)
	running.Wait()
	require.Zero(t, second.ExitCode, second.Stderr)
	require.Contains(t, first.Stderr, "a later pass has begun")
	require.Equal(t, renewed, c.s.lease().CopiedAt)
	c.requireFinds("api", "", "web")
}

func TestTwoRunningSyncsFollowTheHost(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	for _, name := range []string{"sync", "second"} {
		defer c.s.shop.Spawn(name, c.s.syncArgs(name, "--every=1s", "--permissions-every=1s")...).Stop()
	}
	for range 2 {
		c.do("DELETE "+c.team+"/members/bob", nil)
		c.s.awaitFound(c.bob)
		c.do("PUT "+c.team+"/members/bob", nil)
		c.s.awaitFound(c.bob, "acme/api")
	}
}

func TestADisabledAccountLosesItsTokensAndSessions(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.editUser("ann", "prohibit_login", true)
	c.editUser("bob", "active", false)
	c.s.once()
	for _, token := range []string{c.ann, c.bob, c.s.tokenOf(c.people["bob"].id)} {
		require.True(t, api.HasCode(c.s.refusal(token), api.CodeUnauthenticated))
	}
	explained := c.s.run("access", "explain", fmt.Sprint("host:", c.people["bob"].id), "acme/api")
	require.Equal(t, 1, explained.ExitCode)
	require.Contains(t, explained.Stdout, "aren't on the roster")

	// One listing may have skipped someone.
	c.editUser("ann", "prohibit_login", false)
	c.s.once()
	c.editUser("bob", "active", true)
	c.s.once()
	c.requireFinds("api", "", "web")
	require.Equal(t, []string{"acme/api"}, c.s.found(c.s.tokenOf(c.people["bob"].id)))
	explained = c.s.run("access", "explain", fmt.Sprint("host:", c.people["bob"].id), "acme/api")
	require.Zero(t, explained.ExitCode)
	require.Contains(t, explained.Stdout, "team:host/team/"+strings.TrimPrefix(c.team, "/teams/"))
}

func TestCopiedReadersFollowTheIDAndSpareTheAdmins(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	ctx, cy := t.Context(), fmt.Sprint("user:host:", c.people["cy"].id)
	repo, err := c.s.admin.Repo(ctx, "acme/api")
	require.NoError(t, err)
	require.NoError(t, c.s.admin.PatchRepo(ctx, "acme/api", api.RepoPatch{Readers: new(append(repo.Readers, "user:ci", "team:host/ours", cy))}))
	require.NoError(t, c.s.admin.PutTeam(ctx, "host/ours", []string{"ci"}))
	_, err = c.s.admin.CreateRepo(ctx, "own/notes", api.RepoSettings{Readers: []string{cy, "user:ci"}})
	require.NoError(t, err)

	c.do("PATCH /repos/acme/api", object{"name": "service"})
	c.do("DELETE /repos/acme/web", nil)
	c.addRepo("acme/web", true)
	c.addRepo("acme/api", true)
	c.collaborate("acme/web", "bob")
	require.Contains(t, c.s.once(), "own/notes")
	c.requireFinds("service", "service web", "")
	require.Contains(t, c.s.run("repo", "show", "acme/service").Stdout, "team:host/ours")
	require.Contains(t, c.s.run("repo", "show", "own/notes").Stdout, "private, user:ci\n")
	require.Equal(t, "ci\n", c.s.run("team", "show", "host/ours").Stdout)
}

func TestAPathThatChangesHandsBeforeItsFirstFetchGetsNoReaders(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.addRepo("acme/new", true)
	c.collaborate("acme/new", "cy")
	var swap sync.Once
	c.intercept("acme/new.git/info/refs", func(http.ResponseWriter, *http.Request) bool {
		swap.Do(func() {
			c.do("PATCH /repos/acme/new", object{"name": "old"})
			c.addRepo("acme/new", true)
		})
		return false
	})
	c.s.tryOnce()
	c.requireFinds("api", "api", "web")
	c.s.once()
	c.requireSame(c.s, "")
}

func TestWebhooksAndNewRepositoriesBringAPassForward(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	address, secret := harness.FreeAddress(t), filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secret, []byte("s3cret"), 0o600))
	before := c.s.lease().CopiedAt
	defer c.s.shop.Spawn("sync", c.s.syncArgs("sync", "--every=500ms", "--webhook-listen", address, "--webhook-secret-file", secret)...).Stop()
	harness.Eventually(t, "the first pass", func(context.Context) error { return unless(c.s.lease().CopiedAt.After(before)) })

	c.do("DELETE "+c.team+"/members/bob", nil)
	const event = `{"action": "removed"}`
	signature := hmac.New(sha256.New, []byte("s3cret"))
	signature.Write([]byte(event))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address, strings.NewReader(event))
	require.NoError(t, err)
	request.Header = http.Header{"X-Github-Event": {"membership"}, "X-Hub-Signature-256": {fmt.Sprintf("sha256=%x", signature.Sum(nil))}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	c.s.awaitFound(c.bob)

	c.addRepo("bob/own", true)
	c.s.awaitFound(c.bob, "bob/own")
}

func unless(holds bool) error {
	if holds {
		return nil
	}
	return errors.New("not yet")
}

func TestTheLeaseEndsAccessAcrossAFailoverAndARecovery(t *testing.T) {
	t.Parallel()
	c := startCompany(t, "--catalogs=3")
	s := c.s
	ci, err := s.admin.CreateToken(t.Context(), api.TokenRequest{User: "ci"})
	require.NoError(t, err)
	s.once("--permissions-ttl=30s")
	ends := s.lease().CopiedAt.Add(api.MinPermissionsTTL)
	s.killEachCatalog()
	require.Equal(t, ends, s.lease().CopiedAt.Add(api.MinPermissionsTTL))

	time.Sleep(time.Until(ends))
	requireEnded := func(token string) {
		t.Helper()
		refusal := s.refusal(token)
		require.ErrorContains(t, refusal, "haven't been copied")
		require.True(t, api.HasCode(refusal, api.CodeUnavailable))
		_, err := s.as(token).File(t.Context(), "acme/api", readme, "")
		require.ErrorContains(t, err, "haven't been copied")
		_, err = s.foundByAgent(token)
		require.Error(t, err)
		require.Contains(t, s.run("status").Stdout, "the lease has ended")
	}
	requireEnded(c.ann)
	require.NoError(t, s.refusal(ci.Token), "the lease is only for the host's users")
	require.NoError(t, s.as(c.bob).RevokeOwnToken(t.Context()))
	s.once()
	c.requireFinds("api", "", "web")

	etcd := s.Processes("etcd")
	require.NoError(t, s.Stop(syscall.SIGTERM))
	for _, member := range etcd {
		member.Wipe(t)
	}
	recovery := harness.Run(t, "", "recover", "--data", s.Dir, "--accept-loss")
	require.Zero(t, recovery.ExitCode, recovery.Stderr)
	s.Start(append([]string{"--catalogs=3"}, smallCluster...)...)
	ann := s.tokenOf(c.people["ann"].id)
	requireEnded(ann)
	s.once()
	require.Equal(t, []string{"acme/api"}, s.found(ann))
}
