//go:build linux && stress

package repair

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

func TestReplicaGetsPastABadBundleThatItsTwinHasApplied(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	for i, damage := range []func(...string){c.flip, c.remove} {
		repo := fmt.Sprint("o/missed", i)
		w[repo] = files(fmt.Sprint("missed", i), 5)
		c.Members(harness.Shard)[i].Kill()
		damage(c.made("bundle", func() { c.pushFull(repo, "1", w[repo]) })...)
		c.restart(harness.Gateway)
		c.StartAll()
		c.AwaitHealthy()
		c.requireAll(w)
	}
}

func TestLostBundleCostsOnlyItsRepositoriesUntilAFullPush(t *testing.T) {
	c := start(t, 1, 2)
	ctx := t.Context()
	w := c.fill()
	stale := files("stale", 3)
	require.NoError(t, c.admin.PutRepo(ctx, "o/secret", contract.Settings{Readers: []string{"user:reader"}}))
	c.pushFull("o/secret", "1", stale)
	folder := pushtest.Init(t, t.TempDir())
	folder.Commit(pushtest.Files{"git.txt": "needle from git\n"})
	committed, err := time.Parse(time.RFC3339, strings.TrimSpace(folder.Git("log", "-1", "--format=%cI")))
	require.NoError(t, err)
	w["o/git"], w["o/secret"], w["o/deleted"] = []contract.File{{Path: "git.txt", Date: committed}}, files("lost", 3), files("deleted", 3)

	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() {
		c.pushFull("o/secret", "2", w["o/secret"])
		c.pushFull("o/deleted", "1", w["o/deleted"])
		require.Zero(t, c.spur("push", "--repo", "o/git", folder.Path).ExitCode)
	})...)
	// This push's bundle is good, but it names content that only the lost one had.
	copied := contract.File{Path: "copy.txt", Blob: contract.BlobID(w["o/secret"][0].Content)}
	c.pushFull("o/secret", "3", append(slices.Clone(w["o/secret"]), copied))
	w["o/secret"] = append(w["o/secret"], contract.File{Path: copied.Path, Content: w["o/secret"][0].Content})
	w["o/after"] = files("after", 3)
	c.pushFull("o/after", "1", w["o/after"])
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/deleted", "o/git", "o/secret")
	c.AwaitHealthy()

	t.Run("it is named only where it matters", func(t *testing.T) {
		token, err := c.admin.NewToken(ctx, "reader", 3600)
		require.NoError(t, err)
		require.Equal(t, []string{"o/secret"}, c.search(c.admin.As(token), "needle").Damaged)
		require.False(t, c.search(c.admin.As(""), "needle").Partial)
		require.False(t, c.search(c.admin, "needle repo:o/both").Partial)
		require.False(t, c.search(c.admin, "needle org:other").Partial)
	})
	t.Run("it is withheld whole", func(t *testing.T) {
		export, err := c.admin.Export(ctx, "repo:o/secret")
		require.NoError(t, err)
		require.Empty(t, export.Files)
		require.Equal(t, []string{"damaged"}, export.Closing.Reasons)
		_, err = c.admin.File(ctx, "o/secret", copied.Path, "")
		require.ErrorContains(t, err, "damaged")
		_, err = c.admin.Tree(ctx, "o/secret", "")
		require.ErrorContains(t, err, "damaged")
	})
	t.Run("operators and users are told", func(t *testing.T) {
		count, err := c.Members(harness.Gateway)[0].Metric(ctx, "spur_damaged_repos")
		require.NoError(t, err)
		require.EqualValues(t, 3, count)
		require.Contains(t, c.spur("status").Stdout, "o/deleted, o/git, o/secret have lost data")
		require.Contains(t, c.spur("verify").Stdout, "needs a full push")
		searched := c.spur("search", "needle repo:o/git")
		require.Contains(t, searched.Stderr, "o/git has lost data")
		require.Equal(t, 2, searched.ExitCode)
	})

	// A change is kept, and neither heals the repository nor stops a shard.
	again := contract.File{Path: "again.txt", Content: "needle again\n"}
	require.False(t, c.push(contract.Push{Repo: "o/secret", Commit: "4", Base: new("3"), Files: []contract.File{again}, Wait: true}).Searchable)
	w["o/secret"] = append(w["o/secret"], again)
	// Twins don't learn at the same moment that their content is stored again, so one answer is judged for both blobs.
	c.Await("only the lost blob to be missing", func(ctx context.Context) error {
		missing, err := c.admin.MissingBlobs(ctx, copied.Blob, contract.BlobID(w["o/both"][0].Content))
		require.NoError(t, err)
		require.NotEmpty(t, missing)
		require.Equal(t, copied.Blob, missing[0])
		return none(missing[1:])
	})
	_, err = c.admin.Push(ctx, contract.Push{Repo: "o/secret", Commit: "4", Full: true, Files: stale})
	require.Equal(t, http.StatusBadRequest, contract.StatusOf(err), "that commit has other files")

	before := c.search(c.admin, "needle repo:o/secret")
	c.pushFull("o/secret", "4", w["o/secret"])
	_, err = c.admin.File(ctx, "o/secret", copied.Path, before.Snapshot)
	require.Error(t, err, "an older snapshot still withholds it")
	require.Zero(t, c.spur("push", "--wait", "--repo", "o/git", folder.Path).ExitCode)
	require.NoError(t, c.admin.DeleteRepo(ctx, "o/deleted"))
	w = w.without("o/deleted")
	c.requireAll(w)
	require.Zero(t, c.spur("verify").ExitCode)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}

func TestPushThatIsLostBeforeAnyShardReadsItKeepsEveryShardServing(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	w["o/lost"] = files("lost", 3)
	// A smaller push would come with the log, and wait in the paused processes' sockets.
	w["o/lost"][0].Content += strings.Repeat("padding\n", 100_000)
	// Shards that are paused for less than three seconds still hold the push back.
	for _, m := range c.Members(harness.Shard) {
		m.Pause()
	}
	c.remove(c.made("bundle", func() { c.push(contract.Push{Repo: "o/lost", Commit: "1", Full: true, Files: w["o/lost"]}) })...)
	c.restart(harness.Gateway)
	for _, m := range c.Members(harness.Shard) {
		m.Resume()
	}
	c.Await("the loss to be logged", func(context.Context) error {
		if page := c.search(c.admin, "needle"); len(page.Damaged) == 0 {
			return fmt.Errorf("the answer has %+v", page.Coverage)
		}
		return nil
	})
	c.requireAll(w, "o/lost")
	c.pushFull("o/lost", "2", nil)
	c.requireAll(w.without("o/lost"))
}

func TestNothingIsGivenUpWhileTheStoreOrATwinIsOnlyAway(t *testing.T) {
	t.Parallel()
	// It is well over the time after which a replica is sure that an object is gone.
	const away = 15 * time.Second
	t.Run("store", func(t *testing.T) {
		c := start(t, 1, 2)
		c.kill(harness.Shard)
		w := c.fill()
		require.NoError(t, os.Rename(c.store, c.store+".away"))
		c.restart(harness.Gateway)
		c.StartAll()
		time.Sleep(away)
		require.NoError(t, os.Rename(c.store+".away", c.store))
		c.requireAll(w)
	})
	t.Run("twin", func(t *testing.T) {
		c := start(t, 1, 2, "--checkpoint-every=1h")
		behind, twin := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
		behind.Kill()
		var w world
		c.remove(c.made("bundle", func() { w = c.fill() })...)
		twin.Pause()
		c.restart(harness.Gateway)
		behind.Start()
		time.Sleep(away)
		twin.Resume()
		c.AwaitHealthy()
		c.requireAll(w)
	})
}

func TestPushIsNotAcknowledgedOnAProxysWord(t *testing.T) {
	t.Parallel()
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("spur"))
	s3 := gofakes3.New(backend).Server()
	var intercepting atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercepting.Load() {
			s3.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, "<html>Sign in to go on</html>")
	}))
	t.Cleanup(proxy.Close)
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 1}, Shards: 1, Replicas: 1,
		StoreFlags: []string{"--store", "s3://spur", "--s3-endpoints", proxy.URL}, Env: []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test"},
	})
	admin, push := fleet.Members(harness.Gateway)[0].Admin, contract.Push{Repo: "o/r", Commit: "1", Full: true, Files: files("f", 1)}

	intercepting.Store(true)
	_, err := admin.Push(t.Context(), push)
	require.Equal(t, http.StatusServiceUnavailable, contract.StatusOf(err))
	intercepting.Store(false)
	_, err = admin.Push(t.Context(), push)
	require.NoError(t, err)
}
