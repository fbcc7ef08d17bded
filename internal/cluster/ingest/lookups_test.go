package ingest

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/wire"
)

// mortalBlobs has each blob live until the epoch that is its first byte.
type mortalBlobs struct{ calls atomic.Int64 }

func (m *mortalBlobs) Lookup(_ context.Context, at wire.Point, ids []blob.ID, _ bool) (map[blob.ID]*wire.Found, bool) {
	m.calls.Add(1)
	found := map[blob.ID]*wire.Found{}
	for _, id := range ids {
		if at.Epoch < uint64(id[0]) {
			found[id] = &wire.Found{}
		}
	}
	return found, true
}

func inWideCluster(epoch uint64) wire.Point {
	return wire.Point{Cluster: &wire.Cluster{Id: "c", Shards: 2000}, Epoch: epoch}
}

func TestConcurrentPushesShareTheirLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := new(mortalBlobs)
		shared := &sharedLookups{blobs: shards}
		var pushes sync.WaitGroup
		for i := range 200 {
			pushes.Go(func() {
				id, began := blob.ID{255, byte(i)}, time.Now()
				found, _ := shared.Lookup(t.Context(), inWideCluster(uint64(i)), []blob.ID{id}, false)
				assert.Equal(t, []blob.ID{id}, slices.Collect(maps.Keys(found)))
				assert.LessOrEqual(t, time.Since(began), min(time.Duration(i), 1)*longestLookupInterval)
			})
			time.Sleep(7 * time.Millisecond)
		}
		pushes.Wait()
		require.EqualValues(t, 15, shards.calls.Load())
	})
}

func TestABlobThatDiesAfterAPushBeganIsFoundBesideALaterPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := &sharedLookups{blobs: new(mortalBlobs)}
		shared.Lookup(t.Context(), inWideCluster(1), nil, false)
		var pushes sync.WaitGroup
		for epoch, want := range map[uint64]int{4: 2, 6: 1, 9: 0} {
			pushes.Go(func() {
				found, _ := shared.Lookup(t.Context(), inWideCluster(epoch), []blob.ID{{5}, {7}}, false)
				assert.Len(t, found, want)
			})
		}
		pushes.Wait()
	})
}
