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
	dir, fetched := t.TempDir(), access.NewTable()
	fetched.Apply(&wire.Update{Epoch: 1, Hash: 5})
	f := newFeed(&Node{Config: Config{Dir: dir}}, access.NewCache(filepath.Join(dir, tableFile), fetched), 7)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	f.keepSeen(stopped)
	require.Equal(t, seen{History: 7, Epoch: 1, Hash: 5}, f.loadSeen())
}

func TestTheHistoriesThatAProcessHasLeftFitOneSector(t *testing.T) {
	f := &Node{Config: Config{Dir: t.TempDir()}}
	u := &wire.Update{Epoch: math.MaxUint64, Hash: math.MaxUint64, Writer: math.MaxUint64}
	for i := range uint64(3 * maxLeft) {
		u.History = math.MaxUint64 - i
		require.NoError(t, f.saveSeen(f.loadSeen().movedTo(u)))
	}
	require.True(t, f.loadSeen().isLostIn(&wire.GetCheckpointsResponse{History: u.History + 1}))
	data, err := os.ReadFile(filepath.Join(f.Dir, seenFile))
	require.NoError(t, err)
	require.LessOrEqual(t, len(data), 512)
}
