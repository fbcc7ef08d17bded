//go:build integration

package permissions_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

// office is a mirrored Gitea at which people sign in, and whose JWTs Spur takes. Ann and bob read acme/api.
type office struct {
	*gitea
	s       *spur
	app     oauth2.Config
	upFlags []string
	// secrets are all that have been given out.
	secrets []string
}

func startOffice(t *testing.T, upFlags ...string) *office {
	o, cluster := &office{gitea: startGitea(t)}, harness.NewCluster(t)
	o.addUsers("ann", "bob")
	o.addOrg("acme", "boss", "private")
	o.addRepo("acme/api", true)
	o.addTeam("acme", "eng", "read", code, []string{"api"}, "ann", "bob")
	o.app = o.registerApp(cluster.URL)
	secretFile := filepath.Join(t.TempDir(), "client-secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(o.app.ClientSecret), 0o600))
	o.upFlags = slices.Concat(upFlags, smallCluster, []string{
		"--public-url", cluster.URL, "--sign-in=gitea", "--sign-in-url", o.URL, "--client-id", o.app.ClientID, "--client-secret-file", secretFile,
		"--jwks-url", o.URL + "/login/oauth/keys", "--jwt-issuer", o.URL, "--jwt-audience", o.app.ClientID,
		"--log-level=debug", "--audit-log", filepath.Join(filepath.Dir(cluster.Dir), "audit.jsonl"),
	})
	cluster.Start(o.upFlags...)
	hostToken := o.adminToken(syncScopes)
	o.s, o.secrets = mirrorInto(t, cluster, "gitea", o.URL, hostToken), []string{o.app.ClientSecret, hostToken}
	o.s.once()
	return o
}

// worker has each kind of proof that a user can get without the admin.
type worker struct {
	*browser
	ownToken string
	atHost   *oauth2.Token
}

func (o *office) signIn(name string) *worker {
	jar, _ := cookiejar.New(nil) // It fails only for options.
	w := &worker{browser: &browser{Client: &http.Client{Jar: jar}, t: o.t}}
	require.Contains(o.t, w.signIn(o.s.URL, o.URL, name), fmt.Sprintf(`"host:%d"`, o.people[name].id))
	w.Jar = frozenJar{jar}

	var made api.Token
	_, text := w.send(http.MethodPost, o.s.URL+"/api/v1/me/tokens?session="+w.session, "application/json", `{"label": "script"}`)
	require.NoError(o.t, json.Unmarshal([]byte(text), &made))
	require.NotEmpty(o.t, made.Token, text)

	back, _ := w.send(http.MethodGet, o.app.AuthCodeURL("state"), "", "")
	atHost, err := o.app.Exchange(o.t.Context(), back.url.Query().Get("code"))
	require.NoError(o.t, err)
	w.ownToken, w.atHost = made.Token, atHost

	cookiesPath, err := url.Parse(o.s.URL + "/api/")
	require.NoError(o.t, err)
	for _, cookie := range jar.Cookies(cookiesPath) {
		if cookie.Name == "spur_session" {
			o.secrets = append(o.secrets, cookie.Value)
		}
	}
	o.secrets = append(o.secrets, made.Token, w.session, back.url.Query().Get("code"))
	return w
}

// freshJWT has Gitea sign a new identity token.
func (o *office) freshJWT(w *worker) string {
	next, err := o.app.TokenSource(o.t.Context(), &oauth2.Token{RefreshToken: w.atHost.RefreshToken}).Token()
	require.NoError(o.t, err)
	jwt := next.Extra("id_token").(string)
	w.atHost, o.secrets = next, append(o.secrets, jwt)
	return jwt
}

// requireWorking takes those of "session", "token" and "JWT" that find acme/api. The others must get 401.
func (o *office) requireWorking(w *worker, want ...string) {
	o.t.Helper()
	tokens := map[string]string{"token": w.ownToken, "JWT": o.freshJWT(w)}
	for proof, token := range tokens {
		if slices.Contains(want, proof) {
			o.s.awaitFound(token, "acme/api")
		} else {
			require.True(o.t, api.HasCode(o.s.refusal(token), api.CodeUnauthenticated), proof)
		}
	}
	if !slices.Contains(want, "session") {
		require.Contains(o.t, w.search(o.s.URL), api.CodeUnauthenticated)
		return
	}
	harness.Eventually(o.t, "a search by session", func(context.Context) error { return unless(strings.Contains(w.search(o.s.URL), "acme/api")) })
}

// syncWithoutTokenList makes a pass that fails after its removals.
func (o *office) syncWithoutTokenList() {
	target, err := url.Parse(o.s.URL)
	require.NoError(o.t, err)
	routes := http.NewServeMux()
	routes.Handle("/", harness.NewReverseProxy(target))
	routes.Handle("GET /api/v1/tokens", http.NotFoundHandler())
	proxy := httptest.NewServer(routes)
	defer proxy.Close()
	require.Contains(o.t, o.s.tryOnce("--server", proxy.URL).Stderr, "can't list the server's tokens")
}

func (o *office) requireNoSecretOnDisk() {
	require.NoError(o.t, o.s.Stop(syscall.SIGTERM))
	require.NoError(o.t, filepath.WalkDir(filepath.Dir(o.s.Dir), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		for i, secret := range o.secrets {
			require.False(o.t, bytes.Contains(content, []byte(secret)), "%s has secret %d", path, i)
		}
		return err
	}))
}

func TestPeopleAreKnownByTheirAccountsWhateverTheirLoginsAndProofs(t *testing.T) {
	t.Parallel()
	o := startOffice(t)
	ann, bob := o.signIn("ann"), o.signIn("bob")
	o.requireWorking(bob, "session", "token", "JWT")

	t.Log("Ann takes another login, and a newcomer takes hers.")
	o.do("POST /admin/users/ann/rename", object{"new_username": "anna"})
	o.addUsers("ann")
	o.s.once()
	newcomer := o.signIn("ann")
	require.Contains(t, newcomer.search(o.s.URL), `"results":[]`)
	for _, token := range []string{newcomer.ownToken, o.freshJWT(newcomer)} {
		require.NoError(t, o.s.refusal(token))
		o.s.requireReads(token, o.repos(), nil, "the newcomer")
	}
	o.requireWorking(ann, "session", "token", "JWT")

	t.Log("Gitea goes on signing JWTs for an account that it has disabled.")
	o.editUser("bob", "prohibit_login", true)
	o.s.once()
	o.requireWorking(bob)
	o.s.requireReads(o.freshJWT(bob), o.repos(), nil, "bob")
	_, text := bob.send(http.MethodPost, o.s.URL+"/api/v1/session", "application/json", fmt.Sprintf(`{"token": %q}`, o.freshJWT(bob)))
	require.Contains(t, text, "isn't among those who may use Spur")
	o.s.once()
	o.editUser("bob", "prohibit_login", false)
	o.s.once()
	o.requireWorking(bob, "JWT")

	t.Log("Ann has only a session, and the pass that takes her off the roster fails halfway.")
	require.NoError(t, o.s.as(ann.ownToken).RevokeOwnToken(t.Context()))
	o.editUser("anna", "prohibit_login", true)
	o.syncWithoutTokenList()
	o.s.once()
	o.editUser("anna", "prohibit_login", false)
	o.s.once()
	o.requireWorking(ann, "JWT")
	o.requireNoSecretOnDisk()
}

func TestSignInsOutlastAFailoverAndNoBackupBringsAccessBack(t *testing.T) {
	t.Parallel()
	o := startOffice(t, "--catalogs=3")
	s, backup := o.s, filepath.Join(filepath.Dir(o.s.Dir), "backup")
	ann, bob := o.signIn("ann"), o.signIn("bob")
	copied := harness.Run(t, "", "backup", "--data", s.Dir, "--to", backup)
	require.Zero(t, copied.ExitCode, copied.Stderr)
	o.editUser("bob", "prohibit_login", true)
	s.once()
	s.killEachCatalog()
	o.requireWorking(ann, "session", "token", "JWT")
	o.requireWorking(bob)

	t.Log("The backup has bob on the roster, his token and session, and most of an hour's lease.")
	require.NoError(t, s.Stop(syscall.SIGTERM))
	require.NoError(t, os.Rename(s.Dir, s.Dir+"-lost"))
	recovery := harness.Run(t, "", "recover", "--data", s.Dir, "--from", backup, "--accept-loss")
	require.Zero(t, recovery.ExitCode, recovery.Stderr)
	s.Start(o.upFlags...)
	s.admin = s.as(s.AdminToken)
	require.ErrorContains(t, s.refusal(o.freshJWT(bob)), "haven't been copied")
	require.True(t, api.HasCode(s.refusal(bob.ownToken), api.CodeUnauthenticated))
	require.Contains(t, bob.search(s.URL), api.CodeUnauthenticated)
	s.once()
	o.requireWorking(ann, "JWT")
	o.requireWorking(bob)
	o.requireNoSecretOnDisk()
}
