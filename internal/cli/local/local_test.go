package local_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cli/local"
)

func TestOnlyANoteWhoseWriterRunsCounts(t *testing.T) {
	dir := t.TempDir()
	crashed := filepath.Join(dir, "9-9.json")
	require.NoError(t, os.WriteFile(crashed, []byte(`{"url": "http://crashed"}`), 0o600))
	older, newer := local.Cluster{URL: "http://older"}, local.Cluster{URL: "http://newer"}
	withdrawOlder, err := local.Announce(dir, older)
	require.NoError(t, err)
	defer withdrawOlder()
	withdrawNewer, err := local.Announce(dir, newer)
	require.NoError(t, err)

	running, err := local.Running(dir)
	require.NoError(t, err)
	require.Equal(t, []local.Cluster{newer, older}, running)
	require.NoFileExists(t, crashed)

	withdrawNewer()
	running, err = local.Running(dir)
	require.NoError(t, err)
	require.Equal(t, []local.Cluster{older}, running)
}
