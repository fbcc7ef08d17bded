//go:build stress

package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

// rolledBack is a fleet that runs on old copies of etcd, the catalog's disk and the store. Its shard process is
// down. Only that one's disk has seen the epoch lost, by which a token was revoked.
type rolledBack struct {
	*movable
	catalog, shard *harness.Member
	revoked        *contract.Client
	revokedPusher  *contract.Client
	lost           float64
	// oldNote is where the shard process had noted that the log was, before the revocation.
	oldNote []byte
}

func rollBack(t *testing.T) *rolledBack { return rollBackWith(t, harness.ReplaceDir) }

func objectsIn(t testing.TB, store string) []string {
	objects, err := filepath.Glob(filepath.Join(store, "*", "*"))
	require.NoError(t, err)
	return objects
}

func removeNewer(t testing.TB, store, old string) {
	for _, object := range objectsIn(t, store) {
		if _, err := os.Stat(old + strings.TrimPrefix(object, store)); err != nil {
			require.NoError(t, os.RemoveAll(object))
		}
	}
}

// copyOver rolls a store back in its own folders. The objects are written again, and so get new stamps.
func copyOver(t testing.TB, store, old string) {
	removeNewer(t, store, old)
	out, err := exec.Command("cp", "--archive", "--update", old+"/.", store).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

// revertToSnapshot rolls a store back as a snapshot of its disk does: the objects that stay keep their stamps.
func revertToSnapshot(t testing.TB, store, old string) {
	removeNewer(t, store, old)
	for _, object := range objectsIn(t, old) {
		if err := os.Link(object, store+strings.TrimPrefix(object, old)); !errors.Is(err, fs.ErrExist) {
			require.NoError(t, err)
		}
	}
}

// rollBackWith gives the catalog these flags from the time of the old copies on.
func rollBackWith(t *testing.T, putStoreBack func(t testing.TB, store, old string), catalogFlags ...string) *rolledBack {
	r := &rolledBack{movable: newMovable(t)}
	r.catalog, r.shard = r.Members(harness.Catalog)[0], r.Members(harness.Shard)[0]
	etcd, oldStore := r.Members(harness.Etcd)[0], filepath.Join(t.TempDir(), "store")
	push(t, r.admin, "o/a", "kept")
	r.revoked = as(t, r.admin, "ada")
	pushToken, err := r.admin.NewToken(t.Context(), "hook", 3600, "o")
	require.NoError(t, err)
	r.revokedPusher = r.admin.As(pushToken)
	each([]*harness.Member{r.shard, r.catalog, etcd}, (*harness.Member).Stop)
	oldDisks := map[string]string{r.store: oldStore, r.catalog.Dir: filepath.Join(t.TempDir(), "catalog"), etcd.Dir: filepath.Join(t.TempDir(), "etcd")}
	for dir, old := range oldDisks {
		harness.ReplaceDir(t, old, dir)
	}
	r.oldNote, err = os.ReadFile(r.notePath())
	require.NoError(t, err)

	r.flags[harness.Catalog] = catalogFlags
	r.StartAll()
	r.AwaitHealthy()
	for _, token := range []string{r.revoked.Token, pushToken} {
		_, err = r.admin.JSON(t.Context(), http.MethodDelete, "/api/v1/tokens", api.Token{Token: token})
		require.NoError(t, err)
	}
	push(t, r.admin, "o/a", "lost")
	r.shard.Stop()
	r.lost, err = r.catalog.Metric(t.Context(), `spur_catalog_epoch{mark="head"}`)
	require.NoError(t, err)
	each([]*harness.Member{r.catalog, etcd}, (*harness.Member).Kill)
	putStoreBack(t, r.store, oldStore)
	for _, dir := range []string{r.catalog.Dir, etcd.Dir} {
		harness.ReplaceDir(t, dir, oldDisks[dir])
	}
	each([]*harness.Member{etcd, r.catalog}, (*harness.Member).Start)
	return r
}

func (r *rolledBack) notePath() string { return filepath.Join(r.shard.Dir, "seen") }

// requireCannotRead waits until the catalog answers the admin, and then wants a refusal for the revoked token.
func (r *rolledBack) requireCannotRead(path string) {
	harness.Eventually(r.t, "the catalog to answer", func(ctx context.Context) error {
		_, err := r.admin.Do(ctx, http.MethodGet, path, nil, nil)
		return err
	})
	_, err := r.revoked.Do(r.t.Context(), http.MethodGet, path, nil, nil)
	require.Equal(r.t, http.StatusServiceUnavailable, contract.StatusOf(err), "the revoked token gets %v", err)
}

// requireStopsOnceTheShardIsBack fails if the shard process serves the old log instead.
func (r *rolledBack) requireStopsOnceTheShardIsBack() {
	r.shard.Start()
	harness.Eventually(r.t, "the catalog to stop", func(ctx context.Context) error {
		if !r.catalog.Running() {
			return nil
		}
		_, err := r.revoked.Search(ctx, contract.Search{Query: "needle"})
		require.Error(r.t, err, "the revoked token gets an answer")
		return errors.New("it still runs")
	})
	awaitRollbackRefusal(r.t, r.catalog)
}

func TestARollbackOfAllButTheShardsDisksUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	t.Run("before a shard process is back", func(t *testing.T) {
		t.Parallel()
		r := rollBack(t)
		r.requireCannotRead("/api/v1/readable")
		r.requireStopsOnceTheShardIsBack()
	})
	t.Run("when a crash has cost the shard process its last note", func(t *testing.T) {
		t.Parallel()
		r := rollBack(t)
		require.NoError(t, os.WriteFile(r.notePath(), r.oldNote, 0o600))
		r.requireStopsOnceTheShardIsBack()
	})
	t.Run("when the shard process is back late", func(t *testing.T) {
		t.Parallel()
		r := rollBack(t)
		r.Await("the horizon to pass what was lost", func(ctx context.Context) error {
			horizon, err := r.catalog.Metric(ctx, `spur_catalog_epoch{mark="snapshot_horizon"}`)
			if err == nil && horizon <= r.lost {
				err = fmt.Errorf("it is at %v of %v", horizon, r.lost)
			}
			return err
		})
		r.requireStopsOnceTheShardIsBack()
	})
}

// pushWithRevokedToken waits until the cluster takes pushes, and returns the outcome of one.
func (r *rolledBack) pushWithRevokedToken() error {
	byAdmin, byRevoked := commitOf("o/b", "allowed"), commitOf("o/c", "revoked")
	byAdmin.Wait, byRevoked.Wait = false, false
	harness.Eventually(r.t, "the cluster to take pushes", func(ctx context.Context) error {
		_, err := r.admin.Push(ctx, byAdmin)
		return err
	})
	// That is twice as long as a push token waits after a plain restart.
	deadline := time.Now().Add(6 * time.Second)
	for {
		isLastTry := time.Now().After(deadline)
		_, err := r.revokedPusher.Push(r.t.Context(), byRevoked)
		if isLastTry || contract.StatusOf(err) != http.StatusServiceUnavailable {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestTheAdminWritesWhileACatalogWaitsForShardProcesses(t *testing.T) {
	t.Parallel()
	r := rollBack(t)
	harness.Eventually(t, "a revocation to land", func(ctx context.Context) error {
		_, err := r.admin.JSON(ctx, http.MethodDelete, "/api/v1/tokens", api.Token{Token: r.revokedPusher.Token})
		return err
	})
}

func TestARollbackStopsTheClusterThoughPushesHaveFollowedIt(t *testing.T) {
	t.Parallel()
	r := rollBackWith(t, copyOver)
	_ = r.pushWithRevokedToken() // No disk that is up remembers the revocation.
	r.requireStopsOnceTheShardIsBack()
}

func TestARollbackOfAllButTheShardsDisksLetsNoRevokedTokenPush(t *testing.T) {
	t.Parallel()
	require.Error(t, rollBack(t).pushWithRevokedToken())
}

// All that is up is as after a plain restart, and a push is promised to need no shard.
func TestARollbackToSnapshotsOfTheDisksLetsNoRevokedTokenPush(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "after a rollback that leaves no sign of a copy, a revoked token pushes until a shard process is back", "the revoked token has pushed")
	r := rollBackWith(t, revertToSnapshot, "--object-age", "1h") // So the old marker is never collected, and keeps its stamp.
	require.Error(t, r.pushWithRevokedToken(), "the revoked token has pushed")
}
