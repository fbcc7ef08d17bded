package mux

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const targetAddress = "target:7072"

// forwarded is a client of a proxy that knows one target.
type forwarded struct {
	peer
	writes atomic.Int32
}

type countingEnd struct {
	net.Conn
	writes *atomic.Int32
}

func (c countingEnd) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func withForward(t *testing.T, test func(t *testing.T, forward *forwarded, target *peer)) {
	withPeer(t, func(t *testing.T, target *peer) {
		server, r := NewServer(nil), &forwarded{}
		server.Forward(func(address string) Caller {
			require.Equal(t, targetAddress, address)
			return target.Client
		})
		r.Client = NewClient(t.Context(), func(context.Context) (io.ReadWriteCloser, error) {
			near, far := net.Pipe()
			ctx, cancel := context.WithCancel(t.Context())
			r.hangUp.Store(&cancel)
			go server.Serve(ctx, countingEnd{far, &r.writes})
			return near, nil
		})
		test(t, r, target)
	})
}

func addressedTo(ctx context.Context, address string, sendAt time.Time) context.Context {
	return context.WithValue(ctx, changeKey{}, func(call *Call) { call.To, call.SendAt = address, sendAt })
}

func toTarget(ctx context.Context) context.Context {
	return addressedTo(ctx, targetAddress, time.Time{})
}

func TestAProxyPassesOnAnswersFailuresAndDeadlines(t *testing.T) {
	withForward(t, func(t *testing.T, forward *forwarded, target *peer) {
		require.NoError(t, forward.ask(toTarget(t.Context()), make([]byte, 3*frameBytes), 3))
		target.work = func(ctx context.Context) error {
			deadline, _ := ctx.Deadline()
			return status.Error(codes.NotFound, time.Until(deadline).String())
		}
		require.EqualError(t, forward.ping(toTarget(within1s(t))), status.Error(codes.NotFound, "1s").Error())
	})
}

func TestAProxyedCallFailsIfItsTargetIsDown(t *testing.T) {
	withForward(t, func(t *testing.T, forward *forwarded, target *peer) {
		target.down.Store(true)
		for range 2 {
			require.Equal(t, codes.Unavailable, status.Code(forward.ping(toTarget(t.Context()))))
		}
	})
}

func TestAProxyedCallEndsWhenItsCallerLeavesOrIsLost(t *testing.T) {
	withForward(t, func(t *testing.T, forward *forwarded, target *peer) {
		var running atomic.Int32
		target.work = func(ctx context.Context) error {
			running.Add(1)
			defer running.Add(-1)
			<-ctx.Done()
			return nil
		}
		ctx, leave := context.WithCancel(t.Context())
		endings := []func(){leave, func() { (*forward.hangUp.Load())() }}
		for i, ctx := range []context.Context{ctx, t.Context()} {
			go func() { _ = forward.ping(toTarget(ctx)) }()
			synctest.Wait()
			require.EqualValues(t, 1, running.Load())
			endings[i]()
			synctest.Wait()
			require.Zero(t, running.Load())
		}
	})
}

func TestTheAnswersOfOnePacketComeBackFromAProxyInOne(t *testing.T) {
	withForward(t, func(t *testing.T, forward *forwarded, target *peer) {
		require.NoError(t, forward.ping(toTarget(t.Context())))
		var arrived atomic.Int32
		target.work = func(context.Context) error {
			time.Sleep(time.Duration(arrived.Add(1)) * groupWait / 10)
			return nil
		}
		forward.writes.Store(0)
		ctx := addressedTo(t.Context(), targetAddress, time.Now().Add(time.Millisecond))
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() { require.NoError(t, forward.ping(ctx)) })
		}
		calls.Wait()
		require.EqualValues(t, 1, forward.writes.Load())
	})
}

// A gateway tells a process of the last release by this.
func TestAServerThatDoesNotForwardSaysSo(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		require.Equal(t, codes.Unimplemented, status.Code(p.ping(toTarget(t.Context()))))
		require.Equal(t, codes.Unimplemented, status.Code(p.ping(addressedTo(t.Context(), strings.Repeat("x", 255), time.Time{}))))
		require.NoError(t, p.ping(t.Context()))
	})
}
