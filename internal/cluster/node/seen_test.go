package node

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

func TestWhatAProcessHasSeenIsOnItsDiskAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		f := newFeed(&Node{Config: Config{Dir: dir}}, access.NewCache(filepath.Join(dir, tableFile), access.NewTable()), 7)
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go f.keepSeen(ctx)
		for epoch := uint64(1); epoch <= 3*maxLeft; epoch++ {
			f.cache.Apply(&wire.Update{History: 7, Epoch: epoch, Hash: math.MaxUint64 - epoch, Writer: 9})
			f.advanced.Fire()
			synctest.Wait() // No time passes.
			require.Equal(t, seen{History: 7, Epoch: epoch, Hash: math.MaxUint64 - epoch, Writer: 9}, f.loadSeen())
		}
	})
}

func TestAProcessNotesATableThatItFetchedBeforeAnyUpdateComes(t *testing.T) {
	for name, notes := range map[string]struct{ before, after seen }{
		"with no note":       {seen{}, seen{History: 7, Epoch: 20, Hash: 5, Writer: 9}},
		"with an older one":  {seen{History: 7, Epoch: 10, Hash: 4, Writer: 8}, seen{History: 7, Epoch: 20, Hash: 5, Writer: 9}},
		"of another history": {seen{History: 6, Epoch: 30, Hash: 4, Writer: 8}, seen{History: 7, Epoch: 20, Hash: 5, Writer: 9, Left: []uint64{6}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFeed(&Node{Config: Config{Dir: t.TempDir()}}, access.NewCache("", access.NewTable()), 7)
			f.provedAt = &wire.Update{History: 7, Epoch: 20, Hash: 5, Writer: 9}
			require.NoError(t, f.saveSeen(notes.before))
			stopped, stop := context.WithCancel(t.Context())
			stop()
			f.keepSeen(stopped)
			require.Equal(t, notes.after, f.loadSeen())
		})
	}
}

func TestTheHistoriesThatAProcessHasLeftFitOneSector(t *testing.T) {
	f := &Node{Config: Config{Dir: t.TempDir()}}
	u := &wire.Update{Epoch: math.MaxUint64, Hash: math.MaxUint64, Writer: math.MaxUint64}
	for i := range uint64(3 * maxLeft) {
		u.History = math.MaxUint64 - i
		note := f.loadSeen().movedTo(u)
		note.Store = math.MaxUint32
		require.NoError(t, f.saveSeen(note))
	}
	require.True(t, f.loadSeen().isLostIn(&wire.GetCheckpointsResponse{History: u.History + 1}, math.MaxUint32))
	data, err := os.ReadFile(filepath.Join(f.Dir, seenFile))
	require.NoError(t, err)
	require.LessOrEqual(t, len(data), 512)
}

func TestOnlyAHistoryOnTheSameStoreProvesARollback(t *testing.T) {
	own, drills := objstore.AttachDir("/srv/store"), objstore.AttachDir("/srv/drill")
	f := newFeed(&Node{Config: Config{Dir: t.TempDir(), Store: drills}}, access.NewCache("", access.NewTable()), 2)
	f.provedAt = &wire.Update{History: 2, Epoch: 20}
	require.NoError(t, f.saveSeen(seen{History: 1, Epoch: 10, Store: objstore.Fingerprint(own)}))
	stopped, stop := context.WithCancel(t.Context())
	stop()
	f.keepSeen(stopped)
	left := &wire.GetCheckpointsResponse{History: 1}
	require.False(t, f.loadSeen().isLostIn(left, objstore.Fingerprint(own)))
	require.True(t, f.loadSeen().isLostIn(left, objstore.Fingerprint(drills)))
}
