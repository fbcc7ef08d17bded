package shard

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASalvageOfAnEarlierReleasesFolderGivesItTodaysClasses(t *testing.T) {
	w, dir := earlierPointersWorld(t), t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/v4-pointers")))
	salvaged, loss := w.salvageWithout(dir, ".paths", nil)
	require.Empty(t, loss.Repos)
	require.False(t, loss.Locations)

	w.shards[0] = salvaged
	w.checkThroughUpgrade()
	require.Equal(t, []string{"1:schema.sql"}, w.find("is:lfs", admin))
}
