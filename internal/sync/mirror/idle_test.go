package mirror_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// idleWorld has the organisation o at a GitHub that lists when o/a and o/b were last pushed to.
type idleWorld struct {
	*world
	m *mirror.Mirror
	a pushtest.Dir

	mu sync.Mutex
	// pushedA is in Unix seconds. polled has the repositories that git has asked for.
	pushedA int64
	isDown  bool
	polled  map[string]bool
}

func newIdleWorld(t *testing.T) *idleWorld {
	tier.Integration(t)
	w := &idleWorld{world: newWorld(t), pushedA: 1, polled: map[string]bool{}}
	w.a = w.repo("o/a.git", files{"f": "1"})
	w.repo("o/b.git", files{"f": "b"})
	w.api.Store(new(http.HandlerFunc(w.serveAPI)))
	w.answerWith(w.serveGit)
	account, err := forge.NewAccount("")
	require.NoError(t, err)
	org, err := forge.Open(forge.GitHub, w.url+"/o", account)
	require.NoError(t, err)
	w.config.Sources, w.config.Orgs = nil, []*forge.Org{org}
	w.start()
	w.requirePolls("a", "b")
	return w
}

func (w *idleWorld) start() {
	w.m = w.open()
	w.m.PollIdle(0)
	w.m.AgeActivity(time.Hour)
}

func (w *idleWorld) serveAPI(rw http.ResponseWriter, r *http.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	row := func(id int, name string, pushed int64) map[string]any {
		return map[string]any{"id": id, "full_name": "o/" + name, "private": false, "pushed_at": time.Unix(pushed, 0)}
	}
	a, b := row(1, "a", w.pushedA), row(2, "b", 1)
	answers := map[string]any{"orgs/o/repos": []any{a, b}, "repos/o/a": a, "repos/o/b": b}
	_ = json.NewEncoder(rw).Encode(answers[strings.TrimPrefix(r.URL.Path, "/api/v3/")])
}

func (w *idleWorld) serveGit(rw http.ResponseWriter, r *http.Request) {
	w.mu.Lock()
	name, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/o/"), ".git")
	w.polled[name] = true
	isDown := w.isDown
	w.mu.Unlock()
	if isDown {
		rw.WriteHeader(http.StatusBadGateway)
		return
	}
	w.backend.ServeHTTP(rw, r)
}

func (w *idleWorld) change(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

// requirePolls makes a pass, which fails only while git is down.
func (w *idleWorld) requirePolls(names ...string) {
	w.t.Helper()
	w.change(func() { clear(w.polled) })
	err := w.m.Once()
	w.change(func() {
		require.Equal(w.t, w.isDown, err != nil, w.log())
		require.ElementsMatch(w.t, names, slices.Collect(maps.Keys(w.polled)))
	})
}

func TestAListingChecksIdleRepositoriesAlsoAfterARestart(t *testing.T) {
	w := newIdleWorld(t)
	w.m.Close()
	w.start()
	began := time.Now()
	w.requirePolls()
	require.False(t, w.spur.Repo("o/a").LastChecked.Before(began))

	w.m.Close()
	require.NoError(t, w.config.Refs.AddTags("v*"))
	w.start()
	w.requirePolls("a", "b")
}

func TestAPushInTheSecondOfTheLastIsNotMissed(t *testing.T) {
	w := newIdleWorld(t)
	w.a.Commit(files{"f": "2"})
	w.change(func() { w.pushedA++ })
	w.m.PollIdle(2) // However slow the pass that first sees this time is, it then leaves nothing idle.
	w.requirePolls("a", "b")
	w.m.PollIdle(0)
	w.m.AgeActivity(-time.Hour)
	w.requirePolls("a", "b")

	w.a.Commit(files{"f": "3"})
	w.m.AgeActivity(time.Hour)
	w.requirePolls("a", "b")
	require.Equal(t, files{"f": "3"}, w.spur.Files("o/a"))
	w.requirePolls()

	w.a.Commit(files{"f": "4"})
	w.change(func() { w.pushedA++ })
	w.requirePolls("a")
	require.Equal(t, files{"f": "4"}, w.spur.Files("o/a"))
}

func TestNoListingVouchesForWhatHasChangedOnTheServer(t *testing.T) {
	w := newIdleWorld(t)
	restore := w.spur.Backup()
	w.spur.Damage("o/a")
	w.requirePolls("a")
	require.Equal(t, files{"f": "1"}, w.spur.Files("o/a"))

	restore()
	w.requirePolls("a", "b")

	w.spur.Patch("o/b", api.RepoPatch{Public: new(true)})
	w.requirePolls("b")
	w.requirePolls("b")
}

func TestAnIdleRepositoryWhosePollFailsIsIdleNoLonger(t *testing.T) {
	w := newIdleWorld(t)
	w.m.PollIdle(1)
	w.change(func() { w.isDown = true })
	require.Error(t, w.m.Once())
	failing := w.spur.Report(w.url + "/o").Failing
	require.Len(t, failing, 1)
	w.m.PollIdle(0)
	w.requirePolls(strings.TrimPrefix(failing[0].Repo, "o/"))
	require.Equal(t, failing[0].LastChecked, w.spur.Report(w.url + "/o").Failing[0].LastChecked)
}
