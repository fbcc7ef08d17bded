package storeproof

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/objstore/memstore"
	"github.com/spur-search/spur/internal/wire"
)

// drillsCatalog answers any read.
type drillsCatalog struct {
	wire.UnimplementedCatalogServer
	reads atomic.Int32
}

func (d *drillsCatalog) Begin(context.Context, *wire.BeginRequest) (*wire.BeginResponse, error) {
	d.reads.Add(1)
	return &wire.BeginResponse{}, nil
}

// distantStore takes longer over a read than a call to a catalog does.
type distantStore struct{ objstore.Store }

func (d distantStore) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	time.Sleep(100 * time.Millisecond)
	return d.Store.Get(context.Background(), name, offset, length)
}

func TestAGatewayThatStartsAsksItsStoreBeforeItBelievesACatalog(t *testing.T) {
	store, own := memstore.New(), &wire.Cluster{Id: "example"}
	_, err := archive.Write(t.Context(), store, archive.Open, 1, &wire.LogTail{Cluster: own, Payloads: [][]byte{{}}})
	require.NoError(t, err)
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	server, drill := trust.NewServer(), &drillsCatalog{}
	wire.RegisterCatalogServer(server, drill)
	require.NoError(t, server.AwaitHistory()(rpc.History{Cluster: own.Id, Number: own.History() + 1}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	pool := trust.NewPool()
	defer pool.Close()
	FollowStoresHistory(t.Context(), pool, distantStore{store}, true)
	_, err = wire.NewCatalogClient(pool.Mux(listener.Addr().String())).Begin(t.Context(), &wire.BeginRequest{})
	require.Error(t, err)
	require.Zero(t, drill.reads.Load())
}
