package node

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/wire"
)

func piecesOf(t *testing.T, engine *shard.Shard) (list []*wire.CopyPiece, err error) {
	err = sendCopy(t.Context(), &engine.Folder, func(piece *wire.CopyPiece) error {
		piece.Data = bytes.Clone(piece.Data)
		list = append(list, piece)
		return nil
	})
	return list, err
}

func replayed(list []*wire.CopyPiece) pieces {
	return func() (*wire.CopyPiece, error) {
		if len(list) == 0 {
			return nil, io.EOF
		}
		piece := list[0]
		list = list[1:]
		return piece, nil
	}
}

func TestACopyOpensAsItsSourceWas(t *testing.T) {
	h := newTestHost(t)
	source := openWith(t, h, "needle\n")
	list, err := piecesOf(t, source)
	require.NoError(t, err)
	dir := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, receiveCopy(dir, replayed(list)))

	copied, err := shard.Open(dir, h.feed.table)
	require.NoError(t, err)
	defer copied.Close()
	require.Equal(t, source.Position(), copied.Position())
	require.EqualValues(t, 1, copied.Stats().Blobs)
	require.NoError(t, copied.Folder.Scrub(t.Context(), nil))
}

func TestABadFileIsNotSent(t *testing.T) {
	h := newTestHost(t)
	source := openWith(t, h, "needle\n")
	_, err := piecesOf(t, source)
	require.NoError(t, err)
	segments, err := filepath.Glob(filepath.Join(h.dir, "*.seg"))
	require.NoError(t, err)
	data, err := os.ReadFile(segments[0])
	require.NoError(t, err)
	data[0] ^= 1
	require.NoError(t, os.WriteFile(segments[0], data, 0o600))

	_, err = piecesOf(t, source)
	require.ErrorIs(t, err, shard.ErrDamaged)
}

func TestAMalformedCopyIsRefused(t *testing.T) {
	file := []*wire.CopyPiece{{Name: "file", Size: 4}, {Data: []byte("ab")}, {Data: []byte("cd")}}
	for name, list := range map[string][]*wire.CopyPiece{
		"cut short":          file[:2],
		"too long":           append(slices.Clone(file[:2]), &wire.CopyPiece{Data: []byte("cde")}),
		"data with no name":  file[1:],
		"a file in a file":   slices.Concat(file[:2], file),
		"a file twice":       slices.Concat(file, file),
		"outside the folder": {{Name: "../file"}},
	} {
		require.Error(t, receiveCopy(filepath.Join(t.TempDir(), "copy"), replayed(list)), name)
	}
}

func TestACopyRestsOnlyWhileRequestsWaitAndNeverStops(t *testing.T) {
	require.Zero(t, restAfter(harmlessWait/2))
	require.Less(t, restAfter(2*harmlessWait), restAfter(3*harmlessWait))
	require.Equal(t, longestRest, restAfter(time.Minute))
}

func TestAPieceOfACopyWaitsWhileSearchesHaveTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usual := sched.Process
		defer func() { sched.Process = usual }()
		sched.Process = sched.New(1)
		search := sched.Process.Begin(t.Context(), sched.Job{Allowance: time.Second})
		require.True(t, sched.Process.ExpectsRequests())
		passed := make(chan error, 1)
		go func() { passed <- new(Node).letSearchesPass(t.Context()) }()
		synctest.Wait()
		require.Empty(t, passed)
		search.End()
		require.NoError(t, <-passed)
		time.Sleep(time.Minute)
		require.False(t, sched.Process.ExpectsRequests())
	})
}

func TestATwinThatIsSilentOrVerySlowIsGivenUp(t *testing.T) {
	for pause, wantsMore := range map[time.Duration]bool{time.Second / 2: true, copySilence - time.Second: false, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			next := whileQuick(func() (*wire.CopyPiece, error) {
				wait.Sleep(ctx, pause)
				return &wire.CopyPiece{Data: make([]byte, slowestCopy)}, ctx.Err()
			}, giveUp)
			for began := time.Now(); ctx.Err() == nil && time.Since(began) < 2*copySilence; {
				_, _ = next()
			}
			require.Equal(t, wantsMore, ctx.Err() == nil, pause)
		})
	}
}

func TestATwinThatHasStalledOneCopyIsAskedForNoOther(t *testing.T) {
	r := &restorer{host: newTestHost(t)}
	r.feed.stalledTwins.add("twin")
	require.ErrorIs(t, r.copyFrom(&wire.Node{Name: "twin"}, &wire.CopyRequest{}), errDeclined)
}

// Each of a hundred processes has four new replicas of 40 MiB, as in a wide cluster's resize.
func TestFewProcessesMakeASpareCopyAtOnceAndAllEndSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processes, replicas, copyTakes = 100, 4, time.Second
		var copying atomic.Int32
		var all sync.WaitGroup
		for range processes {
			turns := sparseTurns{semaphore.NewWeighted(1)}
			for range replicas {
				all.Go(func() {
					assert.NoError(t, turns.take(t.Context(), 40<<20, func() error {
						assert.Less(t, copying.Add(1), int32(processes/2))
						time.Sleep(copyTakes)
						copying.Add(-1)
						return nil
					}))
				})
			}
		}
		began := time.Now()
		all.Wait()
		require.Less(t, time.Since(began), 90*time.Second)
	})
}
