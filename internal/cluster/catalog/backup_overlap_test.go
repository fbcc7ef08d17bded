package catalog

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/test/knownbug"
)

func TestABackupThatIsCutOffErasesNothingOfAFinishedOne(t *testing.T) {
	knownbug.Expect(t, "on Garage, a backup that is cut off erases objects of one that has overtaken it")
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
	})
}

func TestABackupReportsABadFileOfOneOfAShardsCheckpoints(t *testing.T) {
	knownbug.Expect(t, "a backup that meets a bad file in only the newest checkpoint starts no repair")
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
