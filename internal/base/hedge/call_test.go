package hedge

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
)

func TestCall(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	errDown, errFinal := errors.New("down"), errors.New("final")
	type peer struct {
		takes time.Duration
		err   error
	}
	for name, c := range map[string]struct {
		peers     []peer
		repeat    bool
		favourite int32
		took      time.Duration
		attempts  int32
		err       error
	}{
		"a quick peer is the only one asked":   {peers: []peer{{9 * ms, nil}, {}}, took: 9 * ms, attempts: 1},
		"a silent peer costs one delay":        {peers: []peer{{never, nil}, {}}, favourite: 1, took: 10 * ms, attempts: 2},
		"a failure costs no delay":             {peers: []peer{{0, errDown}, {0, errDown}, {}}, favourite: 2, attempts: 3},
		"a slow attempt may still win":         {peers: []peer{{25 * ms, nil}, {never, nil}}, took: 25 * ms, attempts: 2},
		"a busy peer is asked again if so set": {peers: []peer{{25 * ms, nil}}, repeat: true, took: 25 * ms, attempts: 3},
		"a final error is an answer":           {peers: []peer{{0, errFinal}, {}}, attempts: 1, err: errFinal},
		"failures are paced until the limit":   {peers: []peer{{0, errDown}}, took: 100 * ms, attempts: 4, err: errDown},
		"silence ends at the limit":            {peers: []peer{{never, nil}, {never, nil}}, took: 100 * ms, attempts: 2, err: context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var favourite, attempts atomic.Int32
				policy := Policy{
					Peers: len(c.peers), Favourite: &favourite, Delay: 10 * ms, Pause: 30 * ms, Limit: 100 * ms, Repeat: c.repeat,
					Final: func(err error) bool { return errors.Is(err, errFinal) },
				}
				began := time.Now()
				answered, err := Call(t.Context(), policy, func(ctx context.Context, i int) (int32, error) {
					attempts.Add(1)
					if !wait.Sleep(ctx, c.peers[i].takes) {
						return 0, ctx.Err()
					}
					return int32(i), c.peers[i].err
				})
				require.ErrorIs(t, err, c.err)
				require.Equal(t, []any{c.favourite, c.favourite, c.took, c.attempts}, []any{answered, favourite.Load(), time.Since(began), attempts.Load()})
			})
		})
	}
}

func TestOnceEndsWithEveryPeersError(t *testing.T) {
	failures := []error{errors.New("first"), errors.New("second"), errors.New("third")}
	var attempts atomic.Int32
	policy := Policy{Peers: len(failures), Favourite: new(atomic.Int32), Once: true, Delay: time.Hour, Limit: time.Hour}
	_, err := Call(t.Context(), policy, func(_ context.Context, peer int) (int, error) {
		attempts.Add(1)
		return 0, failures[peer]
	})
	for _, failure := range failures {
		require.ErrorIs(t, err, failure)
	}
	require.EqualValues(t, len(failures), attempts.Load())
}
