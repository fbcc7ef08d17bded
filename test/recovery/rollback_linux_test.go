//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestProcessesThatOutliveARollbackNeverAnswerFromWhatWasLost(t *testing.T) {
	t.Parallel()
	store, oldStore := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "store")
	fleet := newFleet(t, store)
	admin, catalog := fleet.Members(harness.Gateway)[0].Admin, fleet.Members(harness.Catalog)[0]
	shards, logKeepers := fleet.Members(harness.Shard), fleet.Members(harness.Etcd, harness.Catalog)
	visible := func(ctx context.Context) (float64, error) {
		return catalog.Metric(ctx, `spur_catalog_epoch{mark="visible"}`)
	}
	push(t, admin, "o/a", "kept")

	// All three are copied while nothing writes, so that they are of one moment. A store that lacks what the log says it has is refused.
	writers := fleet.Members(harness.Catalog, harness.Shard)
	each(writers, (*harness.Member).Pause)
	require.NoError(t, os.CopyFS(oldStore, os.DirFS(store)))
	oldDisks := map[*harness.Member]string{}
	for _, m := range append(fleet.Members(harness.Etcd), catalog) {
		oldDisks[m] = m.Backup()
	}
	each(writers, (*harness.Member).Resume)
	push(t, admin, "o/a", "secret")
	for i := range 20 {
		push(t, admin, "o/b", fmt.Sprint("secret", i))
	}
	lost, err := visible(t.Context())
	require.NoError(t, err)

	// From here on they can be searched, but can't hear of the log.
	each(logKeepers, (*harness.Member).Kill)
	for _, m := range shards {
		for _, other := range fleet.Members(harness.Catalog, harness.Gateway) {
			fleet.BlockCalls(m.Name, other.Name)
		}
	}
	for m, old := range oldDisks {
		harness.ReplaceDir(t, m.Dir, old)
	}
	require.NoError(t, os.Rename(store, store+".lost")) // The shard processes may be writing to it, so it can't be removed.
	harness.ReplaceDir(t, store, oldStore)
	each(logKeepers, (*harness.Member).Start)
	harness.Eventually(t, "the log to give the lost epochs anew", func(ctx context.Context) error {
		page, err := admin.Search(ctx, contract.Search{Query: "secret"})
		if err != nil {
			return err
		}
		require.Empty(t, page.Results)
		now, err := visible(ctx)
		if err == nil && now <= lost {
			err = fmt.Errorf("epoch %v of %v is visible", now, lost)
		}
		return err
	})

	// Once they hear of it they stop the cluster, which a restart doesn't undo.
	fleet.Heal()
	for range 2 {
		awaitRollbackRefusal(t, catalog)
		catalog.Start()
	}
	wipe(t, fleet, harness.Etcd)
	catalog.Kill()
	recoverFlags := []string{"recover", "--data", t.TempDir(), "--store", store, "--catalog-disk", catalog.Dir}
	require.Contains(t, fail(t, recoverFlags...), "--accept-loss")
	succeed(t, append(recoverFlags, "--accept-loss")...)
	fleet.StartAll()
	requireNeverSees(t, admin, "secret", false)
	push(t, admin, "o/b", "later")
	requireSees(t, admin, "o/a@kept", "o/b@later")
	fleet.AwaitHealthy()
	verify(t, admin)
}

// awaitRollbackRefusal waits for a catalog to end because of a rollback, and leaves it ready to start.
// Once it has found the rollback, it may end for one of the objects that the test has damaged instead.
func awaitRollbackRefusal(t *testing.T, catalog *harness.Member, damaged ...string) {
	t.Helper()
	harness.Eventually(t, "the catalog to refuse", func(context.Context) error {
		if catalog.Running() {
			return errors.New("it still runs")
		}
		return nil
	})
	refusal := "a shard process has seen writes .*spur recover.*\n$"
	for _, object := range damaged {
		refusal += "|refusing to start: .*spur recover.*an earlier state of the cluster's store.*It lacks a good copy of " + regexp.QuoteMeta(object) + "\n$"
	}
	log := catalog.Log()
	require.Regexp(t, refusal, log)
	sinceItsStart := log[max(0, strings.LastIndex(log, "msg=serving")):]
	require.Contains(t, sinceItsStart, "a shard process has seen writes")
	catalog.Kill()
}

func TestARollbackThatOnlyTheShardsDisksShowIsRefused(t *testing.T) {
	t.Parallel()
	for name, recovered := range map[string]bool{"within a history": false, "to before a recovery": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, old := harness.Up(t, small...), filepath.Join(t.TempDir(), "old")
			push(t, c.Admin, "o/a", "kept")
			ada := as(t, c.Admin, "ada")
			require.NoError(t, c.Stop(syscall.SIGTERM))
			harness.ReplaceDir(t, old, c.Dir)
			if recovered {
				succeed(t, "recover", "--data", c.Dir, "--accept-loss")
			}
			c.Start()
			push(t, c.Admin, "o/a", "lost")
			require.NoError(t, c.Stop(syscall.SIGTERM))
			for _, folder := range []string{"etcd-0", "catalog-0", "objects"} {
				harness.ReplaceDir(t, filepath.Join(c.Dir, folder), filepath.Join(old, folder))
			}

			require.Contains(t, refusal(t, c.Dir), "spur recover")
			require.Contains(t, fail(t, "recover", "--data", c.Dir), "may be lost")
			succeed(t, "recover", "--data", c.Dir, "--accept-loss")
			c.Start()
			requireSees(t, c.Admin, "o/a@kept")
			_, err := ada.Search(t.Context(), contract.Search{Query: "needle"})
			require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err), "the lost writes may have revoked it")
		})
	}
}

func TestRestartedProcessesAnswerForEpochsFromBeforeTheirStart(t *testing.T) {
	t.Parallel()
	fleet := newFleet(t, filepath.Join(t.TempDir(), "store"))
	admin := fleet.Members(harness.Gateway)[0].Admin
	push(t, admin, "o/a", "first")
	page, err := admin.Search(t.Context(), contract.Search{Query: "first"})
	require.NoError(t, err)
	push(t, admin, "o/a", "second")

	each(fleet.Members(harness.Shard, harness.Catalog), (*harness.Member).Stop)
	fleet.StartAll()
	requireSees(t, admin, "o/a@second")
	text, err := admin.File(t.Context(), "o/a", "f0.txt", page.Snapshot)
	require.NoError(t, err)
	require.Contains(t, text, "needle first")
}

func each(members []*harness.Member, do func(*harness.Member)) {
	for _, m := range members {
		do(m)
	}
}
