package node

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

func TestWhatAProcessHasSeenIsOnItsDiskWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &feed{Node: &Node{Config: Config{Dir: t.TempDir()}}, table: access.NewTable()}
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go f.keepSeen(ctx)
		time.Sleep(seenEvery / 2)
		for epoch := uint64(1); epoch <= 3*maxLeft; epoch++ {
			f.table.Apply(&wire.Update{Epoch: epoch, Hash: math.MaxUint64 - epoch})
			time.Sleep(time.Second)
			require.Equal(t, epoch, f.loadSeen().Epoch)
		}
	})
}

func TestTheHistoriesThatAProcessHasLeftFitOneSector(t *testing.T) {
	f := &feed{Node: &Node{Config: Config{Dir: t.TempDir()}}, table: access.NewTable()}
	f.table.Apply(&wire.Update{Epoch: 1, Hash: math.MaxUint64})
	for i := range uint64(3 * maxLeft) {
		f.history = math.MaxUint64 - i
		require.NoError(t, f.saveSeen())
	}
	require.True(t, f.loadSeen().isLostIn(&wire.GetCheckpointsResponse{History: f.history + 1}))
	data, err := os.ReadFile(filepath.Join(f.Dir, seenFile))
	require.NoError(t, err)
	require.LessOrEqual(t, len(data), 512)
}
