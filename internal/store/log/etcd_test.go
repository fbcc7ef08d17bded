package log_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// flaky is a member in front of a real one. It loses the answer to its first
// write, and every second watch event.
type flaky struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	real     *grpc.ClientConn
	lostOne  atomic.Bool
	watching chan struct{}
}

func (f *flaky) Txn(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	response, err := pb.NewKVClient(f.real).Txn(ctx, txn)
	if len(txn.Compare) > 0 && !f.lostOne.Swap(true) {
		<-ctx.Done()
	}
	return response, err
}

func (f *flaky) Watch(client pb.Watch_WatchServer) error {
	request, err := client.Recv()
	if err != nil {
		return err
	}
	stream, err := pb.NewWatchClient(f.real).Watch(client.Context())
	if err == nil {
		err = stream.Send(request)
	}
	select {
	case f.watching <- struct{}{}:
	default:
	}
	for lose := false; err == nil; lose = !lose {
		var response *pb.WatchResponse
		if response, err = stream.Recv(); err == nil && !lose {
			err = client.Send(response)
		}
	}
	return err
}

func TestLostAnswersAndLostEventsChangeNothing(t *testing.T) {
	t.Parallel()
	pool, addr := startEtcd(t)
	member, server := &flaky{real: pool.Conn(addr), watching: make(chan struct{}, 1)}, grpc.NewServer()
	pb.RegisterKVServer(server, member)
	pb.RegisterWatchServer(server, member)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	plain := rpc.NewPool(nil)
	defer plain.Close()
	l := log.NewEtcd(plain, []string{harness.FreeAddress(t), listener.Addr().String()})

	followed := make(chan []log.Entry)
	go func() {
		entries, _ := follow(t.Context(), l, log.Position{}, 50)
		followed <- entries
	}()
	<-member.watching
	require.Equal(t, fill(t, l, 50), <-followed)
}

func TestTrimKeepsEtcdBounded(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	pool, addr := startEtcd(t)
	l := log.NewEtcd(pool, []string{addr})
	var head log.Entry
	for range 20 {
		var err error
		head, err = l.Append(t.Context(), head.Position, make([]byte, log.MaxPayload/2), nil)
		require.NoError(t, err)
	}
	require.NoError(t, l.Trim(t.Context(), head.Epoch))
	harness.Eventually(t, "etcd to free the space", func(ctx context.Context) (err error) {
		// Pages count as free only after later commits.
		head, err = l.Append(ctx, head.Position, nil, nil)
		require.NoError(t, err)
		status, err := pb.NewMaintenanceClient(pool.Conn(addr)).Status(ctx, &pb.StatusRequest{})
		if err == nil && status.DbSizeInUse > 2*log.MaxPayload {
			return fmt.Errorf("%d bytes are in use", status.DbSizeInUse)
		}
		return err
	})
}

// testdata/format1.txt is what etcd held after two appends: a key and its value in hex on each line.
func TestStoredFormat(t *testing.T) {
	t.Parallel()
	pool, addr := startEtcd(t)
	l, kv := log.NewEtcd(pool, []string{addr}), pb.NewKVClient(pool.Conn(addr))
	fixture, err := os.ReadFile("testdata/format1.txt")
	require.NoError(t, err)
	var last *pb.PutRequest
	for line := range strings.Lines(string(fixture)) {
		key, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		last = &pb.PutRequest{Key: []byte(key)}
		last.Value, err = hex.DecodeString(digits)
		require.NoError(t, err)
		_, err = kv.Put(t.Context(), last)
		require.NoError(t, err)
	}
	entries, err := follow(t.Context(), l, log.Position{}, 2)
	require.NoError(t, err)
	require.Equal(t, "one two", string(entries[0].Payload)+" "+string(entries[1].Payload))
	requireState(t, l, entries[1].Position, "start")

	flipped := append([]byte{}, last.Value...)
	flipped[len(flipped)-1] ^= 1
	for _, damaged := range [][]byte{flipped, last.Value[:50], nil} {
		_, err = kv.Put(t.Context(), &pb.PutRequest{Key: last.Key, Value: damaged})
		require.NoError(t, err)
		_, err = follow(t.Context(), l, log.Position{}, 2)
		require.ErrorIs(t, err, log.ErrDamaged)
	}
}

func BenchmarkHead(b *testing.B) {
	pool, addr := startEtcd(b)
	l := log.NewEtcd(pool, []string{addr})
	for b.Loop() {
		_, err := l.Head(b.Context())
		require.NoError(b, err)
	}
}
