package shard

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/shard/locations"
)

// earlierClasses are files that version 1 classified otherwise, or had no flag for.
// testdata/v1-classes is the replica that its release saved after earlierClassesWorld.
var earlierClasses = map[string]string{
	"id.rs":     "type Id = u64;\n",
	"a.C":       "int alpha;\n",
	"a_test.go": "package alpha\n",
	"wide.go":   "a\x00l\x00p\x00h\x00a\x00",
	"latin.txt": "alpha caf\xe9\n",
	"mac.py":    "x = 1\ralpha = 2\r",
	"gone.rs":   "type Gone = u64;\n",
}

func earlierClassesWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, earlierClasses)
	w.settle(w.shards[0])
	w.push(2, numbered(2048, "beta")) // Enough for a run with a stamp.
	w.push(1, map[string]string{"gone.rs": deleted, "copy/id.rs": earlierClasses["id.rs"]})
	return w
}

func TestEarlierReleasesLocationsAreClassifiedAnewOnce(t *testing.T) {
	w := earlierClassesWorld(t)
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/v1-classes")))
	before := listDir(t, dir)

	w.shards[0] = w.open(dir)
	require.False(t, slices.ContainsFunc(w.shards[0].current.stack, (*locations.Run).Outdated))
	require.Equal(t, []string{"1:mac.py"}, w.find("is:cr-only", admin))
	for _, source := range []string{"alpha", "content:/u64|alpha/", "lang:rust", "lang:c++", "is:test", "is:binary", "is:lossy", "absenté", "path:f204"} {
		w.check(all(w.now(source)), scan.Run{})
		w.check(all(view(source, 2, w.epoch())), scan.Run{})
	}

	upgraded := listDir(t, dir)
	require.NotEqual(t, before, upgraded)
	require.NoError(t, w.shards[0].Close())
	w.shards[0] = w.open(dir)
	require.Equal(t, upgraded, listDir(t, dir))
	require.NoError(t, w.shards[0].Scrub(t.Context(), nil))
	w.check(all(w.now("alpha")), scan.Run{})
}
