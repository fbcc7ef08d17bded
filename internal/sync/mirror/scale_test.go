package mirror

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/forge/forgetest"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

var (
	scaleOwners = flag.Int("owners", 0, "run TestALargeHost with so many organisations")
	scaleRepos  = flag.Int("repos-each", 1000, "the repositories of each")
	scaleEvery  = flag.Duration("every", time.Minute, "its --every")
	scaleFor    = flag.Duration("for", 30*time.Minute, "how long it runs, by its own clock")
)

const (
	largeHostURL = "http://git.invalid"
	// hostLatency is that of each request to the host's API. Git, the server and the sync itself take no time on the test's clock.
	hostLatency = 200 * time.Millisecond
)

// largeWorld is a running sync between a mock of a large host and a model of a server that has mirrored it before.
type largeWorld struct {
	t      *testing.T
	host   *forgetest.Enterprise
	server *largeServer
	mirror *Mirror
	// active is the git repository of o1/r1. All the others share one that never changes.
	active pushtest.Dir
}

// TestALargeHost is a measurement. Every few minutes it makes a commit and two removals, and times each from its webhook.
// It replaces http.DefaultTransport, so it runs only when it is asked for:
//
//	go test ./internal/sync/mirror -run ALargeHost -owners 1000 -every 5m -timeout 1h -v
func TestALargeHost(t *testing.T) {
	if *scaleOwners == 0 {
		t.Skip("give -owners")
	}
	synctest.Test(t, func(t *testing.T) {
		w := newLargeWorld(t, *scaleOwners, *scaleRepos)
		began := time.Now()
		var running sync.WaitGroup
		running.Go(func() { w.mirror.Run(*scaleEvery) })
		defer running.Wait()
		defer w.mirror.Close()
		for round := int64(1); time.Since(began) < *scaleFor; round++ {
			time.Sleep(5 * time.Minute)
			commit, member, collaborator := w.timeCommit(round), w.timeTeamRemoval(round), w.timeCollaboratorRemoval(round)
			runtime.GC()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			t.Logf("at %s: commit %s, team's member %s, collaborator %s; %s; %d refused; CPU %s, live heap %d MB",
				time.Since(began).Round(time.Second), commit, member, collaborator, w.server.describe(), w.refused(), cpuTime(), memory.HeapAlloc>>20)
			if max(commit, member, collaborator) > time.Minute {
				t.Error("an event took over a minute to hold")
			}
		}
		require.Zero(t, w.server.longestLockout(), "the lease ended")
		require.Zero(t, w.refused())
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Round(time.Second)
}

func (w *largeWorld) refused() int {
	w.host.Lock()
	defer w.host.Unlock()
	return w.host.Limited
}

func newLargeWorld(t *testing.T, owners, reposEach int) *largeWorld {
	w := &largeWorld{t: t, host: forgetest.NewEnterprise(owners, reposEach), server: newLargeServer()}
	commit := w.makeGitRepos()
	serveHost(t, w.host)
	key, err := rsa.GenerateKey(rand.Reader, 1024)
	require.NoError(t, err)
	keyFile := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}), 0o600))
	account, err := forge.NewAppAccount(forgetest.AppID, keyFile)
	require.NoError(t, err)
	org, err := forge.Open(forge.GitHub, largeHostURL, account)
	require.NoError(t, err)
	host, err := forge.NewHost([]*forge.Org{org}, "")
	require.NoError(t, err)
	spur, err := client.New(client.Config{Server: "http://127.0.0.1", Transport: forgetest.InMemory{Handler: w.server}})
	require.NoError(t, err)
	w.mirror, err = Open(t.Context(), Config{
		Client: spur, Orgs: []*forge.Org{org}, Data: t.TempDir(), IsService: true, MaxDelete: 10, StaleAfter: max(api.DefaultStaleAfter, 3**scaleEvery),
		Permissions: Permissions{Host: host, Every: 10 * time.Minute, TTL: time.Hour},
		Log:         slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	require.NoError(t, err)
	w.seed(commit)
	return w
}

// makeGitRepos has git read the host's URLs from a folder, and returns the commit that all of them have.
func (w *largeWorld) makeGitRepos() string {
	root := pushtest.Folder(w.t, w.t.TempDir(), nil)
	idle := pushtest.Init(w.t, root.Join("idle"))
	commit := idle.Commit(pushtest.Files{"f": "0"})
	root.Git("clone", "--quiet", idle.Path, "o1/r1.git")
	w.active = pushtest.Folder(w.t, root.Join("o1/r1.git"), nil)
	require.NoError(w.t, os.Mkdir(root.Join("any"), 0o700))
	for i := 1; i <= w.host.ReposPerOwner; i++ {
		require.NoError(w.t, os.Symlink(idle.Path, root.Join(fmt.Sprintf("any/r%d.git", i))))
		if i > 1 {
			require.NoError(w.t, os.Symlink(idle.Path, root.Join(fmt.Sprintf("o1/r%d.git", i))))
		}
	}
	for i := 2; i <= w.host.Owners; i++ {
		require.NoError(w.t, os.Symlink("any", root.Join(fmt.Sprint("o", i))))
	}
	root.Write(pushtest.Files{"config": fmt.Sprintf("[url \"file://%s/\"]\n\tinsteadOf = %s/\n", root.Path, largeHostURL)})
	w.t.Setenv("GIT_CONFIG_GLOBAL", root.Join("config"))
	return commit
}

// pipes is a listener whose connections never leave the process, so that they can wait on a fake clock.
type pipes struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p pipes) Close() error {
	close(p.closed)
	return nil
}

// serveHost has every request that uses http.DefaultTransport reach a mock.
func serveHost(t *testing.T, host http.Handler) {
	listener := pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
	server := &http.Server{Handler: http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/api/") {
			rw.WriteHeader(http.StatusUnauthorized)
			return
		}
		time.Sleep(hostLatency)
		host.ServeHTTP(rw, r)
	})}
	go func() { _ = server.Serve(listener) }() // It ends when it is closed.
	usual := http.DefaultTransport
	http.DefaultTransport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		listener.conns <- theirs
		return ours, nil
	}}
	t.Cleanup(func() {
		http.DefaultTransport = usual
		time.Sleep(hostLatency)
		require.NoError(t, server.Close())
	})
}

func hostUsers(prefix string, ids []int64) (names []string) {
	for _, id := range ids {
		names = append(names, fmt.Sprint(prefix, api.HostUserPrefix, id))
	}
	return names
}

// seed leaves the server and the records as an import would, which at this size would take many hours.
func (w *largeWorld) seed(commit string) {
	for _, t := range w.mirror.plan.Load().targets {
		id, origin := t.listed.ID, t.place()
		origin.Sync, origin.Runner = t.from.id, ownRunner()
		known := t.record.get()
		known.Name, known.ListedAs, known.Origin, known.Commit, known.Ancestor = t.name, t.name, origin, commit, commit
		known.URL, known.Remote, known.Host = t.remote.url, gate{Is: closed, Since: 1, Obeyed: 1}, gate{Is: closed, Since: 1, Obeyed: 1}
		origin.Notes = api.Notes{Closed: 1, Private: 1, Epoch: 1}
		team, owners := fmt.Sprint("host/team/", w.host.TeamOf(id)), fmt.Sprint("host/owners/", w.host.OwnerOf(id))
		w.server.teams[team], w.server.teams[owners] = hostUsers("", w.host.Members(w.host.TeamOf(id))), []string{"host:1"}
		repo := &api.Repo{
			Name: t.name, AcknowledgedCommit: commit, IndexedCommit: commit, WebURL: t.webURL(), Branch: "main", Version: "1",
			Source: origin.Place, Origin: origin, SourceConfirmed: true, Sync: t.from.syncName(),
			Readers: append(hostUsers("user:", w.host.Collaborators(id)), "team:"+team, "team:"+owners),
		}
		w.server.add(repo)
		known.InStep = (&facts{target: t, repo: repo, epoch: 1, settings: w.mirror.settings}).fingerprint()
		t.record.state = known
	}
	for user := range int64(w.host.Users()) {
		w.server.teams[api.RosterTeam] = append(w.server.teams[api.RosterTeam], hostUsers("", []int64{user + 1})...)
	}
}

// timeEvent changes the host, sends a webhook, and returns how long it takes until a condition holds on the server.
func (w *largeWorld) timeEvent(kind string, change func() forgetest.Object, holds func() bool) time.Duration {
	w.host.Lock()
	body, err := json.Marshal(change())
	w.host.Unlock()
	require.NoError(w.t, err)
	request := httptest.NewRequest(http.MethodPost, "/?token=secret", strings.NewReader(string(body)))
	request.Header.Set("X-GitHub-Event", kind)
	isDone := func() bool {
		w.server.Lock()
		defer w.server.Unlock()
		return holds()
	}
	require.False(w.t, isDone())
	began := time.Now()
	w.mirror.Webhooks(func() []byte { return []byte("secret") }).ServeHTTP(httptest.NewRecorder(), request)
	for !isDone() && time.Since(began) < 3*time.Hour {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began)
}

func (w *largeWorld) repoInEvent(id int64) forgetest.Object {
	repo := w.host.DescribeRepo(id)
	repo["html_url"] = largeHostURL + "/" + w.host.Path(id)
	return repo
}

func (w *largeWorld) timeCommit(round int64) time.Duration {
	commit := w.active.Commit(pushtest.Files{"f": fmt.Sprint(round)})
	return w.timeEvent("push", func() forgetest.Object {
		w.host.Pushed[1] = time.Now()
		return forgetest.Object{"repository": w.repoInEvent(1)}
	}, func() bool { return w.server.byName["o1/r1"].AcknowledgedCommit == commit })
}

func (w *largeWorld) timeTeamRemoval(round int64) time.Duration {
	repo := int64(w.host.Owners*w.host.ReposPerOwner) - round
	team := w.host.TeamOf(repo)
	user := w.host.Members(team)[:1]
	return w.timeEvent("membership", func() forgetest.Object {
		node := fmt.Sprint("Team:", team)
		w.host.Left[node] = append(w.host.Left[node], user...)
		return forgetest.Object{"action": "removed", "organization": forgetest.Object{"login": fmt.Sprint("o", w.host.OwnerOf(repo))}}
	}, func() bool {
		return !slices.Contains(w.server.teams[fmt.Sprint("host/team/", team)], hostUsers("", user)[0])
	})
}

func (w *largeWorld) timeCollaboratorRemoval(round int64) time.Duration {
	repo := 10 * round
	user := w.host.Collaborators(repo)
	return w.timeEvent("member", func() forgetest.Object {
		w.host.Left[fmt.Sprint("Repository:", repo)] = user
		return forgetest.Object{"action": "removed", "repository": w.repoInEvent(repo), "organization": forgetest.Object{"login": fmt.Sprint("o", w.host.OwnerOf(repo))}}
	}, func() bool {
		return !slices.Contains(w.server.byName[w.host.Path(repo)].Readers, hostUsers("user:", user)[0])
	})
}

// largeServer is a model of the calls that a sync makes. Unlike pushtest.Server, it has pages, teams and a lease, and keeps no files.
type largeServer struct {
	sync.Mutex
	repos   []*api.Repo
	byName  map[string]*api.Repo
	byOwner map[string][]*api.Repo
	teams   map[string][]string
	report  api.SyncReport
	// passBegan is of the newest pass, and leaseEnds is zero before the first.
	passBegan, leaseEnds time.Time
	renewals             int
	lockout              time.Duration
}

func newLargeServer() *largeServer {
	return &largeServer{byName: map[string]*api.Repo{}, byOwner: map[string][]*api.Repo{}, teams: map[string][]string{}}
}

func (s *largeServer) add(repo *api.Repo) {
	owner, _, _ := strings.Cut(repo.Name, "/")
	s.repos, s.byName[repo.Name], s.byOwner[owner] = append(s.repos, repo), repo, append(s.byOwner[owner], repo)
}

func (s *largeServer) longestLockout() time.Duration {
	s.Lock()
	defer s.Unlock()
	return max(s.lockout, time.Since(s.leaseEnds))
}

func (s *largeServer) describe() string {
	s.Lock()
	defer s.Unlock()
	oldest := "unknown"
	if !s.report.LastChecked.IsZero() {
		oldest = time.Since(s.report.LastChecked).Round(time.Second).String()
	}
	return fmt.Sprintf("%d renewals, the lease has %s left, the oldest check is %s old", s.renewals, time.Until(s.leaseEnds).Round(time.Second), oldest)
}

func (s *largeServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.Lock()
	defer s.Unlock()
	kind, name, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/api/v1/"), "/")
	answer := s.answer(r, kind, name)
	if refusal, isRefusal := answer.(*api.Error); isRefusal {
		w.WriteHeader(refusal.Status())
		answer = api.ErrorResponse{Error: refusal}
	}
	_ = api.Encode(w, answer) // The recorder doesn't fail.
}

func (s *largeServer) answer(r *http.Request, kind, name string) any {
	decode := func(into any) { _ = json.NewDecoder(r.Body).Decode(into) } // The client wrote it.
	switch r.Method + " " + kind {
	case "GET repos":
		if name != "" {
			return s.byName[name]
		}
		return pageOf(s.repos, r)
	case "GET readable":
		return pageOf(s.byOwner[r.FormValue("owner")], r)
	case "PATCH repos":
		repo := s.byName[name]
		if strings.Trim(r.Header.Get("If-Match"), `"`) != repo.Version {
			return &api.Error{Code: api.CodeChanged}
		}
		decode(repo)
		repo.Version += "1"
		return repo
	case "POST push":
		var header api.PushHeader
		decode(&header)
		s.byName[header.Repo].AcknowledgedCommit, s.byName[header.Repo].IndexedCommit = header.Commit, header.Commit
		return api.PushResponse{Repo: header.Repo, Commit: header.Commit}
	case "GET teams":
		if name != "" {
			return api.TeamState{Name: name, Members: s.teams[name], Version: "1"}
		}
		var list api.TeamList
		for team := range s.teams {
			list.Teams = append(list.Teams, team)
		}
		return list
	case "PATCH teams":
		var patch api.TeamPatch
		decode(&patch)
		s.teams[name] = append(without(s.teams[name], sortedSet(patch.Remove)), patch.Add...)
	case "PUT syncs":
		if name != permissionsSync {
			s.report = api.SyncReport{}
			decode(&s.report)
		}
	case "POST permissions":
		return s.notePass(name)
	case "GET permissions":
		return api.Permissions{Copied: true, Lease: api.Lease{Pass: "1", SecondsLeft: max(time.Until(s.leaseEnds).Seconds(), 0)}}
	case "POST search":
		return api.SearchResponse{Snapshot: "cluster-1-0"}
	}
	return map[string]any{"name": name, "version": "1", "tokens": []any{}, "blobs": []any{}}
}

func (s *largeServer) notePass(step string) api.Pass {
	if step == "begin" {
		s.passBegan = time.Now()
	}
	if step == "finish" {
		s.lockout = max(s.lockout, time.Since(s.leaseEnds))
		s.renewals++
	}
	if step == "finish" || s.leaseEnds.IsZero() {
		s.leaseEnds = s.passBegan.Add(time.Hour)
	}
	return api.Pass{Pass: "1"}
}

func pageOf(repos []*api.Repo, r *http.Request) (page api.RepoList) {
	from, _ := strconv.Atoi(r.FormValue("cursor")) // The first page has none.
	to := min(from+1000, len(repos))
	for _, repo := range repos[from:to] {
		page.Repos = append(page.Repos, *repo)
	}
	if to < len(repos) {
		page.Cursor = strconv.Itoa(to)
	}
	return page
}
