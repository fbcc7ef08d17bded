//go:build integration

package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestASharedMirrorOfAPlainServerWaitsUntilItIsTrusted(t *testing.T) {
	t.Parallel()
	s := newUser(t).site(t)
	ann := strings.TrimSpace(s.must("token", "create", "ann"))
	first, second := s.repo("plain/first", "oldword"), s.repo("plain/second", "oldword too")
	list := s.list("plain/first", "plain/second")
	s.must("sync", "--once", list)

	grant := s.run("repo", "set", "plain/first", "plain/second", "--readers", "user:ann")
	require.Zero(t, grant.ExitCode)
	require.Contains(t, grant.Stderr, "spur repo set plain/first --trust-source")

	first.Commit(files{"f": "newword\n"})
	second.Commit(files{"f": "newword too\n"})
	require.Equal(t, 2, s.run("sync", "--once", list).ExitCode)
	s.finds(ann, "oldword", "plain/first", "plain/second")
	answer, err := s.admin.Search(t.Context(), api.SearchRequest{Query: "oldword", TimeoutMS: 10_000})
	require.NoError(t, err)
	require.EqualValues(t, 2, answer.Stale.Repos)
	require.Contains(t, s.must("status"), "spur repo set plain/first plain/second --trust-source")

	s.must("repo", "set", "plain/first", "--trust-source")
	require.Equal(t, 2, s.run("sync", "--once", list).ExitCode)
	s.finds(ann, "newword", "plain/first")

	s.must("sync", "--once", "--trust-sources", list)
	second.Commit(files{"f": "lastword\n"})
	s.must("sync", "--once", "--data", t.TempDir(), list)
	s.finds(ann, "lastword", "plain/second")
	require.NotContains(t, s.must("status"), "trust")
	require.Contains(t, s.must("repo", "show", "plain/second"), "trusted")

	s.must("repo", "set", "plain/second", "--trust-source=false")
	second.Commit(files{"f": "untrustedword\n"})
	require.Equal(t, 2, s.run("sync", "--once", list).ExitCode)
	s.finds(ann, "untrustedword")

	s.must("repo", "create", "plain/sourceless")
	require.Contains(t, s.run("repo", "set", "plain/sourceless", "--trust-source").Stderr, "has no source to trust")
}
