package pacing

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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

// simulate has 200 shards upload as much as they may, beside 50 small writes a second, on a virtual clock.
// It describes the second half of the time.
func simulate(t *testing.T, store *queueStore, during time.Duration) (uploadRate, lateShare float64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		governor := new(Governor)
		ask := func(_ context.Context, req *wire.PaceRequest) (*wire.PaceResponse, error) {
			return governor.Pace(time.Now(), req), ctx.Err()
		}
		var uploaded, writes, late atomic.Int64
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
		pushes := NewTimed(store, ask)
		all.Go(func() { pushes.Report(ctx) })
		all.Go(func() {
			for wait.Sleep(ctx, 20*time.Millisecond) {
				all.Go(func() {
					began := time.Now()
					_, _ = pushes.Put(ctx, "c", "bundle", 1, part[:1000])
					writes.Add(1)
					if time.Since(began) > time.Second {
						late.Add(1)
					}
				})
			}
		})
		time.Sleep(during / 2)
		uploaded.Store(0)
		writes.Store(0)
		late.Store(0)
		time.Sleep(during / 2)
		uploadRate, lateShare = float64(uploaded.Load())/(during/2).Seconds(), float64(late.Load())/float64(writes.Load())
		cancel()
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
