package searcher

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

// checkFirstPage makes a search, whose rounds are then the only ones kept.
func (w *sizedWorld) checkFirstPage(t *testing.T, s *Searcher, query string, timeoutMS int) {
	w.rounds = nil
	var out blobList
	_, err := s.Search(t.Context(), nil, &api.SearchRequest{Query: query, Limit: 50, TimeoutMS: timeoutMS}, &out)
	require.NoError(t, err)
	require.Len(t, out.results, 50)
	for i, blob := range w.reachable()[:50] {
		require.Equal(t, blob, out.results[i].Blob)
	}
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
					w.checkFirstPage(t, s, c.query, c.timeoutMS)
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

func TestALiteralOnSmallShardsBeginsOnItsOwnRangeOnlyWhileWideRoundsWaitForCores(t *testing.T) {
	const shards, sampled = 2 * manyShards, 2 * manyShards / neighboursPart
	lastQuarter := func(all []uint32) []uint32 { return all[len(all)*3/4:] }
	for _, c := range []struct {
		name      string
		load      admit.Load
		ownRange  func([]uint32) []uint32
		isSampled bool
	}{
		{"a long line", admit.Load{LongestWait: time.Second, IsWide: true}, lastQuarter, true},
		{"a short line", admit.Load{LongestWait: 20 * time.Millisecond, IsWide: true}, lastQuarter, false},
		{"only narrow rounds wait", admit.Load{LongestWait: time.Second}, lastQuarter, false},
		{"no shard can be asked", admit.Load{LongestWait: time.Second, IsWide: true}, func([]uint32) []uint32 { return nil }, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := &sizedWorld{world: newWorld(shards, 3000)}
				s := New(Config{Catalog: w, Shards: w, OwnRange: c.ownRange, Queue: admit.New()})
				c.load.Cores, c.load.InFlight = shards, 1
				for range 100 {
					time.Sleep(20 * time.Millisecond)
					s.Queue.Report(c.load)
				}
				// The second search comes when the line has long gone.
				for _, isSampled := range []bool{c.isSampled, false} {
					w.checkFirstPage(t, s, "needle", 1000)
					if isSampled {
						sample := w.rounds[0].Shards
						require.Len(t, sample, sampled)
						require.GreaterOrEqual(t, sample[0], uint32(shards*3/4))
						require.Equal(t, sample[0]+sampled-1, sample[sampled-1], "they are neighbours")
						require.NotEmpty(t, w.rounds[1].Until)
						require.Len(t, w.rounds[1].Shards, shards-sampled, "the sample's work isn't done twice")
					} else {
						require.Len(t, w.rounds[0].Shards, shards)
					}
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

// Neighbours are a fair sample only on average. Here they have the best hits, so their cut-off lies far too early.
func TestNeighboursThatHaveTheBestHitsLoseNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &sizedWorld{world: newWorld(manyShards, 600)}
		var best []uint32
		for _, key := range w.keys[:manyShards/neighboursPart] {
			best = append(best, w.shardOf(key))
		}
		slices.Sort(best)
		s := New(Config{Catalog: w, Shards: w, OwnRange: func([]uint32) []uint32 { return slices.Compact(best) }, Queue: admit.New()})
		for range 100 {
			time.Sleep(20 * time.Millisecond)
			s.Queue.Report(admit.Load{Cores: manyShards, LongestWait: time.Second, IsWide: true, Delays: admit.Delays{InFlight: 1}})
		}
		w.checkFirstPage(t, s, "needle", 1000)
		require.Greater(t, len(w.rounds), 2)
	})
}
