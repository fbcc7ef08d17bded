package mirror_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/test/knownbug"
	"github.com/spur-search/spur/test/tier"
)

// group is a GitLab group o, whose paths o/r0, o/r1 and so on all have the same files.
type group struct {
	*world
	mu  sync.Mutex
	ids map[string]int
	// taken is a path that passes to another repository, with other files, when git first asks for it.
	taken string
	// isLent has every path give the other files, until the host is next asked for one project.
	isLent bool
	// lookups counts the requests for one project.
	lookups int
}

func newGroup(t *testing.T, size int, taken string) *group {
	g := &group{world: newWorld(t), ids: map[string]int{}, taken: taken}
	g.repo("own", files{"a": "own"})
	g.repo("other", files{"a": "other"})
	for i := range size {
		g.ids[fmt.Sprint("o/r", i)] = i + 1
	}
	g.mirror("/o")
	g.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		path, rest, isGit := strings.Cut(r.URL.Path[1:], ".git/")
		if !isGit {
			assert.NoError(t, json.NewEncoder(rw).Encode(g.answer(path)))
			return
		}
		r.URL.Path = "/" + g.folderAt(path) + "/" + rest
		g.backend.ServeHTTP(rw, r)
	})
	return g
}

// mirror makes a path on the host the only source. All paths list the same.
func (g *group) mirror(path string) { g.mirrorWith(path, "") }

func (g *group) mirrorWith(path, tokenFile string) {
	account, err := forge.NewAccount(tokenFile)
	require.NoError(g.t, err)
	org, err := forge.Open(forge.GitLab, g.url+path, account)
	require.NoError(g.t, err)
	g.config.Sources, g.config.Orgs = nil, []*forge.Org{org}
}

func (g *group) setIDs(ids map[string]int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ids = ids
}

func (g *group) folderAt(path string) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isLent {
		return "other"
	}
	if path != g.taken {
		return "own"
	}
	g.ids[path] = len(g.ids) + 1
	return "other"
}

func (g *group) answer(request string) any {
	g.mu.Lock()
	defer g.mu.Unlock()
	project := func(path string) any { return map[string]any{"id": g.ids[path], "path_with_namespace": path} }
	if path, isLookup := strings.CutPrefix(request, "api/v4/projects/"); isLookup {
		g.lookups++
		g.isLent = false
		return project(path)
	}
	var all []any
	for path := range g.ids {
		all = append(all, project(path))
	}
	return all
}

func TestAPathThatChangesHandsBeforeItsFirstFetchIsNotPushed(t *testing.T) {
	tier.Integration(t)
	for name, size := range map[string]int{"alone": 1, "in a batch": gitpush.Workers() + 4} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, size, "o/r0")
			err := g.once()
			require.Nil(t, g.spur.Files("o/r0"))
			require.Error(t, err)
			require.Contains(t, g.log(), "another repository has taken its path")
			for i := 1; i < size; i++ {
				require.Equal(t, files{"a": "own"}, g.spur.Files(fmt.Sprint("o/r", i)))
			}
			require.LessOrEqual(t, g.lookups, gitpush.Workers(), "only that path is looked up, and those still being fetched when the listing began")

			g.syncsTo("o/r0", files{"a": "other"})
			require.Equal(t, fmt.Sprint(size+1), g.spur.Repo("o/r0").Origin.HostID)
		})
	}
}

func TestAPathThatChangesHandsAndBackGivesItsReadersNothing(t *testing.T) {
	g := newGroup(t, 1, "")
	g.pass()
	g.spur.Share("o/r0")
	g.mu.Lock()
	g.isLent = true
	g.mu.Unlock()
	g.spur.BeforePush = func() { t.Error("the other project's commit is pushed") }
	g.syncsTo("o/r0", files{"a": "own"})
}

func TestAPathThatChangesHandsTwiceInOneStepGivesItsReadersNothing(t *testing.T) {
	knownbug.Expect(t, "a fork that leaves a path only while its id is asked for reaches the readers", "the fork's files")
	g := newGroup(t, 1, "")
	g.pass()
	g.spur.Share("o/r0")
	host := *g.serve.Load()
	g.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		g.mu.Lock()
		g.isLent = true
		g.mu.Unlock()
		host.ServeHTTP(rw, r)
	})
	_ = g.once()
	require.NotEqual(t, files{"a": "other"}, g.spur.Readable("o/r0"), "the fork's files")
}

func TestRepositoriesMaySwapNames(t *testing.T) {
	tier.Integration(t)
	for name, ids := range map[string]map[string]int{
		"two":     {"o/r0": 2, "o/r1": 1, "o/r2": 3},
		"a ring":  {"o/r0": 2, "o/r1": 3, "o/r2": 1},
		"a chain": {"o/r0": 2, "o/r1": 3, "o/new": 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 3, "")
			g.pass()
			g.spur.Share("o/r0")
			g.setIDs(ids)
			g.pass()
			for path, id := range ids {
				require.Equal(t, fmt.Sprint(id), g.spur.Repo(path).Origin.HostID)
				require.Equal(t, id == 1, len(g.spur.Repo(path).Readers) > 0)
			}
		})
	}
}

func TestASyncWithANewURLDeletesWhatTheOldOnePushed(t *testing.T) {
	tier.Integration(t)
	for name, losesRecords := range map[string]bool{"with its records": false, "without them": true} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 2, "")
			g.pass()
			g.mirror("/wider")
			g.pass()
			if losesRecords {
				g.loseCache()
				g.spur.AgeReports(api.DefaultStaleAfter) // Nothing else shows that the old one has ended.
			}
			g.setIDs(map[string]int{"o/r1": 2})
			g.syncsTo("o/r0", nil)
		})
	}
}

func TestASecondSyncDeletesNothingThatALiveOnePushed(t *testing.T) {
	g := newGroup(t, 2, "")
	g.mirror("/wider")
	g.pass()
	g.loseCache()
	g.requireWeakerSyncDeletesNothing(t)
}

func TestSyncsThatTakeTurnsInOneFolderDeleteNothingOfEachOthers(t *testing.T) {
	g := newGroup(t, 2, "")
	g.mirror("/wider")
	g.pass()
	g.requireWeakerSyncDeletesNothing(t)
}

func TestOverlappingSyncsDeleteOnlyWhatBothHaveMissed(t *testing.T) {
	tier.Integration(t)
	g := newGroup(t, 2, "")
	both, one := map[string]int{"o/sub/r0": 1, "o/sub/r1": 2}, map[string]int{"o/sub/r1": 2}
	g.home.Write(files{"token": "a-token-that-sees-less"})
	takeTurns := func(weakSees, strongSees map[string]int) (afterWeak files) {
		g.mirrorWith("/o/sub", g.home.Join("token"))
		g.setIDs(weakSees)
		_ = g.once()
		afterWeak = g.spur.Files("o/sub/r0")
		g.mirror("/o")
		g.setIDs(strongSees)
		_ = g.once()
		return afterWeak
	}
	takeTurns(both, both)
	for range 2 {
		require.Equal(t, files{"a": "own"}, takeTurns(one, both))
	}
	takeTurns(one, one)
	takeTurns(one, one)
	require.Nil(t, g.spur.Files("o/sub/r0"), g.log())
}

func TestASyncWhoseFetchFailsHasNotMissedARepository(t *testing.T) {
	g := newGroup(t, 2, "")
	g.pass()
	g.setIDs(map[string]int{"o/r1": 2})
	takeTurns := func(listsFailure string) {
		for range 2 {
			require.NoError(t, g.spur.Client.ReportSync(t.Context(), "list", api.SyncReport{
				Source: "/etc/urls", StaleAfterSeconds: 600, LastChecked: time.Now(),
				Failing: []api.SyncFailure{{Repo: "o/r0", Error: listsFailure}},
			}))
			_ = g.once()
		}
	}
	takeTurns("its host answers 502")
	require.NotNil(t, g.spur.Files("o/r0"))
	takeTurns("it is missing from its source: 404")
	require.Nil(t, g.spur.Files("o/r0"))
}

func TestASyncThatIsStillFetchingHasNotMissedARepository(t *testing.T) {
	tier.Integration(t)
	for name, weakPassesFirst := range map[string]int{"it began before the loss": 0, "it began after the loss": 1} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 2, "")
			both, one := map[string]int{"o/sub/r0": 1, "o/sub/r1": 2}, map[string]int{"o/sub/r1": 2}
			strong := g.config
			strong.Data = t.TempDir()
			g.home.Write(files{"token": "a-token-that-sees-less"})
			g.mirrorWith("/o/sub", g.home.Join("token"))
			g.setIDs(both)
			g.pass()
			weakPasses := func(count int) {
				g.setIDs(one)
				for range count {
					_ = g.once()
				}
				g.setIDs(both)
			}
			m, err := mirror.Open(t.Context(), strong)
			require.NoError(t, err)
			defer m.Close()
			g.setIDs(one)
			require.NoError(t, m.Once())
			weakPasses(weakPassesFirst)

			host := *g.serve.Load()
			g.answerWith(func(rw http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "/r0.git/") {
					<-r.Context().Done()
					return
				}
				host.ServeHTTP(rw, r)
			})
			m.BeginPass()
			weakPasses(1)
			require.NoError(t, m.ReportCheck(t.Context(), "o/sub/r1"))
			weakPasses(2)
			require.Equal(t, files{"a": "own"}, g.spur.Files("o/sub/r0"))
		})
	}
}

func (g *group) mirrorWithWeakerToken() {
	g.home.Write(files{"token": "a-token-that-sees-less"})
	g.mirrorWith("/o", g.home.Join("token"))
}

func (g *group) requireWeakerSyncDeletesNothing(t *testing.T) {
	g.mirrorWithWeakerToken()
	g.pass()
	g.setIDs(map[string]int{"o/r1": 2}) // That is all that the second one's token is now shown.
	for range 2 {
		_ = g.once()
		require.Equal(t, files{"a": "own"}, g.spur.Files("o/r0"))
	}
}

func TestABranchThatIsAlwaysForcedHoldsUpNoOther(t *testing.T) {
	tier.Integration(t)
	g := newGroup(t, 1, "")
	require.NoError(t, g.config.Refs.AddBranches("*"))
	repo := g.repo("busy", files{"a": "1"})
	repo.Git("branch", "calm")
	forced := 0
	g.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		path, rest, isGit := strings.Cut(r.URL.Path[1:], ".git/")
		if !isGit {
			assert.NoError(t, json.NewEncoder(rw).Encode(g.answer(path)))
			return
		}
		if rest == "info/refs" {
			g.mu.Lock()
			forced++
			repo.Git("branch", "--force", "status", repo.Git("commit-tree", "-m", fmt.Sprint(forced), "HEAD^{tree}"))
			g.mu.Unlock()
		}
		r.URL.Path = "/busy/" + rest
		g.backend.ServeHTTP(rw, r)
	})
	require.Error(t, g.once())
	require.Equal(t, files{"a": "1"}, g.spur.Files("o/r0"))
	require.Equal(t, commits{"refs/heads/calm": repo.Git("rev-parse", "calm")}, g.spur.Refs("o/r0"))
}
