package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/test/tier"
)

func TestMergesWaitLongerForLessGain(t *testing.T) {
	const kb, mb, gb = 1 << 10, 1 << 20, 1 << 30
	files := func(age time.Duration, sizes ...int64) (parts []weight) {
		for _, size := range sizes {
			parts = append(parts, weight{size: size, age: age, onDisk: true})
		}
		return parts
	}
	for name, c := range map[string]struct {
		parts []weight
		quiet time.Duration
		from  int
	}{
		"a load waits for a wide merge":        {files(0, gb, 8*mb, 8*mb, 8*mb), 0, 4},
		"a load merges its like-sized parts":   {files(0, gb, 8*mb, 8*mb, 8*mb, 8*mb, 8*mb, 8*mb, 8*mb, 8*mb), 0, 1},
		"after a load, all becomes one":        {[]weight{{size: 200 * mb, onDisk: true, madeWhileBusy: true}, {size: kb, onDisk: true}}, 6 * time.Second, 0},
		"with what is in memory, once idle":    {[]weight{{size: 200 * mb, onDisk: true, madeWhileBusy: true}, {size: kb}}, idleAfter, 0},
		"and no sooner":                        {[]weight{{size: 200 * mb, onDisk: true, madeWhileBusy: true}, {size: kb}}, 6 * time.Second, 2},
		"but a pause in a trickle is no cause": {[]weight{{size: mb, age: day, onDisk: true, madeWhileBusy: true}, {size: mb}}, 6 * time.Second, 2},
		"a few pushes leave a settled part":    {files(day, 30*mb, mb), day, 2},
		"a busy shard merges for a half":       {files(time.Hour, 10*gb, 20*mb, 10*mb), 0, 1},
		"but not a large part":                 {files(time.Hour, 10*gb, 400*mb, 200*mb), time.Hour, 3},
		"until several have lasted":            {files(time.Hour, 10*gb, 100*mb, 90*mb, 90*mb, 90*mb, 90*mb), 0, 1},
		"which a load doesn't wait for":        {files(time.Minute, 10*gb, 100*mb, 90*mb, 90*mb, 90*mb, 90*mb), 0, 6},
		"an idle shard empties its memory":     {[]weight{{size: kb}}, idleAfter, 0},
		"so does a busy one, in time":          {[]weight{{size: kb, age: maxInMemory}}, 0, 0},
		"one dead byte waits in a large part":  {[]weight{{size: 10 * gb, dead: 1, age: 99 * day, deadFor: 9 * day, onDisk: true}}, 9 * day, 1},
		"one dead byte goes in the end":        {[]weight{{size: 99 * gb, dead: 1, deadFor: 21 * day, onDisk: true}}, 0, 0},
		"and sooner from an idle shard":        {[]weight{{size: mb, dead: 1, age: time.Minute, onDisk: true}}, time.Minute, 0},
		"a deletion waits in a large part":     {[]weight{{size: gb, dead: gb / 8, age: time.Hour, onDisk: true}}, 0, 1},
		"but not on a crowded disk":            {[]weight{{size: gb, dead: gb / 8, age: time.Hour, onDisk: true, isCrowded: true}}, 0, 0},
		"misplaced docs are put back in order": {[]weight{{size: mb, misplaced: mb, age: time.Minute, onDisk: true}}, 0, 0},
	} {
		require.Equal(t, c.from, chooseSuffix(c.parts, c.quiet), name)
	}
}

func TestALoadThatNobodySearchesRewritesEachLocationSeldom(t *testing.T) {
	const mb, pieces = 1 << 20, 500
	rewrites := func(isUnsearched bool) (times float64, mostRuns int) {
		var runs []weight
		for range pieces {
			for i := range runs {
				runs[i].age += 2 * time.Second
			}
			runs = append(runs, weight{size: mb, isRun: true, onDisk: true, isUnsearched: isUnsearched})
			mostRuns = max(mostRuns, len(runs))
			from := chooseSuffix(runs, 0)
			if from == len(runs) {
				continue
			}
			merged := weight{isRun: true, onDisk: true, isUnsearched: isUnsearched}
			for _, r := range runs[from:] {
				merged.size += r.size
			}
			runs, times = append(runs[:from], merged), times+float64(merged.size)/mb/pieces
		}
		return times, mostRuns
	}
	searched, _ := rewrites(false)
	unsearched, mostRuns := rewrites(true)
	t.Log(searched, unsearched, mostRuns)
	require.Less(t, unsearched, searched/3)
	require.Less(t, mostRuns, 20)
}

func TestALargeShardIndexesALoadInLargerPiecesUntilItIsSearched(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, map[string]string{"a.go": "alpha\n"})
	require.EqualValues(t, segment.BufferedText, s.policy.unindexedLimit())

	s.state.current.stats.ContentBytes = 10 << 30
	s.policy.touch()
	require.EqualValues(t, largestPiece, s.policy.unindexedLimit())
	require.Greater(t, s.policy.maxUnwritten(), int64(4*largestPiece))

	require.Len(t, w.find("alpha", admin), 1)
	s.policy.touch()
	require.EqualValues(t, searchedText, s.policy.unindexedLimit())
	require.EqualValues(t, 32<<20, s.policy.maxUnwritten())
}

func TestTrickleOfPushesDoesNotKeepRewritingTheShard(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(4000, strings.Repeat("filler\n", 40)))
	w.settle(s)
	largest := s.state.current.contents[0].part
	for i := range 40 {
		w.push(1, map[string]string{fmt.Sprint(i, ".go"): fmt.Sprintln("alpha", i)})
		w.settle(s)
	}
	require.Same(t, largest, s.state.current.contents[0].part)
	require.Equal(t, 2, s.Stats().Segments)
}

func TestLessTextWaitsForAnIndexInAShardThatIsSearched(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.clock.Add(int64(time.Hour))
	w.push(1, numbered(100, strings.Repeat("filler\n", 2000)))
	maintain := func() bool {
		_, err := s.Maintain(t.Context())
		require.NoError(t, err)
		return s.state.current.contents[0].Indexed()
	}
	require.False(t, maintain())
	require.Len(t, w.find("filler", admin), 100)
	require.True(t, maintain())
}

func TestSteadyPushesLeaveASearchFewPartsToLookIn(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	pushes := tier.Size(900, 300)
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, numbered(3000, strings.Repeat("filler\n", 400)))
	w.settle(s)
	parts := 0
	for i := range pushes {
		w.push(1, map[string]string{fmt.Sprint(i, ".go"): strings.Repeat(fmt.Sprintln("alpha", i), 500)})
		s.policy.searched.Store(true)
		w.clock.Add(int64(time.Second / 3))
		if i%3 == 0 {
			for worked, err := true, error(nil); worked; require.NoError(t, err) {
				worked, err = s.Maintain(t.Context())
			}
		}
		parts += s.Stats().Segments + s.Stats().Runs
	}
	t.Log("mean parts:", float64(parts)/float64(pushes))
	require.Less(t, parts, 7*pushes)
}

func TestAPartIsRushedOnlyByTheLoadThatMadeIt(t *testing.T) {
	w := newWorld(t, 1)
	s := w.shards[0]
	w.push(1, map[string]string{"a.go": "alpha\n"})
	first := s.state.current.contents[0].part
	require.True(t, s.policy.weigh(first).madeWhileBusy)
	w.clock.Add(int64(2 * loadPause))
	w.push(1, map[string]string{"b.go": "beta\n"})
	require.False(t, s.policy.weigh(first).madeWhileBusy)
}
