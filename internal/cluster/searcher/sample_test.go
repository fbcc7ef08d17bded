package searcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// Estimates take a sample for its share of the shards, though those differ twofold after an uneven split.
func TestASampleOfUnevenShardsHoldsItsShareOfTheContent(t *testing.T) {
	const first = 100
	for split := range uint32(first) {
		cluster := &wire.Cluster{Shards: first, Splits: &wire.Splits{Begun: split, Switched: split, Retired: split}}
		serving := cluster.Serving()
		for seed := range uint64(serving.Len()) {
			j := &job{begin: &wire.BeginResponse{View: &wire.View{User: seed}}, shards: serving.List()}
			var share float64
			for _, shard := range j.sample() {
				share += serving.RangeOf(shard).Share()
			}
			require.InEpsilon(t, sampleShards/float64(serving.Len()), share, 0.03)
		}
	}
}
