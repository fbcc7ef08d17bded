package ingest

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/wire"
)

func TestPushesFromBothSidesOfASplitFindTheSlicesThatTheyName(t *testing.T) {
	c := newCluster(t)
	var parts []*part
	var named [][]uint32
	for _, retired := range []uint32{0, 1, 0} {
		before, _ := c.GetRepo(t.Context(), nil)
		before.Cluster = &wire.Cluster{Id: before.Cluster.Id, Shards: 1, Splits: &wire.Splits{Begun: 1, Switched: 1, Retired: retired}}
		out := c.newOutput(t.Context(), before)
		require.NoError(t, out.add(file{}))
		parts, named = append(parts, out.seal()), append(named, out.shards.ToArray())
	}
	require.NoError(t, c.store(t.Context(), parts, false))
	for i, part := range parts {
		stored, err := bundle.ReadSlices(t.Context(), c.cfg.Store, part.bundleRef, 0, 2)
		require.NoError(t, err)
		require.Equal(t, named[i], slices.Collect(maps.Keys(stored)))
	}
}
