package paths

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

func numberedPath(n int) []byte { return fmt.Appendf(nil, "src/module%d/File%x.go", n/40, n*7919) }

func TestAnIndexThatIsWrittenInPiecesIsTheSameFile(t *testing.T) {
	build := func(pieceBytes int) (file []byte, mostFiles int) {
		dir := t.TempDir()
		b := builder{file: disk.Local().Path(dir).Join("index"), count: 5000, pieceBytes: pieceBytes}
		b.path = func(n int) []byte {
			if n == b.count-1 {
				files, err := os.ReadDir(dir)
				require.NoError(t, err)
				mostFiles = len(files)
			}
			return numberedPath(n)
		}
		built, err := b.build(t.Context())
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
		index, err := Build(t.Context(), disk.InMemory, count, numberedPath)
		require.NoError(t, err)
		require.Equal(t, count > fewPaths, index.Indexed())
		for _, n := range []int{1, 500, count - 1} {
			found := index.Candidates(segment.Defining(fmt.Sprintf("File%x", n*7919), true).Rough())
			require.EqualValues(t, n, found.Seek(0))
			require.EqualValues(t, segment.End, found.Seek(uint32(n+1)))
		}
	}
}
