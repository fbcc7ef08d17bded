//go:build integration

package permissions_test

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/test/harness"
)

const (
	syncScopes = "read:admin,read:organization,read:repository,read:user"
	password   = "a long password"
)

type object = map[string]any

// gitea is a real one, behind a proxy that a test can have misbehave.
type gitea struct {
	*harness.Gitea
	t   testing.TB
	dir string
	// proxyURL is what the sync is given. trouble may answer a request there, and then returns true.
	proxyURL string
	trouble  atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	people   map[string]*person
}

type person struct {
	id int64
	// gitToken is Gitea's, and token is Spur's.
	gitToken, token string
}

func startGitea(t testing.TB) *gitea {
	dir := t.TempDir()
	g := &gitea{Gitea: harness.StartGitea(t, dir), t: t, dir: dir, people: map[string]*person{}}
	target, err := url.Parse(g.URL)
	require.NoError(t, err)
	forward := harness.NewReverseProxy(target)
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if trouble := g.trouble.Load(); trouble == nil || !(*trouble)(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	g.proxyURL = proxy.URL
	return g
}

// mirror starts a cluster for the whole host.
func (g *gitea) mirror(upFlags ...string) *spur {
	return startSpur(g.t, "gitea", g.proxyURL, g.adminToken(syncScopes), upFlags...)
}

func (g *gitea) adminToken(scopes string) string {
	return g.NewToken("--username=boss", "--token-name="+rand.Text(), "--scopes="+scopes)
}

// registerApp makes the OAuth application of the Spur at a URL.
func (g *gitea) registerApp(spurURL string) oauth2.Config {
	var app struct {
		ID     string `json:"client_id"`
		Secret string `json:"client_secret"`
	}
	registration := object{"name": "Spur", "confidential_client": true, "redirect_uris": []string{spurURL + "/signin/callback"}}
	require.True(g.t, g.send("POST /user/applications/oauth2", registration, "token "+g.Token, &app))
	endpoint := oauth2.Endpoint{AuthURL: g.URL + "/login/oauth/authorize", TokenURL: g.URL + "/login/oauth/access_token"}
	return oauth2.Config{ClientID: app.ID, ClientSecret: app.Secret, RedirectURL: spurURL + "/signin/callback", Endpoint: endpoint, Scopes: []string{"openid", "read:user"}}
}

// intercept has answer take the requests whose path ends so, until the returned function is called.
func (g *gitea) intercept(pathEnd string, answer func(http.ResponseWriter, *http.Request) bool) (stop func()) {
	g.trouble.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, pathEnd) && answer(w, r)
	}))
	return func() { g.trouble.Store(nil) }
}

func failing(status int) func(http.ResponseWriter, *http.Request) bool {
	return func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(status)
		return true
	}
}

// try sends "METHOD /path" to the API as the admin, and returns the answer's id and whether it succeeded.
func (g *gitea) try(route string, body object) (id int64, ok bool) {
	var made struct{ ID int64 }
	ok = g.send(route, body, "token "+g.Token, &made)
	return made.ID, ok
}

func (g *gitea) send(route string, body object, authorization string, answer any) (ok bool) {
	method, path, _ := strings.Cut(route, " ")
	text, err := json.Marshal(body)
	require.NoError(g.t, err)
	request, err := http.NewRequestWithContext(g.t.Context(), method, g.URL+"/api/v1"+path, strings.NewReader(string(text)))
	require.NoError(g.t, err)
	request.Header = http.Header{"Authorization": {authorization}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.t, err)
	defer response.Body.Close()
	text, _ = io.ReadAll(response.Body)
	_ = json.Unmarshal(text, answer) // Many answers are empty.
	return response.StatusCode < http.StatusMultipleChoices
}

func (g *gitea) do(route string, body object) int64 {
	g.t.Helper()
	id, ok := g.try(route, body)
	require.True(g.t, ok, "%s %v", route, body)
	return id
}

func basic(user, secret string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+secret))
}

func (g *gitea) addUsers(names ...string) {
	for _, name := range names {
		id := g.do("POST /admin/users", object{"username": name, "email": rand.Text() + "@example.com", "password": password, "must_change_password": false})
		var token struct{ Sha1 string }
		require.True(g.t, g.send("POST /users/"+name+"/tokens", object{"name": "git", "scopes": []string{"read:repository"}}, basic(name, password), &token))
		g.people[name] = &person{id: id, gitToken: token.Sha1}
	}
}

func (g *gitea) editUser(name, field string, value any) {
	g.do("PATCH /admin/users/"+name, object{"login_name": name, field: value})
}

func (g *gitea) addOrg(name, owner, visibility string) {
	g.do("POST /admin/users/"+owner+"/orgs", object{"username": name, "visibility": visibility})
}

func (g *gitea) addRepo(path string, private bool) {
	owner, name, _ := strings.Cut(path, "/")
	g.do("POST /admin/users/"+owner+"/repos", object{"name": name, "private": private, "auto_init": true, "description": rand.Text(), "readme": "Default"})
}

var code, issues = object{"repo.code": "read"}, object{"repo.issues": "write"}

// addTeam gives it all of the organisation's repositories if repos is nil.
func (g *gitea) addTeam(org, name, permission string, units object, repos []string, members ...string) (path string) {
	id := g.do("POST /orgs/"+org+"/teams", object{"name": name, "permission": permission, "units_map": units, "includes_all_repositories": repos == nil})
	path = fmt.Sprint("/teams/", id)
	for _, repo := range repos {
		g.do("PUT "+path+"/repos/"+org+"/"+repo, nil)
	}
	for _, member := range members {
		g.do("PUT "+path+"/members/"+member, nil)
	}
	return path
}

func (g *gitea) collaborate(repo string, names ...string) {
	for _, name := range names {
		g.do("PUT /repos/"+repo+"/collaborators/"+name, object{"permission": "read"})
	}
}

// repos reads Gitea's disk, so that one which the API leaves out is noticed.
func (g *gitea) repos() (paths []string) {
	root := filepath.Join(g.dir, "data", "gitea-repositories")
	folders, err := filepath.Glob(filepath.Join(root, "*", "*.git"))
	require.NoError(g.t, err)
	for _, folder := range folders {
		paths = append(paths, strings.TrimSuffix(strings.TrimPrefix(folder, root+"/"), ".git"))
	}
	slices.Sort(paths)
	return paths
}

// cloned returns those of some repositories that a person can clone.
func (g *gitea) cloned(p *person, repos []string) []string {
	paths, dir := make([]string, len(repos)), g.t.TempDir()
	var clones errgroup.Group
	clones.SetLimit(4)
	for i, repo := range repos {
		clones.Go(func() error {
			into := filepath.Join(dir, fmt.Sprint(i))
			git := exec.CommandContext(g.t.Context(), "git", "-c", "http.extraHeader=Authorization: "+basic("oauth2", p.gitToken),
				"clone", "--quiet", "--template=", g.URL+"/"+repo+".git", into)
			git.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_TERMINAL_PROMPT=0", "GIT_CONFIG_NOSYSTEM=1", "LC_ALL=C"}
			said, _ := git.CombinedOutput()
			if _, err := os.Stat(filepath.Join(into, readme)); err == nil {
				paths[i] = repo
				return nil
			}
			// An outage must not pass for a refusal. A disabled account gets a web page.
			for _, refusal := range []string{"not found", "error: 403", "could not read Username", "is this a git repository"} {
				if strings.Contains(string(said), refusal) {
					return nil
				}
			}
			return fmt.Errorf("git clone %s: %s", repo, said)
		})
	}
	require.NoError(g.t, clones.Wait())
	require.NoError(g.t, os.RemoveAll(dir))
	return slices.Collect(slices.Values(slices.DeleteFunc(paths, func(path string) bool { return path == "" })))
}

// requireSame checks that each person reads in Spur just what they can clone, and returns that.
func (g *gitea) requireSame(s *spur, story string) map[string][]string {
	g.t.Helper()
	repos, all := g.repos(), map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(g.people)) {
		p := g.people[name]
		p.token, all[name] = s.tokenOf(p.id), g.cloned(p, repos)
		s.requireReads(p.token, repos, all[name], name+story)
	}
	return all
}
