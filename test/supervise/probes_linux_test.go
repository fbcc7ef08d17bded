//go:build integration

package supervise_test

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// awaitProbes waits until a process is alive, and is ready or not as wanted.
func awaitProbes(t *testing.T, name, metrics string, isReady bool) {
	t.Helper()
	process := &contract.Client{URL: "http://" + metrics}
	harness.Eventually(t, "the probes of "+name, func(ctx context.Context) error {
		if _, err := process.Do(ctx, http.MethodGet, "/healthz", nil, nil); err != nil {
			return err
		}
		err := process.Ready(ctx)
		switch {
		case isReady:
			return err
		case err == nil:
			return errors.New("it is ready")
		}
		return nil
	})
}

func TestProcessesAreReadyOnlyWhileTheyCanWork(t *testing.T) {
	t.Parallel()
	// One of the shard processes has no replica.
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 3, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 2}, Shards: 1, Replicas: 1,
	})
	await := func(isReady bool, members ...*harness.Member) {
		t.Helper()
		for _, m := range members {
			_, metrics := m.Addresses()
			awaitProbes(t, m.Name, metrics, isReady)
		}
	}
	await(true, fleet.Members()...)

	etcd := fleet.Members(harness.Etcd)
	etcd[1].Kill()
	etcd[2].Kill()
	await(false, etcd[0])
	await(false, fleet.Members(harness.Catalog, harness.Gateway)...)
	for _, shard := range fleet.Members(harness.Shard) {
		shard.Kill()
		shard.Start()
		await(false, shard)
	}

	fleet.StartAll()
	await(true, fleet.Members()...)
}

func TestASyncIsReadyOnceItHasReachedItsServer(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--nodes", "1")
	cluster.Crash()
	workshop, metrics := harness.NewWorkshop(t), harness.FreeAddress(t)
	workshop.Env = []string{"SPUR_TOKEN=" + cluster.AdminToken}
	sync := workshop.Spawn("sync", "sync", "--server", cluster.URL, "--data", filepath.Join(workshop.Dir, "data"), "--every", "1s", "--metrics-listen", metrics,
		"http://"+harness.FreeAddress(t)+"/acme/absent.git")
	harness.Eventually(t, "a pass to fail", func(context.Context) error {
		require.True(t, sync.Alive(), sync.Output())
		if !strings.Contains(sync.Output(), "deleting nothing in this pass") {
			return errors.New("none has")
		}
		return nil
	})
	awaitProbes(t, "sync", metrics, false)
	cluster.Start()
	awaitProbes(t, "sync", metrics, true)
}
