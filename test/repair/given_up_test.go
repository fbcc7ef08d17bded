//go:build linux && stress

package repair

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/harness"
)

// awaitFiles waits for an answer from every shard with exactly these files.
func (c *cluster) awaitFiles(w world) {
	c.t.Helper()
	c.Await("every file to be found", func(ctx context.Context) error {
		page, err := c.admin.Search(ctx, contract.Search{Query: "content:needle", Limit: 1000, MaxLocations: 100, TimeoutMS: 10_000})
		if err == nil && (page.Shards.Missing > 0 || !slices.Equal(w.locations(), locationsIn(page))) {
			err = fmt.Errorf("there are %d of %d, with %+v", len(locationsIn(page)), len(w.locations()), page.Coverage)
		}
		return err
	})
}

func TestAReplicaThatReturnsHealsWhatWasGivenUp(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*cluster, *harness.Member){
		"as it was": func(_ *cluster, away *harness.Member) { away.Resume() },
		// That is where a process puts a shard that had been taken from it meanwhile.
		"with its folder set aside": func(c *cluster, away *harness.Member) {
			away.Kill()
			require.NoError(c.t, aside.Move(filepath.Join(away.Dir, "shard-0")))
			away.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, 2, often)
			w := c.fill()
			c.settleCheckpoints()
			c.flags[harness.Catalog] = append(c.flags[harness.Catalog], "--rebuild-after=5s")
			c.restart(harness.Catalog)
			c.AwaitHealthy()

			away, twin := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
			away.Pause()
			c.flip(c.copies(c.firstShardFiles(".seg")...)...)
			c.wipe(twin)
			c.requireAll(w, "o/both", "o/first")
			comeBack(c, away)
			c.awaitFiles(w)

			c.AwaitHealthy()
			away.Kill()
			c.requireAll(w)
		})
	}
}

// awaitOffered waits until a push needn't carry a file's content, which it should while that shard's content may be in no store.
func (c *cluster) awaitOffered(file contract.File) {
	c.Await("content to be offered to pushes", func(ctx context.Context) error {
		missing, err := c.admin.MissingBlobs(ctx, contract.BlobID(file.Content))
		return errors.Join(err, none(missing))
	})
}

// failFor makes objects unreadable until the function that it returns is called.
func (c *cluster) failFor(paths ...string) (mend func()) {
	saved := map[string]string{}
	for _, path := range paths {
		saved[path] = filepath.Join(c.t.TempDir(), "saved")
		require.NoError(c.t, os.Link(path, saved[path]))
	}
	c.fail(paths...)
	return func() {
		for path, copied := range saved {
			_, err := os.Lstat(path)
			require.NoError(c.t, err, "it has been collected")
			require.NoError(c.t, os.Rename(copied, path))
		}
	}
}

func TestABundleThatCannotBeReadKeepsNoShardMissing(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	w["o/waiting"] = files("waiting", 5)
	c.kill(harness.Shard)
	var bundles []string
	trees := c.made("tree", func() {
		bundles = c.made("bundle", func() { c.pushFull("o/waiting", "1", w["o/waiting"]) })
	})
	mend := c.failFor(append(bundles, trees...)...)
	c.restart(harness.Gateway)
	c.StartAll()
	require.Eventually(t, func() bool {
		page, err := c.admin.Search(t.Context(), contract.Search{Query: "content:needle"})
		return err == nil && page.Shards.Missing == 0
	}, time.Minute, time.Second)
	c.requireAll(w, "o/waiting")
	mend()
	c.awaitFiles(w)
	c.requireAll(w)
}

func TestAForkHealsFromABundleThatItsUpstreamNoLongerNeeds(t *testing.T) {
	t.Parallel()
	t.Run("changed", func(t *testing.T) {
		testForkAfterOutage(t, func(c *cluster, w world) {
			w["o/upstream"] = files("rewritten", 1)
			c.pushFull("o/upstream", "2", w["o/upstream"])
		})
	})
	t.Run("deleted", func(t *testing.T) {
		testForkAfterOutage(t, func(c *cluster, _ world) { require.NoError(c.t, c.admin.DeleteRepo(c.t.Context(), "o/upstream")) })
	})
}

func testForkAfterOutage(t *testing.T, leave func(*cluster, world)) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	w := c.fill()
	w["o/fork"] = files("shared", 2)
	var named []contract.File
	for _, file := range w["o/fork"] {
		named = append(named, contract.File{Path: file.Path, Blob: contract.BlobID(file.Content), Date: file.Date})
	}
	bundles := c.made("bundle", func() {
		c.push(contract.Push{Repo: "o/upstream", Commit: "1", Full: true, Files: w["o/fork"], Wait: true})
		c.push(contract.Push{Repo: "o/fork", Commit: "1", Full: true, Files: named, Wait: true})
	})
	leave(c, w)
	mend := c.failFor(bundles...)
	c.restart(harness.Gateway)
	c.wipe(c.Members(harness.Shard)...)
	// Its upstream may be withheld too, or may have healed already.
	require.Contains(t, c.search(c.admin, "content:needle").Damaged, "o/fork")
	mend()
	c.awaitFiles(w)
	c.requireAll(w)
}

func TestAWithheldRepositoryLosesNothingHoweverLongItsBundleCannotBeRead(t *testing.T) {
	t.Parallel()
	t.Run("alone", func(t *testing.T) { testWithheldRepository(t, false) })
	t.Run("with its tree", func(t *testing.T) { testWithheldRepository(t, true) })
}

func testWithheldRepository(t *testing.T, treeFails bool) {
	c := start(t, 1, 2, often)
	w := c.fill()
	old, fresh, later := files("old", 2), files("fresh", 3), files("later", 3)
	c.pushFull("o/waiting", "1", old)
	// The push that can't be read copies files by their ids, and the next one removes the originals.
	var copies, named, removals []contract.File
	for _, file := range old {
		copies = append(copies, contract.File{Path: "copy/" + file.Path, Content: file.Content})
		named = append(named, contract.File{Path: "copy/" + file.Path, Blob: contract.BlobID(file.Content)})
		removals = append(removals, contract.File{Path: file.Path, Delete: true})
	}
	c.kill(harness.Shard)
	only := c.made("bundle", func() { c.pushFull("o/waiting", "2", slices.Concat(old, named, fresh)) })
	trees := c.made("tree", func() { c.push(contract.Push{Repo: "o/waiting", Commit: "3", Base: new("2"), Files: removals}) })
	mend, mendTree := c.failFor(only...), func() {}
	if treeFails {
		mendTree = c.failFor(trees...)
	}
	c.restart(harness.Gateway)
	c.StartAll()
	w["o/waiting"] = slices.Concat(copies, fresh, later)
	c.requireAll(w, "o/waiting")

	mendTree()
	c.push(contract.Push{Repo: "o/waiting", Commit: "4", Base: new("3"), Files: later})
	c.Await("every other bundle to be collected", func(context.Context) error {
		return none(slices.DeleteFunc(c.objects("bundle"), func(path string) bool { return path == only[0] }))
	})
	require.Contains(t, c.succeed("backup", "--to", filepath.Join(t.TempDir(), "backup")), "o/waiting")
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w, "o/waiting")

	mend()
	c.restart(harness.Gateway) // By now it tries only rarely.
	c.awaitFiles(w)
	c.requireAll(w)
	require.Zero(t, c.spur("verify").ExitCode)
	c.Await("the bundle to be collected", func(context.Context) error { return none(c.objects("bundle")) })
}

func TestContentThatWasSetAsideGoesToTheStoreOnceItHealsARepository(t *testing.T) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	var w world
	bundles := c.made("bundle", func() { w = c.fill() })
	process := c.Members(harness.Shard)[0]
	process.Stop()
	for number := range shards {
		require.NoError(t, aside.Move(filepath.Join(process.Dir, fmt.Sprint("shard-", number))))
	}
	c.remove(bundles...)
	c.restart(harness.Gateway)
	process.Start()
	c.awaitFiles(w)
	c.awaitOffered(w["o/first"][0])
	c.awaitOffered(w["o/second"][0])
	c.awaitRepaired()
	c.wipe(process)
	c.requireAll(w)
}

func TestABadReplicaWithNoCheckpointKeepsTheContentOfLostBundles(t *testing.T) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	var w world
	bundles := c.made("bundle", func() { w = c.fill() })
	process := c.Members(harness.Shard)[0]
	process.Stop()
	runs, err := filepath.Glob(filepath.Join(process.Dir, "shard-*", "*.loc"))
	require.NoError(t, err)
	c.flip(runs...)
	c.remove(bundles...)
	c.restart(harness.Gateway)
	process.Start()
	c.awaitFiles(w)
	c.requireAll(w)
}

func TestContentIsNotOfferedToPushesUntilTheStoreHasItAgain(t *testing.T) {
	c := start(t, 1, 1, "--checkpoint-every=1h")
	w := c.fill()
	process := c.Members(harness.Shard)[0]
	// Only the first shard has yet to apply the push when its bundle is lost.
	process.Stop()
	behind := filepath.Join(t.TempDir(), "behind")
	require.NoError(t, os.CopyFS(behind, os.DirFS(filepath.Join(process.Dir, "shard-0"))))
	process.Start()
	old := files("old", 2)
	lost := c.made("bundle", func() { c.pushFull("o/old", "1", old) })
	process.Stop()
	c.remove(append(lost, filepath.Join(process.Dir, "shard-0"))...)
	require.NoError(t, os.CopyFS(filepath.Join(process.Dir, "shard-0"), os.DirFS(behind)))
	c.restart(harness.Gateway)
	process.Start()
	c.requireAll(w, "o/old")

	onSecondShard := old[len(old)-1]
	c.awaitOffered(onSecondShard)
	c.pushFull("o/new", "1", []contract.File{{Path: onSecondShard.Path, Blob: contract.BlobID(onSecondShard.Content), Date: onSecondShard.Date}})
	w["o/new"] = []contract.File{onSecondShard}
	c.wipe(process)
	c.requireAll(w, "o/old")
}

func TestSearchableContentCanBeNamedByIDJustAfterAnotherBundleIsLost(t *testing.T) {
	t.Parallel()
	c := launch(t, 1, 1)
	w := c.fill()
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/lost", "1", files("lost", 2)) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/lost")
	searchable := w["o/first"][0]
	c.push(contract.Push{Repo: "o/copy", Commit: "1", Full: true, Wait: true, Files: []contract.File{{Path: searchable.Path, Blob: contract.BlobID(searchable.Content), Date: searchable.Date}}})
	w["o/copy"] = []contract.File{searchable}
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w, "o/lost")
}

func TestEitherReplicaAloneStoresWhatARefillHasNamed(t *testing.T) {
	t.Parallel()
	for down := range 2 {
		t.Run(fmt.Sprint("without ", down), func(t *testing.T) {
			c := start(t, 1, 2)
			w := c.fill()
			w["o/old"] = files("old", 2)
			c.kill(harness.Shard)
			lost := c.made("bundle", func() { c.pushFull("o/old", "1", w["o/old"]) })[0]
			require.NoError(t, os.Rename(lost, filepath.Join(c.Dir(), "away")))
			c.restart(harness.Gateway)
			c.StartAll()
			c.requireAll(w, "o/old")
			c.awaitRepaired()

			c.Members(harness.Shard)[down].Kill()
			require.NoError(t, os.Rename(filepath.Join(c.Dir(), "away"), lost))
			c.awaitFiles(w)
			c.awaitRepaired()
			c.awaitOffered(w["o/first"][0])
			c.succeed("backup", "--to", filepath.Join(t.TempDir(), "backup"))
		})
	}
}

// setAsideWith gives a process a folder of shard 0 that was set aside, and has only this file.
func (c *cluster) setAsideWith(process *harness.Member, file contract.File) {
	engine, err := shard.Open(aside.Places(filepath.Join(process.Dir, "shard-0"))[0], access.NewTable())
	require.NoError(c.t, err)
	defer engine.Close()
	id, _ := blob.Hash([]byte(file.Content))
	ops, blobs := []*wire.Op{{Blob: id[:], Path: []byte(file.Path)}}, []*wire.Blob{{Id: id[:], Content: []byte(file.Content)}}
	require.NoError(c.t, engine.Staging.Stage(c.t.Context(), &wire.Push{Seq: 1, Repo: 1}, ops, blobs))
	saved, err := engine.Folder.Save(c.t.Context())
	require.NoError(c.t, err)
	saved.Release()
}

func TestContentThatIsSplitBetweenTwinsOldFoldersHeals(t *testing.T) {
	c := start(t, 1, 2)
	split := files("split", 2, 0)
	c.kill(harness.Shard)
	c.remove(c.made("bundle", func() { c.pushFull("o/split", "1", split) })...)
	for i, process := range c.Members(harness.Shard) {
		c.setAsideWith(process, split[i])
	}
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitLog("pushed a damaged repository again", c.Members(harness.Gateway)...)
	require.Eventually(t, func() bool {
		page, err := c.admin.Search(t.Context(), contract.Search{Query: "content:needle"})
		return err == nil && len(page.Results) == len(split)
	}, 30*time.Second, time.Second)
	c.awaitRepaired()
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(world{"o/split": split})
}

func TestALostPushIsMadeAgainIfOtherRepositoriesHaveItsContent(t *testing.T) {
	c := start(t, 1, 2)
	w := c.fill()
	c.kill(harness.Shard)
	w["o/copy"] = w["o/both"]
	c.remove(c.made("bundle", func() { c.pushFull("o/copy", "1", w["o/copy"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.awaitLog("going on without a push that is lost", c.Members(harness.Shard)...)
	c.awaitFiles(w)
	c.requireAll(w)
	require.Zero(t, c.spur("verify").ExitCode)
}

func TestAMachineThatReturnsWhileItsShardIsRebuiltKeepsTheLastGoodCopy(t *testing.T) {
	t.Parallel()
	c := launchOn(t, 1, 2, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	c.flags[harness.Catalog] = append(c.flags[harness.Catalog], "--rebuild-after=5s")
	c.restart(harness.Catalog)
	c.AwaitHealthy()

	segments := c.firstShardFiles(".seg")
	away, other := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
	if !strings.HasPrefix(segments[0], away.Dir) {
		away, other = other, away
	}
	away.Stop()
	// The replacement can neither restore the shard nor give it up.
	c.fail(c.copies(segments...)...)
	c.awaitLog("restoring a replica\" shard=0", other)
	away.Start()
	c.requireAll(w)
	c.awaitRepaired()
}
