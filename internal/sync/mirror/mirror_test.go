package mirror_test

import (
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

type files = pushtest.Files

// world is a git host on loopback, a list of its URLs, and a Spur to mirror them to.
type world struct {
	t          *testing.T
	spur       *pushtest.Server
	host, home pushtest.Dir
	url        string
	// serve answers in place of the git host's own backend.
	serve   atomic.Pointer[http.Handler]
	backend http.Handler
	// api answers under /api/, unless it is nil. lastID is the last id that it has given out.
	api    atomic.Pointer[http.HandlerFunc]
	lastID atomic.Int64
	config mirror.Config
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	return newSerialWorld(t)
}

func newSerialWorld(t *testing.T) *world {
	w := &world{t: t, spur: pushtest.NewServer(t), host: pushtest.Folder(t, t.TempDir(), nil), home: pushtest.Folder(t, t.TempDir(), nil)}
	w.backend = pushtest.Backend(t, w.host.Path)
	w.answerWith(w.backend.ServeHTTP)
	server := httptest.NewServer(w)
	t.Cleanup(server.Close)
	w.url = server.URL
	log, err := os.Create(w.home.Join("log"))
	require.NoError(t, err)
	t.Cleanup(func() { log.Close() })
	w.config = mirror.Config{
		Client: w.spur.Client, Sources: []string{w.home.Join("urls")}, Data: w.home.Join("data"),
		MaxDelete: 1, Log: slog.New(slog.NewTextHandler(log, nil)),
	}
	return w
}

func (w *world) ServeHTTP(rw http.ResponseWriter, r *http.Request) {
	if api := w.api.Load(); api != nil && strings.HasPrefix(r.URL.Path, "/api/") {
		api.ServeHTTP(rw, r)
		return
	}
	(*w.serve.Load()).ServeHTTP(rw, r)
}

func (w *world) answerWith(handler http.HandlerFunc) { w.serve.Store(new(http.Handler(handler))) }

// repo makes a repository on the host, with one commit if there are files.
func (w *world) repo(name string, content files, flags ...string) pushtest.Dir {
	repo := pushtest.Init(w.t, w.host.Join(name), flags...)
	if content != nil {
		repo.Commit(content)
	}
	return repo
}

func (w *world) list(names ...string) {
	w.home.Write(files{"urls": "# Ours\n" + w.url + "/" + strings.Join(names, "\n"+w.url+"/")})
}

func (w *world) open() *mirror.Mirror {
	w.t.Helper()
	m, err := mirror.Open(w.t.Context(), w.config)
	require.NoError(w.t, err)
	w.t.Cleanup(m.Close)
	return m
}

// once is a whole run of `spur sync --once`.
func (w *world) once() error {
	m, err := mirror.Open(w.t.Context(), w.config)
	if err != nil {
		return err
	}
	defer m.Close()
	return m.Once()
}

func (w *world) log() string {
	log, _ := os.ReadFile(w.home.Join("log"))
	return string(log)
}

func (w *world) syncsTo(name string, want files) {
	w.t.Helper()
	err := w.once()
	require.NoError(w.t, err, w.log())
	require.Equal(w.t, want, w.spur.Files(name))
}

func TestFollowsARemoteThroughItsLife(t *testing.T) {
	tier.Integration(t)
	for _, format := range []string{"sha1", "sha256"} {
		t.Run(format, func(t *testing.T) {
			w := newWorld(t)
			repo := w.repo("acme/api", nil, "--object-format="+format)
			w.list("acme/api")
			w.syncsTo("acme/api", files{})

			first := repo.Commit(files{"a": "1", "b": "2"})
			w.syncsTo("acme/api", files{"a": "1", "b": "2"})
			second := repo.Commit(files{"c": "3"})
			w.syncsTo("acme/api", files{"a": "1", "b": "2", "c": "3"})
			require.Contains(t, w.log(), second+" files=1 ", "only the difference is sent")

			repo.Git("reset", "--hard", first)
			repo.Commit(files{"a": "forced"})
			w.syncsTo("acme/api", files{"a": "forced", "b": "2"})

			repo.Git("switch", "--orphan", "trunk")
			repo.Commit(files{"t": "4"})
			w.syncsTo("acme/api", files{"t": "4"})

			repo.Git("switch", "--orphan", "unborn")
			w.syncsTo("acme/api", files{"a": "forced", "b": "2"})

			repo.Git("branch", "-D", "main", "trunk")
			w.syncsTo("acme/api", files{})
		})
	}
}

func TestRemoteThatIsDownDeletesNothing(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("acme/api", files{"a": "1"})
	w.list("acme/api")
	w.syncsTo("acme/api", files{"a": "1"})
	repo.Commit(files{"a": "2"})
	for name, fault := range map[string]http.HandlerFunc{
		"404":      http.NotFound,
		"401":      func(rw http.ResponseWriter, _ *http.Request) { rw.WriteHeader(http.StatusUnauthorized) },
		"503":      func(rw http.ResponseWriter, _ *http.Request) { rw.WriteHeader(http.StatusServiceUnavailable) },
		"bare 200": func(http.ResponseWriter, *http.Request) {},
		"a page":   func(rw http.ResponseWriter, _ *http.Request) { _, _ = rw.Write([]byte("<p>Back soon</p>")) },
		"hangs up": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"lists, then fails": func(rw http.ResponseWriter, r *http.Request) {
			if r.ContentLength > 0 && peekFor(r, "command=fetch") {
				panic(http.ErrAbortHandler)
			}
			w.backend.ServeHTTP(rw, r)
		},
	} {
		w.answerWith(fault)
		require.Error(t, w.once(), name)
		require.Equal(t, files{"a": "1"}, w.spur.Files("acme/api"), name)
	}
	w.answerWith(w.backend.ServeHTTP)
	w.syncsTo("acme/api", files{"a": "2"})
}

func TestDeletesOnlyItsOwnThatLeftTheList(t *testing.T) {
	tier.Integration(t)
	w := newWorld(t)
	for _, name := range []string{"o/a", "o/b", "o/c", "o/d"} {
		w.repo(name, files{"f": name})
	}
	require.NoError(t, w.spur.Client.PutRepo(t.Context(), "o/theirs", api.RepoSettings{}))
	w.list("o/a", "o/b", "o/c", "o/d", "o/theirs")
	require.Error(t, w.once(), "the host has no o/theirs")
	w.list("o/a", "o/b", "o/c")
	w.syncsTo("o/d", nil)
	require.NotNil(t, w.spur.Files("o/theirs"))

	m := w.open()
	require.ErrorContains(t, w.once(), "another 'spur sync'")
	for _, list := range []string{"", w.url + "/o/a\n", w.url + "/o/a\n" + w.url + "/o/b\nnonsense\n"} {
		w.home.Write(files{"urls": list})
		require.Error(t, m.Once(), list)
		require.NotNil(t, w.spur.Files("o/c"), list)
	}
	require.NoError(t, os.Remove(w.home.Join("urls")))
	require.Error(t, m.Once())
	require.NotNil(t, w.spur.Files("o/c"))
}

func TestFolderOfBareRepositories(t *testing.T) {
	w := newWorld(t)
	work := pushtest.Init(t, t.TempDir())
	work.Commit(files{"a": "1"})
	for _, name := range []string{"o/a.git", "o/b.git"} {
		work.Git("clone", "--bare", work.Path, w.host.Join(name))
	}
	w.host.Write(files{"o/notes/x": "not a repository"})
	w.config.Sources = []string{w.host.Path}
	w.syncsTo("o/b", files{"a": "1"})
	require.Nil(t, w.spur.Files("o/notes"))

	work.Commit(files{"a": "2"})
	work.Git("push", w.host.Join("o/a.git"), "main")
	w.syncsTo("o/a", files{"a": "2"})

	// Unmounted.
	require.NoError(t, os.Rename(w.host.Join("o"), w.home.Join("o")))
	require.ErrorContains(t, w.once(), "holds no git repositories")
	require.NoError(t, os.Rename(w.home.Join("o"), w.host.Join("o")))

	// Damaged, and then deleted.
	require.NoError(t, os.Remove(w.host.Join("o/b.git/HEAD")))
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/b"))
	require.NoError(t, os.RemoveAll(w.host.Join("o/b.git")))
	w.syncsTo("o/b", nil)
}

func TestPublicAppliesOnlyToNewRepositories(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.config.Sources, w.config.Public = []string{w.url + "/o/r"}, true
	for _, want := range []bool{true, false} {
		require.NoError(t, w.once())
		got, err := w.spur.Client.Repo(t.Context(), "o/r")
		require.NoError(t, err)
		require.Equal(t, want, got.Public)
		require.NoError(t, w.spur.Client.PatchRepo(t.Context(), "o/r", api.RepoPatch{Public: new(false)}))
		require.NoError(t, os.RemoveAll(w.config.Data))
		repo.Commit(files{"a": "2"})
	}
}

func TestDamagedCloneMendsItself(t *testing.T) {
	tier.Integration(t)
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.list("o/r")
	w.syncsTo("o/r", files{"a": "1"})
	clones, err := filepath.Glob(w.home.Join("data/*/*.git"))
	require.NoError(t, err)
	for _, junk := range []string{"shallow.lock", "HEAD", "refs/heads/main"} {
		require.NoError(t, os.WriteFile(filepath.Join(clones[0], junk), []byte("junk"), 0o600))
		repo.Commit(files{"a": junk})
		w.syncsTo("o/r", files{"a": junk})
	}
}

func TestCredentialsAreUsedButNeverWritten(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user+":"+password == "ann:hunter2/$x" || user+":"+password == "hunter2token:" {
			w.backend.ServeHTTP(rw, r)
			return
		}
		rw.Header().Set("WWW-Authenticate", `Basic realm="git"`)
		rw.WriteHeader(http.StatusUnauthorized)
	})
	for login, works := range map[string]bool{"ann:hunter2%2F$x": true, "hunter2token": true, "ann:hunter2wrong": false, "ann:hunter2/$x": false, "ann:hunter2#": false} {
		w.home.Write(files{"urls": strings.Replace(w.url, "//", "//"+login+"@", 1) + "/o/r"})
		err := w.once()
		if works {
			require.NoError(t, err, w.log())
		} else {
			require.Error(t, err)
			require.NotContains(t, err.Error(), "hunter2")
		}
	}
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
	require.NoError(t, os.Remove(w.home.Join("urls")))
	require.NoError(t, filepath.WalkDir(w.home.Path, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // A folder has none.
		require.NotContains(t, path+string(content), "hunter2")
		return err
	}))
}

func TestRemotesThatWantOneNameHoldUpNoOthers(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "first"})
	w.repo("o/_git/r", files{"a": "second"})
	w.repo("o/other", files{"a": "other"})
	w.list("o/r", "o/_git/r", "o/other")
	require.Error(t, w.once())
	require.Contains(t, w.log(), "would both be")
	require.Nil(t, w.spur.Files("o/r"))
	require.NotNil(t, w.spur.Files("o/other"))

	w.list("o/r", "o/other")
	w.syncsTo("o/r", files{"a": "first"})
	w.list("o/_git/r", "o/r", "o/other")
	require.Error(t, w.once())
	require.Equal(t, files{"a": "first"}, w.spur.Files("o/r"))
}

func TestANameInTheListFollowsItsLine(t *testing.T) {
	tier.Integration(t)
	w := newWorld(t)
	w.config.TrustSources = true
	w.repo("o/r", files{"a": "first"})
	w.repo("moved/r", files{"a": "second"})
	w.list("o/r")
	w.syncsTo("o/r", files{"a": "first"})
	require.NoError(t, w.spur.Client.PatchRepo(t.Context(), "o/r", api.RepoPatch{Readers: &[]string{"user:ann"}}))
	for _, step := range []struct{ line, want string }{{"o/r o/r", "first"}, {"moved/r o/r", "second"}, {"o/r o/r", "first"}, {"o/r", "first"}} {
		w.list(step.line)
		w.syncsTo("o/r", files{"a": step.want})
	}
	repo, err := w.spur.Client.Repo(t.Context(), "o/r")
	require.NoError(t, err)
	require.Equal(t, []string{"user:ann"}, repo.Readers)

	w.home.Write(files{"other list": w.url + "/moved/r o/r"})
	w.config.Sources = []string{w.home.Join("other list")}
	require.Error(t, w.once(), "another list's line takes nothing over")
}

func TestRepositoryThatLostDataIsSentAgain(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.list("o/r")
	w.syncsTo("o/r", files{"a": "1"})
	w.spur.Damage("o/r")
	w.syncsTo("o/r", files{"a": "1"})
}

func TestOnlyTheRepositoryThatLeftGetsItsReadersBack(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.repo("o/stays", files{"a": "1"})
	w.config.Sources = []string{w.host.Path}
	w.syncsTo("o/r", files{"a": "1"})
	require.NoError(t, w.spur.Client.PatchRepo(t.Context(), "o/r", api.RepoPatch{Readers: &[]string{"user:ann"}}))
	repo.Commit(files{"a": "2"})
	require.NoError(t, os.Rename(repo.Path, w.home.Join("aside")))
	w.syncsTo("o/r", files{})
	require.NoError(t, os.Rename(w.home.Join("aside"), repo.Path))
	w.syncsTo("o/r", files{"a": "2"})

	require.NoError(t, os.RemoveAll(repo.Path))
	w.syncsTo("o/r", files{})
	w.repo("o/r", files{"a": "not for ann"})
	require.Error(t, w.once())
	require.Equal(t, files{}, w.spur.Files("o/r"))
}

func TestAURLUnderASecondNameDeletesNothing(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.config.Sources = []string{w.url + "/o/r"}
	w.syncsTo("o/r", files{"a": "1"})
	w.config.Repo = "second/name"
	w.syncsTo("second/name", files{"a": "1"})
	require.NotNil(t, w.spur.Files("o/r"))
}

func TestAUserWithoutAPasswordGetsItFromGitsHelper(t *testing.T) {
	w := newSerialWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user+":"+password == "bot:stored" {
			w.backend.ServeHTTP(rw, r)
			return
		}
		refusals["401"](rw, r)
	})
	w.home.Write(files{
		"urls":      strings.Replace(w.url, "//", "//bot@", 1) + "/o/r",
		"logins":    strings.Replace(w.url, "//", "//ann:other@", 1) + "\n" + strings.Replace(w.url, "//", "//bot:stored@", 1) + "\n",
		"gitconfig": "[credential]\nhelper = store --file " + w.home.Join("logins"),
	})
	t.Setenv("GIT_CONFIG_GLOBAL", w.home.Join("gitconfig"))
	w.syncsTo("o/r", files{"a": "1"})
}

func TestOnlyABranchStandsInForAnUnbornHEAD(t *testing.T) {
	for name, reach := range ways {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			repo := w.repo("o/r", files{"a": "old"})
			repo.Git("update-ref", "refs/tags/HEAD", "main")
			repo.Git("update-ref", "refs/original/refs/heads/trunk", "main")
			repo.Commit(files{"a": "new"})
			repo.Git("branch", "--move", "main", "trunk")
			repo.Git("symbolic-ref", "HEAD", "refs/heads/unborn")
			reach(w, "o/r")
			w.syncsTo("o/r", files{"a": "new"})
		})
	}
}

func TestARemoteThatHasLostItsDefaultBranchGivesNoOther(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	repo.Git("switch", "--create", "embargo")
	repo.Commit(files{"secret": "2"})
	repo.Git("switch", "main")
	w.list("o/r")
	w.syncsTo("o/r", files{"a": "1"})
	main := repo.Git("rev-parse", "main")
	require.NoError(t, os.Remove(repo.Join(".git/refs/heads/main")))
	w.loseCache()
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))

	repo.Git("update-ref", "refs/heads/main", main)
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
}
