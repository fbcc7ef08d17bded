package searcher

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
	"github.com/spur-search/spur/test/tier"
)

const (
	weakRegex = `/\w{9}\d{9}/`
	// wholeScan is the work of each shard's whole scan, which is far beyond any limit.
	wholeScan = 20 * time.Second
	// workPerRank is how long a scan takes to pass a rank.
	workPerRank = 10 * time.Microsecond
)

// scattered is a world whose few hits are on random shards, among endless false candidates.
// A key's rank is its depth: the work after which its shard's scan reaches it.
type scattered struct {
	*world
	hits map[uint32][][]byte
	// slowness is how many times its count the work takes, and uncharged is each scan's work on files that the caller can't read.
	slowness, uncharged time.Duration
	spent               time.Duration
	asked               roaring.Bitmap
}

func newScattered(shards uint32) *scattered {
	return &scattered{world: newWorld(shards, 0), hits: map[uint32][][]byte{}, slowness: 1}
}

// cores are twice the shards, as at full size.
func (s *scattered) cores() float64 { return 2 * float64(s.shards) }

func (s *scattered) limit() time.Duration { return cost.Limit(s.cores(), int(s.shards), time.Second) }

// place adds hits that all shards together reach with a part of the limit.
func (s *scattered) place(random *rand.Rand, hits int, part float64) {
	for range hits {
		key := keyAtDepth(time.Duration(part * float64(s.limit()) / float64(s.shards)))
		for i := 2; i < len(key); i++ {
			key[i] = byte(random.Uint32())
		}
		shard := s.shardOf(key)
		s.hits[shard] = append(s.hits[shard], key)
	}
}

func keyAtDepth(depth time.Duration) []byte {
	key := make([]byte, wire.KeyLen)
	binary.BigEndian.PutUint16(key, uint16(depth/workPerRank))
	return key
}

// Search gives each process four shards, which share its allowance.
func (s *scattered) Search(ctx context.Context, req *wire.SearchRequest, _ fanout.Patience) (*fanout.Found, fanout.Verdict) {
	found := &fanout.Found{Answered: req.Shards, Work: &wire.Work{}}
	budget := microseconds(cmp.Or(req.FurtherUs, req.BudgetUs/4))
	inTime := time.Duration(req.BudgetMs) * time.Millisecond / s.slowness
	stoppedByClock := req.BudgetMs > 0 && inTime < budget
	if stoppedByClock {
		budget = inTime
	}
	for _, shard := range req.Shards {
		scan := s.scan(req, shard, budget)
		if stoppedByClock {
			scan.Work.RemainingUs = 0
		}
		found.Scans = append(found.Scans, scan)
		found.Work.Add(scan.Work)
	}
	s.asked.AddMany(req.Shards)
	s.spent += cost.Charged(found.Work)
	wait.Sleep(ctx, budget*s.slowness)
	return found, fanout.Verdict{}
}

func (s *scattered) scan(req *wire.SearchRequest, shard uint32, budget time.Duration) *wire.SearchResponse {
	after, resumed := req.Resume[shard]
	if !resumed {
		after = req.After
	}
	from := depthOf(after)
	scan := &wire.SearchResponse{Answered: []uint32{shard}, Covered: keyAtDepth(from + budget + workPerRank - 1), OutOfBudget: true}
	if req.Until != nil && bytes.Compare(req.Until, scan.Covered) <= 0 {
		scan.Covered, scan.OutOfBudget = req.Until, false
	}
	for _, key := range s.hits[shard] {
		if bytes.Compare(key, after) > 0 && bytes.Compare(key, scan.Covered) <= 0 {
			scan.Hits = append(scan.Hits, &wire.Hit{Key: key})
		}
	}
	scan.Work = &wire.Work{MatchSteps: uint64(depthOf(scan.Covered) - from), IndexNs: uint64(s.uncharged)}
	if scan.OutOfBudget {
		scan.Work.RemainingUs = uint64(wholeScan.Microseconds())
	}
	return scan
}

func depthOf(key []byte) time.Duration {
	if key == nil {
		return 0
	}
	return time.Duration(binary.BigEndian.Uint16(key)) * workPerRank
}

// ask returns the number of results too.
func (s *scattered) ask(t *testing.T, source string, limit int) (resp *api.SearchResponse, results int, err error) {
	synctest.Test(t, func(t *testing.T) {
		queue, out := admit.New(), new(blobList)
		queue.Report(admit.Load{Cores: s.cores()})
		request := &api.SearchRequest{Query: source, Limit: limit, TimeoutMS: 1000}
		resp, err = New(Config{Catalog: s, Shards: s, Queue: queue}).Search(t.Context(), nil, request, out)
		results = len(out.results)
	})
	return resp, results, err
}

func TestAWideRefusalTakesUnderATenthOfTheLimit(t *testing.T) {
	for _, shards := range []uint32{fewShards + 1, 128, 500, 2000} {
		world := newScattered(shards)
		_, _, err := world.ask(t, weakRegex, 50)
		require.True(t, api.HasCode(err, api.CodeTooBroad), "on %d shards: %v", shards, err)
		require.Less(t, world.spent, world.limit()/10, "on %d shards", shards)
	}
}

func TestARegexThatSkipsTheSampleIsRefusedForItsAllowancesAndATenthOfTheLimit(t *testing.T) {
	world := newScattered(2000)
	_, _, err := world.ask(t, `/function\w{9}\d{9}/`, 50)
	require.True(t, api.HasCode(err, api.CodeTooBroad), "%v", err)
	require.Less(t, world.spent, 500*cost.Allowance+world.limit()/10)
}

// The pages have just enough hits, all at one depth, which is the worst case. cost.Survey expects to miss 1 to 3 in 1,000 of them.
func TestHardlyAnyPageIsRefusedWhoseOnlyHitsComeLate(t *testing.T) {
	pages := tier.Size(300, 10)
	for _, page := range []struct {
		limit int
		part  float64
	}{{1, 0.33}, {10, 0.33}, {50, 0.01}, {50, 0.33}, {50, 0.7}, {200, 0.7}} {
		random, refused := rand.New(rand.NewPCG(1, 2)), 0
		for range pages {
			world := newScattered(2000)
			world.place(random, page.limit+1, page.part)
			resp, results, err := world.ask(t, weakRegex, page.limit)
			if api.HasCode(err, api.CodeTooBroad) {
				refused++
				continue
			}
			require.NoError(t, err)
			require.Equal(t, page.limit, results, "%+v", page)
			require.Equal(t, []string{api.ReasonLimit}, resp.PartialReasons, "%+v", page)
		}
		t.Logf("%+v: %d of %d were refused", page, refused, pages)
		require.LessOrEqual(t, refused, pages/100, "%+v", page)
	}
}

func TestAWeakRegexWithTooFewHitsGivesThoseOfAllShards(t *testing.T) {
	world := newScattered(2000)
	world.place(rand.New(rand.NewPCG(5, 6)), 40, 0.2)
	resp, results, err := world.ask(t, weakRegex, 50)
	require.NoError(t, err)
	require.Equal(t, 40, results)
	require.Equal(t, []string{api.ReasonBudget}, resp.PartialReasons)
	require.Less(t, world.spent, world.limit())
}

func TestASurveyThatTheClockStopsRefusesNoAffordablePage(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for _, slowness := range []time.Duration{20, 50, 100, 400} {
		for range 5 {
			world := newScattered(2000)
			world.slowness = slowness
			world.place(random, 51, 0.33)
			resp, results, err := world.ask(t, weakRegex, 50)
			require.NoError(t, err, "at a %dth of the speed", slowness)
			require.True(t, results == 50 || slices.Contains(resp.PartialReasons, api.ReasonBudget), "%d results pass for a whole page", results)
		}
	}
}

func TestWorkOnUnreadableFilesChangesNoRefusal(t *testing.T) {
	for _, shards := range []uint32{4, 2000} {
		for _, uncharged := range []time.Duration{0, 2 * cost.Brief(1), time.Second} {
			world := newScattered(shards)
			world.uncharged = uncharged
			world.place(rand.New(rand.NewPCG(9, 10)), 200, 0.95)
			_, _, err := world.ask(t, weakRegex, 50)
			require.True(t, api.HasCode(err, api.CodeTooBroad), "on %d shards, beside %v: %v", shards, uncharged, err)
		}
	}
}

// Of many such pages, one has all its hits on shards that the survey leaves out.
func TestNoPageIsRefusedWhoseHitsTheSurveyMisses(t *testing.T) {
	knownbug.Expect(t, "a refusal rests on a sample of the shards", "an affordable page was refused")
	const limit = 50
	world := newScattered(2000)
	_, _, err := world.ask(t, weakRegex, limit)
	require.True(t, api.HasCode(err, api.CodeTooBroad), "%v", err)
	random := rand.New(rand.NewPCG(1, 2))
	for len(world.hits) <= limit {
		world.place(random, 1, 0.2)
		maps.DeleteFunc(world.hits, func(shard uint32, _ [][]byte) bool { return world.asked.Contains(shard) })
	}
	_, _, err = world.ask(t, weakRegex, limit)
	require.NoError(t, err, "an affordable page was refused")
}
