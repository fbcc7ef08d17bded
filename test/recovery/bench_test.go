//go:build stress

package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/test/harness"
)

// BenchmarkRecovery pushes 20,000 repositories, backs them up twice, and recovers from the archive with no checkpoint.
func BenchmarkRecovery(b *testing.B) {
	const repos, clients = 20_000, 64
	for b.Loop() {
		c := harness.Up(b, "--shards", "4", "--nodes", "2", "--checkpoint-every", "1h", "--log-level", "warn")
		timed := func(unit string, work func()) {
			began := time.Now()
			work()
			b.ReportMetric(time.Since(began).Seconds(), unit)
		}
		pushAll := func(from, to int) {
			var pushes errgroup.Group
			pushes.SetLimit(clients)
			for i := from; i < to; i++ {
				commit := commitOf(fmt.Sprint("o/r", i), "word")
				commit.Wait = false
				pushes.Go(func() error { _, err := c.Admin.Push(b.Context(), commit); return err })
			}
			require.NoError(b, pushes.Wait())
		}
		backup := filepath.Join(b.TempDir(), "backup")
		timed("s/pushes", func() { pushAll(0, repos) })
		timed("s/first-backup", func() { succeed(b, "backup", "--data", c.Dir, "--to", backup) })
		pushAll(repos, repos+repos/100)
		timed("s/second-backup", func() { b.Log(succeed(b, "backup", "--data", c.Dir, "--to", backup)) })
		c.Crash()

		var archived int64
		for _, size := range harness.Files(filepath.Join(c.Dir, "objects", "_log")) {
			archived += size
		}
		b.ReportMetric(float64(archived)/repos, "archived-B/push")
		for _, name := range []string{"etcd-0", "catalog-0"} {
			require.NoError(b, os.RemoveAll(filepath.Join(c.Dir, name)))
		}
		timed("s/recover", func() { b.Log(succeed(b, "recover", "--data", c.Dir, "--accept-loss")) })
	}
}
