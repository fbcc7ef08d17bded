package searcher

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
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

// keeping is a world that keeps the last request for a fetch, as a hedge that has lost does.
type keeping struct {
	*world
	last *wire.FetchRequest
}

func (k *keeping) Fetch(ctx context.Context, req *wire.FetchRequest, _ fanout.Patience) (*wire.FetchResponse, fanout.Verdict) {
	k.last = req
	return k.world.Fetch(ctx, req, 0)
}

func TestAnExportNeverChangesARequestThatItHasSent(t *testing.T) {
	shards := &keeping{world: newWorld(1, 0)}
	e := &export{state: new(wire.ExportCursor), job: &job{Searcher: New(Config{Shards: shards, Queue: admit.New()}), begin: &wire.BeginResponse{}}}
	want := &wire.Want{}
	_, err := e.fetch(t.Context(), want)
	require.NoError(t, err)
	want.AfterLocation = &wire.Location{Path: []byte("the next")}
	require.Nil(t, shards.last.Wants[0].AfterLocation)
}
