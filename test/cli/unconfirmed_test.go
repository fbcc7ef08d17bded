//go:build integration

package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestAGrantSharesNoUnpushedCommit(t *testing.T) {
	t.Parallel()
	for name, grant := range map[string][]string{"public": {"--public"}, "user": {"--readers=user:ann"}, "team": {"--readers=team:eng"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newUser(t).site(t)
			ann := strings.TrimSpace(s.must("token", "create", "ann"))
			clone, _ := newClone(t)
			clone.Commit(files{"b": "embargoed\n"})
			clone.Git("branch", "local")
			s.must("push", "--wait", "--branch=*", "--history=public", clone.Path)

			granted := s.run(append([]string{"repo", "set", "acme/api"}, grant...)...)
			require.Zero(t, granted.ExitCode, granted.Stderr)
			s.must("team", "set", "eng", "ann")
			unpushed := []string{"embargoed", "embargoed ref:local", "embargoed type:diff"}
			for _, query := range unpushed {
				s.finds(ann, query)
				require.NotEmpty(t, s.must("search", query))
			}
			require.Contains(t, granted.Stderr, "Run 'spur push' there")
			require.NotContains(t, s.run("access", "explain", "ann", "acme/api").Stdout, "ann can read")

			require.Contains(t, s.run("push", "--wait", clone.Path).Stderr, "withheld")
			s.finds(ann, "embargoed ref:*")
			repo, err := s.admin.Repo(t.Context(), "acme/api")
			require.NoError(t, err)
			require.Contains(t, repo.SyncError, "'git push'")

			clone.Git("reset", "--hard", "HEAD~")
			clone.Commit(files{"c": "pushed\n"})
			clone.Git("push")
			s.must("push", "--wait", "--branch=*", clone.Path)
			s.finds(ann, "needle", "acme/api")
			s.finds(ann, "needle type:diff", "acme/api")
			for _, query := range unpushed {
				s.finds(ann, query)
			}
		})
	}
}

func TestReadersOfAPrivateCloneAreLetInByWhateverVouchesForIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		letIn       func(s site, clone string)
		givesItsOwn bool
	}{
		"a push": {letIn: func(s site, clone string) { s.must("push", "--wait", clone) }},
		"a sync": {letIn: func(s site, clone string) { s.run("sync", "--once", clone) }},
		"a token that can only push": {letIn: func(s site, clone string) {
			s.setenv("SPUR_TOKEN", strings.TrimSpace(s.must("token", "create", "ci", "--push=acme")))
			s.must("push", "--wait", clone)
		}},
		"a push by name": {func(s site, clone string) { s.must("push", "--wait", "--repo=acme/api", clone) }, true},
		"trust and a push": {func(s site, clone string) {
			s.must("repo", "set", "acme/api", "--trust-source")
			s.must("push", "--wait", clone)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newUser(t).site(t)
			ann := strings.TrimSpace(s.must("token", "create", "ann"))
			clone, _ := newClone(t)
			if test.givesItsOwn {
				clone.Commit(files{"b": "embargoed\n"})
			}
			s.must("push", "--wait", clone.Path)
			if !test.givesItsOwn {
				clone.Git("switch", "--create", "unpushed")
				clone.Commit(files{"b": "embargoed\n"})
				clone.Git("switch", "main")
			}
			change, err := s.admin.ChangeRepo(t.Context(), "acme/api", api.RepoPatch{Readers: &[]string{"user:ann"}})
			require.NoError(t, err)
			s.finds(ann, "needle")
			require.True(t, change.Pending)

			test.letIn(s, clone.Path)
			s.finds(ann, "needle", "acme/api")
			require.Equal(t, test.givesItsOwn, len(s.holders(ann, "embargoed")) > 0)
		})
	}
}

func TestAPushByNameSharesNoBranchThatItDoesNotSelect(t *testing.T) {
	t.Parallel()
	grant := []string{"repo", "set", "acme/api", "--public"}
	for name, isGrantedFirst := range map[string]bool{"after the grant": true, "before it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newUser(t).site(t)
			clone, _ := newClone(t)
			clone.Git("switch", "--create", "local")
			clone.Commit(files{"b": "embargoed\n"})
			clone.Git("switch", "-")
			s.must("push", "--wait", "--branch=*", clone.Path)

			if isGrantedFirst {
				s.run(grant...)
			}
			named := s.run("push", "--wait", "--repo=acme/api", clone.Path)
			require.Zero(t, named.ExitCode, named.Stderr)
			s.run(grant...)
			s.finds(stranger, "needle", "acme/api")
			s.finds(stranger, "embargoed ref:local")

			s.must("push", "--wait", "--repo=acme/api", "--branch=local", clone.Path)
			s.finds(stranger, "needle", "acme/api")
			require.NotEmpty(t, s.holders(stranger, "embargoed ref:local"))
		})
	}
}

func TestACommitThatAnEarlierReleasePushedIsUnconfirmedFromItsNextPush(t *testing.T) {
	t.Parallel()
	s := newUser(t).site(t)
	clone, _ := newClone(t)
	clone.Commit(files{"b": "embargoed\n"})
	s.must("push", "--wait", "--repo=acme/api", clone.Path) // It leaves no mark either.
	s.must("push", "--wait", clone.Path)
	s.must("repo", "set", "acme/api", "--public")
	s.finds(stranger, "embargoed")

	err := s.admin.PatchRepo(t.Context(), "acme/api", api.RepoPatch{Confirm: clone.Git("rev-parse", "HEAD~")})
	require.True(t, api.HasCode(err, api.CodeChanged), "%v", err)
	s.finds(stranger, "embargoed")
}

func TestRemovingARemoteConfirmsAClonesCommitsOnlyBeforeItIsShared(t *testing.T) {
	t.Parallel()
	s := newUser(t).site(t)
	clone, _ := newClone(t)
	s.must("push", "--wait", clone.Path)
	s.must("repo", "set", "acme/api", "--public")
	clone.Git("remote", "remove", "origin")
	require.Contains(t, s.run("push", "--wait", clone.Path).Stderr, "--repo")
	s.finds(stranger, "needle")

	s.must("repo", "set", "acme/api", "--public=false")
	s.must("push", "--wait", clone.Path)
	s.must("repo", "set", "acme/api", "--public")
	s.finds(stranger, "needle", "acme/api")
}
