package pacing

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A restore that is refused asks again after firstRetry, and then ever more rarely. A thousand then cost the leader 500 calls a second.
const firstRetry, rarestRetry = 20 * time.Millisecond, 2 * time.Second

// restoring is a store whose reads wait for the Governor.
type restoring struct {
	objstore.Store
	ask Ask
	// objectBytes is what each read counts as, since its size isn't known beforehand.
	objectBytes uint64
	// hasRead is false until the first read, which BeginRestore was granted.
	hasRead atomic.Bool
}

// BeginRestore returns a store for downloading objects of about one size. It waits until no other restore
// is waiting, so few are under way at once, and the first shards return long before the last.
func BeginRestore(ctx context.Context, store objstore.Store, ask Ask, objectBytes uint64) (objstore.Store, error) {
	pauses := wait.Doubling(firstRetry, rarestRetry)
	for {
		answer, err := ask(ctx, &wire.PaceRequest{ReadBytes: objectBytes, Begins: true})
		if err != nil {
			return nil, err
		}
		if !answer.Refused {
			return &restoring{Store: store, ask: ask, objectBytes: objectBytes}, nil
		}
		if !wait.Sleep(ctx, pauses.NextBackOff()) {
			return nil, ctx.Err()
		}
	}
}

// Get implements objstore.Store. If the leader can't be asked, it reads all the same: no push lands without a leader, and the failure would pass for the store's.
func (r *restoring) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if r.hasRead.Swap(true) {
		answer, _ := r.ask(ctx, &wire.PaceRequest{ReadBytes: r.objectBytes})
		wait.Sleep(ctx, time.Duration(answer.GetWaitMs())*time.Millisecond)
	}
	return r.Store.Get(ctx, name, offset, length)
}
