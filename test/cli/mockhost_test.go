//go:build integration

package cli_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

const (
	mockToken    = "t0ken-of-the-mock"
	mockPageSize = 2
)

// mockHost answers as the REST documentation of GitHub Enterprise Server or of GitLab says, and serves git.
// Its repositories may be changed only while nothing is syncing.
type mockHost struct {
	site
	kind string
	// anonymous has it serve without a token, as a GitLab does that then gives only a project's basic fields.
	anonymous bool
	// signInRequired keeps even public repositories from those without the token.
	signInRequired bool
	// org is the organisation's name, which it has at first as "acme". A hidden one can't be listed.
	org    string
	hidden bool

	mu     sync.Mutex
	repos  []*mockRepo
	lastID int
	// secondPage answers in place of a listing's second page, secondPages more times.
	secondPage  http.HandlerFunc
	secondPages int
	// brokenListings counts the listings of the group "broken".
	brokenListings int
}

type mockRepo struct {
	id, stars int
	// created is left out of its JSON if it is zero.
	created                 time.Time
	name                    string
	private, fork, archived bool
	topics                  []string
	// more overrides fields of its JSON.
	more map[string]any
}

func newMockHost(s site, kind string) (*mockHost, orgSync) {
	h := &mockHost{site: s, kind: kind, org: "acme"}
	rest := http.NewServeMux()
	if kind == "github" {
		rest.HandleFunc("GET /api/v3/orgs/{org}/repos", h.servePage)
		rest.HandleFunc("GET /api/v3/repos/{path...}", h.serveRepo)
	} else {
		rest.HandleFunc("GET /api/v4/groups/{org}/projects", h.servePage)
		rest.HandleFunc("GET /api/v4/groups/broken/projects", h.serveBroken)
		rest.HandleFunc("GET /api/v4/groups/empty/projects", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "[]") })
		rest.HandleFunc("GET /api/v4/projects/{path}", h.serveRepo)
	}
	git := pushtest.Backend(s.t, s.root.Path)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		switch isREST := strings.HasPrefix(r.URL.Path, "/api/"); {
		case isREST && (h.anonymous || r.Header.Get("Authorization") == "Bearer "+mockToken):
			h.mu.Lock()
			defer h.mu.Unlock()
			rest.ServeHTTP(w, r)
		case !isREST && (password == mockToken || h.isOpen(r.URL.Path)):
			git.ServeHTTP(w, r)
		default:
			w.Header().Set("WWW-Authenticate", `Basic realm="mock"`)
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	s.t.Cleanup(server.Close)
	return h, s.orgSync(kind, server.URL+"/acme", mockToken)
}

// isOpen reports whether git's request for a path needs no login.
func (h *mockHost) isOpen(path string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	isClosed := func(r *mockRepo) bool {
		return strings.HasPrefix(path, "/"+h.org+"/"+r.name+".git/") && (r.private || len(r.more) > 0)
	}
	return !h.signInRequired && !h.hidden && !slices.ContainsFunc(h.repos, isClosed)
}

func (h *mockHost) servePage(w http.ResponseWriter, r *http.Request) {
	if h.hidden || r.PathValue("org") != h.org {
		http.NotFound(w, r)
		return
	}
	page, _ := strconv.Atoi(r.FormValue("page"))
	if page == 2 && h.secondPages > 0 {
		h.secondPages--
		h.secondPage(w, r)
		return
	}
	listed := []any{}
	for _, repo := range h.repos {
		if !strings.Contains(repo.name, "/") || r.FormValue("include_subgroups") == "true" {
			listed = append(listed, h.describe(repo))
		}
	}
	end := min(page*mockPageSize, len(listed))
	if end < len(listed) {
		query := r.URL.Query()
		query.Set("page", strconv.Itoa(page+1))
		w.Header().Set("Link", fmt.Sprintf(`<http://%s%s?%s>; rel="next"`, r.Host, r.URL.Path, query.Encode()))
		if h.kind == "gitlab" {
			w.Header().Set("X-Next-Page", strconv.Itoa(page+1))
		}
	}
	_ = json.NewEncoder(w).Encode(listed[min((page-1)*mockPageSize, end):end])
}

// serveBroken lists one project once, and then fails until brokenListings is reset.
func (h *mockHost) serveBroken(w http.ResponseWriter, _ *http.Request) {
	h.brokenListings++
	if h.brokenListings > 1 {
		http.Error(w, `{"message": "403 Forbidden"}`, http.StatusForbidden)
		return
	}
	fmt.Fprint(w, "["+brokenProject+"]")
}

const brokenProject = `{"id": 1000, "path_with_namespace": "broken/kept", "visibility": "public"}`

func (h *mockHost) serveRepo(w http.ResponseWriter, r *http.Request) {
	if r.PathValue("path") == "broken/kept" {
		fmt.Fprint(w, brokenProject)
		return
	}
	for _, repo := range h.repos {
		if h.org+"/"+repo.name == r.PathValue("path") {
			_ = json.NewEncoder(w).Encode(h.describe(repo))
			return
		}
	}
	http.NotFound(w, r)
}

func (h *mockHost) describe(r *mockRepo) map[string]any {
	if h.anonymous {
		return map[string]any{"id": r.id, "path_with_namespace": h.org + "/" + r.name, "star_count": r.stars}
	}
	fields := map[string]any{"id": r.id, "archived": r.archived, "topics": r.topics, "visibility": "public"}
	if !r.created.IsZero() {
		fields["created_at"] = r.created
	}
	if r.private {
		fields["visibility"] = "private"
	}
	if h.kind == "github" {
		maps.Copy(fields, map[string]any{"full_name": h.org + "/" + r.name, "private": r.private, "fork": r.fork, "stargazers_count": r.stars})
	} else {
		maps.Copy(fields, map[string]any{"path_with_namespace": h.org + "/" + r.name, "star_count": r.stars, "repository_access_level": "enabled"})
		if r.fork {
			fields["forked_from_project"] = map[string]any{"id": 1}
		}
	}
	maps.Copy(fields, r.more)
	return fields
}

func (h *mockHost) onSecondPage(answer http.HandlerFunc, times int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.secondPage, h.secondPages = answer, times
}

func (h *mockHost) find(name string) *mockRepo {
	return h.repos[slices.IndexFunc(h.repos, func(r *mockRepo) bool { return r.name == name })]
}

func (h *mockHost) folder(name string) string { return h.root.Join(h.org + "/" + name + ".git") }

func (h *mockHost) add(r mockRepo) {
	h.lastID++
	r.id, r.created = h.lastID, time.Now()
	h.repos = append(h.repos, &r)
}

func (h *mockHost) create(name, word string, private bool) {
	h.repo(h.org+"/"+name+".git", word)
	h.add(mockRepo{name: name, private: private})
}

func (h *mockHost) fork(name, to string) {
	h.root.Git("clone", h.folder(name), h.folder(to))
	h.add(mockRepo{name: to, fork: true})
}

func (h *mockHost) commit(name, word string) {
	pushtest.Folder(h.t, h.folder(name), nil).Commit(files{"g": word + "\n"})
}

func (h *mockHost) rename(name, to string) {
	require.NoError(h.t, os.Rename(h.folder(name), h.folder(to)))
	h.find(name).name = to
}

func (h *mockHost) remove(name string) {
	require.NoError(h.t, os.RemoveAll(h.folder(name)))
	h.unlist(name)
}

// unlist hides a repository from the token. Git still has it.
func (h *mockHost) unlist(name string) {
	h.repos = slices.DeleteFunc(h.repos, func(r *mockRepo) bool { return r.name == name })
}

func (h *mockHost) setPrivate(name string, private bool) { h.find(name).private = private }

func (h *mockHost) starAndArchive(name string) { h.find(name).stars, h.find(name).archived = 1, true }

func (h *mockHost) setTopics(name string, topics ...string) { h.find(name).topics = topics }

func (h *mockHost) renameOrg(to string) {
	require.NoError(h.t, os.Rename(h.root.Join(h.org), h.root.Join(to)))
	h.org = to
}
