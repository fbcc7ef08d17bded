package catalog

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

func (c *cluster) flipBit(object string) {
	data, err := c.store.Get(c.t.Context(), object, 0, -1)
	require.NoError(c.t, err)
	data[len(data)/2] ^= 1
	c.store.Plant(object, data)
}

// requireRefusesCopy stops the cluster, and shows that a copy passes until spoil has changed it.
func requireRefusesCopy(t *testing.T, c *cluster, spoil func()) {
	t.Helper()
	c.pushBundle("o/first")
	time.Sleep(5 * archiveEvery)
	only, original := c.members[0], c.store
	require.NoError(t, only.stop())
	c.store = c.copyOfStore()
	lacking := func() string {
		lack, _, err := recovery.CompareWithDisks(t.Context(), c.store, []string{DatabaseDir(only.dir)})
		require.NoError(t, err)
		return lack.String()
	}
	require.Empty(t, lacking())
	spoil()
	require.Contains(t, lacking(), "a good copy of")
	requireRefusesItsStore(t, only)

	c.store = original
	only.start()
	c.pushBundle("o/next")
}

func TestACopyWithABadBitIsRefusedAndTheOriginalStillServes(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		requireRefusesCopy(t, c, func() { c.flipBit(object) })
	})
}

func TestACopyWhoseLogIsEmptyIsRefusedAndTheOriginalStillServes(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		requireRefusesCopy(t, c, func() {
			listing, err := archive.List(t.Context(), c.store)
			require.NoError(t, err)
			for _, o := range listing {
				c.store.Plant(o.Name, nil)
			}
		})
	})
}

// killedAt is a destination as a run sees it that is killed while it writes an object, of which only the name lands.
type killedAt struct {
	*memstore.Store
	object string
	killed atomic.Bool
}

func (s *killedAt) PutAs(ctx context.Context, name string, data []byte) error {
	if name == s.object {
		s.killed.Store(true)
	}
	return halfWritingStore{s.Store, s.object}.PutAs(ctx, name, data)
}

func (s *killedAt) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	if s.killed.Load() {
		return "", syscall.EIO
	}
	return s.Store.Put(ctx, cluster, kind, begun, data)
}

func TestANameThatAKilledRunLeftInABackupIsNoCopy(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		backup := memstore.New()
		// The second time, a complete run has vouched for the object before the destination lost it.
		for range 2 {
			require.NoError(t, backup.Delete(t.Context(), object))
			_, err := c.backUp(&killedAt{Store: backup, object: object})
			require.ErrorIs(t, err, syscall.EIO)
			_, err = c.backUp(backup)
			require.NoError(t, err)
			requireWhole(t, backup)
		}
	})
}

// emptyingStore acknowledges copies, and keeps none of their bytes.
type emptyingStore struct{ objstore.Store }

func (s emptyingStore) PutAs(ctx context.Context, name string, _ []byte) error {
	return s.Store.PutAs(ctx, name, nil)
}

func TestABackupFailsIfItsDestinationGivesOtherBytesBack(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, _ string) {
		_, err := c.backUp(emptyingStore{memstore.New()})
		require.ErrorContains(t, err, "doesn't give back")
	})
}

func TestABackupDoesNotReadWhatTheLastOneVouchedFor(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		backup := memstore.New()
		_, err := c.backUp(backup)
		require.NoError(t, err)
		_, err = c.backUp(failing(backup, object))
		require.NoError(t, err)
	})
}

func TestARestoreThatIsCutShortAfterItsSeedGoesOnUntilAClusterHasRun(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.pushBundle("o/a")
		backup, only := memstore.New(), c.members[0]
		_, err := c.backUp(backup)
		require.NoError(t, err)
		require.NoError(t, only.stop())

		c.store, only.dir = memstore.New(), t.TempDir()
		for range 2 {
			_, err = restore(t, backup, c.store)
			require.NoError(t, err)
			c.recoverBeside()
		}
		only.runFor(3 * archiveEvery)
		require.NotNil(t, only.repo("o/a"))
		_, err = restore(t, backup, c.store)
		require.ErrorContains(t, err, "it holds a cluster")
	})
}

func TestAMoveKeepsTheTimeOfTheLastBackup(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.pushBundle("o/a")
		id, asOf := c.begin(admin, 0).Cluster.Id, time.Unix(1000, 0)
		require.NoError(t, archive.WriteReceipt(t.Context(), c.store, id, asOf))
		require.NoError(t, c.members[0].stop())

		moved := memstore.New()
		c.moveTo(moved)
		receipts, err := archive.ListReceipts(t.Context(), moved, id)
		require.NoError(t, err)
		require.Len(t, receipts, 1)
		require.Equal(t, asOf, receipts[0].AsOf)
	})
}

func TestACatalogWithAnEmptyDiskTakesTheShapeThatAResizeHasSet(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		time.Sleep(time.Second)
		require.Nil(t, c.submit(&wire.Command{Kind: &wire.Command_SetShape{SetShape: &wire.SetShape{Shards: 8}}}).Refusal)
		only := c.members[0]
		require.NoError(t, only.stop())

		config := only.server.Load().config
		config.Dir, config.Shards = t.TempDir(), 8
		only.startWith(config)
		time.Sleep(3 * time.Second)
		require.NotNil(t, only.server.Load().live.Load())
		require.NoError(t, only.stop())
	})
}

func (c *cluster) moveTo(store objstore.Store) {
	retire := func() error { return nil }
	_, err := recovery.Move(c.t.Context(), recovery.MoveConfig{From: c.store, To: store, Work: c.t.TempDir(), StoppedLog: c.entries(), Retire: retire})
	require.NoError(c.t, err)
}

func TestAMoveReplacesWhatHasGoneBadInAnEarlierBackup(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		backup := memstore.New()
		_, err := c.backUp(backup)
		require.NoError(t, err)
		backup.Plant(object, nil)
		require.NoError(t, c.members[0].stop())

		c.moveTo(backup)
		copied, err := backup.Get(t.Context(), object, 0, -1)
		require.NoError(t, err)
		require.NotEmpty(t, copied)
	})
}
