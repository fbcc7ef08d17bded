package shard

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

var writeFixture = flag.Bool("write-fixture", false, "store the fixture of the test that is run, which must not exist")

func listDir(t testing.TB, dir string) (names []string) {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// fixtureWorld has something of each kind: a path index, a tombstone, a promotion and a pending push.
func fixtureWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, numbered(150, "alpha"))
	w.settle(w.shards[0])
	w.push(1, map[string]string{"dir/f1.go": deleted, "big.bin": oversized})
	w.setWord(2, access.Public(2, 5000))
	w.push(2, map[string]string{"best.py": "alpha 9\n"})
	w.apply(&wire.Update{Accepted: []*wire.Push{w.newPush(2, map[string]string{"late.go": "alpha late\n"}).Push}})
	return w
}

var fixtureQueries = []string{"alpha", "path:f14", "lang:python", "org:1 path:f1.go", "best"}

// openStored puts a copy of a stored folder in the place of the first shard.
func (w *world) openStored(path string) {
	dir := w.t.TempDir()
	require.NoError(w.t, os.CopyFS(dir, os.DirFS(path)))
	w.shards[0] = w.open(dir)
}

// openFixture is openStored for a fixtureWorld.
func (w *world) openFixture(path string) {
	position := w.shards[0].Position()
	w.openStored(path)
	require.Equal(w.t, position, w.shards[0].Position())
	require.Len(w.t, w.shards[0].Pending(), 1)
	require.NoError(w.t, w.shards[0].Folder.Scrub(w.t.Context(), nil))
}

func TestStoredVersion1Opens(t *testing.T) {
	w := fixtureWorld(t)
	w.openFixture("testdata/v1")
	w.checkThroughUpgrade(fixtureQueries...)
}

func TestStoredVersion2Opens(t *testing.T) {
	w := fixtureWorld(t)
	w.openFixture("testdata/v2")
	w.checkThroughUpgrade(fixtureQueries...)
}

func TestStoredVersion3Opens(t *testing.T) {
	w := fixtureWorld(t)
	w.openFixture("testdata/v3")
	w.checkThroughUpgrade(fixtureQueries...)
}

func TestStoredVersions4To6Open(t *testing.T) {
	for _, stored := range []string{"testdata/v4", "testdata/v5", "testdata/v6"} {
		w := fixtureWorld(t)
		w.openFixture(stored)
		w.checkThroughUpgrade()
		checkFixture(w)
	}
}

func TestAStoredFolderOfThisReleaseAnswersAtOnce(t *testing.T) {
	w := fixtureWorld(t)
	if *writeFixture {
		require.NoError(t, os.CopyFS("testdata/v7", os.DirFS(w.checkpoint(w.shards[0]))))
	}
	w.openFixture("testdata/v7")
	require.Zero(t, w.shards[0].Stats().OutdatedBytes)
	checkFixture(w)
}

func checkFixture(w *world) {
	for _, source := range fixtureQueries {
		for _, caller := range []scan.Run{admin, member(1), {}} {
			w.check(all(w.now(source)), caller)
			w.check(all(view(source, 2, w.epoch())), caller)
		}
	}
}

func TestCrashGivesTheLastSaveAndRemovesTheRest(t *testing.T) {
	w := fixtureWorld(t)
	s := w.shards[0]
	saved, err := s.Folder.Save(t.Context())
	require.NoError(t, err)
	saved.Release()
	w.push(3, numbered(10, "lost"))
	w.settle(s)
	require.NoError(t, s.Close())
	require.NoError(t, os.WriteFile(filepath.Join(s.Folder.dir.Name, ".manifest-00000000000000ff-half"), []byte("spur"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(s.Folder.dir.Name, "notes.txt"), nil, 0o600))

	reopened := w.open(s.Folder.dir.Name)
	require.Equal(t, saved.Position, reopened.Position())
	require.ElementsMatch(t, append(saved.Files, "notes.txt"), listDir(t, s.Folder.dir.Name))
	_, err = s.Folder.Save(t.Context())
	require.ErrorIs(t, err, ErrClosed)
	require.False(t, w.answered(s, w.now("alpha")))
}

func TestSavedFilesStayUntilReleased(t *testing.T) {
	w := fixtureWorld(t)
	s := w.shards[0]
	save := func() *Saved {
		saved, err := s.Folder.Save(t.Context())
		require.NoError(t, err)
		return saved
	}
	first, same := save(), save()
	require.Equal(t, first.Files, same.Files)
	same.Release()
	same.Release()
	w.settle(s)
	second := save()
	second.Release()
	require.Subset(t, listDir(t, s.Folder.dir.Name), first.Files)
	first.Release()
	require.ElementsMatch(t, second.Files, listDir(t, s.Folder.dir.Name))
}

func TestEveryDamagedFileIsReported(t *testing.T) {
	w := fixtureWorld(t)
	random := rand.New(rand.NewPCG(1, 1))
	harms := map[string]func([]byte) []byte{
		"flipped":   func(data []byte) []byte { data[random.IntN(len(data))] ^= 1 << random.IntN(8); return data },
		"truncated": func(data []byte) []byte { return data[:random.IntN(len(data))] },
		"emptied":   func([]byte) []byte { return []byte{} },
		"removed":   func([]byte) []byte { return nil },
	}
	for _, name := range listDir(t, w.checkpoint(w.shards[0])) {
		for _, harm := range []string{"flipped", "flipped", "flipped", "truncated", "emptied", "removed"} {
			file := filepath.Join(w.checkpoint(w.shards[0]), name)
			data, err := os.ReadFile(file)
			require.NoError(t, err)
			require.NoError(t, os.Remove(file))
			data = harms[harm](data)
			if data != nil {
				require.NoError(t, os.WriteFile(file, data, 0o600))
			}
			s, err := Open(filepath.Dir(file), w.table)
			if err == nil {
				err = s.Folder.Scrub(t.Context(), nil)
				require.NoError(t, s.Close())
			}
			require.ErrorIs(t, err, ErrDamaged, "%s %s", name, harm)
		}
	}
}

func TestDamageUnderASearchNamesItsShard(t *testing.T) {
	for _, pattern := range []string{"*.seg", "*.loc", "*.paths"} {
		w := newWorld(t, 2)
		w.push(1, numbered(1200, "alpha"))
		s := w.shards[1]
		w.settle(s)
		files, err := filepath.Glob(filepath.Join(s.Folder.dir.Name, pattern))
		require.NoError(t, err)
		require.NoError(t, os.Truncate(files[0], 0))

		if pattern == "*.loc" { // Locations are in memory, where they are still good.
			w.check(all(w.now("alpha OR path:f14")), admin)
		} else {
			_, err = scan.Search(t.Context(), w.shards, all(w.now("alpha OR path:f14")), admin)
			var damage *scan.DamageError
			require.ErrorAs(t, err, &damage, pattern)
			require.ErrorIs(t, err, ErrDamaged)
			require.EqualValues(t, 1, damage.Shard)
		}
		require.ErrorIs(t, s.Folder.Scrub(t.Context(), nil), ErrDamaged)
		require.True(t, w.answered(w.shards[0], w.now("alpha")))
	}
}

func FuzzManifest(f *testing.F) {
	names, _ := filepath.Glob("testdata/v1/manifest-*")
	seed, err := os.ReadFile(names[0])
	require.NoError(f, err)
	_, body, _ := bytes.Cut(seed, []byte("\n"))
	f.Add(body)
	f.Add([]byte(`{"Segments":[{"Name":"../escape"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := decodeManifest("name", withHeader(manifestVersion, "name", body))
		if err != nil {
			return
		}
		for _, s := range m.Segments {
			require.True(t, filepath.IsLocal(s.Name))
		}
	})
}
