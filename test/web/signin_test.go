//go:build integration

package web_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/auth/authtest"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const (
	secretLine       = "/file?repo=acme/secret&path=key.txt#L2"
	giteaLoginPath   = "/user/login"
	giteaScriptsPath = "/assets/js/"
)

// startWithProvider starts a cluster whose team "eng" reads acme/secret.
func startWithProvider(t *testing.T, c *harness.Cluster, kind, url, clientID, secret string, more ...string) {
	secretFile := filepath.Join(t.TempDir(), "client-secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(secret+"\n"), 0o600))
	c.Start(append(more, "--shards", "1", "--nodes", "1", "--replicas", "1", "--public-url", c.URL,
		"--sign-in", kind, "--sign-in-url", url, "--client-id", clientID, "--client-secret-file", secretFile)...)
	push(t, c, "acme/secret", "c1", contract.Settings{Readers: []string{"team:eng"}}, contract.File{Path: "key.txt", Content: "one\nclassified\n"})
	t.Cleanup(func() { require.NotContains(t, c.Log(), secret) })
}

func changeTeam(t *testing.T, c *harness.Cluster, team, verb, user string) {
	_, err := c.Admin.JSON(t.Context(), http.MethodPatch, "/api/v1/teams/"+team, map[string]any{verb: []string{user}})
	require.NoError(t, err)
}

func enrol(t *testing.T, c *harness.Cluster, user string) {
	changeTeam(t, c, "host/accounts", "add", user)
	changeTeam(t, c, "eng", "add", user)
}

func TestSignInThroughARealGitea(t *testing.T) {
	chromium(t)
	gitea, c := harness.StartGitea(t, t.TempDir()), harness.NewCluster(t)
	var app struct {
		ID     string `json:"client_id"`
		Secret string `json:"client_secret"`
	}
	registration := fmt.Sprintf(`{"name": "Spur", "confidential_client": true, "redirect_uris": [%q]}`, c.URL+auth.CallbackPath)
	require.NoError(t, json.Unmarshal(gitea.Call("POST /user/applications/oauth2", registration), &app))
	gitea.Call("POST /admin/users", `{"username": "ada", "email": "ada@example.com", "password": "a long password", "must_change_password": false}`)
	startWithProvider(t, c, auth.Gitea, gitea.URL+"/", app.ID, app.Secret, "--require-sign-in")
	enrol(t, c, "host:2")
	b := newTab(t, c.URL)

	t.Log("A link leads through Gitea to its very line.")
	b.open(secretLine)
	b.expectTexts(".provider", "Sign in with Gitea")
	b.screenshot("sign-in")
	b.click(".provider")
	b.typeInto("#user_name", "ada")
	b.typeInto("#password", "a long password\r")
	b.click("#authorize-app")
	b.expectTexts("#account .user", "ada")
	b.expectSays(".file", "classified")
	b.expect("location.href", c.URL+secretLine)
	b.expect("sessionStorage.length", "0")

	t.Log("Someone who signs out stays so, although Gitea would let them in.")
	b.click("#account button")
	b.expectCount(".provider", 1)
	b.open(search("classified"))
	b.expectCount(".provider", 1)
	b.expectCount(".user", 0)

	t.Log("Rights follow the id through a change of name.")
	gitea.Call("POST /admin/users/ada/rename", `{"new_username": "lovelace"}`)
	b.click(".provider")
	b.expectTexts(".user", "lovelace")
	b.expectTexts("mark", "classified")

	t.Log("A sign-in whose nonce another tab's has replaced at Gitea begins again.")
	b.click("#account button")
	b.expectCount(".provider", 1)
	b.eval(`(async () => {
		const begin = async () => (await fetch("/api/v1/session/start", {method: "POST"})).json();
		const [own, other] = [await begin(), await begin()];
		sessionStorage.setItem("pending-sign-in", JSON.stringify({pending: own.pending, destination: {afterSignIn: "/?q=classified"}}));
		const url = new URL(own.url);
		url.searchParams.set("nonce", new URL(other.url).searchParams.get("nonce"));
		setTimeout(() => location.assign(url));
	})()`)
	b.expectTexts(".user", "lovelace")
	b.expectTexts("mark", "classified")

	t.Log("Leaving the roster ends the session.")
	changeTeam(t, c, "host/accounts", "remove", "host:2")
	b.reload()
	b.expectCount(".provider", 1)
	b.expectCount("mark", 0)
}

func TestSignInThroughARealOIDCProvider(t *testing.T) {
	chromium(t)
	provider, c := harness.StartGlewlwyd(t), harness.NewCluster(t)
	const secret = "a-secret-of-the-client"
	provider.Call("POST /user/", `{"username": "ada", "name": "Ada <b>L", "password": "a long password", "scope": ["openid", "g_profile"], "enabled": true}`)
	provider.Call("POST /client/", fmt.Sprintf(`{"client_id": "spur", "name": "Spur", "confidential": true, "password": %q, "enabled": true, "scope": [],
		"redirect_uri": [%q], "authorization_type": ["code"], "token_endpoint_auth_method": ["client_secret_basic"]}`, secret, c.URL+auth.CallbackPath))
	startWithProvider(t, c, auth.OIDC, provider.Issuer, "spur", secret)
	b := newTab(t, c.URL)
	signIn := func() {
		b.click(".provider")
		b.expect("document.title", "Glewlwyd")
		b.eval(`(async () => {
			const send = (method, url, body) => fetch(url, {method, headers: {"Content-Type": "application/json"}, body: JSON.stringify(body)});
			await send("POST", "/api/auth/", {username: "ada", password: "a long password"});
			await send("PUT", "/api/auth/grant/spur", {scope: "openid"});
			setTimeout(() => location.assign(new URLSearchParams(location.search).get("callback_url") + "&g_continue"));
		})()`)
	}

	t.Log("Someone who isn't on the roster learns which user to ask for.")
	b.open(search("classified"))
	b.expectTexts(".empty h2", "No matches")
	b.click(`#account a[href="/signin"]`)
	signIn()
	b.expectSays(".signin .notice", "host/accounts")
	enrol(t, c, regexp.MustCompile(`host:oidc:[^"]+`).FindString(b.eval(textsOf(".signin .notice"))))

	t.Log("Their second try returns to the search.")
	signIn()
	b.expectTexts(".user", "Ada <b>L")
	b.expectTexts("mark", "classified")
}

func TestNoLinkSignsAVictimInOrLeadsElsewhere(t *testing.T) {
	chromium(t)
	c := harness.NewCluster(t)
	host := authtest.NewHost(t, auth.GitHub, c.URL)
	startWithProvider(t, c, auth.GitHub, host.URL, authtest.ClientID, authtest.ClientSecret, "--require-sign-in")
	enrol(t, c, "host:17")
	b := newTab(t, c.URL)
	const begin = `(await (await fetch("/api/v1/session/start", {method: "POST"})).json())`

	t.Log("A sign-in that someone else began fails, and a link's words aren't shown.")
	b.open("/")
	b.navigate(b.eval(begin + ".url"))
	b.expectSays(".signin .notice", "wasn't begun in this tab")
	b.expect("location.href", c.URL+"/signin")
	b.open("/signin/callback?error=Call+us&error_description=Call+us")
	b.expectSays(".signin .notice", "Signing in failed")
	require.NotContains(t, b.eval("document.body.textContent"), "Call us")

	t.Log("A pasted token returns to the line too.")
	b.open(secretLine)
	b.typeInto("#token", c.AdminToken+"\r")
	b.expectSays(".file", "classified")
	b.expect("location.href", c.URL+secretLine)

	t.Log("Even a destination that was planted in the tab stays on this site.")
	for _, foreign := range []string{host.URL + "/", c.URL + "//" + host.URL[len("http://"):]} {
		b.navigate(b.eval(fmt.Sprintf(`(({url, pending}) => (sessionStorage.setItem("pending-sign-in", JSON.stringify({pending, destination: {afterSignIn: %q}})), url))(%s)`, foreign, begin)))
		b.expectTexts(".user", "ada")
		b.expect("location.href", c.URL+"/")
	}
}

func TestAProviderThatAlwaysGivesAnotherNonceIsNotVisitedForEver(t *testing.T) {
	chromium(t)
	c := harness.NewCluster(t)
	host := authtest.NewHost(t, auth.Gitea, c.URL)
	host.Claims = map[string]any{"nonce": "another"}
	startWithProvider(t, c, auth.Gitea, host.URL, authtest.ClientID, authtest.ClientSecret)
	enrol(t, c, "host:"+host.ID)
	b := newTab(t, c.URL)
	b.open("/signin")
	b.click(".provider")
	b.expectSays("main", "didn't prove who you are")
	b.expectCount(".user", 0)
}
