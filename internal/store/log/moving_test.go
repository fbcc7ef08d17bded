package log_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// place is an etcd of one member.
type place struct {
	pool *rpc.Pool
	addr string
	// stock has its clients treat it as an existing etcd, which has no witnesses.
	stock bool
}

func newPlace(t *testing.T) place {
	pool, addr := startEtcd(t)
	return place{pool: pool, addr: addr}
}

func (p place) client() *log.Etcd {
	if p.stock {
		return log.NewEtcd(p.pool, []string{p.addr})
	}
	return log.NewWitnessedEtcd(p.pool, []string{p.addr})
}

func (p place) empty(t *testing.T) {
	_, err := pb.NewKVClient(p.pool.Conn(p.addr)).DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("/spur/"), RangeEnd: []byte("/spur0")})
	require.NoError(t, err)
}

func moving(from, to place) *log.Moving { return log.NewMoving(from.client(), to.client()) }

// gate passes a client's calls on to a member, each after a hook that may refuse it.
type gate struct {
	pb.UnimplementedKVServer
	wire.UnimplementedWitnessServer
	real *grpc.ClientConn
}

func (g gate) Txn(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	return pb.NewKVClient(g.real).Txn(ctx, txn)
}

func (g gate) Range(ctx context.Context, req *pb.RangeRequest) (*pb.RangeResponse, error) {
	return pb.NewKVClient(g.real).Range(ctx, req)
}

func (g gate) Tell(ctx context.Context, told *wire.LogPosition) (*wire.Testimony, error) {
	return wire.NewWitnessClient(g.real).Tell(ctx, told)
}

func (p place) through(t *testing.T, hook func(request any) error) *log.Etcd {
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := hook(request); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}))
	pb.RegisterKVServer(server, gate{real: p.pool.Conn(p.addr)})
	wire.RegisterWitnessServer(server, gate{real: p.pool.Conn(p.addr)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	plain := rpc.NewPool(nil)
	t.Cleanup(plain.Close)
	return log.NewWitnessedEtcd(plain, []string{listener.Addr().String()})
}

var errCut = status.Error(codes.Unavailable, "cut off")

// moveUntil begins a move, and ends its client for good at the first call that it is told to. It reports whether that came.
func moveUntil(t *testing.T, from, to place, isLast func(request any) bool) (cut bool) {
	ctx, end := context.WithCancel(t.Context())
	defer end()
	hook := func(request any) error {
		if ctx.Err() != nil || isLast(request) {
			end()
			return errCut
		}
		return nil
	}
	err := log.NewMoving(from.through(t, hook), to.through(t, hook)).Move(ctx)
	if ctx.Err() == nil {
		require.NoError(t, err)
	}
	return ctx.Err() != nil
}

func puts(key string) func(request any) bool {
	return func(request any) bool {
		txn, _ := request.(*pb.TxnRequest)
		return slices.ContainsFunc(txn.GetSuccess(), func(op *pb.RequestOp) bool { return string(op.GetRequestPut().GetKey()) == key })
	}
}

func appendTo(t *testing.T, l log.Log, entries []log.Entry, payload string) []log.Entry {
	t.Helper()
	entry, err := l.Append(t.Context(), entries[len(entries)-1].Position, []byte(payload), []byte(payload))
	require.NoError(t, err)
	return append(entries, entry)
}

func requireHolds(t *testing.T, l log.Log, entries []log.Entry) {
	t.Helper()
	last := entries[len(entries)-1]
	requireState(t, l, last.Position, string(last.Payload))
	found, err := follow(t.Context(), l, log.Position{Epoch: entries[0].Epoch - 1, Hash: entries[0].Parent}, len(entries))
	require.NoError(t, err)
	require.Equal(t, entries, found)
}

func TestAMoveMayEndAtAnyCall(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	for calls, cut := int64(0), true; cut; calls++ {
		t.Run(fmt.Sprint(calls), func(t *testing.T) {
			from, to := newPlace(t), newPlace(t)
			writer, reader := moving(from, to), moving(from, to)
			entries := appendTo(t, writer, fill(t, writer, 40), "before")
			var made atomic.Int64
			cut = moveUntil(t, from, to, func(any) bool { return made.Add(1) > calls })

			entries = appendTo(t, writer, entries, "a revocation")
			requireHolds(t, reader, entries)
			require.NoError(t, moving(from, to).Move(t.Context()))
			entries = appendTo(t, writer, entries, "after")
			requireHolds(t, reader, entries)
			requireHolds(t, to.client(), entries)
		})
		require.False(t, t.Failed())
	}
}

// untilCertain repeats a write that was so slow as to be sent twice, since its outcome is then in doubt.
func untilCertain(write func() error) error {
	for {
		err := write()
		if err == nil || !strings.Contains(err.Error(), "can't tell whether") {
			return err
		}
	}
}

func TestNothingIsAppendedToACopyOrAfterTheSeal(t *testing.T) {
	t.Parallel()
	from, to := newPlace(t), newPlace(t)
	entries := fill(t, from.client(), 3)
	requireRefuses := func(l log.Log, want error) {
		t.Helper()
		for _, after := range []log.Position{{}, entries[2].Position} {
			require.ErrorIs(t, untilCertain(func() error {
				_, err := l.Append(t.Context(), after, []byte("a fork"), nil)
				return err
			}), want)
		}
		require.ErrorIs(t, untilCertain(func() error { return l.Start(t.Context(), log.Position{Epoch: 9}.Next(nil), nil) }), want)
	}
	require.True(t, moveUntil(t, from, to, puts("/spur/head/sealed")))
	requireRefuses(to.client(), log.ErrConflict)
	require.True(t, moveUntil(t, from, to, puts("/spur/head")))
	requireRefuses(to.client(), log.ErrConflict)
	requireRefuses(from.client(), log.ErrMoved)
	for _, p := range []place{from, to} {
		_, err := log.CheckHead(t.Context(), gate{real: p.pool.Conn(p.addr)})
		require.NoError(t, err, "a member would take itself for damaged")
	}
}

func TestAClientThatKnowsOnlyTheOldEtcdReadsNothingStale(t *testing.T) {
	t.Parallel()
	from, to := newPlace(t), newPlace(t)
	entries := fill(t, from.client(), 3)
	require.NoError(t, moving(from, to).Move(t.Context()))
	for _, old := range []*log.Etcd{from.client(), log.NewEtcd(from.pool, []string{from.addr})} {
		_, seen := old.Seen(t.Context())
		_, head := old.Head(t.Context())
		_, anchor := old.Anchor(t.Context())
		_, followed := follow(t.Context(), old, entries[2].Position, 1)
		for _, err := range []error{seen, head, anchor, followed} {
			require.ErrorIs(t, err, log.ErrMoved)
		}
	}
}

func TestWitnessesKnowOfTheSealBeforeTheLogGoesOn(t *testing.T) {
	t.Parallel()
	fronts, addrs, plain := startFronts(t)
	to := newPlace(t)
	open := func() *log.Moving { return log.NewMoving(log.NewWitnessedEtcd(plain, addrs), to.client()) }
	entries := fill(t, open(), 3)

	// With no majority of witnesses, the log is sealed and goes no further.
	missed := fronts[2].witness.Swap(nil)
	fronts[1].witness.Store(nil)
	require.ErrorContains(t, open().Move(t.Context()), "no majority")
	head, err := to.client().Head(t.Context())
	require.NoError(t, err)
	require.Zero(t, head)

	// One member is never told, and the only other that is left has restarted since.
	fronts[1].restart(t)
	entries = appendTo(t, open(), entries, "a revocation")
	fronts[0].witness.Store(nil)
	fronts[1].restart(t)
	fronts[2].witness.Store(missed)
	seen, err := open().Seen(t.Context())
	require.NoError(t, err)
	require.Equal(t, entries[3].Position, seen)
}

func TestTheNewWitnessesCoverWhatTheOldHandedOut(t *testing.T) {
	t.Parallel()
	from, to := newPlace(t), newPlace(t)
	entries := fill(t, from.client(), 3)
	var created atomic.Bool
	require.True(t, moveUntil(t, from, to, func(request any) bool { return created.Swap(puts("/spur/head")(request)) }))
	seen, err := moving(from, to).Seen(t.Context())
	require.NoError(t, err)
	require.Equal(t, entries[2].Position, seen)
}

func TestTheHeadIsNeverMadeTwice(t *testing.T) {
	t.Parallel()
	from, to := newPlace(t), newPlace(t)
	l := moving(from, to)
	entries := fill(t, l, 3)
	require.NoError(t, l.Move(t.Context()))
	appendTo(t, l, entries, "a revocation")
	to.empty(t)
	_, err := moving(from, to).Head(t.Context())
	require.ErrorIs(t, err, log.ErrMoved)
	require.ErrorIs(t, moving(from, to).Move(t.Context()), log.ErrMoved)
	_, err = follow(t.Context(), moving(from, to), entries[2].Position, 1)
	require.ErrorIs(t, err, log.ErrMoved)
	head, err := to.client().Head(t.Context())
	require.NoError(t, err)
	require.Zero(t, head)
}

func TestALogMovesOnlyToAnEmptyEtcd(t *testing.T) {
	t.Parallel()
	first, second, taken := newPlace(t), newPlace(t), newPlace(t)
	entries := appendTo(t, first.client(), fill(t, first.client(), 3), "own")
	others := appendTo(t, taken.client(), fill(t, taken.client(), 1), "another's")
	require.ErrorIs(t, moving(first, taken).Move(t.Context()), log.ErrNotEmpty)
	require.ErrorIs(t, moving(first, first).Move(t.Context()), log.ErrNotEmpty)
	requireHolds(t, taken.client(), others)
	require.NoError(t, moving(first, second).Move(t.Context()))
	require.ErrorIs(t, moving(second, first).Move(t.Context()), log.ErrNotEmpty)
	requireHolds(t, moving(second, first), entries)
}

func TestACopyThatCannotBeContinuedIsBegunAgain(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*testing.T, place, []log.Entry) []log.Entry{
		"trimmed past it": func(t *testing.T, from place, entries []log.Entry) []log.Entry {
			entries = appendTo(t, from.client(), appendTo(t, from.client(), entries, "trimmed"), "kept")
			require.NoError(t, from.client().Trim(t.Context(), 4))
			return entries[4:]
		},
		"of a longer log": func(t *testing.T, from place, _ []log.Entry) []log.Entry {
			from.empty(t)
			return appendTo(t, from.client(), []log.Entry{{}}, "another")[1:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := newPlace(t), newPlace(t)
			entries := fill(t, from.client(), 3)
			require.True(t, moveUntil(t, from, to, puts("/spur/head/sealed")))
			entries = spoil(t, from, entries)
			require.NoError(t, moving(from, to).Move(t.Context()))
			requireHolds(t, to.client(), entries)
			all, err := to.client().Read(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, entries, all)
		})
	}
}

func TestTheLogIsFoundWithoutTheOldEtcd(t *testing.T) {
	t.Parallel()
	from, to := newPlace(t), newPlace(t)
	entries := fill(t, from.client(), 3)
	cutOff := log.NewMoving(from.through(t, func(any) error { return errCut }), to.client())
	var followed []log.Entry
	var following errgroup.Group
	following.Go(func() (err error) {
		followed, err = follow(t.Context(), cutOff, log.Position{}, 4)
		return err
	})
	require.NoError(t, moving(from, to).Move(t.Context()))
	entries = appendTo(t, to.client(), entries, "after")

	ended, end := context.WithCancel(t.Context())
	end()
	for !cutOff.HasMoved() {
		_, _ = cutOff.Head(ended) // As a call does that has used all its time on the old etcd.
	}
	require.NoError(t, following.Wait())
	require.Equal(t, entries, followed)

	from.empty(t)
	emptied := moving(from, to)
	for !emptied.HasMoved() {
		_, _ = emptied.Head(t.Context())
	}
	requireHolds(t, emptied, entries)
}

func TestWritersReadersAndMoversMayRace(t *testing.T) {
	t.Parallel()
	for name, stock := range map[string][2]bool{"witnessed": {}, "from a stock etcd": {true, false}, "to a stock etcd": {false, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			from, to := newPlace(t), newPlace(t)
			from.stock, to.stock = stock[0], stock[1]
			raceMove(t, from, to)
		})
	}
}

func raceMove(t *testing.T, from, to place) {
	const large, writers, each = 3, 3, 30
	var head log.Position
	for range large {
		entry, err := from.client().Append(t.Context(), head, bytes.Repeat([]byte("p"), log.MaxPayload), nil)
		require.NoError(t, err)
		head = entry.Position
	}
	var won [large + writers*each + 1]atomic.Pointer[log.Entry]
	var live []log.Entry
	group, ctx := errgroup.WithContext(t.Context())
	group.Go(func() (err error) {
		live, err = follow(ctx, moving(from, to), head, writers*each)
		return err
	})
	for writer := range writers {
		group.Go(func() error {
			l, reader := moving(from, to), moving(from, to)
			for written := 0; written < each; {
				head, err := l.Head(ctx)
				if err != nil {
					return err
				}
				entry, err := l.Append(ctx, head, fmt.Append(nil, writer), nil)
				if errors.Is(err, log.ErrConflict) {
					continue
				}
				if err != nil || won[entry.Epoch].Swap(&entry) != nil {
					return errors.Join(err, fmt.Errorf("epoch %d failed, or was won twice", head.Epoch+1))
				}
				if seen, err := reader.Seen(ctx); err != nil || seen.Epoch < entry.Epoch {
					return errors.Join(err, fmt.Errorf("a reader has seen %d after %d was answered", seen.Epoch, entry.Epoch))
				}
				written++
				if written == each/3 {
					group.Go(func() error { return moving(from, to).Move(ctx) })
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	later, err := follow(t.Context(), to.client(), log.Position{}, large+writers*each)
	require.NoError(t, err)
	require.Equal(t, live, later[large:])
	for _, entry := range live {
		require.Equal(t, *won[entry.Epoch].Load(), entry)
	}
}

// The first mover's write of the copy is held up until a second has finished, and the log has gone on and been trimmed.
func TestALateWriteOfTheCopyChangesNothing(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	from, to := newPlace(t), newPlace(t)
	entries := fill(t, from.client(), 3)
	held, mayLand := make(chan struct{}), make(chan struct{})
	noteHeld := sync.OnceFunc(func() { close(held) })
	slow := log.NewMoving(from.client(), to.through(t, func(request any) error {
		if puts("/spur/copied")(request) {
			noteHeld()
			<-mayLand
		}
		return nil
	}))
	var moves errgroup.Group
	moves.Go(func() error { return slow.Move(t.Context()) })
	<-held
	require.NoError(t, moving(from, to).Move(t.Context()))
	entries = appendTo(t, to.client(), appendTo(t, to.client(), entries, "trimmed"), "kept")
	require.NoError(t, to.client().Trim(t.Context(), 4))
	close(mayLand)
	_ = moves.Wait() // On a stalled machine it has given up.
	all, err := to.client().Read(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, entries[4:], all)
}

func TestAnotherLogInTheNextEtcdIsNotTakenForThisOne(t *testing.T) {
	from, to := newPlace(t), newPlace(t)
	other := moving(newPlace(t), to)
	_, err := other.Append(t.Context(), log.Position{}, []byte("other"), nil)
	require.NoError(t, err)
	require.NoError(t, other.Move(t.Context()))

	own := moving(from, to)
	own.Recognizes = func(context.Context, log.Log) bool { return false }
	head, err := own.Head(t.Context())
	require.NoError(t, err)
	require.Zero(t, head)
	require.False(t, own.HasMoved())
}

func TestSeenNeedsNoWriteDuringTheSwitchAndTrustsNoOtherEtcd(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	from, to := newPlace(t), newPlace(t)
	entries := fill(t, from.client(), 3)
	require.True(t, moveUntil(t, from, to, puts("/spur/head")))
	reader := log.NewMoving(from.client(), to.through(t, func(request any) error {
		if puts("/spur/head")(request) {
			return errCut
		}
		return nil
	}))
	for range 2 {
		seen, err := reader.Seen(t.Context())
		require.NoError(t, err)
		require.Equal(t, entries[len(entries)-1].Position, seen)
		entries = appendTo(t, moving(from, to), entries, "a revocation")
	}

	stranger, claimed := newPlace(t), newPlace(t)
	fill(t, stranger.client(), 1)
	require.True(t, moveUntil(t, stranger, claimed, puts("/spur/head")))
	for _, other := range []place{claimed, newPlace(t)} {
		_, err := moving(from, other).Seen(t.Context())
		require.ErrorIs(t, err, log.ErrMoved)
	}
}
