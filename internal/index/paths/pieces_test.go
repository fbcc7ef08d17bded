package paths

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
)

func TestAnIndexThatIsWrittenInPiecesIsTheSameFile(t *testing.T) {
	all := func(yield func([]byte) bool) {
		for i := range 5000 {
			if !yield(fmt.Appendf(nil, "src/module%d/File%x.go", i/40, i*7919)) {
				return
			}
		}
	}
	build := func(pieceBytes int) (file []byte, pieces int) {
		dir := t.TempDir()
		index := &piecewise{file: disk.Local().Path(dir).Join("index"), pieceBytes: pieceBytes}
		for doc := range chunks(all) {
			require.NoError(t, index.add(t.Context(), doc))
			require.Less(t, index.bytes, pieceBytes+2*len(doc.Text))
		}
		built, err := index.finish(t.Context())
		require.NoError(t, err)
		built.Release()
		index.close()

		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Len(t, left, 1)
		file, err = os.ReadFile(index.file.Name)
		require.NoError(t, err)
		return file, len(index.pieces)
	}
	whole, _ := build(pieceBytes)
	merged, pieces := build(10_000)
	require.Greater(t, pieces, 10)
	require.Equal(t, whole, merged)
}
