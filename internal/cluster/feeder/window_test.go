package feeder

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/wire"
)

// replayThrough makes many reads of replays at once, and returns the most that were under way.
func replayThrough(t *testing.T, line *storeLine, reads int, read func()) (most int32) {
	var callers sync.WaitGroup
	var mu sync.Mutex
	var underWay atomic.Int32
	for range reads {
		callers.Go(func() {
			_, err := line.read(t.Context(), true, func(context.Context) (slicesByShard, error) {
				mu.Lock()
				most = max(most, underWay.Add(1))
				mu.Unlock()
				defer underWay.Add(-1)
				read()
				return nil, nil
			})
			assert.NoError(t, err)
		})
	}
	callers.Wait()
	return most
}

func TestReplaysKeepAStoreBusyAndItsQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, each = 200, 100 * time.Millisecond
		disk, began := make(chan struct{}, 1), time.Now()
		most := replayThrough(t, newStoreLine(), reads, func() {
			disk <- struct{}{}
			time.Sleep(each)
			<-disk
		})
		require.LessOrEqual(t, most, int32(5))
		require.Equal(t, reads*each, time.Since(began), "the virtual clock shows that the store was never idle")
	})
}

func TestReplaysWidenInAStoreThatIsSlowByNature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.EqualValues(t, widestWindow, replayThrough(t, newStoreLine(), 150, func() { time.Sleep(800 * time.Millisecond) }))
	})
}

func TestAServingReplicaDoesNotWaitBehindReplaysOfItsBundle(t *testing.T) {
	data, ref, shard := randomBundle(8, 20, 100)
	synctest.Test(t, func(t *testing.T) {
		store := &pacedStore{sameStore: sameStore{data: data}, each: 100 * time.Millisecond}
		f := New(Config{Store: store})
		var replays sync.WaitGroup
		last := ref
		for object := range 200 {
			own := proto.CloneOf(ref)
			own.Object = fmt.Sprint("bundle-", object)
			replays.Go(func() {
				_, err := f.readSpan(t.Context(), &wire.SliceRequest{Bundle: own, Shard: shard, Replays: true})
				assert.NoError(t, err)
			})
			synctest.Wait()
			last = own
		}
		_, err := f.readSpan(t.Context(), &wire.SliceRequest{Bundle: last, Shard: shard})
		require.NoError(t, err)
		require.Less(t, store.gets.Load(), int32(storeReads))
		replays.Wait()
	})
}
