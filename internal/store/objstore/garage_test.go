package objstore_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/store/objstore"
)

// BenchmarkPausedHost reads 16 KB ranges at 50 a second while one of Garage's
// three hosts is paused, with the store and with stock clients on a random host.
//
//	GARAGE_RPC_TIMEOUT_MS=500 .ci/with-garage go test ./internal/store/objstore -run - -bench PausedHost -benchtime 500x
func BenchmarkPausedHost(b *testing.B) {
	const size, length = 200_000, 16_000
	pid, err := strconv.Atoi(os.Getenv("SPUR_TEST_GARAGE_PID"))
	if err != nil || pid <= 0 {
		b.Skip("run under .ci/with-garage")
	}
	store := openRealS3(b)
	name := put(b, store, "bench", make([]byte, size))
	clients := stockClients(b)
	require.NoError(b, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { require.NoError(b, syscall.Kill(pid, syscall.SIGCONT)) }()
	b.Run("store", readSteadily(func(ctx context.Context) error {
		_, err := store.Get(ctx, name, 0, length)
		return err
	}))
	b.Run("stock", readSteadily(func(ctx context.Context) error {
		object, err := clients[rand.IntN(len(clients))].GetObject(ctx, os.Getenv("SPUR_TEST_S3_BUCKET"), name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer object.Close()
		_, err = io.ReadFull(io.NewSectionReader(object, 0, length), make([]byte, length))
		return err
	}))
}

// BenchmarkListingAfterDeletes puts and deletes b.N objects, and then times a listing of the archive and one of everything.
//
//	GARAGE_RPC_TIMEOUT_MS=500 .ci/with-garage go test ./internal/store/objstore -run - -bench AfterDeletes -benchtime 1200000x -timeout 0
func BenchmarkListingAfterDeletes(b *testing.B) {
	store := openRealS3(b)
	var deleted atomic.Int64
	var workers sync.WaitGroup
	for range 32 {
		workers.Go(func() {
			// A call that fails, as some do on a busy machine, isn't counted.
			for deleted.Load() < int64(b.N) {
				name, err := store.Put(b.Context(), "example", "bundle", 1, []byte("x"))
				if err == nil && store.Delete(b.Context(), name) == nil {
					deleted.Add(1)
				}
			}
		})
	}
	workers.Wait()
	for unit, list := range map[string]func(context.Context, func(string) error) error{"archive-ms": store.ListArchive, "all-ms": store.List} {
		began := time.Now()
		require.NoError(b, list(b.Context(), func(string) error { return nil }))
		b.ReportMetric(float64(time.Since(began).Milliseconds()), unit)
	}
}

func readSteadily(read func(context.Context) error) func(*testing.B) {
	return func(b *testing.B) {
		var reads sync.WaitGroup
		var failed atomic.Int64
		waits := make([]time.Duration, b.N)
		for i := range waits {
			time.Sleep(20 * time.Millisecond)
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(b.Context(), 5*time.Second)
				defer cancel()
				began := time.Now()
				if read(ctx) != nil {
					failed.Add(1)
				}
				waits[i] = time.Since(began)
			})
		}
		reads.Wait()
		slices.Sort(waits)
		b.ReportMetric(float64(waits[b.N/2].Milliseconds()), "p50-ms")
		b.ReportMetric(float64(waits[b.N*99/100].Milliseconds()), "p99-ms")
		b.ReportMetric(float64(failed.Load()), "failed")
	}
}

// stockClients returns a client for each host.
func stockClients(b *testing.B) []*minio.Client {
	var clients []*minio.Client
	for endpoint := range strings.SplitSeq(os.Getenv("SPUR_TEST_S3_ENDPOINTS"), ",") {
		client, err := minio.New(strings.TrimPrefix(endpoint, "http://"), &minio.Options{Region: "us-east-1",
			Creds: credentials.NewStaticV4(os.Getenv("SPUR_TEST_S3_ACCESS_KEY"), os.Getenv("SPUR_TEST_S3_SECRET_KEY"), "")})
		require.NoError(b, err)
		clients = append(clients, client)
	}
	return clients
}

// BenchmarkRacingPuts shows why a name is written only once. It sends each object
// to two hosts, cancels the slower, and counts the answered ones that are then gone.
//
//	.ci/with-garage go test ./internal/store/objstore -run - -bench RacingPuts -benchtime 1500x
func BenchmarkRacingPuts(b *testing.B) {
	if os.Getenv("SPUR_TEST_GARAGE_PID") == "" {
		b.Skip("run under .ci/with-garage")
	}
	store, clients := openRealS3(b), stockClients(b)
	for way, suffix := range map[string]string{"one-name": "", "two-names": "-hedge"} {
		b.Run(way, func(b *testing.B) {
			var calls errgroup.Group
			calls.SetLimit(32)
			answered := make([]string, b.N)
			for i := range answered {
				name := objstore.NewName("bench", "test", 1)
				calls.Go(func() (err error) {
					answered[i], err = racePuts(b.Context(), clients, name, name+suffix)
					return err
				})
			}
			require.NoError(b, calls.Wait())
			var lost atomic.Int64
			for _, name := range answered {
				calls.Go(func() error {
					_, err := store.Get(b.Context(), name, 0, -1)
					if errors.Is(err, objstore.ErrNotFound) {
						lost.Add(1)
						return nil
					}
					return err
				})
			}
			require.NoError(b, calls.Wait())
			b.ReportMetric(float64(lost.Load()), "lost")
		})
	}
}

// racePuts returns the name whose PUT was answered first.
func racePuts(ctx context.Context, clients []*minio.Client, names ...string) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		name string
		err  error
	}
	data, answers := bytes.Repeat([]byte(names[0]), 700), make(chan answer, len(names))
	for i, name := range names {
		go func() {
			time.Sleep(time.Duration(i*rand.IntN(30)) * time.Millisecond)
			_, err := clients[i].PutObject(ctx, os.Getenv("SPUR_TEST_S3_BUCKET"), name, bytes.NewReader(data), int64(len(data)),
				minio.PutObjectOptions{DisableContentSha256: true})
			answers <- answer{name, err}
		}()
	}
	first := <-answers
	return first.name, first.err
}

// BenchmarkDeletingCutOffPuts shows why Delete promises nothing for a name that no Put returned. It
// cancels every other PUT, deletes whatever is listed meanwhile, and counts what can then be read.
//
//	.ci/with-garage go test ./internal/store/objstore -run - -bench DeletingCutOff -benchtime 2000x
func BenchmarkDeletingCutOffPuts(b *testing.B) {
	if os.Getenv("SPUR_TEST_GARAGE_PID") == "" {
		b.Skip("run under .ci/with-garage")
	}
	store, clients := openRealS3(b), stockClients(b)
	cluster := strconv.FormatUint(rand.Uint64(), 36)
	var answered sync.Map
	var calls errgroup.Group
	calls.SetLimit(32)
	for i := range b.N {
		calls.Go(func() error {
			patience := time.Minute
			if i%2 == 0 {
				patience = rand.N(60 * time.Millisecond)
			}
			ctx, cancel := context.WithTimeout(b.Context(), patience)
			defer cancel()
			name := objstore.NewName(cluster, "test", 1)
			_, err := clients[i%len(clients)].PutObject(ctx, os.Getenv("SPUR_TEST_S3_BUCKET"), name, strings.NewReader("x"), 1,
				minio.PutObjectOptions{DisableContentSha256: true})
			if err == nil {
				answered.Store(name, true)
			}
			return nil
		})
	}
	require.NoError(b, calls.Wait())

	var deleted []string
	require.NoError(b, store.List(b.Context(), func(name string) error {
		if strings.HasPrefix(name, cluster) {
			deleted = append(deleted, name)
			calls.Go(func() error { return store.Delete(b.Context(), name) })
		}
		return nil
	}))
	require.NoError(b, calls.Wait())

	counts := map[string]float64{"answered-readable": 0, "cut-off-readable": 0}
	for _, name := range deleted {
		kind := "cut-off"
		if _, ok := answered.Load(name); ok {
			kind = "answered"
		}
		counts[kind+"-deleted"]++
		_, err := store.Get(b.Context(), name, 0, -1)
		if !errors.Is(err, objstore.ErrNotFound) {
			require.NoError(b, err)
			counts[kind+"-readable"]++
		}
	}
	for unit, count := range counts {
		b.ReportMetric(count, unit)
	}
}
