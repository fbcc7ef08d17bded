package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredLongPathsOfVersion4Open(t *testing.T) {
	const stored = "testdata/v4-long"
	w := withLongPaths(t)
	fileOf(t, stored, "*.long")
	w.openStored(stored)
	require.NoError(t, w.shards[0].Folder.Scrub(t.Context(), nil))
	w.checkThroughUpgrade()
	for _, source := range []string{"alpha", "beta", "path:/f000[78]/"} {
		w.check(all(w.now(source)), admin)
	}
	require.Equal(t, []string{"1:" + longPath(8)}, w.find("path:f0008", member(1)))
}
