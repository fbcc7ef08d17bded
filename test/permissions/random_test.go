//go:build integration

package permissions_test

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/tier"
)

func forSeeds(t *testing.T, run func(*testing.T, *rand.Rand)) {
	t.Parallel()
	seeds := uint64(1)
	if tier.Stress() {
		seeds = 4
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			run(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// apiRoutes returns each "METHOD /path" of the API's description.
func apiRoutes(t *testing.T) (routes []string) {
	text, err := os.ReadFile("../../api/openapi.yaml")
	require.NoError(t, err)
	var path string
	for _, line := range regexp.MustCompile(`(?m)^  (/\S+):|^    (get|put|post|patch|delete):`).FindAllStringSubmatch(string(text), -1) {
		if line[1] != "" {
			path = line[1]
			continue
		}
		routes = append(routes, strings.ToUpper(line[2])+" "+path)
	}
	require.Greater(t, len(routes), 40)
	return routes
}

// pusher sends random requests with a token that can only push to acme. It knows every repository's origin and commit.
type pusher struct {
	*spur
	rng    *rand.Rand
	token  string
	routes []string
	// repos are all of the server's, and secrets the private ones.
	repos, secrets []api.Repo
	// claims has what this round's requests say of each name's origin, so that no later one undoes it before the sync has looked.
	claims map[string]object
	// landed counts the writes that got 200.
	landed int
}

func (p *pusher) claim(own api.Repo) object {
	other := oneOf(p.rng, oneOf(p.rng, p.repos, p.secrets, p.secrets)...).Origin
	mixed := own.Origin
	mixed.Place, mixed.HostID = oneOf(p.rng, mixed.Place, other.Place), oneOf(p.rng, mixed.HostID, other.HostID, "")
	mixed.Notes = oneOf(p.rng, mixed.Notes, other.Notes, api.Notes{Closed: 1, Private: 1})
	reopened := other
	reopened.HostID, reopened.Created, reopened.Notes = "", 0, api.Notes{Closed: 1, Private: 1, Epoch: 1}
	disowned := own.Origin
	disowned.Sync, disowned.Runner = "", ""
	return oneOf(p.rng, object{}, object{"origin": own.Origin}, object{"origin": other}, object{"origin": reopened}, object{"origin": reopened},
		object{"origin": mixed}, object{"origin": disowned},
		object{"source": ""}, object{"source": other.Place}, object{"source": fmt.Sprintf("%s (id %s)", other.Place, other.HostID)},
		object{"source": fmt.Sprintf("%s (sync %s%s)", other.Place, other.Sync, other.Runner)})
}

func (p *pusher) sendAny() {
	own := oneOf(p.rng, p.repos...)
	name := oneOf(p.rng, own.Name, own.Name, "acme/new")
	route := oneOf(p.rng, oneOf(p.rng, p.routes...), "POST /api/v1/push", "PATCH /api/v1/repos/{name}", "PUT /api/v1/repos/{name}")
	settings := oneOf(p.rng, object{"public": true}, object{"readers": []string{api.SignedIn}}, object{"name": "acme/renamed"})
	if p.claims[name] == nil {
		p.claims[name] = p.claim(own)
	}
	body := maps.Clone(p.claims[name])
	switch {
	case strings.HasSuffix(route, "/push"):
		commit := oneOf(p.rng, fmt.Sprintf("%040x", p.rng.Uint64()), oneOf(p.rng, p.repos...).AcknowledgedCommit)
		maps.Copy(body, object{"repo": name, "commit": commit, "full": true, "files": 0, "take_over": p.rng.IntN(4) > 0})
		maps.Copy(body, oneOf(p.rng, nil, nil, nil, object{"settings": settings}))
	case strings.Contains(route, "/repos/"):
		maps.Copy(body, oneOf(p.rng, nil, nil, nil, settings))
	default:
		body = oneOf(p.rng, object{}, object{"query": "salaries"}, object{"user": "host:1"}, object{"add": []string{"host:2"}}, object{"token": p.token})
	}
	text, err := json.Marshal(body)
	require.NoError(p.t, err)
	method, path, _ := strings.Cut(strings.Replace(route, "{name}", name, 1), " ")
	if method == http.MethodGet {
		path += "?q=salaries&repo=" + name + "&path=salaries"
	}
	request, err := http.NewRequestWithContext(p.t.Context(), method, p.URL+path, strings.NewReader(string(text)))
	require.NoError(p.t, err)
	request.Header.Set("Authorization", "Bearer "+p.token)
	if method == http.MethodPut {
		request.Header.Set("If-None-Match", "*")
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(p.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(p.t, err)
	if response.StatusCode != http.StatusOK {
		return
	}
	require.NotContains(p.t, string(answer), "salaries", route)
	if method != http.MethodGet {
		p.landed++
		p.t.Log(method, path, string(text))
	}
}

func TestNoRequestOfAPushTokenGainsAnyoneAFile(t *testing.T) {
	forSeeds(t, func(t *testing.T, rng *rand.Rand) {
		g := startGitea(t)
		g.addUsers("ann")
		g.addOrg("acme", "boss", "public")
		g.addOrg("hr", "boss", "private")
		g.addRepo("acme/site", false)
		secrets := []string{"acme/secret", "hr/pay"}
		for _, repo := range secrets {
			g.addRepo(repo, true)
			g.commit(repo, "salaries")
		}
		s := g.mirror()
		unmirrored := []string{"acme/a", "acme/b", "acme/c", "acme/d"}
		for _, name := range unmirrored {
			_, err := s.admin.CreateRepo(t.Context(), name, api.RepoSettings{Public: true})
			require.NoError(t, err)
		}
		s.once("--public")
		ci, err := s.admin.CreateToken(t.Context(), api.TokenRequest{User: "ci", Push: []string{"acme"}})
		require.NoError(t, err)
		p := &pusher{spur: s, rng: rng, token: ci.Token, routes: apiRoutes(t)}
		for repo, err := range s.admin.Repos(t.Context()) {
			require.NoError(t, err)
			p.repos = append(p.repos, repo)
			if !repo.Public {
				p.secrets = append(p.secrets, repo)
			}
		}
		ann := s.tokenOf(g.people["ann"].id)
		s.keepSyncing("--public", "--permissions-every=1s")

		for round := range 8 {
			for _, name := range unmirrored {
				require.NoError(t, s.admin.PatchRepo(t.Context(), name, api.RepoPatch{Public: new(true)}))
			}
			p.claims = map[string]object{}
			for range 120 {
				p.sendAny()
			}
			word := fmt.Sprint("salaries", round)
			g.commit("acme/secret", word+"_acme")
			g.commit("hr/pay", word+"_hr")
			s.awaitWord(s.AdminToken, word+"_hr")
			s.awaitPassAfter(s.lease().CopiedAt)
			require.False(t, s.finds("", "salaries"), "a stranger, in round %d", round)
			require.False(t, s.finds(ann, "salaries"), "an employee, in round %d", round)
		}
		require.Greater(t, p.landed, 20)
	})
}

// life is a company on a Gitea whose every commit adds a word, and removes the last.
type life struct {
	*changer
	s *spur
	// words and blobs have each repository's present file, by its id.
	words, blobs map[int64]string

	mu sync.Mutex
	// cloneable has the words that each person could clone at some time.
	cloneable map[string][]string
	// found counts the words that checks have seen someone find.
	found int
}

func (l *life) commitTo(repo string) {
	id, isServed := l.try("GET /repos/"+repo, nil)
	if !isServed {
		return
	}
	if l.words[id] != "" {
		l.do("DELETE /repos/"+repo+"/contents/"+l.words[id], object{"sha": l.blobs[id]})
	}
	l.words[id] = fmt.Sprint("word", len(l.story))
	l.blobs[id] = l.commit(repo, l.words[id])
	l.story = append(l.story, l.words[id]+" in "+repo)
}

func (l *life) hire(name string) {
	l.addUsers(name)
	team := l.pick(l.teams...)
	l.do("PUT "+team+"/members/"+name, nil)
	l.story = append(l.story, name+" is hired into "+team)
}

func (l *life) noteClones() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, p := range l.people {
		for _, repo := range l.cloned(p, l.repos()) {
			l.cloneable[name] = append(l.cloneable[name], l.words[l.do("GET /repos/"+repo, nil)])
		}
	}
}

// check fails if anyone finds a word that they could never clone.
func (l *life) check() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, p := range l.people {
		answer, err := l.s.as(p.token).Search(l.t.Context(), api.SearchRequest{Query: "path:word", Limit: 1000, TimeoutMS: 10_000})
		if api.HasCode(err, api.CodeUnauthenticated) {
			continue
		}
		require.NoError(l.t, err)
		for _, result := range answer.Results {
			l.found++
			if at := result.Locations[0]; !slices.Contains(l.cloneable[name], at.Path) && !l.t.Failed() {
				l.t.Errorf("%s finds %s in %s, after\n%s", name, at.Path, at.Repo, strings.Join(l.story, "\n"))
			}
		}
	}
}

// failSome has the host fail one kind of request, which is given by the end of its path.
func (l *life) failSome(kinds ...string) (stop func()) {
	kind, status := l.pick(kinds...), oneOf(l.rng, http.StatusNotFound, http.StatusNotFound, http.StatusBadGateway)
	l.story = append(l.story, fmt.Sprint("a sync gets ", status, " for ", kind))
	return l.intercept(kind, failing(status))
}

// A removal takes a pass that can read it. So commits come before and after changes, and surveys fail only when no commit follows a removal.
func TestInARandomLifeNobodyFindsACommitThatTheyCouldNeverClone(t *testing.T) {
	forSeeds(t, func(t *testing.T, rng *rand.Rand) {
		l := &life{changer: &changer{gitea: startGitea(t), rng: rng}, words: map[int64]string{}, blobs: map[int64]string{}, cloneable: map[string][]string{}}
		l.addUsers("ann", "bob", "cy")
		l.addOrgWithTeams("one")
		l.addOrgWithTeams("two")
		l.s = l.mirror()
		checking := l.s.behind(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			server.ServeHTTP(w, r)
			if r.Method != http.MethodGet {
				l.check()
			}
		})
		commitToSome := func() {
			for _, repo := range l.repos() {
				if rng.IntN(3) > 0 {
					l.commitTo(repo)
				}
			}
			l.noteClones()
		}
		changeSome := func() {
			for range 12 {
				l.change()
			}
		}
		syncTwice := func(failingKinds ...string) {
			for _, p := range l.people {
				p.token = l.s.tokenOf(p.id)
			}
			stop := l.failSome(failingKinds...)
			l.s.tryOnce(checking)
			stop()
			l.s.tryOnce(checking)
		}
		for round := range 3 {
			changeSome()
			commitToSome()
			syncTwice("r0.git/git-upload-pack", "r1.git/git-upload-pack", "git-upload-pack")

			commitToSome()
			changeSome()
			l.hire(fmt.Sprint("new", round))
			l.noteClones()
			syncTwice("/collaborators", "/members", "/teams", "/admin/users", "r0.git/info/refs", "r1.git/info/refs", "git-upload-pack")
		}
		require.Greater(t, l.found, 100)
	})
}
