//go:build stress

package strain_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// The changes of stars make more entries than a replica lets wait, so it also leaves the log's stream and joins it again.
func TestAFullDiskDoesNotFillTheMemory(t *testing.T) {
	const writers, pushes, size = 8, 150, 256 << 10
	f := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 2},
		Shards:  1, Replicas: 2,
		Flags: map[string][]string{harness.Gateway: {"--log-level", "warn"}},
	})
	admin, full, twin := f.Members(harness.Gateway)[0].Admin, f.Members(harness.Shard)[0], f.Members(harness.Shard)[1]
	free := full.FillDisk()

	filler := strings.Repeat("filler\n", size/7)
	var group errgroup.Group
	for writer := range writers {
		group.Go(func() error {
			for i := 1; i <= pushes; i++ {
				file := contract.File{Path: "a.txt", Content: fmt.Sprintf("version%d of %d\n%s", i, writer, filler)}
				push := contract.Push{Repo: fmt.Sprint("acme/r", writer), Commit: fmt.Sprint(i), Full: true, Files: []contract.File{file}}
				if _, err := admin.Push(t.Context(), push); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	for stars := range 600 {
		require.NoError(t, admin.PutRepo(t.Context(), "acme/starred", contract.Settings{Stars: stars}))
	}
	findLast := func(ctx context.Context) error {
		page, err := admin.Search(ctx, contract.Search{Query: fmt.Sprint("version", pushes)})
		if err == nil && (page.Partial || len(page.Results) != writers) {
			err = fmt.Errorf("there are %d results, with %+v", len(page.Results), page.Coverage)
		}
		return err
	}
	f.Await("the twin to have the last pushes", findLast)
	heap, err := full.Metric(t.Context(), "go_memstats_heap_alloc_bytes")
	require.NoError(t, err)
	require.Less(t, int(heap), writers*pushes*size*3/4)

	free()
	twin.Kill()
	f.Await("the replica to catch up", findLast)
}
