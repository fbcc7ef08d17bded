package log

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// farWitness takes a while to answer.
type farWitness struct {
	wire.WitnessClient
	member       *Witness
	delay, calls atomic.Int64
}

func (w *farWitness) Tell(ctx context.Context, told *wire.LogPosition, _ ...grpc.CallOption) (*wire.Testimony, error) {
	w.calls.Add(1)
	if !wait.Sleep(ctx, time.Duration(w.delay.Load())) {
		return nil, ctx.Err()
	}
	return w.member.Tell(ctx, told)
}

func TestAReadAsksOnlyTheQuickestMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(callLimit) // The calls that were left end.
		l := &Etcd{members: make([]*memberConn, 3)}
		l.witnessOrder.Store(&[]int{0, 1, 2})
		var far []*farWitness
		for i, delay := range []time.Duration{3 * time.Millisecond, time.Millisecond, 2 * time.Millisecond} {
			w := &farWitness{member: &Witness{name: fmt.Sprint(i), members: 3}}
			w.delay.Store(int64(delay))
			far, l.witnesses = append(far, w), append(l.witnesses, witnessClient{quick: w, plain: w})
		}
		told := Position{}.Next(nil).Position
		_, err := l.witness(t.Context(), told)
		require.NoError(t, err)
		readOften := func() (took time.Duration, calls []int64) {
			began := time.Now()
			for range 10 {
				seen, err := l.Seen(t.Context())
				require.NoError(t, err)
				require.Equal(t, told, seen)
			}
			for _, w := range far {
				calls = append(calls, w.calls.Swap(0))
			}
			return time.Since(began), calls
		}

		took, calls := readOften()
		require.Equal(t, 10*2*time.Millisecond, took)
		require.Equal(t, []int64{1, 11, 11}, calls)

		far[1].delay.Store(int64(time.Hour))
		took, calls = readOften()
		require.Equal(t, witnessHedge+10*3*time.Millisecond, took, "a paused member costs one hedge")
		require.Equal(t, []int64{10, 1, 10}, calls)
	})
}
