package janitor

import (
	"context"
	"os"
	"strings"
	"testing"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// BenchmarkDeletes deletes objects of 20 KB from a real store, as the collector does and 8 at a time.
//
//	.ci/with-garage go test ./internal/cluster/catalog/janitor -run - -bench Deletes -benchtime 10000x
func BenchmarkDeletes(b *testing.B) {
	endpoints := os.Getenv("SPUR_TEST_S3_ENDPOINTS")
	if endpoints == "" {
		b.Skip("run under .ci/with-garage")
	}
	store, err := objstore.OpenS3(objstore.S3Config{
		Endpoints: strings.Split(endpoints, ","), Bucket: os.Getenv("SPUR_TEST_S3_BUCKET"), Region: "us-east-1",
		AccessKey: os.Getenv("SPUR_TEST_S3_ACCESS_KEY"), SecretKey: os.Getenv("SPUR_TEST_S3_SECRET_KEY"),
	})
	require.NoError(b, err)
	measure := func(deleteAll func(context.Context, []string) error) func(*testing.B) {
		return func(b *testing.B) {
			names := make([]string, b.N)
			var puts errgroup.Group
			puts.SetLimit(parallelDeletes)
			for i := range names {
				puts.Go(func() (err error) {
					distinct := strings.Repeat(objstore.NewName("bench", "tree", 1), 700)
					names[i], err = store.Put(b.Context(), "bench", "tree", 1, []byte(distinct))
					return err
				})
			}
			require.NoError(b, puts.Wait())
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "puts/s")
			putsTook := b.Elapsed()
			require.NoError(b, deleteAll(b.Context(), names))
			b.ReportMetric(float64(b.N)/(b.Elapsed()-putsTook).Seconds(), "deletes/s")
		}
	}
	b.Run("collector", measure(func(ctx context.Context, names []string) error {
		_, err := DeleteEach(ctx, store, names)
		return err
	}))
	b.Run("eight", measure(func(ctx context.Context, names []string) error {
		var deletes errgroup.Group
		deletes.SetLimit(8)
		for _, name := range names {
			deletes.Go(func() error { return store.Delete(ctx, name) })
		}
		return deletes.Wait()
	}))
}
