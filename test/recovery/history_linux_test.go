//go:build stress

package recovery_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// newFleet starts a cluster whose processes can be stopped one by one, on a folder store.
func newFleet(t *testing.T, store string) *harness.Fleet {
	return harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 2},
		Shards:  4, Replicas: 2, StoreFlags: []string{"--store", store},
		Flags: map[string][]string{harness.Shard: {"--checkpoint-every", "1s"}},
	})
}

// wipe kills the members of these roles, and removes their disks.
func wipe(t *testing.T, fleet *harness.Fleet, roles ...string) {
	t.Helper()
	for _, m := range fleet.Members(roles...) {
		m.Kill()
		require.NoError(t, os.RemoveAll(m.Dir))
	}
}

// requireNeverSees searches until every shard has answered in full. No answer on the way may have a result.
// A damaged repository stays withheld until its next full push, so where data may be lost, that reason is no cause to wait.
func requireNeverSees(t *testing.T, client *contract.Client, query string, mayLoseData bool) {
	t.Helper()
	harness.Eventually(t, "every shard to answer", func(ctx context.Context) error {
		page, err := client.Search(ctx, contract.Search{Query: query, TimeoutMS: 10_000})
		if err != nil {
			return err
		}
		require.Empty(t, page.Results)
		require.True(t, mayLoseData || !page.Has(contract.ReasonDamaged), "damaged: %v", page.Damaged)
		for _, repo := range page.Damaged {
			require.NotRegexp(t, "^lost/", repo, "a repository of the history that was lost")
		}
		if slices.ContainsFunc(page.Reasons, func(reason string) bool { return reason != contract.ReasonDamaged }) {
			return fmt.Errorf("it has %+v", page.Coverage)
		}
		return nil
	})
}

func TestProcessesThatOutliveARestoreToLowerEpochsForgetWhatWasLost(t *testing.T) {
	t.Parallel()
	store, backup := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "backup")
	fleet := newFleet(t, store)
	admin := fleet.Members(harness.Gateway)[0].Admin
	push(t, admin, "o/a", "kept")
	succeed(t, "backup", "--store", store, "--to", backup)
	// Two recoveries skip more epochs than one restore does.
	for range 2 {
		archived(t, store)
		wipe(t, fleet, harness.Etcd, harness.Catalog)
		succeed(t, "recover", "--data", t.TempDir(), "--store", store, "--accept-loss")
		fleet.StartAll()
		requireSees(t, admin, "o/a@kept")
	}
	push(t, admin, "o/a", "secret")
	lateDisk := fleet.Members(harness.Catalog)[0].Backup()
	wipe(t, fleet, harness.Etcd, harness.Catalog)
	require.NoError(t, os.RemoveAll(store))

	succeed(t, "recover", "--data", t.TempDir(), "--from", backup, "--store", store, "--accept-loss")
	harness.ReplaceDir(t, fleet.Members(harness.Catalog)[0].Dir, lateDisk)
	fleet.StartAll()
	requireNeverSees(t, admin, "secret", false)
	requireSees(t, admin, "o/a@kept")
	push(t, admin, "o/b", "later")

	// No checkpoint of the lost history has been committed.
	wipe(t, fleet, harness.Shard)
	fleet.StartAll()
	requireSees(t, admin, "o/a@kept", "o/b@later")
	fleet.AwaitHealthy()
	verify(t, admin)
}
