package shard

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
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

// earlierDefinitionsWorld has files in which version 2 missed a definition or its kind, or that it took for vendored.
// testdata/v2-definitions is the replica that its release saved after it.
func earlierDefinitionsWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, map[string]string{
		"store/effects.js":  "export const { load } = actions\n",
		"public/effects.js": "// script.aculo.us\n",
		"app.py":            "app = make_app()\n",
		"Cart.vue":          "<script>function total() {}</script>\n",
		"alias.go":          "type Ledger = lib.Ledger\n",
		"lib/books.go":      "type Ledger struct{}\n",
	})
	w.openStored("testdata/v2-definitions")
	return w
}

func TestVersion2sFilesAreNoLongerVendoredByName(t *testing.T) {
	w := earlierDefinitionsWorld(t)
	require.False(t, slices.ContainsFunc(w.shards[0].state.current.stack, (*locations.Run).Outdated))
	w.settle(w.shards[0])
	require.Equal(t, []string{"1:public/effects.js"}, w.find("is:vendored", admin))
}

func TestVersion2sFilesGainDefinitionsAndKinds(t *testing.T) {
	w := earlierDefinitionsWorld(t)
	w.checkThroughUpgrade("ledger", "app")
	for name, want := range map[string][]string{
		"load": {"1:store/effects.js"}, "app": {"1:app.py"}, "total": {"1:Cart.vue"}, "Ledger": {"1:lib/books.go", "1:alias.go"},
	} {
		require.ElementsMatch(t, want, w.find("symbol:"+name, admin))
		w.check(all(w.now("symbol:"+name)), admin)
	}
}

// checkThroughUpgrade has a replica of an earlier version index its content again. It must answer nothing until the last step, and rightly afterwards.
func (w *world) checkThroughUpgrade(queries ...string) {
	s := w.shards[0]
	require.NotZero(w.t, s.Stats().OutdatedBytes)
	for s.Stats().OutdatedBytes > 0 {
		found, err := scan.Search(w.t.Context(), w.shards, all(w.now("alpha")), admin)
		require.NoError(w.t, err)
		require.Empty(w.t, found.Answered, "it lacks some definitions")
		counted, err := scan.Count(w.t.Context(), w.shards, &wire.CountRequest{View: w.now("symbol:app OR alpha"), Rate: 1}, 0, admin)
		require.NoError(w.t, err)
		require.Empty(w.t, counted.Answered, "it lacks some definitions")

		worked, err := s.Maintain(w.t.Context())
		require.NoError(w.t, err)
		require.True(w.t, worked)
	}
	for _, source := range queries {
		for _, v := range []*wire.View{w.now(source), view(source, 2, w.epoch())} {
			w.check(all(v), scan.Run{})
			w.check(all(v), admin)
		}
	}
}

func TestPushesDuringAnUpgradeKeepTheirDefinitions(t *testing.T) {
	w := earlierClassesWorld(t)
	w.openStored("testdata/v1-classes")

	// The blob was stored as Rust. It is staged as Go before the upgrade, and published after it.
	w.setWord(3, public)
	p := w.newPush(3, map[string]string{"id.go": earlierClasses["id.rs"]})
	clear(p.sent)
	w.stage(p, p.ops)
	w.checkThroughUpgrade("id")
	w.apply(&wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}})
	for range 2 {
		require.Equal(t, []string{"1:copy/id.rs", "3:id.go", "1:id.rs"}, w.find("symbol:Id", admin))
		w.settle(w.shards[0])
	}
}

func TestEarlierReleasesLocationsAreClassifiedAnewOnce(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := earlierClassesWorld(t)
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/v1-classes")))
	before := listDir(t, dir)

	w.shards[0] = w.open(dir)
	require.False(t, slices.ContainsFunc(w.shards[0].state.current.stack, (*locations.Run).Outdated))
	w.checkThroughUpgrade("alpha", "content:/u64|alpha/", "lang:rust", "lang:c++", "is:test", "is:binary", "is:lossy", "absenté", "path:f204", "id", "Gone", "beta")
	require.Equal(t, []string{"1:mac.py"}, w.find("is:cr-only", admin))
	require.Equal(t, []string{"1:copy/id.rs", "1:id.rs"}, w.find("symbol:Id", admin))
	w.check(all(view("symbol:Gone", 2, w.epoch())), scan.Run{})
	w.checkpoint(w.shards[0])

	upgraded := listDir(t, dir)
	require.NotEqual(t, before, upgraded)
	require.NoError(t, w.shards[0].Close())
	w.shards[0] = w.open(dir)
	require.Equal(t, upgraded, listDir(t, dir))
	require.NoError(t, w.shards[0].Folder.Scrub(t.Context(), nil))
	w.check(all(w.now("alpha")), scan.Run{})
}

func TestAPowerCutAtAnyStepOfAnUpgradeLosesNothing(t *testing.T) {
	tier.Integration(t)
	skipIfShort(t)
	w, fs := earlierClassesWorld(t), copyToDisk(t, "testdata/v1-classes")
	random := rand.New(rand.NewPCG(1, 0))
	var cuts []*disktest.FS
	fs.BeforeChange = func() error {
		cuts = append(cuts, fs.Crash(random, 50))
		return nil
	}
	upgrade := func(fs *disktest.FS) {
		s, err := w.openOn(fs)
		require.NoError(t, err)
		defer s.Close()
		w.shards[0] = s
		w.settle(s)
		require.Zero(t, s.Stats().OutdatedBytes)
		require.Equal(t, []string{"1:copy/id.rs", "1:id.rs"}, w.find("symbol:Id", admin))
		w.check(all(w.now("alpha")), admin)
		saved, err := s.Folder.Save(t.Context())
		require.NoError(t, err)
		saved.Release()
	}
	upgrade(fs)
	require.Greater(t, len(cuts), 10)
	for _, left := range cuts {
		upgrade(left)
	}
}

// copyToDisk returns a simulated disk that has a folder's files, synced, in /shard.
func copyToDisk(t *testing.T, dir string) *disktest.FS {
	fs := disktest.New()
	require.NoError(t, fs.MkdirAll("/shard"))
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		require.NoError(t, err)
		file, err := fs.Create("/shard/" + entry.Name())
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
	require.NoError(t, errors.Join(fs.SyncDir("/"), fs.SyncDir("/shard")))
	return fs
}

// earlierPointersWorld has a pointer to Git LFS, which version 4 didn't mark. testdata/v4-pointers is the replica that its release saved after it.
func earlierPointersWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, map[string]string{
		"schema.sql": "version https://git-lfs.github.com/spec/v1\noid sha256:" + strings.Repeat("4d", 32) + "\nsize 12345\n",
		"other.sql":  strings.Repeat("select 1;\n", 13),
	})
	return w
}

func TestVersion4sPointersToGitLFSAreMarked(t *testing.T) {
	w := earlierPointersWorld(t)
	w.openStored("testdata/v4-pointers")
	w.checkThroughUpgrade()
	require.Equal(t, []string{"1:schema.sql"}, w.find("is:lfs", admin))
	req := all(w.now("invoice_total path:schema.sql"))
	req.CountOversized = true
	require.EqualValues(t, query.LFSSources, w.search(req, admin).Obstacles)
}
