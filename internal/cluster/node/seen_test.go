package node

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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
			require.Equal(t, seen{History: 7, Epoch: epoch, Hash: math.MaxUint64 - epoch, Writer: 9, AtMs: time.Now().UnixMilli()}, f.loadSeen())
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
			notes.after.AtMs = f.loadSeen().AtMs
			require.Equal(t, notes.after, f.loadSeen())
		})
	}
}

func TestTheHistoriesThatAProcessHasLeftFitOneSector(t *testing.T) {
	f := &Node{Config: Config{Dir: t.TempDir()}}
	u := &wire.Update{Epoch: math.MaxUint64, Hash: math.MaxUint64, Writer: math.MaxUint64}
	for i := range uint64(3 * maxLeft) {
		u.History = math.MaxUint64 - i
		require.NoError(t, f.saveSeen(f.loadSeen().given(u)))
	}
	require.True(t, f.loadSeen().isLostIn(&wire.GetCheckpointsResponse{History: u.History + 1}))
	data, err := os.ReadFile(filepath.Join(f.Dir, seenFile))
	require.NoError(t, err)
	require.LessOrEqual(t, len(data), 512)
}

func TestAnEntryOfACopyThatRanBesideTheLogProvesNoRollback(t *testing.T) {
	const hourMs, catalogsNowMs = 3600_000, 100 * 3600_000 // Its clock is far from the process's.
	drill := seen{History: 2, Epoch: 9, Left: []uint64{1}, AtMs: time.Now().UnixMilli() - 2*hourMs}
	ranFor := func(hoursAgo ...int64) *wire.GetCheckpointsResponse {
		log := &wire.GetCheckpointsResponse{History: 1, NowMs: catalogsNowMs}
		for span := range slices.Chunk(hoursAgo, 2) {
			log.Unbroken = append(log.Unbroken, &wire.TimeSpan{FromMs: catalogsNowMs - span[0]*hourMs, ToMs: catalogsNowMs - span[1]*hourMs})
		}
		return log
	}
	require.False(t, drill.isLostIn(ranFor(5, 0)))
	require.False(t, drill.isLostIn(ranFor(5, 1, 0, 0)), "the cluster was restarted after the drill")
	require.True(t, drill.isLostIn(ranFor(5, 3, 1, 0)), "the log stood still meanwhile")
	require.True(t, drill.isLostIn(ranFor()))
}
