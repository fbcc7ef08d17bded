package pacing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// queueStore serves one write at a time, at a fixed rate, and each after a fixed delay.
type queueStore struct {
	objstore.Store
	bytesPerSecond float64
	delay          time.Duration

	mu        sync.Mutex
	busyUntil time.Time
}

func (s *queueStore) Put(_ context.Context, _, _ string, _ uint64, data []byte) (string, error) {
	s.mu.Lock()
	queued := max(0, time.Until(s.busyUntil)) + time.Duration(float64(len(data))/s.bytesPerSecond*float64(time.Second))
	s.busyUntil = time.Now().Add(queued)
	s.mu.Unlock()
	time.Sleep(queued + s.delay)
	return "name", nil
}

func (s *queueStore) Get(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	_, err := s.Put(ctx, "", "", 0, wholePart)
	return wholePart, err
}

var wholePart = make([]byte, 16<<20)

// restoreAll has 100 shards download 64 parts each, four at a time, beside 50 small writes a second, on a virtual clock.
func restoreAll(t *testing.T, store *queueStore, isPaced bool) (ends []time.Duration, lateShare float64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		ask, began := askOf(new(Governor)), time.Now()
		var pushes smallWrites
		pushes.start(ctx, store, ask)
		ends = make([]time.Duration, 100)
		var restores sync.WaitGroup
		for shard := range ends {
			restores.Go(func() {
				var source objstore.Store = store
				if isPaced {
					source, _ = BeginRestore(ctx, store, ask, uint64(len(wholePart)))
				}
				var parts errgroup.Group
				parts.SetLimit(4)
				for range 64 {
					parts.Go(func() error {
						_, err := source.Get(ctx, "part", 0, -1)
						return err
					})
				}
				assert.NoError(t, parts.Wait())
				ends[shard] = time.Since(began).Round(time.Second)
			})
		}
		restores.Wait()
		cancel()
		pushes.running.Wait()
		lateShare = pushes.lateShare()
	})
	slices.Sort(ends)
	return ends, lateShare
}

func TestManyRestoresLeaveTheStoreToPushes(t *testing.T) {
	// Each bound is a twentieth over what the last restore takes. The rate has to rise first, which costs the quickest store most.
	for capacity, lastEnds := range map[float64]time.Duration{100 << 20: 24 * time.Minute, 400 << 20: 425 * time.Second, 2000 << 20: 235 * time.Second} {
		free, lateIfFree := restoreAll(t, &queueStore{bytesPerSecond: capacity, delay: 70 * time.Millisecond}, false)
		paced, late := restoreAll(t, &queueStore{bytesPerSecond: capacity, delay: 70 * time.Millisecond}, true)
		t.Logf("a store of %.0f MiB/s: unpaced, the median ends at %v and the last at %v, with %.1f%% of writes over 1 s; paced, %v, %v and %.1f%%",
			capacity/(1<<20), free[50], free[99], 100*lateIfFree, paced[50], paced[99], 100*late)
		require.Greater(t, lateIfFree, 0.5)
		require.Less(t, late, 0.1)
		require.Less(t, paced[99], lastEnds)
	}
}

func TestARestoreWaitsForNoCheckpoint(t *testing.T) {
	governor, now := new(Governor), time.Unix(1000, 0)
	governor.Pace(now, &wire.PaceRequest{Bytes: 1 << 30})
	require.False(t, governor.Pace(now, &wire.PaceRequest{ReadBytes: usualRate * readsPerWrite, Begins: true}).Refused)
	require.True(t, governor.Pace(now, &wire.PaceRequest{ReadBytes: 1, Begins: true}).Refused)
	require.EqualValues(t, 1000, governor.Pace(now, &wire.PaceRequest{ReadBytes: 1}).WaitMs)
}

func askOf(governor *Governor) Ask {
	return func(ctx context.Context, req *wire.PaceRequest) (*wire.PaceResponse, error) {
		return governor.Pace(time.Now(), req), ctx.Err()
	}
}

// smallWrites stands for the gateways.
type smallWrites struct {
	running      sync.WaitGroup
	writes, late atomic.Int64
}

// start makes 50 a second until ctx ends.
func (w *smallWrites) start(ctx context.Context, store objstore.Store, ask Ask) {
	timed := NewTimed(store, ask)
	w.running.Go(func() { timed.Report(ctx) })
	w.running.Go(func() {
		for wait.Sleep(ctx, 20*time.Millisecond) {
			w.running.Go(func() {
				began := time.Now()
				_, _ = timed.Put(ctx, "c", "bundle", 1, wholePart[:1000])
				w.writes.Add(1)
				if time.Since(began) > time.Second {
					w.late.Add(1)
				}
			})
		}
	})
}

func (w *smallWrites) lateShare() float64 { return float64(w.late.Load()) / float64(w.writes.Load()) }

// simulate has 200 shards upload as much as they may, beside 50 small writes a second, on a virtual clock.
// It describes the second half of the time.
func simulate(t *testing.T, store *queueStore, during time.Duration) (uploadRate, lateShare float64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		ask := askOf(new(Governor))
		var uploaded atomic.Int64
		var all sync.WaitGroup
		part := make([]byte, 2<<20)
		for shard := range 200 {
			all.Go(func() {
				for wait.Sleep(ctx, 5*time.Second+time.Duration(shard)*25*time.Millisecond) {
					paced, err := Begin(ctx, store, ask, 10*int64(len(part)), 0)
					for i := 0; i < 10 && err == nil; i++ {
						_, err = paced.Put(ctx, "c", "part", 1, part)
						uploaded.Add(int64(len(part)))
					}
				}
			})
		}
		var pushes smallWrites
		pushes.start(ctx, store, ask)
		time.Sleep(during / 2)
		uploaded.Store(0)
		pushes.writes.Store(0)
		pushes.late.Store(0)
		time.Sleep(during / 2)
		uploadRate, lateShare = float64(uploaded.Load())/(during/2).Seconds(), pushes.lateShare()
		cancel()
		pushes.running.Wait()
		all.Wait()
	})
	return uploadRate, lateShare
}

func TestUploadsTakeWhatAStoreCanSpare(t *testing.T) {
	for _, capacity := range []float64{15 << 20, 60 << 20, 300 << 20} {
		rate, late := simulate(t, &queueStore{bytesPerSecond: capacity, delay: 70 * time.Millisecond}, 10*time.Minute)
		t.Logf("a store of %.0f MiB/s: uploads of %.1f MiB/s, and %.2f%% of writes over 1 s", capacity/(1<<20), rate/(1<<20), 100*late)
		require.Greater(t, rate, capacity/3)
		require.Less(t, late, 0.01)
	}
}

func TestAStoreThatIsAlwaysSlowStillGetsItsUploads(t *testing.T) {
	rate, _ := simulate(t, &queueStore{bytesPerSecond: 100 << 20, delay: 700 * time.Millisecond}, 30*time.Minute)
	t.Logf("uploads of %.1f MiB/s", rate/(1<<20))
	require.Greater(t, rate, 4.0*leastRate)
}

// Shards want five times what the store can take, and each that is refused comes back after about 30 s.
func TestNoShardWaitsMuchLongerThanTheOthers(t *testing.T) {
	const shards, checkpointBytes = 2000, 20 << 20
	random, began := rand.New(rand.NewPCG(1, 1)), time.Unix(1e9, 0)
	governor := new(Governor)
	waitsSince := make([]int, shards)
	var longest, total, uploads int
	const tenths = 4 * 3600 * 10
	due := map[int][]int{}
	for shard := range shards {
		first := random.IntN(3000)
		waitsSince[shard], due[first] = first, append(due[first], shard)
	}
	for tenth := range tenths {
		now := began.Add(time.Duration(tenth) * 100 * time.Millisecond)
		for _, shard := range due[tenth] {
			governor.rate = usualRate
			waited := tenth - waitsSince[shard]
			longest = max(longest, waited)
			answer := governor.Pace(now, &wire.PaceRequest{Bytes: checkpointBytes, Begins: true, WaitedMs: uint64(100 * waited)})
			next := tenth + 225 + random.IntN(150)
			if !answer.Refused {
				total, uploads = total+waited, uploads+1
				next = tenth + 3000
				waitsSince[shard] = next
			}
			due[next] = append(due[next], shard)
		}
		delete(due, tenth)
	}
	t.Logf("%d uploads, which waited %d s on average and %d s at most", uploads, total/uploads/10, longest/10)
	require.Less(t, longest, 2*total/uploads)
	require.Greater(t, uploads, tenths/10*usualRate/checkpointBytes*3/4, "the store isn't left idle")
}
