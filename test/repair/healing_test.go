//go:build linux && stress

package repair

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/test/harness"
)

// hide makes objects absent until the function that it returns is called.
func (c *cluster) hide(paths ...string) (bringBack func()) {
	away, hidden := c.t.TempDir(), map[string]string{}
	for _, path := range paths {
		moved := filepath.Join(away, filepath.Base(path))
		if err := os.Rename(path, moved); !errors.Is(err, os.ErrNotExist) { // It may have been collected.
			require.NoError(c.t, err)
			hidden[path] = moved
		}
	}
	return func() {
		for path, moved := range hidden {
			require.NoError(c.t, os.Rename(moved, path))
		}
	}
}

// passFloor waits for the end of all merges, and for checkpoints from after that. Whatever was to be dropped by then is gone.
func (c *cluster) passFloor() {
	admin, err := client.New(client.Config{Server: c.admin.URL, Token: c.AdminToken})
	require.NoError(c.t, err)
	var merged uint64
	c.Await("checkpoints from after the last merge", func(ctx context.Context) error {
		status, err := admin.Status(ctx)
		if err != nil {
			return err
		}
		if merged == 0 || status.Shards.Merging > 0 {
			merged = status.Log.Head
		}
		floor, err := c.Members(harness.Catalog)[0].Metric(ctx, `spur_catalog_epoch{mark="log_floor"}`)
		if err == nil && uint64(floor) <= merged {
			err = fmt.Errorf("the log's floor is %v, and merges ended at %d", floor, merged)
		}
		return err
	})
}

func (c *cluster) awaitCollected(paths []string) {
	c.Await("objects to be needless, and collected", func(context.Context) error {
		return none(slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
			_, err := os.Stat(path)
			return err != nil
		}))
	})
}

func TestACheckpointThatWasAbsentDuringARestoreHealsItsRepositoriesWhenItReturns(t *testing.T) {
	t.Parallel()
	for name, withManifests := range map[string]bool{"its segments": false, "its manifests too": true} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, 2, often)
			w := c.fill()
			c.settleCheckpoints()
			w["o/first"] = append(w["o/first"], files("only in a bundle", 1, 0)...)
			c.pushFull("o/first", "2", w["o/first"])
			absent := c.copies(c.firstShardFiles(".seg")...)
			if withManifests {
				absent = append(absent, c.firstShardManifests()...)
			}
			bringBack := c.hide(absent...)
			c.setFlags(often)
			c.wipe(c.Members(harness.Shard)...)
			c.requireAll(w, "o/both", "o/first")
			c.passFloor()

			bringBack()
			c.requireHealed(w)
			c.awaitCollected(absent)
		})
	}
}

func TestADamagedRepositorysGoodFilesOutliveTheLossOfTheirLocations(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.passFloor()
	c.kill(harness.Shard)
	w["o/first"] = append(w["o/first"], files("fresh", 1, 0)...)
	bringBack := c.hide(c.made("bundle", func() { c.pushFull("o/first", "2", w["o/first"]) })...)
	c.restart(harness.Gateway)
	c.StartAll()
	c.requireAll(w, "o/first")
	c.passFloor()

	c.kill(harness.Shard)
	c.remove(c.copies(c.firstShardFiles(".loc")...)...)
	c.remove(c.Members(harness.Shard)[0].Dir)
	c.StartAll()
	c.awaitLog("rebuilding a shard's lost locations", c.Members(harness.Shard)...)
	c.requireAll(w, "o/first")
	for range 2 { // The horizon passes the salvage, and then a sweep would follow.
		c.passFloor()
	}

	bringBack()
	c.restart(harness.Gateway) // By now it tries only rarely.
	c.awaitFiles(w)
}

func TestABackupTakesASegmentThatHasReturnedAndIsYetToHeal(t *testing.T) {
	c := start(t, 1, 1, often)
	w := c.fill()
	c.settleCheckpoints()
	bringBack := c.hide(c.copies(c.firstShardFiles(".seg")...)...)
	c.setFlags(often)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w, "o/both", "o/first")
	c.passFloor()
	c.Members(harness.Shard)[0].Pause()

	bringBack()
	backup := filepath.Join(t.TempDir(), "backup")
	c.succeed("backup", "--to", backup)
	c.restore(backup)
	c.requireHealed(w)
}
