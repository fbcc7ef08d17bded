package etcd

import (
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/test/tier"
)

// startAlone returns a member whose client port is open, but not yet served.
func startAlone(t *testing.T, dir string) (*member, *etcdserver.EtcdServer, net.Listener) {
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	m := &member{Config: Config{
		Name: "a", Dir: dir, Members: map[string]string{"a": "127.0.0.1:1"}, Listen: listener.Addr().String(), Trust: trust,
		ElectionTimeout: DefaultElectionTimeout, QuotaMiB: DefaultQuotaMiB, Log: slog.New(slog.DiscardHandler),
	}}
	m.disk = readDisk(m.Dir, m.Log)
	server, err := m.join(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { stopServer(server) })
	select {
	case <-server.ReadyNotify():
	case <-time.After(3 * time.Minute):
		t.Fatal("the member never became ready")
	}
	return m, server, listener
}

// A stop waits for every handshake, and gRPC would give one two minutes.
func TestAMemberClosesAConnectionThatNeverSpeaks(t *testing.T) {
	tier.Integration(t)
	m, server, listener := startAlone(t, t.TempDir())
	clients := m.newClientServer(server, nil)
	defer clients.Stop()
	go func() { _ = clients.Serve(listener) }()
	silent, err := net.Dial("tcp", m.Listen)
	require.NoError(t, err)
	defer silent.Close()
	require.NoError(t, silent.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadAll(silent)
	require.NoError(t, err)
}

// A call that outlives the client port would read a database that has been closed, and crash the member.
func TestAMemberEndsItsCallsBeforeItClosesItsDatabase(t *testing.T) {
	m, server, listener := startAlone(t, t.TempDir())
	pool := m.Trust.NewPool()
	defer pool.Close()
	begun, ended := make(chan struct{}), make(chan struct{})
	clients := m.newClientServer(server, func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		defer close(ended)
		close(begun)
		<-ctx.Done()
		time.Sleep(200 * time.Millisecond) // As on a busy machine.
		return handle(ctx, req)
	})
	go func() { _ = clients.Serve(listener) }()
	go func() {
		_, _ = pb.NewMaintenanceClient(pool.Conn(m.Listen)).Status(t.Context(), &pb.StatusRequest{}, grpc.WaitForReady(true))
	}()
	<-begun
	clients.Stop()
	select {
	case <-ended:
	default:
		t.Error("the call is still under way")
		<-ended
	}
}

func TestALoneMemberStartsAfterAKillBeforeItsFirstEntry(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, disk{dir: dir}.markStarting())
	empty, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), nil)
	require.NoError(t, err)
	require.NoError(t, empty.Close())

	_, server, listener := startAlone(t, dir)
	defer listener.Close()
	_, err = server.Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
	require.NoError(t, err)
	require.True(t, aside.Has(datadir.ToMemberDir(dir)))
}
