package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/test/tier"
)

func TestABackupThatIsCutOffErasesNothingOfAFinishedOne(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		object, backup := c.pushBundle("o/a"), memstore.New()
		var overtaking error
		// On Garage, a second write of a name that is cut off erases the first.
		slow := hookedStore{backup, func(name string) error {
			if name != object {
				return nil
			}
			_, overtaking = c.backUp(backup)
			return errors.Join(context.Canceled, backup.Delete(t.Context(), object))
		}}
		_, err := c.backUp(slow)
		require.ErrorIs(t, err, context.Canceled)
		require.NoError(t, overtaking)
		requireWhole(t, backup)

		// The next run puts the object back, and a week later the note of the one that was cut off goes.
		require.NoError(t, c.members[0].stop())
		time.Sleep(7 * 24 * time.Hour)
		_, err = c.backUpStopped(backup)
		require.NoError(t, err)
		require.Contains(t, backup.Names(), object)
		require.NotContains(t, strings.Join(backup.Names(), " "), string(archive.Writing))
	})
}

func TestABackupWritesNothingThatAFinishedOneHasCopied(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		object, backup := c.pushBundle("o/a"), memstore.New()
		var stamp int64
		// The other run is over before this one's first note lands.
		slow := hookedStore{backup, func(name string) (err error) {
			if stamp != 0 || !strings.HasSuffix(name, string(archive.Writing)) {
				return nil
			}
			if _, err := c.backUp(backup); err != nil {
				return err
			}
			stamp, err = backup.Stamp(t.Context(), object)
			time.Sleep(time.Second)
			return err
		}}
		_, err := c.backUp(slow)
		require.NoError(t, err)
		after, err := backup.Stamp(t.Context(), object)
		require.NoError(t, err)
		require.Equal(t, stamp, after)
		requireWhole(t, backup)
	})
}

func TestAFirstBackupThatIsAlwaysCutShortEnds(t *testing.T) {
	tier.Integration(t)
	run(t, 1, func(t *testing.T, c *cluster) {
		const bundles, runs = 80, 10
		for i := range bundles {
			c.pushBundle(fmt.Sprint("o/r", i))
		}
		// To read all bundles, eight at a time, takes longer than a run has.
		backup := memstore.New()
		var err error
		for range runs {
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			slow := hookedStore{backup, func(name string) error {
				if strings.Contains(name, ".bundle.") {
					time.Sleep(5 * time.Second)
				}
				return ctx.Err()
			}}
			_, err = recovery.Backup(ctx, recovery.BackupConfig{From: c.store, To: slow, Work: t.TempDir()})
			cancel()
			if err == nil {
				break
			}
		}
		require.NoError(t, err)
		requireWhole(t, backup)
	})
}

func TestABackupReportsABadFileOfOneOfAShardsCheckpoints(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		id := c.begin(admin, 0).Cluster.Id
		c.flipBit(c.checkpointShard(c.checkpointShard("")))
		require.NoError(t, c.members[0].stop())
		_, failure := c.backUpStopped(memstore.New())
		t.Log(recovery.ReportDamage(t.Context(), c.store, failure))
		notes, err := archive.ListSuspects(t.Context(), c.store, id)
		require.NoError(t, err)
		require.NotEmpty(t, notes)
	})
}
