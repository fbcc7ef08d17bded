package relay

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

type countingStore struct {
	objstore.Store
	gets atomic.Int32
}

func (s *countingStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	s.gets.Add(1)
	return s.Store.Get(ctx, name, offset, length)
}

func TestALoaderReadsABundleOnceForAllRelays(t *testing.T) {
	const shards = 640
	store, builder, paths := &countingStore{Store: memstore.New()}, bundle.NewBuilder(shards), map[uint32]string{}
	for i := 0; len(paths) < shards; i++ {
		path := []byte{byte(i), byte(i >> 8)}
		if id := blob.Oversized(path); paths[id.Shard(shards)] == "" {
			paths[id.Shard(shards)] = string(path)
			builder.AddOp(&wire.Op{Blob: id[:], Path: path})
		}
	}
	data, ref := builder.Encode()
	var err error
	ref.Object, err = store.Put(t.Context(), "c", "bundle", 1, data)
	require.NoError(t, err)

	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	pool, server := trust.NewPool(), trust.NewServer()
	defer pool.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	New(Config{Pool: pool, Store: store}).Register(server)
	go func() { _ = server.Serve(listener) }()

	readAll := func() {
		r := New(Config{Pool: pool, Store: store})
		for shard := range uint32(shards) {
			resp, err := r.ReadSlices(t.Context(), &wire.SlicesRequest{Bundle: ref, First: shard, Last: shard, Loader: listener.Addr().String()})
			require.NoError(t, err)
			require.Len(t, resp.Slices, 1)
			slice, err := bundle.DecodeSlice(ref, resp.Slices[shard])
			require.NoError(t, err)
			require.Equal(t, paths[shard], string(slice.Ops[0].Path))
		}
	}
	for range 5 {
		readAll()
	}
	require.LessOrEqual(t, store.gets.Load(), int32(2))

	server.Stop()
	readAll()
	require.GreaterOrEqual(t, store.gets.Load(), int32(10), "without its loader, a relay goes to the store")
}

func TestARelayReadsTheSlicesThatItsProcessesFollow(t *testing.T) {
	d := demand{followed: map[uint32]int{}}
	span := func(shard uint32) []uint32 {
		first, last := d.span(shard)
		return []uint32{first, last}
	}
	done := d.open([]uint32{68, 69, 70, 71})
	require.Equal(t, []uint32{68, 71}, span(70))
	require.Equal(t, []uint32{5, 5}, span(5))
	d.open([]uint32{76, 77, 120, 255, 256})
	require.Equal(t, []uint32{68, 77}, span(70), "a small gap is read, and a large one isn't")
	require.Equal(t, []uint32{255, 255}, span(255))
	done()
	require.Equal(t, []uint32{76, 77}, span(76))
}
