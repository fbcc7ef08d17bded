package feeder

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// reachEvery spaces the calls to each process that reports here. Only its feeder makes them, so they don't grow with the gateways.
	reachEvery = time.Second
	// reachTimeout outlasts the pauses of a busy process. The call asks for nothing.
	reachTimeout = 5 * time.Second
	// firstReach is how long a process's first report waits for the first call. It outlasts the pause before a connection is dialled again.
	firstReach = 600 * time.Millisecond
)

// watchReach calls a process until ctx ends, and returns a flag that says whether the last call was answered.
// A process makes its own connections for the log and its reports, so those don't show that searches can reach it.
func (f *Feeder) watchReach(ctx context.Context, process *wire.Node) *atomic.Bool {
	reached := new(atomic.Bool)
	first, endFirst := context.WithTimeout(ctx, firstReach)
	shards := wire.NewShardsClient(f.config.Pool.Conn(process.GetAddress()))
	go func() {
		for complained := false; ; {
			call, cancel := context.WithTimeout(ctx, reachTimeout)
			_, err := shards.Lookup(call, &wire.LookupRequest{}, grpc.WaitForReady(true))
			cancel()
			if ctx.Err() != nil {
				return
			}
			reached.Store(err == nil)
			endFirst()
			if err != nil && !complained {
				slog.Warn("a shard process reports, but can't be called", "process", process.GetName(), "address", process.GetAddress(), "error", err)
			}
			complained = err != nil
			wait.Sleep(ctx, reachEvery)
		}
	}()
	<-first.Done()
	return reached
}
