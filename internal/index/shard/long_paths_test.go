package shard

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

const longPathCount, longPathLen = 300, 4000

func longPath(n int) string { return fmt.Sprintf("%s/f%04d.go", strings.Repeat("d", longPathLen-9), n) }

// withLongPaths returns a world whose one run has them beside ordinary paths.
func withLongPaths(t *testing.T) *world {
	w, files := newWorld(t, 1), numbered(50, "beta")
	for n := range longPathCount {
		files[longPath(n)] = "alpha\n"
	}
	w.push(1, files)
	w.settle(w.shards[0])
	return w
}

func fileOf(t *testing.T, dir, pattern string) string {
	names, err := filepath.Glob(filepath.Join(dir, pattern))
	require.NoError(t, err)
	require.Len(t, names, 1)
	return names[0]
}

func TestLongPathsLastThroughChangesOfAccessAndMerges(t *testing.T) {
	t.Parallel()
	w := withLongPaths(t)
	w.setWord(1, access.Private(1))
	w.push(1, map[string]string{longPath(7): deleted})
	w.expire()
	w.settle(w.shards[0])
	w.shards[0] = w.open(w.checkpoint(w.shards[0]))
	require.Len(t, w.find("alpha", member(1)), longPathCount-1)
	require.Equal(t, []string{"1:" + longPath(8)}, w.find("path:/f000[78]/", member(1)))
}

// The catalog refuses a push by these prices, so that shards' tables stay within their limit.
func TestTablesGrowByNoMoreThanAPushIsCharged(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const count, fixedBytes = 3000, 8 << 10
	for name, file := range map[string]func(n int) (path, content string){
		"tiny files":    func(n int) (string, string) { return fmt.Sprint(n, ".go"), fmt.Sprint(n) },
		"one content":   func(n int) (string, string) { return fmt.Sprint("src/file", n), "alpha\n" },
		"longest paths": func(n int) (string, string) { return fmt.Sprintf("%0256d", n), fmt.Sprint(n) },
		"many blocks":   func(n int) (string, string) { return fmt.Sprint(n), strings.Repeat(fmt.Sprintln("alpha", n), 310) },
	} {
		w, files, removals := newWorld(t, 1), map[string]string{}, map[string]string{}
		var toAdd, toRemove uint64
		for n := range count {
			path, content := file(n)
			files[path], removals[path] = content, deleted
			toAdd, toRemove = toAdd+limits.TableBytesToAdd(len(path), len(content)), toRemove+limits.TableBytesToRemove(len(path))
		}
		w.setWord(1, access.Private(1).With(true, true))
		w.push(1, files)
		added := w.shards[0].Stats().TableBytes
		require.LessOrEqual(t, added, toAdd+fixedBytes, name)
		require.Greater(t, added, toAdd/3, name)
		w.push(1, removals)
		require.LessOrEqual(t, w.shards[0].Stats().TableBytes, added+toRemove+fixedBytes, name)
		w.expire()
		w.settle(w.shards[0])
		require.Zero(t, w.shards[0].Stats().TableBytes, name)
	}
}

// A pusher can measure the tables' bytes by which pushes are refused.
func TestTablesGrowAlikeWhetherOrNotAGuessIsStored(t *testing.T) {
	t.Parallel()
	filesOf := func(s secret) map[string]string {
		files := s.files()
		files["long."+s.extension] = strings.Repeat(s.word+"\n", 1000)
		return files
	}
	for how, words := range map[string][]access.Word{
		"private": {access.Private(8)}, "just turned private": {public, access.Private(8)}, "just deleted": {public, 0},
	} {
		for _, own := range []access.Word{public, access.Private(1), access.Private(8)} {
			bytesBeside := func(hidden secret) (steps []uint64) {
				w := newWorld(t, 1)
				measure := func() {
					steps = append(steps, w.shards[0].Stats().TableBytes)
					w.settle(w.shards[0])
					steps = append(steps, w.shards[0].Stats().TableBytes)
				}
				w.reserve(1, 8)
				w.setWord(2, words[0])
				w.push(2, filesOf(hidden))
				for _, word := range words[1:] {
					w.setWord(2, word)
				}
				w.setWord(1, own)
				w.push(1, filesOf(guessed))
				measure()
				w.removeAll(secret{repo: 1, word: guessed.word, extension: guessed.extension})
				measure()
				w.expire()
				measure()
				return steps
			}
			require.Equal(t, bytesBeside(unguessed), bytesBeside(guessed), "%s, guessed with the word %d", how, own)
		}
	}
}

func TestTablesAreCountedAtNoLessThanTheyTakeAndPublicCopiesAtLittleMore(t *testing.T) {
	t.Parallel()
	const copies, fixedBytes = 10, 1 << 10
	for _, word := range []access.Word{public, access.Private(1)} {
		w := newWorld(t, 1)
		for repo := range uint32(copies) {
			w.setWord(1+repo, word)
			w.push(1+repo, numbered(300, "alpha"))
		}
		w.settle(w.shards[0])
		tables, err := os.Stat(fileOf(t, w.checkpoint(w.shards[0]), "*.loc"))
		require.NoError(t, err)
		counted := int64(w.shards[0].Stats().TableBytes)
		require.Greater(t, counted, tables.Size()-fixedBytes)
		require.Equal(t, word.IsPublic(), counted < tables.Size()*5/4)
	}
}

func TestALongTextCountsForItsBlocksThroughMergesAndChangesOfAccess(t *testing.T) {
	t.Parallel()
	const textBytes, bytesOfBlocks = 1 << 20, 4 << 10
	w := newWorld(t, 1)
	w.push(1, map[string]string{"long.txt": strings.Repeat("a line \n", textBytes/8)})
	w.setWord(1, access.Private(1))
	w.expire()
	w.settle(w.shards[0])
	require.InDelta(t, bytesOfBlocks, w.open(w.checkpoint(w.shards[0])).Stats().TableBytes, bytesOfBlocks/10)
}

func TestABadLongPathIsDamage(t *testing.T) {
	t.Parallel()
	uses := map[string]func(w *world) error{
		"a search": func(w *world) error {
			_, err := scan.Search(t.Context(), w.shards, all(w.now(`path:/\d\.x/`)), admin)
			return err
		},
		"a scrub": func(w *world) error { return w.shards[0].Folder.Scrub(t.Context(), nil) },
		"a push that names that file again": func(w *world) error {
			p := w.newPush(2, map[string]string{longPath(longPathCount / 2): "alpha\n"})
			w.shards[0].Staging.NamedBytes(p.ops)
			return w.shards[0].Staging.Stage(t.Context(), p.Push, p.ops, nil)
		},
		"a push to that path": func(w *world) error {
			p := w.newPush(1, map[string]string{longPath(longPathCount / 2): deleted})
			w.stage(p, p.ops)
			u := &wire.Update{Accepted: []*wire.Push{p.Push}, Published: []uint64{p.Seq}}
			w.append(u)
			return w.shards[0].Apply(stepOf(u, 0))
		},
	}
	for name, use := range uses {
		t.Run(name, func(t *testing.T) {
			w := withLongPaths(t)
			dir := w.checkpoint(w.shards[0])
			// Opening reads every path, so the cache must be too small to keep them.
			uncached := &disk.Disk{FS: disk.Local().FS, Cache: disk.NewCache(disk.PageSize), TableLimit: 1}
			s, err := OpenAt(uncached.Path(dir), w.table)
			require.NoError(t, err)
			defer s.Close()
			w.shards[0] = s
			file := fileOf(t, dir, "*.loc")
			stored, err := os.ReadFile(file)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(file, bytes.ReplaceAll(stored, []byte("dddd"), []byte("dddc")), 0o600))
			require.ErrorIs(t, use(w), ErrDamaged)
		})
	}
}

func TestARunThatHasLostOnlyItsPathIndexKeepsItsLongPaths(t *testing.T) {
	t.Parallel()
	w := withLongPaths(t)
	salvaged, loss := w.salvageWithout(w.checkpoint(w.shards[0]), ".paths", nil)
	require.False(t, loss.Locations)
	w.shards[0] = salvaged
	require.Equal(t, []string{"1:" + longPath(8)}, w.find("path:f0008", admin))
}
