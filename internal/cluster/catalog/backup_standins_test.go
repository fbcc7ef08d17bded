package catalog

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/test/tier"
)

// cutOffAt runs a backup that is killed in its write of an object, and returns the note that it leaves.
func (c *cluster) cutOffAt(backup *memstore.Store, object string) (note string) {
	_, err := c.backUp(failing(backup, object))
	require.ErrorIs(c.t, err, syscall.EIO)
	deleteAll(c.t, backup, "_suspects")
	for _, name := range namesWith(backup, string(archive.Writing)) {
		if bytes.Contains(readAll(c.t, backup, name), []byte(object)) {
			return name
		}
	}
	require.Fail(c.t, "no note names the object")
	return ""
}

func namesWith(store *memstore.Store, part string) []string {
	return slices.DeleteFunc(store.Names(), func(name string) bool { return !strings.Contains(name, part) })
}

func deleteAll(t *testing.T, store *memstore.Store, part string) {
	for _, name := range namesWith(store, part) {
		require.NoError(t, store.Delete(t.Context(), name))
	}
}

func readAll(t *testing.T, store objstore.Store, name string) []byte {
	data, err := store.Get(t.Context(), name, 0, -1)
	require.NoError(t, err)
	return data
}

// hollowStore lists one name, and doesn't give its object until that is written again.
type hollowStore struct {
	objstore.Store
	name      string
	rewritten atomic.Bool
}

func (s *hollowStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == s.name && !s.rewritten.Load() {
		return nil, objstore.ErrNotFound
	}
	return s.Store.Get(ctx, name, offset, length)
}

func (s *hollowStore) PutAs(ctx context.Context, name string, data []byte) error {
	if name == s.name {
		s.rewritten.Store(true)
	}
	return s.Store.PutAs(ctx, name, data)
}

// failingAtTheMark takes long enough over an object for the run to note its progress.
func failingAtTheMark(store objstore.Store, object string) objstore.Store {
	var reached atomic.Bool
	return hookedStore{store, func(name string) error {
		if name == object {
			reached.Store(true)
			time.Sleep(10 * time.Second)
		}
		if strings.Contains(name, "_backup_") && reached.Load() {
			return context.Canceled
		}
		return nil
	}}
}

func TestAStandInStaysUntilItsObjectHasBeenRead(t *testing.T) {
	tier.Integration(t)
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		backup := memstore.New()
		note := c.cutOffAt(backup, object)
		_, err := c.backUp(backup)
		require.NoError(t, err)
		require.NoError(t, backup.Delete(t.Context(), note))
		requireWhole(t, failing(backup, object))

		hollow := &hollowStore{Store: backup, name: object}
		c.push("o/later", "1")
		time.Sleep(4 * objectAge)
		_, err = c.backUp(hollow)
		require.NoError(t, err)
		requireWhole(t, hollow)

		c.push("o/later", "2")
		_, err = c.backUp(backup)
		require.NoError(t, err)
		require.Empty(t, namesWith(backup, ".for-"))
		requireWhole(t, backup)
	})
}

func TestADamagedNoteStillGuardsWhatItNamed(t *testing.T) {
	harms := map[string]func(t *testing.T, backup *memstore.Store, note string) objstore.Store{
		"another name": func(t *testing.T, backup *memstore.Store, note string) objstore.Store {
			backup.Plant(note, bytes.ReplaceAll(readAll(t, backup, note), []byte("bundle"), []byte("cundle")))
			return backup
		},
		"a bad block": func(_ *testing.T, backup *memstore.Store, note string) objstore.Store { return failing(backup, note) },
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, c *cluster) {
				old, backup := c.pushBundle("o/old"), memstore.New()
				_, err := c.backUp(backup)
				require.NoError(t, err)
				object := c.pushBundle("o/a")
				_, err = c.backUp(harm(t, backup, c.cutOffAt(backup, object)))
				require.NoError(t, err)
				require.NoError(t, backup.Delete(t.Context(), object))
				requireWhole(t, backup)
				for _, standIn := range namesWith(backup, ".for-") {
					require.NotEqual(t, readAll(t, backup, old), readAll(t, backup, standIn), "what no run writes isn't stored twice")
				}
			})
		})
	}
}

func TestWhatAnUnfinishedBackupCheckedIsReadAgainIfAnotherMayEraseIt(t *testing.T) {
	eachKindOfObject(t, func(t *testing.T, c *cluster, object string) {
		backup := memstore.New()
		c.cutOffAt(backup, object)
		_, err := c.backUp(failingAtTheMark(backup, object))
		require.ErrorIs(t, err, context.Canceled)
		require.NotEmpty(t, namesWith(backup, string(archive.Checked)))
		deleteAll(t, backup, ".for-") // As if it had ended a little sooner.

		hollow := &hollowStore{Store: backup, name: object}
		_, err = c.backUp(hollow)
		require.NoError(t, err)
		requireWhole(t, hollow)
	})
}

func TestAStateFromBeforeALossIsRestoredFromItsStandIns(t *testing.T) {
	runLosing(t, func(t *testing.T, c *losingCluster) {
		lastGood := c.part
		c.cutOffAt(c.backup, lastGood)
		c.backUpKeeping()
		c.part = c.checkpointShard(c.checkpointShard(lastGood))
		c.lose("o/a")
		require.NoError(t, c.backup.Delete(t.Context(), lastGood))
		c.backUpKeeping(0)
	})
}

func TestARestoreThatGoesOnStillNamesWhatItSalvaged(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		bad, good, backup, restored := c.pushBundle("o/a"), c.pushBundle("o/b"), memstore.New(), memstore.New()
		_, err := c.backUp(backup)
		require.NoError(t, err)
		spoilt := readAll(t, backup, bad)
		spoilt[len(spoilt)-1] ^= 1
		backup.Plant(bad, spoilt)

		_, err = restore(t, backup, failingAtTheMark(restored, good))
		require.ErrorIs(t, err, context.Canceled)
		result, err := restore(t, backup, restored)
		require.NoError(t, err)
		require.Equal(t, []string{bad}, result.Damaged)
	})
}
