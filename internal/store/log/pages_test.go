package log_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// distant is a member behind a slow link, which its answers share a chunk at a time.
type distant struct {
	pb.UnimplementedKVServer
	real pb.KVClient
	link *rate.Limiter
}

const linkChunk = 64 << 10

func (d *distant) Txn(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	response, err := d.real.Txn(ctx, txn)
	if err != nil {
		return nil, err
	}
	for _, kv := range response.Responses[1].GetResponseRange().GetKvs() {
		for range len(kv.Value) / linkChunk {
			if err := d.link.WaitN(ctx, linkChunk); err != nil {
				return nil, err
			}
		}
	}
	return response, nil
}

func TestLargeEntriesAreFollowedOverASlowLink(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	const entries, bytesASecond = 24, 100e6 / 8
	pool, addr := startEtcd(t)
	near := log.NewEtcd(pool, []string{addr})
	var head log.Entry
	for range entries {
		var err error
		head, err = near.Append(t.Context(), head.Position, make([]byte, log.MaxPayload/2), nil)
		require.NoError(t, err)
	}
	server := grpc.NewServer()
	pb.RegisterKVServer(server, &distant{real: pb.NewKVClient(pool.Conn(addr)), link: rate.NewLimiter(bytesASecond, linkChunk)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	plain := rpc.NewPool(nil)
	defer plain.Close()

	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	followed, err := follow(ctx, log.NewEtcd(plain, []string{listener.Addr().String()}), log.Position{}, entries)
	require.NoError(t, err)
	require.Equal(t, head, followed[entries-1])
}
