package ingest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// countedStore counts the objects that are put.
type countedStore struct {
	objstore.Store
	puts atomic.Int64
}

func (s *countedStore) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	s.puts.Add(1)
	return s.Store.Put(ctx, cluster, kind, begun, data)
}

// pacedCatalog accepts any push, as late as a catalog that writes an entry every 60 ms.
type pacedCatalog struct{ *cluster }

func (pacedCatalog) Submit(context.Context, *wire.Command) (*wire.Result, error) {
	time.Sleep(10*time.Millisecond + rand.N(60*time.Millisecond))
	return &wire.Result{}, nil
}

// BenchmarkGateways sends 500 small pushes a second, for 20 s, through several gateways to a real store.
//
//	.ci/with-garage go test ./internal/cluster/ingest -run - -bench Gateways -benchtime 1x
func BenchmarkGateways(b *testing.B) {
	const seconds = 20
	endpoints := os.Getenv("SPUR_TEST_S3_ENDPOINTS")
	if endpoints == "" {
		b.Skip("run under .ci/with-garage")
	}
	s3, err := objstore.OpenS3(objstore.S3Config{
		Endpoints: strings.Split(endpoints, ","), Bucket: os.Getenv("SPUR_TEST_S3_BUCKET"), Region: "us-east-1",
		AccessKey: os.Getenv("SPUR_TEST_S3_ACCESS_KEY"), SecretKey: os.Getenv("SPUR_TEST_S3_SECRET_KEY"),
	})
	require.NoError(b, err)
	for _, count := range []int{4, 16, 32} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			store := &countedStore{Store: s3}
			f := &fleet{cluster: newCluster(b)}
			f.start(count, pacedCatalog{f.cluster}, store)
			pushAtPeak(b, seconds, func(repo int) error {
				content := strings.Repeat(objstore.NewName("bench", "file", 1), 100)
				_, err := f.gateways[rand.N(count)].Push(b.Context(), Sender{}, body(repoNumber(repo), inline("own", content)), "", false)
				return err
			})
			b.ReportMetric(float64(store.puts.Load())/seconds, "objects/s")
		})
	}
}
