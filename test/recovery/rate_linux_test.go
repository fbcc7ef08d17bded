//go:build stress

package recovery_test

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/test/harness"
)

var (
	pushRate = flag.Int("push-rate", 500, "the pushes a second that BenchmarkBackup aims at")
	pushFor  = flag.Duration("push-for", 3*time.Minute, "how long it pushes")
)

// distantStore takes 50 ms for each request, and for each page of a listing, and carries 90 MB a second in each request.
type distantStore struct{ objstore.Store }

func travel(bytes int) { time.Sleep(50*time.Millisecond + time.Duration(bytes)*time.Second/90e6) }

func (s distantStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, offset, length)
	travel(len(data))
	return data, err
}

func (s distantStore) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	travel(len(data))
	return s.Store.Put(ctx, cluster, kind, begun, data)
}

func (s distantStore) PutAs(ctx context.Context, name string, data []byte) error {
	travel(len(data))
	return s.Store.PutAs(ctx, name, data)
}

func (s distantStore) Delete(ctx context.Context, name string) error {
	travel(0)
	return s.Store.Delete(ctx, name)
}

func inPages(size int, each func(string) error) func(string) error {
	travel(0)
	names := 0
	return func(name string) error {
		names++
		if names%size == 0 {
			travel(0)
		}
		return each(name)
	}
}

func (s distantStore) List(ctx context.Context, each func(string) error) error {
	return s.Store.List(ctx, inPages(1000, each))
}

func (s distantStore) ListArchive(ctx context.Context, each func(string) error) error {
	return s.Store.ListArchive(ctx, inPages(100, each))
}

// timedStore notes when a run's first copy began, and when its last ended.
type timedStore struct {
	objstore.Store
	first, last atomic.Int64
}

func (s *timedStore) PutAs(ctx context.Context, name string, data []byte) error {
	s.first.CompareAndSwap(0, time.Now().UnixNano())
	defer func() { s.last.Store(time.Now().UnixNano()) }()
	return s.Store.PutAs(ctx, name, data)
}

// BenchmarkBackup measures a follower's lag under pushes, as the status gives it. Then it copies the store that those have filled, with 1 to 8 copiers.
// The cluster is real. The copiers run in this process, and reach both stores as distant ones.
func BenchmarkBackup(b *testing.B) {
	for b.Loop() {
		c := harness.Up(b, "--shards", "2", "--nodes", "1", "--replicas", "1", "--checkpoint-every", "1m", "--snapshot-age", "1h", "--log-level", "warn")
		from := distantStore{objstore.AttachDir(filepath.Join(c.Dir, "objects"))}
		measureLag(b, c.Admin, from)
		for range 3 {
			for _, copiers := range []int{1, 2, 4, 8} {
				measureRate(b, from, copiers)
			}
		}
		require.NoError(b, c.Stop(syscall.SIGTERM))
	}
}

func measureLag(b *testing.B, admin *contract.Client, from objstore.Store) {
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	harness.Eventually(b, "the archive to begin", func(ctx context.Context) error {
		_, err := recovery.Backup(ctx, recovery.BackupConfig{From: from, To: memstore.New(), Work: b.TempDir()})
		return err
	})
	running.Go(func() {
		config := recovery.BackupConfig{From: from, To: distantStore{memstore.New()}, Work: b.TempDir()}
		if err := recovery.Follow(ctx, config, func(*recovery.BackupResult) {}); err != nil {
			b.Error(err)
		}
	})
	var sent, answered atomic.Int64
	pace := rate.NewLimiter(rate.Limit(*pushRate), *pushRate/10)
	for range *pushRate {
		running.Go(func() {
			for pace.Wait(ctx) == nil {
				n := sent.Add(1)
				commit := commitOf(fmt.Sprint("o/r", n), "word")
				commit.Files, commit.Wait = commit.Files[:2], false
				if _, err := admin.Push(ctx, commit); err == nil {
					answered.Add(1)
				}
			}
		})
	}
	var lags []int
	for began := time.Now(); time.Since(began) < *pushFor && wait.Sleep(ctx, time.Second); {
		if status, err := backupStatus(ctx, admin); err == nil {
			lags = append(lags, status.BackupFollower.LagSeconds)
		}
	}
	require.NotEmpty(b, lags)
	slices.Sort(lags)
	fmt.Printf("%.0f pushes/s: the lag is %d s at the median, and %d s at most, in %d samples\n",
		float64(answered.Load())/pushFor.Seconds(), lags[len(lags)/2], lags[len(lags)-1], len(lags))
}

func measureRate(b *testing.B, from objstore.Store, copiers int) {
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	to := &timedStore{Store: distantStore{memstore.New()}}
	config := recovery.BackupConfig{From: from, To: to, Work: b.TempDir()}
	for range copiers - 1 {
		running.Go(func() {
			if err := recovery.Assist(ctx, config); err != nil {
				b.Error(err)
			}
		})
	}
	began := time.Now()
	result, err := recovery.Backup(ctx, config)
	require.NoError(b, err)
	copying := time.Duration(to.last.Load() - to.first.Load()).Seconds()
	fmt.Printf("%d copiers: %d objects and %.0f MB in %.1f s, which is %.0f objects/s; the whole run takes %.1f s\n",
		copiers, result.Copied, float64(result.CopiedBytes)/1e6, copying, float64(result.Copied)/copying, time.Since(began).Seconds())
}
