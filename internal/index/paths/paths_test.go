package paths

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

func numberedPath(n int) []byte { return fmt.Appendf(nil, "src/module%d/File%x.go", n/40, n*7919) }

// numberedPaths returns so many, and their bytes.
func numberedPaths(count int) (all [][]byte, size int64) {
	for n := range count {
		all = append(all, numberedPath(n))
		size += int64(len(all[n]))
	}
	return all, size
}

func TestAnIndexThatIsWrittenInPiecesIsTheSameFile(t *testing.T) {
	all, size := numberedPaths(5000)
	build := func(pieceBytes int64) (file []byte, mostFiles int) {
		dir := t.TempDir()
		b := builder{file: disk.Local().Path(dir).Join("index"), pieceBytes: pieceBytes}
		built, err := b.build(t.Context(), size, func(yield func([]byte) bool) {
			slices.Values(all)(yield)
			files, err := os.ReadDir(dir)
			require.NoError(t, err)
			mostFiles = len(files)
		})
		require.NoError(t, err)
		built.Release()

		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Len(t, left, 1)
		file, err = os.ReadFile(b.file.Name)
		require.NoError(t, err)
		return file, mostFiles
	}
	whole, _ := build(pieceBytes)
	joined, pieces := build(10_000)
	require.Greater(t, pieces, 10)
	require.Equal(t, whole, joined)
}

func TestEachPathIsFoundByItself(t *testing.T) {
	for _, count := range []int{fewPaths, fewPaths + 1} {
		all, size := numberedPaths(count)
		index, err := Build(t.Context(), disk.InMemory, count, size, slices.Values(all))
		require.NoError(t, err)
		require.Equal(t, count > fewPaths, index.Indexed())
		for _, n := range []int{1, 500, count - 1} {
			found := index.Candidates(segment.Defining(fmt.Sprintf("File%x", n*7919), true).Rough())
			require.EqualValues(t, n, found.Seek(0))
			require.EqualValues(t, segment.End, found.Seek(uint32(n+1)))
		}
	}
}
