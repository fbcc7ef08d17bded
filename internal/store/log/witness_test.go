package log_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// front is one of three members that share a real one's keys. Each is a witness of its own.
type front struct {
	pb.UnimplementedKVServer
	wire.UnimplementedWitnessServer
	real    pb.KVClient
	name    string
	witness atomic.Pointer[log.Witness]
}

func (f *front) Txn(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	return f.real.Txn(ctx, txn)
}

func (f *front) Range(ctx context.Context, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	return f.real.Range(ctx, req)
}

func (f *front) Tell(ctx context.Context, told *wire.LogPosition) (*wire.Testimony, error) {
	witness := f.witness.Load()
	if witness == nil {
		return nil, errors.New("down")
	}
	return witness.Tell(ctx, told)
}

func (f *front) restart(t *testing.T) {
	witness, err := log.NewWitness(t.Context(), f, f.name, 3)
	require.NoError(t, err)
	f.witness.Store(witness)
}

// startFronts also returns a pool that reaches them.
func startFronts(t *testing.T) (fronts []*front, addrs []string, plain *rpc.Pool) {
	pool, addr := startEtcd(t)
	for i := range 3 {
		f := &front{real: pb.NewKVClient(pool.Conn(addr)), name: fmt.Sprint(i)}
		f.restart(t)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		pb.RegisterKVServer(server, f)
		wire.RegisterWitnessServer(server, f)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		fronts, addrs = append(fronts, f), append(addrs, listener.Addr().String())
	}
	plain = rpc.NewPool(nil)
	t.Cleanup(plain.Close)
	return fronts, addrs, plain
}

func TestAnAnchorIsHandedOutOnlyOnceItsEntryIsWitnessed(t *testing.T) {
	_, addrs, plain := startFronts(t)
	seed := log.Position{Epoch: 100}.Next([]byte("seed"))
	// This client tells no witness, like one that is killed as its write lands.
	require.NoError(t, log.NewEtcd(plain, addrs).Start(t.Context(), seed, []byte("anchor")))

	l := log.NewWitnessedEtcd(plain, addrs)
	anchor, err := l.Anchor(t.Context())
	require.NoError(t, err)
	require.Equal(t, "anchor", string(anchor))
	seen, err := l.Seen(t.Context())
	require.NoError(t, err)
	require.Equal(t, seed.Position, seen)
}

func TestAnyMajorityHasSeenWhatWasHandedOut(t *testing.T) {
	fronts, addrs, plain := startFronts(t)
	l := log.NewWitnessedEtcd(plain, addrs)
	requireSeen := func(want log.Entry) {
		t.Helper()
		seen, err := log.NewWitnessedEtcd(plain, addrs).Seen(t.Context())
		require.NoError(t, err)
		require.Equal(t, want.Position, seen)
	}

	// One member misses an append, and then stands in for one that didn't.
	missed := fronts[2].witness.Swap(nil)
	first, err := l.Append(t.Context(), log.Position{}, []byte("first"), nil)
	require.NoError(t, err)
	fronts[2].witness.Store(missed)
	fronts[0].witness.Store(nil)
	requireSeen(first)
	fronts[1].restart(t)
	requireSeen(first)

	// Without a majority an entry lands, but is handed to nobody.
	fronts[2].witness.Store(nil)
	_, err = l.Append(t.Context(), first.Position, []byte("second"), nil)
	require.ErrorContains(t, err, "no majority")
	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	entries, _ := follow(brief, l, first.Position, 1)
	require.Empty(t, entries)
	_, err = log.NewWitnessedEtcd(plain, []string{addrs[1], addrs[1]}).Seen(brief)
	require.Error(t, err, "one member, listed twice")

	fronts[2].witness.Store(missed)
	entries, err = follow(t.Context(), l, first.Position, 1)
	require.NoError(t, err)
	requireSeen(entries[0])
}

// The fronts above speak only gRPC, as a member of the last release does. A client falls back to that without a word.
func TestAMemberIsAWitnessByTheCheaperProtocolToo(t *testing.T) {
	pool, addr := startEtcd(t)
	entry, err := log.NewWitnessedEtcd(pool, []string{addr}).Append(t.Context(), log.Position{}, []byte("first"), nil)
	require.NoError(t, err)
	testimony, err := wire.NewWitnessClient(pool.Mux(addr)).Tell(t.Context(), &wire.LogPosition{})
	require.NoError(t, err)
	require.Equal(t, entry.Epoch, testimony.Newest.Epoch)
}
