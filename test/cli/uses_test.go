//go:build integration

package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestUsesAreFoundAndCountedOnEachRef(t *testing.T) {
	t.Parallel()
	repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
	repo.Commit(files{"a.py": "def send(): pass\nsend()\nsend(send)\n", "b.py": "send(1)\n"})
	repo.Git("tag", "v1")
	repo.Commit(files{"a.py": "def send(): pass\n# send()\n"})
	u := newUser(t)
	u.must("push", repo.Path, "--tag=*")
	require.Equal(t, "acme/api/b.py:1:send(1)\n", u.must("search", "uses:send"))
	require.Equal(t, "2\n", u.must("count", "uses:send ref:v1"))
	require.Equal(t, "3 lines  2 files  (total)\n", u.must("count", "--lines", "uses:send ref:v1"))
}
