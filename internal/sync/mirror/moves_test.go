package mirror_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// project is as GitLab describes one.
type project struct {
	ID         int       `json:"id"`
	Path       string    `json:"path_with_namespace"`
	Visibility string    `json:"visibility"`
	ForkedFrom *struct{} `json:"forked_from_project,omitempty"`
	// former is a path that still leads to it.
	former string
}

// groups is a GitLab whose groups list only their own projects. Every project has the same files.
type groups struct {
	*world
	code     pushtest.Dir
	projects atomic.Pointer[[]project]
}

func newGroups(t *testing.T, projects ...project) *groups {
	tier.Integration(t)
	g := &groups{world: newWorld(t)}
	g.code = g.repo("code", files{"a": "1"})
	g.has(projects...)
	g.api.Store(new(http.HandlerFunc(g.describe)))
	g.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		_, rest, _ := strings.Cut(r.URL.Path, ".git/")
		r.URL.Path = "/code/" + rest
		g.backend.ServeHTTP(rw, r)
	})
	g.mirror("o")
	return g
}

func (g *groups) has(projects ...project) { g.projects.Store(&projects) }

// mirror makes a group the only source, of a sync with a folder of its own.
func (g *groups) mirror(group string) {
	account, err := forge.NewAccount("")
	require.NoError(g.t, err)
	org, err := forge.Open(forge.GitLab, g.url+"/"+group, account)
	require.NoError(g.t, err)
	g.config.Sources, g.config.Orgs, g.config.Data = nil, []*forge.Org{org}, g.home.Join("data-"+group)
}

func (g *groups) describe(rw http.ResponseWriter, r *http.Request) {
	projects := slices.Clone(*g.projects.Load())
	if group, isListing := strings.CutPrefix(r.URL.Path, "/api/v4/groups/"); isListing {
		listed := slices.DeleteFunc(projects, func(p project) bool { return !strings.HasPrefix(p.Path, strings.TrimSuffix(group, "projects")) })
		assert.NoError(g.t, json.NewEncoder(rw).Encode(listed))
		return
	}
	path := strings.TrimPrefix(r.URL.Path, "/api/v4/projects/")
	if i := slices.IndexFunc(projects, func(p project) bool { return p.Path == path || p.former == path }); i >= 0 {
		assert.NoError(g.t, json.NewEncoder(rw).Encode(projects[i]))
		return
	}
	http.NotFound(rw, r)
}

var bystander = project{ID: 9, Path: "o/bystander", Visibility: "private"}

func TestASyncThatCopiesNoReadersGivesNoNewCommitToOutdatedOnes(t *testing.T) {
	const member, signedIn, admins = "team:host/team/1", "team:host/site/internal", "user:ann"
	for name, change := range map[string]struct {
		to   project
		kept []string
	}{
		"as it was":   {project{ID: 1, Path: "o/o/r", Visibility: "internal"}, []string{member, signedIn, admins}},
		"renamed":     {project{ID: 1, Path: "o/o/new", Visibility: "internal"}, []string{member, signedIn, admins}},
		"closed":      {project{ID: 1, Path: "o/o/r", Visibility: "private"}, []string{member, admins}},
		"moved up":    {project{ID: 1, Path: "o/r", Visibility: "internal"}, []string{admins}},
		"transferred": {project{ID: 1, Path: "o/other/r", Visibility: "internal"}, []string{admins}},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroups(t, project{ID: 1, Path: "o/o/r", Visibility: "internal"})
			g.pass()
			g.spur.Patch("o/o/r", api.RepoPatch{Readers: &[]string{member, signedIn, admins}})
			g.has(change.to)
			g.code.Commit(files{"a": "secret"})
			g.spur.BeforePush = func() { assert.ElementsMatch(t, change.kept, g.spur.Repo(change.to.Path).Readers) }
			g.syncsTo(change.to.Path, files{"a": "secret"})
		})
	}
}

func TestATransferBetweenTwoSyncsKeepsTheRepositoryWhicheverIsFirst(t *testing.T) {
	for _, order := range []string{"o p", "p o"} {
		t.Run(order, func(t *testing.T) {
			g := newGroups(t, project{ID: 1, Path: "o/r", Visibility: "public"}, bystander, project{ID: 8, Path: "p/bystander"})
			takeTurns := func() {
				for group := range strings.FieldsSeq(order) {
					g.mirror(group)
					_ = g.once()
				}
			}
			takeTurns()
			g.setPublic("o/r", true)
			g.has(project{ID: 1, Path: "p/r", Visibility: "public", former: "o/r"}, bystander, project{ID: 8, Path: "p/bystander"})
			takeTurns()
			takeTurns()
			require.Nil(t, g.spur.Files("o/r"))
			require.True(t, g.isPublic("p/r"), g.log())
		})
	}
}

func TestATransferThatNoSyncFollowsEndsTheMirror(t *testing.T) {
	g := newGroups(t, project{ID: 1, Path: "o/r"}, bystander)
	g.pass()
	g.has(project{ID: 1, Path: "p/r", former: "o/r"}, bystander)
	g.syncsTo("o/r", nil)
}

func TestADeletedRepositoryReturnsUnderItsNewName(t *testing.T) {
	for name, losesRecords := range map[string]bool{"with its records": false, "without them": true} {
		t.Run(name, func(t *testing.T) {
			g := newGroups(t, project{ID: 1, Path: "o/old"}, bystander)
			g.pass()
			g.has(bystander)
			g.syncsTo("o/old", nil)
			if losesRecords {
				g.loseCache()
			}
			g.has(project{ID: 1, Path: "o/new"}, bystander)
			g.syncsTo("o/new", files{"a": "1"})
			require.Nil(t, g.spur.Files("o/old"))
		})
	}
}

func TestAnExclusionGoesByTheNameThatADeletedRepositoryHasNow(t *testing.T) {
	g := newGroups(t, project{ID: 1, Path: "o/old-tool"}, project{ID: 2, Path: "o/payroll"})
	g.pass()
	require.NoError(t, g.config.Exclude.Add("o/old-*"))
	g.pass()
	for _, name := range []string{"o/old-tool", "o/payroll"} {
		require.NoError(t, g.spur.Client.DeleteRepo(t.Context(), name))
	}
	g.has(project{ID: 1, Path: "o/tool"}, project{ID: 2, Path: "o/old-payroll"})
	g.syncsTo("o/tool", files{"a": "1"})
	require.Nil(t, g.spur.Files("o/payroll"))
	require.Nil(t, g.spur.Files("o/old-payroll"))
}

func TestPublicOpensNoListedForkOfWhatTheAdminHasClosed(t *testing.T) {
	closed := project{ID: 1, Path: "o/r", Visibility: "public"}
	g := newGroups(t, closed)
	g.config.Public = true
	g.pass()
	g.setPublic("o/r", false)
	g.has(closed, project{ID: 2, Path: "o/fork", Visibility: "public", ForkedFrom: &struct{}{}})
	g.syncsTo("o/fork", files{"a": "1"})
	require.False(t, g.isPublic("o/fork"))
}

func TestWhatAListHasOnlyCheckedIsStaleOnceItLeavesThoughTheRecordsAreLost(t *testing.T) {
	g := newGroups(t, project{ID: 1, Path: "o/r"}, bystander)
	g.pass()
	g.config.Sources, g.config.Orgs, g.config.Data = []string{g.home.Join("urls")}, nil, g.home.Join("data")
	g.list("o/r.git", "o/bystander.git")
	g.pass()
	g.loseCache()
	g.list("o/bystander.git")
	_ = g.once()
	require.NotNil(t, g.spur.Files("o/r"))
	require.NotEmpty(t, g.spur.Repo("o/r").Sync, "a sync still answers for it")
}
