package etcd

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/rpc"
)

// A call that outlives the client port would read a database that has been closed, and crash the member.
func TestAMemberEndsItsCallsBeforeItClosesItsDatabase(t *testing.T) {
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	pool := trust.NewPool()
	defer pool.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	m := &member{Config: Config{
		Name: "a", Dir: t.TempDir(), Members: map[string]string{"a": "127.0.0.1:1"}, Listen: listener.Addr().String(), Trust: trust,
		ElectionTimeout: DefaultElectionTimeout, QuotaMiB: DefaultQuotaMiB, Log: slog.New(slog.DiscardHandler),
	}}
	m.disk = readDisk(m.Dir, m.Log)
	server, err := m.start(true)
	require.NoError(t, err)
	defer stopServer(server)
	<-server.ReadyNotify()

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
