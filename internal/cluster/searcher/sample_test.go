package searcher

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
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

// sizedWorld is a world whose shards say how much public text they have. It keeps the requests that it is sent.
type sizedWorld struct {
	*world
	shardBytes uint64
	// stopsSample has the allowance stop each scan of the sample before it finds anything.
	stopsSample bool
	rounds      []*wire.SearchRequest
}

func (w *sizedWorld) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	w.rounds = append(w.rounds, req)
	found, verdict := w.world.Search(ctx, req, patience)
	found.Work = &wire.Work{PublicBytes: w.shardBytes * uint64(len(found.Answered))}
	if w.stopsSample && len(req.Shards) == sampleShards {
		found.Work.RemainingUs = 1e9
		for _, scan := range found.Scans {
			scan.Hits, scan.OutOfBudget, scan.Covered = nil, true, []byte{0}
		}
	}
	return found, verdict
}

func TestALiteralBeginsOnASampleOnlyWhereItsCutOffPays(t *testing.T) {
	for _, c := range []struct {
		name, query string
		shards      uint32
		shardBytes  uint64
		timeoutMS   int
		isSampled   bool
	}{
		{"many large shards", "needle", manyShards, largeShard, 1000, true},
		{"a repository left out", "needle NOT repo:o/b", manyShards, largeShard, 1000, true},
		{"small shards", "needle", manyShards, largeShard - 1, 1000, false},
		{"few shards", "needle", manyShards - 1, largeShard, 1000, false},
		{"a short timeout", "needle", manyShards, largeShard, 999, false},
		{"one owner", "needle org:o", manyShards, largeShard, 1000, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := &sizedWorld{world: newWorld(c.shards, 600), shardBytes: c.shardBytes}
				s := New(Config{Catalog: w, Shards: w, Queue: admit.New()})
				// The first search teaches the gateway the shards' size.
				for _, isSampled := range []bool{false, c.isSampled} {
					w.rounds = nil
					var out blobList
					_, err := s.Search(t.Context(), nil, &api.SearchRequest{Query: c.query, Limit: 50, TimeoutMS: c.timeoutMS}, &out)
					require.NoError(t, err)
					require.Len(t, out.results, 50)
					for i, blob := range w.reachable()[:50] {
						require.Equal(t, blob, out.results[i].Blob)
					}
					if isSampled {
						require.Len(t, w.rounds[0].Shards, sampleShards)
						require.NotEmpty(t, w.rounds[1].Until)
					} else {
						require.Len(t, w.rounds[0].Shards, int(c.shards))
					}
				}
			})
		})
	}
}

// A name of common words has many false candidates. The files that define it are on other shards, and each finds those within its allowance.
func TestALiteralThatIsCostlyOnTheSampleStillGetsEveryShardsAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &sizedWorld{world: newWorld(manyShards, 40), shardBytes: largeShard, stopsSample: true}
		s := New(Config{Catalog: w, Shards: w, Queue: admit.New()})
		s.hasLargeShards.Store(true)
		var out blobList
		_, err := s.Search(t.Context(), nil, &api.SearchRequest{Query: "needle", Limit: 50, TimeoutMS: 1000}, &out)
		require.NoError(t, err)
		require.Len(t, out.results, 40)
		require.Len(t, w.rounds[0].Shards, sampleShards)
		require.Len(t, w.rounds[1].Shards, manyShards)
		require.Zero(t, w.rounds[1].FurtherUs)
	})
}
