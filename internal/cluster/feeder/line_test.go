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

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// pacedStore takes a time for each request, and counts them.
type pacedStore struct {
	sameStore
	each           time.Duration
	gets, underWay atomic.Int32
	isOverrun      atomic.Bool
}

func (s *pacedStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.gets.Add(1)
	if s.underWay.Add(1) > storeReads {
		s.isOverrun.Store(true)
	}
	defer s.underWay.Add(-1)
	if !wait.Sleep(ctx, s.each) {
		return nil, ctx.Err()
	}
	return s.sameStore.Get(ctx, name, offset, length)
}

// askBriefly gives a feeder the least time that a process does.
func askBriefly(ctx context.Context, f *Feeder, ref *wire.BundleRef, object int, shard uint32) (*wire.SliceResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*busyAfter)
	defer cancel()
	ref = proto.CloneOf(ref)
	ref.Object = fmt.Sprint("bundle-", object)
	return f.ReadSlice(ctx, &wire.SliceRequest{Bundle: ref, Shard: shard})
}

func TestALongLineOfReadsFailsNoCallerAndOverrunsNoStore(t *testing.T) {
	const bundles = 1000
	data, ref, shard := randomBundle(8, 20, 100)
	synctest.Test(t, func(t *testing.T) {
		store := &pacedStore{sameStore: sameStore{data: data}, each: 160 * time.Millisecond}
		f := New(Config{Store: store})
		defer f.demand.open([]uint32{shard})()
		var callers sync.WaitGroup
		for object := range bundles {
			callers.Go(func() {
				for {
					resp, err := askBriefly(t.Context(), f, ref, object, shard)
					if !resp.GetBusy() {
						assert.NoError(t, err)
						assert.NotEmpty(t, resp.GetData())
						return
					}
				}
			})
		}
		time.Sleep(busyAfter)
		resp, err := askBriefly(t.Context(), f, ref, 0, shard+1)
		require.NoError(t, err)
		require.True(t, resp.Busy, "it takes on nothing for a shard that it doesn't feed")
		callers.Wait()
		require.EqualValues(t, bundles, store.gets.Load())
		require.False(t, store.isOverrun.Load())
	})
}

func TestAFeederWhoseStoreHasStalledDoesNotSayThatItIsBusy(t *testing.T) {
	data, ref, shard := randomBundle(8, 20, 100)
	synctest.Test(t, func(t *testing.T) {
		f := New(Config{Store: &pacedStore{sameStore: sameStore{data: data}, each: time.Hour}})
		var callers sync.WaitGroup
		for object := range 3 * storeReads {
			callers.Go(func() {
				_, err := askBriefly(t.Context(), f, ref, object, shard)
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			})
		}
		callers.Wait()
		time.Sleep(2 * time.Minute) // The reads outlast their callers.
	})
}

func TestAReadThatReachesTheStoreHasTheTimeToFinish(t *testing.T) {
	data, ref, shard := randomBundle(8, 20, 100)
	synctest.Test(t, func(t *testing.T) {
		store := &pacedStore{sameStore: sameStore{data: data}, each: 900 * time.Millisecond}
		f := New(Config{Store: store})
		var callers sync.WaitGroup
		var served atomic.Int32
		for object := range 100 * storeReads { // They would take a minute and a half.
			callers.Go(func() {
				own := proto.CloneOf(ref)
				own.Object = fmt.Sprint("bundle-", object)
				if _, err := f.readSpan(t.Context(), &wire.SliceRequest{Bundle: own, Shard: shard}); err == nil {
					served.Add(1)
				}
			})
		}
		callers.Wait()
		require.Positive(t, served.Load())
		require.Equal(t, served.Load(), store.gets.Load())
	})
}
