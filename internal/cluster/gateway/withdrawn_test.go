package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWithdrawnAdminTokenGetsNoLaterPieceOfAnAnswer(t *testing.T) {
	file := filepath.Join(t.TempDir(), "admin-token")
	c := start(t, func(cfg *Config) { cfg.Admin = adminTokensIn(t, file) })
	c.push("c1", longFile("a.txt", "private", 4000))
	useToken := func(token string) {
		require.NoError(t, os.WriteFile(file, []byte(token), 0o600))
		require.NoError(t, c.cfg.Admin.Reload())
	}
	for _, path := range []string{"export?q=private", "search?q=private&max_lines=10000&timeout_ms=10000", "file?repo=o/r&path=a.txt"} {
		useToken(root)
		rest := c.restOf(root, path, func() { useToken("another") })
		require.Less(t, len(rest), 500, path)
		require.NotContains(t, rest, "private", path)
	}
}
