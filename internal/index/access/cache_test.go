package access

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

const cachedRepos = 20

func wordsOf(t *Table, epoch uint64) (words []Word) {
	for repo := range uint32(cachedRepos) {
		words = append(words, t.Word(repo, epoch))
	}
	return words
}

// A damaged or torn file gives no table, or the true one of some earlier entry.
func TestCacheGivesOnlyTablesThatWereTrue(t *testing.T) {
	tier.Integration(t)
	path, random := filepath.Join(t.TempDir(), "access"), rand.New(rand.NewPCG(1, 1))
	cache, truth := NewCache(path, NewTable()), NewTable()
	const last = 40
	for epoch := uint64(1); epoch <= last; epoch++ {
		u := &wire.Update{Epoch: epoch, Hash: 1000 + epoch}
		for range random.IntN(3) {
			u.Access = append(u.Access, &wire.AccessChange{Repo: random.Uint32N(cachedRepos), Word: random.Uint32()})
		}
		cache.Apply(u)
		truth.Apply(u)
		if epoch%10 == 0 {
			require.NoError(t, cache.Save())
			var err error
			cache, err = OpenCache(path)
			require.NoError(t, err)
			require.Equal(t, epoch, cache.Table().Epoch())
		}
	}
	good, err := os.ReadFile(path)
	require.NoError(t, err)
	older := 0
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, good[:i]} {
			require.NoError(t, os.WriteFile(path, bad, 0o600))
			cache, err := OpenCache(path)
			if err != nil {
				continue
			}
			older++
			at, hash := cache.Table().Position()
			require.Less(t, at, uint64(last))
			require.Equal(t, 1000+at, hash)
			for epoch := range at + 1 {
				require.Equal(t, wordsOf(truth, epoch), wordsOf(cache.Table(), epoch))
			}
		}
	}
	require.Positive(t, older)
}

// BenchmarkOpenCache is a shard process's start with 40 M repositories and 4 M reader lists.
func BenchmarkOpenCache(b *testing.B) {
	path, table := filepath.Join(b.TempDir(), "access"), NewTable()
	for repo := range uint32(40e6) {
		table.words.set(repo, repo|1)
		table.owners.set(repo/10, repo|1)
	}
	cache := NewCache(path, table)
	cache.Apply(&wire.Update{Epoch: 1})
	require.NoError(b, cache.Save())
	b.SetBytes(cache.file.size)
	for b.Loop() {
		_, err := OpenCache(path)
		require.NoError(b, err)
	}
}

func TestStoredCacheOpens(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata")))
	cache, err := OpenCache(filepath.Join(dir, "v1.access"))
	require.NoError(t, err)
	table := cache.Table()
	epoch, hash := table.Position()
	require.Equal(t, []uint64{2, 12}, []uint64{epoch, hash})
	require.Equal(t, []Word{Public(4, 0), Private(3)}, []Word{table.Word(1, 1), table.Word(1, 2)})
	require.EqualValues(t, 4, table.Owner(Private(3)))
}
