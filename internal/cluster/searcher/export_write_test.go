package searcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// Access can be taken away and given back between two requests of one export.
func TestAFileThatTurnsUpBehindAResumedExportDoesNotLoseItsPlace(t *testing.T) {
	hit := func(blob byte) *wire.Hit {
		key := make([]byte, wire.KeyLen)
		key[len(key)-1] = blob
		return &wire.Hit{Key: key}
	}
	partly := &wire.Want{Blob: hit(3).Blob(), AfterLocation: &wire.Location{Repo: 1, Path: []byte("a")}}
	place := &wire.ExportPlace{After: hit(1).Key, Partly: partly}
	behind := hit(2)
	behind.File = &wire.File{Blob: behind.Blob()}

	e := &export{job: &job{begin: &wire.BeginResponse{Cluster: &wire.Cluster{Shards: 1}}}}
	require.NoError(t, e.writeRound(t.Context(), &wire.SearchResponse{Hits: []*wire.Hit{behind}, Covered: behind.Key}, place))
	require.Same(t, partly, place.Partly)
	require.Equal(t, behind.Key, place.After)
}
