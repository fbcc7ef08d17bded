package roles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABackupRemovesOnlyTheWorkFoldersOfKilledRuns(t *testing.T) {
	parent := t.TempDir()
	killed, operators := filepath.Join(parent, workPrefix+"1"), filepath.Join(parent, workPrefix+"2026")
	require.NoError(t, os.Mkdir(operators, 0o700))
	running, remove, err := makeWorkFolder(t.Context(), parent)
	require.NoError(t, err)
	defer remove()
	require.NoError(t, os.CopyFS(killed, os.DirFS(running)))

	own, removeOwn, err := makeWorkFolder(t.Context(), parent)
	require.NoError(t, err)
	removeOwn()
	require.NoDirExists(t, own)
	require.NoDirExists(t, killed)
	require.DirExists(t, running)
	require.DirExists(t, operators)
}
