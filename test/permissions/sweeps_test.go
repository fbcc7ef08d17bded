//go:build integration

package permissions_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/test/harness"
)

// Each person loses one right in another way, and keeps any other. No pass can end meanwhile.
func TestRemovalsAtGiteaHoldWithoutAPass(t *testing.T) {
	t.Parallel()
	g := startGitea(t)
	g.addUsers("owner", "stays", "member", "dropped", "denied", "disbanded", "helper", "guest", "disabled", "restricted", "colleague", "chief", "giver", "author")
	g.addOrg("acme", "owner", "limited")
	g.addOrg("closed", "owner", "private")
	for _, repo := range []string{"acme/a", "acme/b", "owner/own", "giver/gift", "author/draft"} {
		g.addRepo(repo, true)
	}
	for _, repo := range []string{"acme/open", "acme/closing", "closed/inner"} {
		g.addRepo(repo, false)
	}
	left := g.addTeam("acme", "left", "read", code, []string{"a"}, "stays", "member", "disabled")
	narrowed := g.addTeam("acme", "narrowed", "read", code, []string{"a", "b"}, "dropped")
	denied := g.addTeam("acme", "denied", "read", code, []string{"b"}, "denied")
	disbanded := g.addTeam("acme", "disbanded", "read", code, []string{"b"}, "disbanded")
	g.addTeam("closed", "helpdesk", "read", issues, []string{}, "colleague", "stays")
	g.collaborate("acme/b", "helper", "stays")
	g.collaborate("owner/own", "guest", "stays")
	g.editUser("chief", "admin", true)

	s := g.mirror()
	s.once()
	before := g.requireSame(s, "")
	requireQuietSweeps(t, g, s)

	// Only a survey lists the organisations.
	var surveys atomic.Int32
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	g.intercept("/admin/orgs", func(_ http.ResponseWriter, r *http.Request) bool {
		if r.FormValue("page") == "1" && surveys.Add(1) > 1 {
			<-held
		}
		return false
	})
	copiedAt := s.lease().CopiedAt
	running := s.shop.Spawn("sync", s.syncArgs("sync")...)
	defer running.Stop()
	harness.Eventually(t, "a pass", func(context.Context) error { return unless(s.lease().CopiedAt.After(copiedAt)) })
	copiedAt = s.lease().CopiedAt

	g.do("DELETE "+left+"/members/member", nil)
	g.do("DELETE "+narrowed+"/repos/acme/b", nil)
	g.do("PATCH "+denied, object{"name": "denied", "permission": "read", "units_map": issues})
	g.do("DELETE "+disbanded, nil)
	g.do("DELETE /repos/acme/b/collaborators/helper", nil)
	g.do("DELETE /repos/owner/own/collaborators/guest", nil)
	g.do("DELETE /orgs/closed/members/colleague", nil)
	g.do("PATCH /repos/acme/closing", object{"private": true})
	g.do("POST /repos/giver/gift/transfer", object{"new_owner": "boss"})
	g.do("PATCH /repos/author/draft", object{"has_code": false})
	g.editUser("disabled", "prohibit_login", true)
	g.editUser("restricted", "restricted", true)
	g.editUser("chief", "admin", false)
	for _, name := range slices.Sorted(maps.Keys(g.people)) {
		now := g.cloned(g.people[name], g.repos())
		if name != "owner" && name != "stays" {
			require.Less(t, len(now), len(before[name])-1, "%s loses more than acme/closing", name)
		}
		s.awaitFound(g.people[name].token, now...)
	}
	disabled := g.people["disabled"]
	harness.Eventually(t, "a 401", func(context.Context) error {
		return unless(api.HasCode(s.refusal(disabled.token), api.CodeUnauthenticated))
	})
	absent, err := s.admin.Team(t.Context(), "host/site/absent")
	require.NoError(t, err)
	require.Equal(t, []string{fmt.Sprint("host:", disabled.id)}, absent.Members, "the next pass ends their sessions")
	require.Equal(t, copiedAt, s.lease().CopiedAt)

	release()
	harness.Eventually(t, "the next pass", func(context.Context) error { return unless(s.lease().CopiedAt.After(copiedAt)) })
	g.requireSame(s, " after the pass")
}

// requireQuietSweeps requires that sweeps find nothing while nothing changes.
func requireQuietSweeps(t *testing.T, g *gitea, s *spur) {
	account, err := forge.NewAccount(s.source[len(s.source)-1])
	require.NoError(t, err)
	org, err := forge.Open(forge.Gitea, g.proxyURL, account)
	require.NoError(t, err)
	host, err := forge.NewHost([]*forge.Org{org}, "")
	require.NoError(t, err)
	rank, err := host.Check(t.Context())
	require.NoError(t, err)
	survey, err := host.Survey(t.Context(), rank)
	require.NoError(t, err)
	for _, sweep := range survey.Sweeps {
		require.NoError(t, host.Sweep(t.Context(), sweep, func(change forge.Change) { t.Errorf("a sweep finds %+v", change) }))
	}
}
