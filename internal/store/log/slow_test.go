package log_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func TestASlowMemberGetsOneCopyOfARead(t *testing.T) {
	t.Parallel()
	const severalHedges = 400 * time.Millisecond
	var reads atomic.Int32
	l := newPlace(t).through(t, func(any) error {
		reads.Add(1)
		time.Sleep(severalHedges)
		return nil
	})
	_, err := l.Read(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, reads.Load())
}

func TestAnAppendWaitsForASlowWitness(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const longerThanSeenWaits = 1100 * time.Millisecond
	l := newPlace(t).through(t, func(request any) error {
		if _, isTold := request.(*wire.LogPosition); isTold {
			time.Sleep(longerThanSeenWaits)
		}
		return nil
	})
	_, err := l.Append(t.Context(), log.Position{}, []byte("first"), nil)
	require.NoError(t, err)
}
