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

func TestAPageWhoseHitsComeAfterHalfOfTheLimitIsNotRefused(t *testing.T) {
	for _, work := range []time.Duration{400 * time.Millisecond, 550 * time.Millisecond, 740 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			shards := withLateHits(50, 2) // Two shards at half speed are the caller's one core.
			shards.hitsFrom, shards.hitsTo = work/2-time.Millisecond, work/2
			resp, err := shards.ask(t)
			require.NoError(t, err, "a page of %v", work)
			require.False(t, resp.Partial, "a page of %v", work)
		})
	}
}

func TestAHopelessSearchIsRefusedInTimeHoweverFarItGets(t *testing.T) {
	for slowness := time.Duration(1); slowness <= 24; slowness++ {
		synctest.Test(t, func(t *testing.T) {
			shards, began := newFruitless(2, 20*time.Second), time.Now()
			shards.slowness = slowness
			_, err := shards.ask(t)
			require.True(t, api.HasCode(err, api.CodeTooBroad), "not refused at a %dth of the speed: %v", slowness, err)
			require.LessOrEqual(t, time.Since(began), time.Second)
			require.Less(t, 40*time.Second-shards.left[0]-shards.left[1], time.Second)
		})
	}
}

// busyInFront are shards whose cores are full of brief work, so that only rounds at high priority get anywhere.
type busyInFront struct{ *fruitless }

func (b busyInFront) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	b.slowness = 16
	if req.FurtherUs > 0 {
		b.slowness = 1000
	}
	return b.fruitless.Search(ctx, req, patience)
}

func TestAWholeProbeIsEnoughToRefuseAHopelessSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards, queue := busyInFront{newFruitless(2, 2*time.Second)}, admit.New()
		queue.Report(admit.Load{Cores: 2})
		request := &api.SearchRequest{Query: `/\w{9}\d{9}/`, Limit: 50, TimeoutMS: 1000}
		_, err := New(Config{Catalog: shards, Shards: shards, Queue: queue}).Search(t.Context(), nil, request, new(blobList))
		require.True(t, api.HasCode(err, api.CodeTooBroad), "not refused: %v", err)
	})
}

// unsampled is a haystack whose hits are all on shards that its first round didn't ask.
type unsampled struct {
	haystack
	sample []uint32
}

func (u *unsampled) Search(ctx context.Context, req *wire.SearchRequest, patience fanout.Patience) (*fanout.Found, fanout.Verdict) {
	if u.sample == nil {
		u.sample = req.Shards
	}
	found, verdict := u.haystack.Search(ctx, req, patience)
	isUnsampled := func(shard uint32) bool { return !slices.Contains(u.sample, shard) }
	if !slices.ContainsFunc(req.Shards, isUnsampled) {
		for _, scan := range found.Scans {
			scan.Hits = nil
		}
	}
	return found, verdict
}

func TestAPageWhoseHitsTheSampleOfShardsMissesIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := &unsampled{haystack: haystack{newWorld(2000, 60)}}
		out, err := askWide(t, shards, shards)
		require.NoError(t, err)
		require.Len(t, out.results, 50)
	})
}

// askWide searches 2,000 shards on 4,000 cores, where the limit is 62.5 s.
func askWide(t *testing.T, shards fanout.Shards, catalog Catalog) (*blobList, error) {
	queue, out := admit.New(), new(blobList)
	queue.Report(admit.Load{Cores: 4000})
	request := &api.SearchRequest{Query: `/\w{9}\d{9}/`, Limit: 50, TimeoutMS: 1000}
	_, err := New(Config{Catalog: catalog, Shards: shards, Queue: queue}).Search(t.Context(), nil, request, out)
	return out, err
}
