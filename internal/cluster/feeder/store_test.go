package feeder

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// sameStore has one object under every name, and takes a time for each MiB of it.
type sameStore struct {
	objstore.Store
	data   []byte
	perMiB time.Duration
}

func (s sameStore) Get(ctx context.Context, _ string, offset, length int64) ([]byte, error) {
	if length >= 1<<20 && !wait.Sleep(ctx, time.Duration(length>>20)*s.perMiB) {
		return nil, ctx.Err()
	}
	return bytes.Clone(s.data[offset:][:length]), nil
}

// randomBundle has files that don't compress. It also returns a shard that it touches.
func randomBundle(shards uint32, files, size int) (data []byte, ref *wire.BundleRef, shard uint32) {
	builder := bundle.NewBuilder(sharding.Even(shards))
	for i := range files {
		content := make([]byte, size)
		_, _ = rand.Read(content)
		id := blob.ID(content)
		builder.AddBlob(id, content)
		builder.AddOp(&wire.Op{Blob: id[:], Path: fmt.Append(nil, i)})
	}
	shard = builder.Shards()[0]
	data, ref = builder.Encode()
	return data, ref, shard
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestACachedSliceKeepsNoMoreOfItsBundle(t *testing.T) {
	const bundles = 500
	data, ref, shard := randomBundle(2000, 100, 2000)
	f := New(Config{Store: sameStore{data: data}})
	before := liveHeap()
	for i := range bundles {
		ref.Object = fmt.Sprint("bundle-", i)
		resp, err := f.ReadSlice(t.Context(), &wire.SliceRequest{Bundle: ref, Shard: shard})
		require.NoError(t, err)
		require.NotEmpty(t, resp.Data)
	}
	require.Less(t, liveHeap()-before, bundles*len(data)/5)
	runtime.KeepAlive(f)
}

func TestALargeSliceIsReadFromASlowStoreButNotAwaitedFromAStalledOne(t *testing.T) {
	data, ref, _ := randomBundle(1, 1, 70<<20)
	synctest.Test(t, func(t *testing.T) {
		read := func(perMiB time.Duration) (*wire.SliceResponse, error) {
			return New(Config{Store: sameStore{data: data, perMiB: perMiB}}).ReadSlice(t.Context(), &wire.SliceRequest{Bundle: ref})
		}
		resp, err := read(3 * time.Second) // A write gets one.
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[ref.HeaderLength:], resp.Data))

		began := time.Now()
		_, err = read(time.Hour)
		require.Error(t, err)
		require.Equal(t, time.Minute, time.Since(began))
	})
}
