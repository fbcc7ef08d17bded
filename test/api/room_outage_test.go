//go:build integration

package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestTheRoomForFilesIsKnownAfterARestartWithNoShardProcess(t *testing.T) {
	t.Parallel()
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 1}, Shards: 1, Replicas: 1,
		Flags: map[string][]string{harness.Shard: {"--table-mib", "1"}},
	})
	isTaken := func(repo string, count int) (taken bool) {
		fleet.Await("an answer for "+repo, func(ctx context.Context) error {
			_, err := fleet.Members(harness.Gateway)[0].Admin.Push(ctx, contract.Push{Repo: repo, Commit: "c", Full: true, Files: numbered(count, repo).list()})
			taken = err == nil
			if strings.Contains(fmt.Sprint(err), "lack the memory") {
				return nil
			}
			return err
		})
		return taken
	}
	require.True(t, isTaken("greedy/first", 2500))
	fleet.KillAll()
	for _, m := range fleet.Members(harness.Etcd, harness.Catalog, harness.Gateway) {
		m.Start()
	}
	require.False(t, isTaken("greedy/second", 2500))
	require.True(t, isTaken("other/r", 500))
}
