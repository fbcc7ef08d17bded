//go:build integration

package permissions_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

func TestSeveralSyncsDivideAHostAndLeaveEachOthersRightsAlone(t *testing.T) {
	t.Parallel()
	g := startGitea(t)
	g.addUsers("ann", "bob", "cy")
	teams := map[string]string{}
	for org, member := range map[string]string{"east": "ann", "west": "bob"} {
		g.addOrg(org, "boss", "private")
		g.addRepo(org+"/api", true)
		teams[org] = g.addTeam(org, "eng", "read", code, nil, member)
	}
	g.addRepo("west/web", true)
	g.collaborate("west/api", "cy")
	s := g.mirror()
	once := func(org string) {
		s.source[1] = g.proxyURL + "/" + org
		out := harness.Run(t, s.AdminToken, s.syncArgs(org, "--once", "--share", org)...)
		require.Zero(t, out.ExitCode, out.Stderr)
	}
	once("east")
	once("west")
	g.requireSame(s, "")
	versions, before := s.versions(), s.leaseOf("west")
	once("east")
	require.Equal(t, versions, s.versions())
	require.Equal(t, before.CopiedAt, s.leaseOf("west").CopiedAt)
	require.True(t, s.leaseOf("east").CopiedAt.After(before.CopiedAt))
	require.Contains(t, s.run("status").Stdout, "by the share west")
	require.Contains(t, s.tryOnce().Stderr, "either by one sync, or in shares")

	g.do("POST /repos/west/web/transfer", object{"new_owner": "east"})
	g.do("DELETE "+teams["west"]+"/members/bob", nil)
	g.do("PUT "+teams["west"]+"/members/ann", nil)
	once("east")
	once("west")
	g.requireSame(s, ", after a transfer")

	cy := g.people["cy"]
	explained := s.run("access", "explain", fmt.Sprint("host:", cy.id), "west/api")
	require.Zero(t, explained.ExitCode, explained.Stdout)
	require.Contains(t, explained.Stdout, "a collaborator")
	require.NotZero(t, s.run("access", "reset", "--share", "north").ExitCode)
	require.NotZero(t, s.run("access", "reset", "--share", "").ExitCode)
	require.Zero(t, s.run("access", "reset", "--share", "west").ExitCode)
	require.Empty(t, s.found(cy.token))
	require.Equal(t, "east/api east/web", strings.Join(s.found(g.people["ann"].token), " "))
}

func (s *spur) leaseOf(share string) api.Lease {
	now, err := s.admin.Permissions(s.t.Context())
	require.NoError(s.t, err)
	return now.LeaseOf(share)
}
