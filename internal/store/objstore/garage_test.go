package objstore_test

import (
	"context"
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
	var clients []*minio.Client
	for endpoint := range strings.SplitSeq(os.Getenv("SPUR_TEST_S3_ENDPOINTS"), ",") {
		client, err := minio.New(strings.TrimPrefix(endpoint, "http://"), &minio.Options{Region: "us-east-1",
			Creds: credentials.NewStaticV4(os.Getenv("SPUR_TEST_S3_ACCESS_KEY"), os.Getenv("SPUR_TEST_S3_SECRET_KEY"), "")})
		require.NoError(b, err)
		clients = append(clients, client)
	}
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
