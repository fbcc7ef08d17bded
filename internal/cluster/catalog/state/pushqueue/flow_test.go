package pushqueue

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// playFlow offers pushes without end to shards that index so many a second. Every stuckEvery-th is never published.
// It returns the rate of the last 10 of 30 seconds, and the longest wait of a push.
func playFlow(capacity float64, stuckEvery uint64) (rate float64, longest time.Duration) {
	return playAt(func(r Rates) float64 { return r.Usual }, 0, capacity, stuckEvery)
}

// playAt is playFlow by one of the rates, for shards that take some time over a push however few they have.
func playAt(chosen func(Rates) float64, leastLag time.Duration, capacity float64, stuckEvery uint64) (rate float64, longest time.Duration) {
	const step = 20 * time.Millisecond
	var f flow
	pending := map[uint64]*Pending{}
	var accepted, published, late uint64
	var mayBegin, mayEnd float64
	for now := time.Duration(0); now < 30*time.Second; now += step {
		ageUs := uint64(now.Microseconds())
		for mayBegin += chosen(f.rates(slices.Collect(maps.Values(pending)), 16, ageUs)) * step.Seconds(); mayBegin >= 1; mayBegin-- {
			accepted++
			pending[accepted] = &Pending{PushRow: &wire.PushRow{Push: &wire.Push{Bytes: 60 << 10}, AcceptedAgeUs: ageUs}, Shards: make([]uint32, 5)}
		}
		for mayEnd = min(mayEnd, 1) + capacity*step.Seconds(); mayEnd >= 1 && published < accepted; mayEnd-- {
			if ageUs-pending[published+1].AcceptedAgeUs < uint64(leastLag.Microseconds()) {
				break
			}
			published++
			if published%stuckEvery == 0 {
				continue
			}
			f.noteSettled(pending[published], ageUs)
			longest = max(longest, time.Duration(ageUs-pending[published].AcceptedAgeUs)*time.Microsecond)
			delete(pending, published)
			if now >= 20*time.Second {
				late++
			}
		}
	}
	return float64(late) / 10, longest
}

func TestPushesAreAdmittedAsFastAsShardsIndexThemAndNoFaster(t *testing.T) {
	tier.Integration(t)
	for _, capacity := range []float64{30, 300, 3000} {
		rate, longest := playFlow(capacity, 1<<60)
		require.InEpsilon(t, capacity, rate, 0.01)
		require.Less(t, longest, 10*time.Second, capacity)
	}
}

func TestAFloodsRateKeepsTheShardsAtWorkWithAShortBacklog(t *testing.T) {
	for _, capacity := range []float64{150, 3000} {
		for _, leastLag := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
			rate, longest := playAt(func(r Rates) float64 { return r.InFlood }, leastLag, capacity, 1<<60)
			require.InEpsilon(t, capacity, rate, 0.02, leastLag)
			require.Less(t, longest, leastLag+1500*time.Millisecond, capacity)
		}
	}
}

func TestPushesThatAreStuckOnOneShardDoNotHoldTheOthersBack(t *testing.T) {
	rate, _ := playFlow(500, 10)
	require.InEpsilon(t, 450, rate, 0.01)
}

// longestInLine offers 500 pushes a second, from a standstill, to shards that publish each when lag says. It returns the longest wait to begin.
func longestInLine(lag func(accepted time.Duration) time.Duration) (longest time.Duration) {
	const step, apart = 20 * time.Millisecond, 2 * time.Millisecond
	var f flow
	pending := map[uint64]*Pending{}
	var accepted, published uint64
	var mayBegin float64
	for now := time.Duration(0); now < 30*time.Second; now += step {
		ageUs := uint64(now.Microseconds())
		rate := f.rates(slices.Collect(maps.Values(pending)), 48, ageUs).Usual
		for mayBegin = min(mayBegin+rate*step.Seconds(), rate); mayBegin >= 1 && time.Duration(accepted)*apart <= now; mayBegin-- {
			longest = max(longest, now-time.Duration(accepted)*apart)
			pending[accepted] = &Pending{PushRow: &wire.PushRow{Push: &wire.Push{Bytes: 60 << 10}, AcceptedAgeUs: ageUs}, Shards: make([]uint32, 7)}
			accepted++
		}
		for ; published < accepted; published++ {
			at := time.Duration(pending[published].AcceptedAgeUs) * time.Microsecond
			if at+lag(at) > now {
				break
			}
			f.noteSettled(pending[published], ageUs)
			delete(pending, published)
		}
	}
	return longest
}

func TestPushesThatShardsKeepUpWithAreNotHeldBack(t *testing.T) {
	const soon = 100 * time.Millisecond
	for name, lag := range map[string]func(time.Duration) time.Duration{
		"they fall three seconds behind, and stay there": func(at time.Duration) time.Duration { return min(soon+at/3, 3*time.Second) },
		"they stall for two seconds": func(at time.Duration) time.Duration {
			if at < 10*time.Second {
				return soon
			}
			return max(soon, 12*time.Second-at)
		},
	} {
		require.Less(t, longestInLine(lag), 250*time.Millisecond, name)
	}
}

// On such shards, even the spare work waits for longer than stuckAfter.
func TestBulkHasABoundedBacklogOnVerySlowShards(t *testing.T) {
	const capacity, seconds = 5, 30
	var f flow
	var pending []*Pending
	for second := range uint64(10 * seconds) {
		ageUs := second * 1e6
		for range int(f.rates(pending, 16, ageUs).Bulk) {
			pending = append(pending, &Pending{PushRow: &wire.PushRow{Push: &wire.Push{Bytes: 200 << 10}, AcceptedAgeUs: ageUs}, Shards: make([]uint32, 5)})
		}
		if second < seconds {
			pending = pending[:min(len(pending), 100)] // Nothing tells yet how large a push is.
		}
		require.GreaterOrEqual(t, len(pending), capacity, "the shards lack work")
		require.Less(t, len(pending), seconds*capacity)
		for _, push := range pending[:capacity] {
			f.noteSettled(push, ageUs)
		}
		pending = pending[capacity:]
	}
}
