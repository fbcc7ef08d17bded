package log_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/etcd"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/log/memlog"
	"github.com/spur-search/spur/test/harness"
)

// startEtcd runs one member in this process.
func startEtcd(t testing.TB) (pool *rpc.Pool, addr string) {
	trust, err := rpc.NewTrust(rpc.NewSecret())
	require.NoError(t, err)
	pool = trust.NewPool()
	t.Cleanup(pool.Close)
	return pool, runEtcd(t, trust, pool)
}

func runEtcd(t testing.TB, trust *rpc.Trust, pool *rpc.Pool) (addr string) {
	return runEtcdAt(t, trust, pool, "127.0.0.1:1")
}

// runEtcdAt takes the peer address, from which etcd makes its cluster's id.
func runEtcdAt(t testing.TB, trust *rpc.Trust, pool *rpc.Pool, peer string) (addr string) {
	config := etcd.Config{QuotaMiB: etcd.DefaultQuotaMiB, Name: "a", Dir: t.TempDir(), Members: map[string]string{"a": peer}, Listen: harness.FreeAddress(t),
		Trust: trust, ElectionTimeout: etcd.DefaultElectionTimeout, Log: slog.New(slog.DiscardHandler)}
	stopped := make(chan error)
	go func() { stopped <- etcd.Run(t.Context(), config) }()
	t.Cleanup(func() { require.ErrorIs(t, <-stopped, context.Canceled) })
	harness.Eventually(t, "etcd", func(ctx context.Context) error {
		_, err := log.NewEtcd(pool, []string{config.Listen}).Head(ctx)
		return err
	})
	return config.Listen
}

func TestContract(t *testing.T) {
	logs := map[string]func(*testing.T) log.Log{
		"memory": func(*testing.T) log.Log { return memlog.New() },
		"etcd": func(t *testing.T) log.Log {
			pool, addr := startEtcd(t)
			return log.NewEtcd(pool, []string{addr})
		},
		"witnessed": func(t *testing.T) log.Log {
			pool, addr := startEtcd(t)
			return log.NewWitnessedEtcd(pool, []string{addr})
		},
		"yet to move": func(t *testing.T) log.Log { return moving(newPlace(t), newPlace(t)) },
	}
	rules := map[string]func(*testing.T, log.Log){
		"append": testAppend, "limits": testLimits, "racing writers": testRacingWriters, "trim": testTrim, "fork": testFork,
		"read": testRead, "start": testStart,
	}
	for name, open := range logs {
		for rule, test := range rules {
			t.Run(name+"/"+rule, func(t *testing.T) {
				t.Parallel()
				test(t, open(t))
			})
		}
	}
}

// fill appends n entries to an empty log.
func fill(t *testing.T, l log.Log, n int) (entries []log.Entry) {
	var head log.Position
	for i := range n {
		entry, err := l.Append(t.Context(), head, fmt.Append(nil, i), nil)
		require.NoError(t, err)
		entries, head = append(entries, entry), entry.Position
	}
	return entries
}

func testRead(t *testing.T, l log.Log) {
	entries := fill(t, l, 5)
	require.NoError(t, l.Trim(t.Context(), 2))
	for from, want := range map[uint64][]log.Entry{1: entries[2:], 4: entries[3:], 6: nil} {
		got, err := l.Read(t.Context(), from)
		require.NoError(t, err)
		require.Equal(t, want, append([]log.Entry(nil), got...), "from %d", from)
	}
}

func testStart(t *testing.T, l log.Log) {
	recovered := log.Position{Epoch: 1 << 40, Hash: [32]byte{7}}
	first := recovered.Next([]byte("first"))
	require.NoError(t, l.Start(t.Context(), first, []byte("anchor")))
	require.ErrorIs(t, l.Start(t.Context(), recovered.Next([]byte("another")), nil), log.ErrConflict)
	second, err := l.Append(t.Context(), first.Position, []byte("second"), nil)
	require.NoError(t, err)
	got, err := follow(t.Context(), l, recovered, 2)
	require.NoError(t, err)
	require.Equal(t, []log.Entry{first, second}, got)
	_, err = follow(t.Context(), l, log.Position{Epoch: 9}, 1)
	require.ErrorIs(t, err, log.ErrTrimmed)
	anchor, err := l.Anchor(t.Context())
	require.NoError(t, err)
	require.Equal(t, "anchor", string(anchor))
}

// follow returns the n entries after a position.
func follow(ctx context.Context, l log.Log, after log.Position, n int) (entries []log.Entry, err error) {
	enough := errors.New("enough")
	err = l.Follow(ctx, after, func(entry log.Entry) error {
		entries = append(entries, entry)
		if len(entries) == n {
			return enough
		}
		return nil
	})
	if errors.Is(err, enough) {
		err = nil
	}
	return entries, err
}

func requireState(t *testing.T, l log.Log, head log.Position, anchor string) {
	seen, err := l.Seen(t.Context())
	require.NoError(t, err)
	require.Equal(t, head, seen)
	t.Helper()
	gotHead, err := l.Head(t.Context())
	require.NoError(t, err)
	require.Equal(t, head, gotHead)
	gotAnchor, err := l.Anchor(t.Context())
	require.NoError(t, err)
	require.Equal(t, anchor, string(gotAnchor))
}

func testAppend(t *testing.T, l log.Log) {
	requireState(t, l, log.Position{}, "")
	first, err := l.Append(t.Context(), log.Position{}, []byte("first"), []byte("anchor"))
	require.NoError(t, err)
	second, err := l.Append(t.Context(), first.Position, []byte("second"), nil)
	require.NoError(t, err)
	require.Equal(t, []any{uint64(2), first.Hash}, []any{second.Epoch, second.Parent})

	for _, stale := range []log.Position{{}, first.Position, {Epoch: 2}, {Epoch: 3, Hash: second.Hash}} {
		_, err = l.Append(t.Context(), stale, []byte("other"), []byte("other"))
		require.Error(t, err)
	}
	_, err = l.Append(t.Context(), first.Position, []byte("other"), nil)
	require.ErrorIs(t, err, log.ErrConflict)
	again, err := l.Append(t.Context(), log.Position{}, []byte("first"), []byte("anchor"))
	require.NoError(t, err, "a repeat finds its own entry")
	require.Equal(t, first, again)
	requireState(t, l, second.Position, "anchor")
}

func testLimits(t *testing.T, l log.Log) {
	payload, anchor := bytes.Repeat([]byte("p"), log.MaxPayload), bytes.Repeat([]byte("a"), log.MaxAnchor)
	_, err := l.Append(t.Context(), log.Position{}, append(payload, 0), nil)
	require.ErrorContains(t, err, "over the limits")
	_, err = l.Append(t.Context(), log.Position{}, nil, append(anchor, 0))
	require.ErrorContains(t, err, "over the limits")
	entry, err := l.Append(t.Context(), log.Position{}, payload, anchor)
	require.NoError(t, err)
	requireState(t, l, entry.Position, string(anchor))
}

func testRacingWriters(t *testing.T, l log.Log) {
	const writers, each = 4, 20
	var won [writers*each + 1]atomic.Pointer[log.Entry]
	var live []log.Entry
	var group errgroup.Group
	group.Go(func() (err error) {
		live, err = follow(t.Context(), l, log.Position{}, writers*each)
		return err
	})
	for writer := range writers {
		group.Go(func() error {
			for written := 0; written < each; {
				head, err := l.Head(t.Context())
				if err != nil {
					return err
				}
				entry, err := l.Append(t.Context(), head, fmt.Append(nil, writer), nil)
				if errors.Is(err, log.ErrConflict) {
					continue
				}
				written++
				if err != nil || won[entry.Epoch].Swap(&entry) != nil {
					return errors.Join(err, fmt.Errorf("epoch %d failed, or was won twice", head.Epoch+1))
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	later, err := follow(t.Context(), l, log.Position{}, writers*each)
	require.NoError(t, err)
	require.Equal(t, live, later)
	for i, entry := range live {
		require.Equal(t, *won[i+1].Load(), entry)
	}
}

func testTrim(t *testing.T, l log.Log) {
	entries := fill(t, l, 5)
	for range 2 {
		require.NoError(t, l.Trim(t.Context(), 3))
	}
	_, err := follow(t.Context(), l, entries[1].Position, 1)
	require.ErrorIs(t, err, log.ErrTrimmed)
	rest, err := follow(t.Context(), l, entries[2].Position, 2)
	require.NoError(t, err)
	require.Equal(t, entries[3:], rest)

	require.NoError(t, l.Trim(t.Context(), 5))
	_, err = follow(t.Context(), l, entries[3].Position, 1)
	require.ErrorIs(t, err, log.ErrTrimmed)
	_, err = l.Append(t.Context(), log.Position{}, []byte("from a deposed leader"), nil)
	require.Error(t, err)
	requireState(t, l, entries[4].Position, "")
}

func testFork(t *testing.T, l log.Log) {
	head := fill(t, l, 3)[2].Position
	for _, foreign := range []log.Position{{Epoch: 1}, {Epoch: 3}, {Epoch: 4, Hash: head.Hash}} {
		_, err := follow(t.Context(), l, foreign, 1)
		require.ErrorIs(t, err, log.ErrForked, "after epoch %d", foreign.Epoch)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, l.Follow(ended, head, nil), context.Canceled)
}
