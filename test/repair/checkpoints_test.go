//go:build linux && stress

package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const often = "--checkpoint-every=1s"

func (c *cluster) fill() world {
	w := world{"o/both": files("both", 20), "o/first": files("first", 5, 0), "o/second": files("second", 5, 1)}
	for repo, list := range w {
		c.pushFull(repo, "1", list)
	}
	return w
}

// firstShardFiles returns the files of shard 0 that have this ending, on any process.
func (c *cluster) firstShardFiles(ending string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Dir(), "shard?", "shard-0", "*"+ending))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	return paths
}

// firstShardManifests returns the objects that hold a manifest of shard 0.
func (c *cluster) firstShardManifests() []string {
	return slices.DeleteFunc(c.objects("part1"), func(path string) bool {
		data, _ := os.ReadFile(path) // It may have been collected.
		return !bytes.HasPrefix(data, []byte("spur-shard ")) || !bytes.Contains(data, []byte(`"Shard":0,`))
	})
}

func TestWipedReplicaIsRebuiltBesideItsTwinThoughEveryCheckpointIsBad(t *testing.T) {
	c := start(t, 1, 2, often)
	w := c.fill()
	c.settleCheckpoints()
	// One of the two uploads the checkpoints, and must be helped by the other as well.
	for i, damage := range []func(...string){c.flip, c.remove} {
		bad := c.objects("part1")
		damage(bad...)
		c.wipe(c.Members(harness.Shard)[i])
		// For a moment the status still shows what the process reported before it was killed.
		c.Await("a checkpoint in place of the bad ones", func(context.Context) error {
			if !slices.ContainsFunc(c.objects("part1"), func(path string) bool { return !slices.Contains(bad, path) }) {
				return errors.New("there is none yet")
			}
			return nil
		})
		c.AwaitHealthy()
		c.awaitRepaired()
	}
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}

func TestWipedCatalogIsRebuiltBesideItsTwinThoughEveryCheckpointIsBad(t *testing.T) {
	c := start(t, 2, 2, often)
	w := c.fill()
	c.settleCheckpoints()
	c.flip(c.objects("part1")...)
	leader, follower := c.Leader(harness.Catalog), c.Follower(harness.Catalog)
	c.wipe(follower)
	c.Await("the wiped catalog to follow the log", func(ctx context.Context) error {
		_, err := follower.Metric(ctx, `spur_catalog_epoch{mark="head"}`)
		return err
	})
	c.awaitRepaired()
	c.wipe(leader, follower)
	c.requireAll(w)
}

func TestScrubRepairsWhatNoReaderHasMet(t *testing.T) {
	c := start(t, 2, 2, often)
	w := c.fill()
	c.settleCheckpoints("--scrub-every=1s")
	w["o/late"] = files("late", 5)
	c.pushFull("o/late", "1", w["o/late"])
	bundles := c.objects("bundle")
	bad := slices.Concat(c.objects("part1"), c.objects("tree"), bundles)
	c.flip(bad...)
	c.awaitCollected(bad)
	require.Contains(t, c.Follower(harness.Catalog).Log(), "found damage", "a follower spares the leader the scrub")

	c.restart(harness.Gateway)
	c.wipe(c.Members(harness.Shard, harness.Catalog)...)
	c.requireAll(w)
	c.AwaitHealthy()
	verified := c.spur("verify")
	require.Zero(t, verified.ExitCode, "%+v", verified)
}

func TestScrubMendsAReplicasOwnFileThatNoSearchReads(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints("--scrub-every=1s")
	// Locations are read from disk only when a replica opens.
	file := c.firstShardFiles(".loc")[0]
	good, err := os.ReadFile(file)
	require.NoError(t, err)
	c.flip(file)
	c.Await("the file to be fetched again", func(context.Context) error {
		if now, err := os.ReadFile(file); err == nil && !bytes.Equal(now, good) {
			return errors.New("it is still bad")
		}
		return nil
	})
	c.awaitLog("fetched a replica's bad files again", c.Members(harness.Shard)...)
	c.requireAll(w)
}

func TestReplicaWithOneBadFileKeepsTheGoodOnesThatTheStoreLacks(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	c.kill(harness.Shard)
	c.flip(c.copies(c.firstShardFiles(".seg")...)...)
	c.flip(c.firstShardFiles(".loc")...)
	c.StartAll()
	c.requireAll(w)
}

func TestPartThatIsBadInEveryCopyCostsOnlyTheRepositoriesThatItHeld(t *testing.T) {
	t.Parallel()
	for ending, damaged := range map[string][]string{
		".seg": {"o/both", "o/first"},
		// Locations and their index of paths can be made again.
		".loc": nil, ".paths": nil,
		// With no file left, the log still has all of a repository that is newer than the checkpoints.
		"": {"o/both", "o/first"},
	} {
		t.Run("*"+ending, func(t *testing.T) {
			c := start(t, 1, 2, often)
			w := c.fill()
			c.settleCheckpoints()
			bad := c.copies(c.firstShardFiles(ending)...)
			if ending == "" {
				bad = append(bad, c.firstShardManifests()...)
			}
			c.flip(bad...)
			w["o/late"] = files("late", 5)
			c.pushFull("o/late", "1", w["o/late"])
			c.wipe(c.Members(harness.Shard)...)
			c.requireAll(w, damaged...)
			c.AwaitHealthy()

			for _, repo := range damaged {
				c.pushFull(repo, "1", w[repo])
			}
			c.requireAll(w)
			c.wipe(c.Members(harness.Shard)...)
			c.requireAll(w)
		})
	}
}

// So many that their set travels by its hash, and is then remembered by the gateway and the shard processes.
func TestHundredsOfDamagedRepositoriesAreAllWithheld(t *testing.T) {
	c := start(t, 1, 2, often)
	w := world{}
	var damaged []string
	var pushes errgroup.Group
	pushes.SetLimit(32)
	for i := range 1600 {
		repo, on := fmt.Sprintf("o/r%04d", i), []uint32{1}
		if i%2 == 0 {
			damaged, on = append(damaged, repo), []uint32{0, 1}
		}
		list := files(repo[2:], 1, on...)
		w[repo] = list
		pushes.Go(func() error {
			_, err := c.admin.Push(t.Context(), contract.Push{Repo: repo, Commit: "1", Full: true, Files: list, Wait: true})
			return err
		})
	}
	require.NoError(t, pushes.Wait())
	c.settleCheckpoints()
	c.flip(c.copies(c.firstShardFiles(".seg")...)...)
	c.wipe(c.Members(harness.Shard)...)
	for range 3 {
		c.requireAll(w, damaged...)
	}
	c.pushFull(damaged[0], "1", w[damaged[0]])
	for range 3 {
		c.requireAll(w, damaged[1:]...)
	}
}
