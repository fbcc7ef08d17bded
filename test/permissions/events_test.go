//go:build integration

package permissions_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
	"github.com/spur-search/spur/test/harness"
)

// heldMock holds up a survey that has read all the rights, until release is closed.
type heldMock struct {
	mock
	// isLast tells the request to hold, once isArmed is set.
	isLast  func(path, body string) bool
	isArmed atomic.Bool
	isHeld  atomic.Bool
	release chan struct{}
}

func (h *heldMock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	if h.isArmed.Load() && h.isLast(r.URL.Path, string(body)) {
		h.isHeld.Store(true)
		<-h.release
	}
	h.mock.ServeHTTP(w, r)
}

// removal takes from a user the one repository that they read, and is told by an event.
type removal struct {
	user       int64
	change     func()
	kind, body string
}

func TestAnEventsRemovalHoldsDuringAPassThatThenDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	member := forgetest.GitHubUser{Role: "MEMBER"}
	hub := &forgetest.GitHub{
		BasePermission: "none", Scopes: "repo, admin:org", Users: []forgetest.GitHubUser{{Role: "ADMIN"}, member, member, member},
		Teams: []forgetest.GitHubTeam{{Members: []int64{2}, Repos: []int64{1}}, {Members: []int64{4}, Repos: []int64{1}}},
		Repos: []forgetest.GitHubRepo{{Visibility: "PRIVATE", Collaborators: []int64{3}}},
	}
	active, reporter := forgetest.GitLabUser{State: "active"}, forgetest.Role{Level: 20}
	lab := &forgetest.GitLab{
		IsAdmin: true, Users: []forgetest.GitLabUser{active, active, active},
		Groups:   []forgetest.GitLabGroup{{Members: map[int64]forgetest.Role{1: {Level: 50}, 2: reporter}}},
		Projects: []forgetest.GitLabProject{{Group: 1, Visibility: "private", CodeAccess: "enabled", Members: map[int64]forgetest.Role{3: reporter}}},
	}
	var hasReadProject atomic.Bool
	const org = `"organization": {"login": "acme"}`
	for kind, c := range map[string]struct {
		host     mock
		isLast   func(path, body string) bool
		removals []removal
	}{
		"github": {hub, func(_, body string) bool { return strings.Contains(body, "page: users(") }, []removal{
			{2, func() { hub.Teams[0].Members = nil }, "membership", `{"action": "removed", ` + org + `}`},
			{3, func() { hub.Repos[0].Collaborators = nil }, "member", `{"action": "removed", "repository": {"id": 1, "node_id": "Repository:1"}, ` + org + `}`},
			{4, func() { hub.Teams[1].Repos = nil }, "team", `{"action": "removed_from_repository", ` + org + `}`},
		}},
		"gitlab": {lab, func(path, _ string) bool {
			hasReadProject.CompareAndSwap(false, path == "/api/v4/projects/1/members")
			return hasReadProject.Load() && path == "/api/v4/user"
		}, []removal{
			{2, func() { delete(lab.Groups[0].Members, 2) }, "", `{"event_name": "user_remove_from_group", "group_id": 1}`},
			{3, func() { lab.Projects[0].Members[3] = forgetest.Role{Level: 10} }, "", `{"event_name": "user_update_for_team", "project_id": 1}`},
		}},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			host := &heldMock{mock: c.host, isLast: c.isLast, release: make(chan struct{})}
			s := startSpur(t, kind, serveMock(t, host, []string{"acme/r1"}), forgetest.Token)
			release := sync.OnceFunc(func() { close(host.release) })
			defer release()
			s.once()
			before := s.lease().CopiedAt
			host.isArmed.Store(true)
			send, stop := s.spawnWithWebhooks()
			defer stop()
			harness.Eventually(t, "a survey's last request", func(context.Context) error { return unless(host.isHeld.Load()) })

			for _, r := range c.removals {
				token := s.tokenOf(r.user)
				require.Equal(t, []string{"acme/r1"}, s.found(token))
				host.Lock()
				r.change()
				host.Unlock()
				send(r.kind, r.body)
				s.awaitFound(token)
			}
			require.Equal(t, before, s.lease().CopiedAt, "an event renews no lease")

			release()
			harness.Eventually(t, "the pass", func(context.Context) error { return unless(s.lease().CopiedAt.After(before)) })
			for _, r := range c.removals {
				require.Empty(t, s.found(s.tokenOf(r.user)), r.body)
			}
			require.Equal(t, []string{"acme/r1"}, s.found(s.tokenOf(1)))
		})
	}
}

// spawnWithWebhooks starts a sync, and returns a function that sends it an event of a kind.
func (s *spur) spawnWithWebhooks() (send func(kind, body string), stop func()) {
	address, secret := harness.FreeAddress(s.t), filepath.Join(s.t.TempDir(), "secret")
	require.NoError(s.t, os.WriteFile(secret, []byte("s3cret"), 0o600))
	running := s.shop.Spawn("sync", s.syncArgs("sync", "--webhook-listen", address, "--webhook-secret-file", secret)...)
	return func(kind, body string) {
		request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://"+address+"?token=s3cret", strings.NewReader(body))
		require.NoError(s.t, err)
		request.Header.Set("X-GitHub-Event", kind)
		response, err := http.DefaultClient.Do(request)
		require.NoError(s.t, err)
		require.NoError(s.t, response.Body.Close())
		require.Equal(s.t, http.StatusOK, response.StatusCode)
	}, func() { running.Stop() }
}
