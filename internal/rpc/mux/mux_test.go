package mux

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// echo answers a lookup with its first blob, once work has returned.
type echo struct {
	wire.UnimplementedShardsServer
	work func(context.Context) error
}

func (e *echo) Lookup(ctx context.Context, req *wire.LookupRequest) (*wire.LookupResponse, error) {
	return &wire.LookupResponse{Found: []*wire.Found{{Text: bytes.Repeat(req.Wants[0].Blob, int(req.Epoch))}}}, e.work(ctx)
}

// peer is a server behind pipes, which hold no bytes, so a paused one stalls a write at once.
type peer struct {
	echo
	*Client
	server *Server
	down   atomic.Bool
	dials  atomic.Int32
	// transfers counts its reads and writes that have ended.
	transfers atomic.Int32
	// A peer does nothing to its pipe while paused holds an open channel.
	paused atomic.Pointer[chan struct{}]
	// perByte is the time that its writes take.
	perByte time.Duration
	hangUp  atomic.Pointer[context.CancelFunc]
}

type serverEnd struct {
	net.Conn
	*peer
}

func (p *peer) hold() {
	if resumed := p.paused.Load(); resumed != nil {
		<-*resumed
	}
}

func (p *peer) pause() (resume func()) {
	resumed := make(chan struct{})
	p.paused.Store(&resumed)
	return func() { close(resumed) }
}

func (s serverEnd) Read(b []byte) (int, error) {
	defer s.hold()
	defer s.transfers.Add(1)
	return s.Conn.Read(b)
}

func (s serverEnd) Write(b []byte) (int, error) {
	s.hold()
	time.Sleep(time.Duration(len(b)) * s.perByte)
	s.transfers.Add(1)
	return s.Conn.Write(b)
}

func (s serverEnd) Close() error {
	s.hold()
	return s.Conn.Close()
}

// withPeer runs a test on a fake clock, and fails it if any goroutine is left.
func withPeer(t *testing.T, test func(*testing.T, *peer)) {
	synctest.Test(t, func(t *testing.T) {
		p, server := &peer{echo: echo{work: func(context.Context) error { return nil }}}, NewServer(nil)
		wire.RegisterShardsServer(server, &p.echo)
		p.server = server
		p.Client = NewClient(t.Context(), func(context.Context, func() bool) (io.ReadWriteCloser, error) {
			p.dials.Add(1)
			if p.down.Load() {
				return nil, errors.New("refused")
			}
			near, far := net.Pipe()
			ctx, cancel := context.WithCancel(t.Context())
			p.hangUp.Store(&cancel)
			go server.Serve(ctx, serverEnd{far, p})
			return near, nil
		})
		test(t, p)
	})
}

// ask sends text, and checks that so many copies come back.
func (p *peer) ask(ctx context.Context, text []byte, copies int) error {
	var resp wire.LookupResponse
	err := Invoke(ctx, changed{p.Client, ctx}, wire.Shards_Lookup_FullMethodName, &wire.LookupRequest{Epoch: uint64(copies), Wants: []*wire.Want{{Blob: text}}}, &resp)
	if err == nil && !bytes.Equal(resp.Found[0].Text, bytes.Repeat(text, copies)) {
		return errors.New("the answer is wrong")
	}
	return err
}

func (p *peer) ping(ctx context.Context) error { return p.ask(ctx, []byte("ping"), 1) }

// changed makes calls with the change that a context holds, if any.
type changed struct {
	*Client
	ctx context.Context
}

type changeKey struct{}

func (c changed) Start(call *Call) {
	if change, ok := c.ctx.Value(changeKey{}).(func(*Call)); ok {
		change(call)
	}
	c.Client.Start(call)
}

func leavingAt(ctx context.Context, sendAt time.Time) context.Context {
	return context.WithValue(ctx, changeKey{}, func(call *Call) { call.SendAt = sendAt })
}

func insisting(ctx context.Context) context.Context {
	return context.WithValue(ctx, changeKey{}, func(call *Call) { call.Insist = true })
}

func later(f func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	return done
}

func within1s(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestHeldCallsLeaveTogetherOrWithOneThatDoesNotWait(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		require.NoError(t, p.ping(t.Context()))
		synctest.Wait() // A write that is still under way would take a held call along.
		var arrived atomic.Int32
		p.work = func(context.Context) error { arrived.Add(1); return nil }
		held := func(wait time.Duration) <-chan error {
			ctx := leavingAt(t.Context(), time.Now().Add(wait))
			defer synctest.Wait()
			return later(func() error { return p.ping(ctx) })
		}

		start := time.Now()
		first, second := held(10*time.Millisecond), held(10*time.Millisecond)
		require.Zero(t, arrived.Load())
		require.NoError(t, errors.Join(<-first, <-second))
		require.Equal(t, 10*time.Millisecond, time.Since(start))

		synctest.Wait()
		start = time.Now()
		third := held(10 * time.Millisecond)
		require.NoError(t, errors.Join(p.ping(t.Context()), <-third))
		require.Zero(t, time.Since(start))
	})
}

func TestAnAnswerWaitsOnlyBrieflyForASlowFellow(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		require.NoError(t, p.ping(t.Context()))
		synctest.Wait() // A write that is still under way would take a held call along.
		p.work = func(ctx context.Context) error {
			if _, slow := ctx.Deadline(); slow {
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		}
		sendAt := time.Now().Add(10 * time.Millisecond)
		slow := later(func() error { return p.ping(leavingAt(within1s(t), sendAt)) })
		synctest.Wait()
		require.NoError(t, p.ping(leavingAt(t.Context(), sendAt)))
		require.Equal(t, groupWait, time.Since(sendAt))
		require.NoError(t, <-slow)
	})
}

func TestNoCallWaitsForAFellowThatStandsAside(t *testing.T) {
	for slowPlace := range 3 {
		withPeer(t, func(t *testing.T, p *peer) {
			const untilAside = time.Millisecond
			p.server.AnswerInTurn()
			require.NoError(t, p.ping(t.Context()))
			synctest.Wait() // A write that is still under way would take a held call along.
			p.work = func(ctx context.Context) error {
				if _, slow := ctx.Deadline(); slow {
					time.Sleep(untilAside)
					StandAside(ctx)
					StandAside(ctx)
					time.Sleep(500 * time.Millisecond)
				}
				return nil
			}
			sendAt := time.Now().Add(10 * time.Millisecond)
			var answers []<-chan error
			for place := range 3 {
				ctx := t.Context()
				if place == slowPlace {
					ctx = within1s(t)
				}
				answers = append(answers, later(func() error { return p.ping(leavingAt(ctx, sendAt)) }))
				synctest.Wait()
			}
			require.NoError(t, errors.Join(<-answers[(slowPlace+1)%3], <-answers[(slowPlace+2)%3]))
			require.LessOrEqual(t, time.Since(sendAt), untilAside)

			time.Sleep(time.Until(sendAt.Add(untilAside)))
			synctest.Wait()
			sendAt = time.Now().Add(time.Millisecond / 2)
			require.NoError(t, p.ping(leavingAt(t.Context(), sendAt)))
			require.Zero(t, time.Since(sendAt), "nor does a later one")
			require.NoError(t, <-answers[slowPlace])
		})
	}
}

func TestEachCallGetsItsOwnAnswerAmongAbandonedOnes(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		p.perByte = time.Nanosecond
		var callers sync.WaitGroup
		var answered, abandoned atomic.Int32
		for seed := range 16 {
			callers.Go(func() {
				source := rand.NewChaCha8([32]byte{byte(seed)})
				random := rand.New(source)
				for range 60 {
					text := make([]byte, max(0, random.IntN(3)*frameBytes+random.IntN(100)-60))
					_, _ = source.Read(text)
					ctx, cancel := context.WithCancel(t.Context())
					timer := time.AfterFunc(time.Duration(random.IntN(6000))*time.Microsecond, cancel)
					switch err := p.ask(ctx, text, random.IntN(4)); status.Code(err) {
					case codes.OK:
						answered.Add(1)
					case codes.Canceled:
						abandoned.Add(1)
					default:
						t.Errorf("seed %d: %v", seed, err)
					}
					timer.Stop()
					cancel()
				}
			})
		}
		callers.Wait()
		require.Positive(t, answered.Load())
		require.Positive(t, abandoned.Load())
		require.EqualValues(t, 1, p.dials.Load())
	})
}

func TestAHandlerHasItsCallersDeadline(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		var got time.Time
		p.work = func(ctx context.Context) error { got, _ = ctx.Deadline(); return nil }
		require.NoError(t, p.ping(within1s(t)))
		require.Equal(t, time.Second, time.Until(got))
		require.NoError(t, p.ping(t.Context()))
		require.Zero(t, got)
	})
}

func TestAHandlerIsCancelled(t *testing.T) {
	for want, end := range map[codes.Code]func(*peer, func()){
		codes.Canceled:    func(_ *peer, leave func()) { leave() },
		codes.Unavailable: func(p *peer, _ func()) { (*p.hangUp.Load())() },
	} {
		withPeer(t, func(t *testing.T, p *peer) {
			ended := make(chan error, 1)
			p.work = func(ctx context.Context) error { <-ctx.Done(); ended <- ctx.Err(); return nil }
			ctx, leave := context.WithCancel(t.Context())
			done := later(func() error { return p.ping(ctx) })
			time.Sleep(time.Hour) // Neither silence nor idleness ends a long call.
			require.Empty(t, done)
			end(p, leave)
			require.Equal(t, want, status.Code(<-done))
			require.ErrorIs(t, <-ended, context.Canceled)
		})
	}
}

func TestACallThatWasCancelledInLineIsNotBegun(t *testing.T) {
	c := &caller{Server: NewServer(nil)}
	wire.RegisterShardsServer(c.Server, wire.UnimplementedShardsServer{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Equal(t, failure(1, context.Canceled), c.answer(ctx, 1, []byte(wire.Shards_Lookup_FullMethodName), nil))
}

func TestACallThatHasWaitedForMostOfItsTimeIsStale(t *testing.T) {
	const round = 900 * time.Millisecond
	require.True(t, isStale(round, 800*time.Millisecond))
	require.False(t, isStale(round, 700*time.Millisecond))
	require.False(t, isStale(0, time.Hour), "it has no deadline")
	require.False(t, isStale(10*time.Millisecond, 9*time.Millisecond), "it met no line")
}

func TestErrorsKeepTheirCodes(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		for answer, want := range map[error]codes.Code{
			status.Error(codes.FailedPrecondition, "lists"): codes.FailedPrecondition,
			status.Error(codes.NotFound, "\xff"):            codes.NotFound,
			context.DeadlineExceeded:                        codes.DeadlineExceeded,
			io.EOF:                                          codes.Unknown,
		} {
			p.work = func(context.Context) error { return answer }
			require.Equal(t, want, status.Code(p.ping(t.Context())))
		}
		require.Equal(t, codes.Unimplemented, status.Code(Invoke(t.Context(), p.Client, "/no/Such", &wire.Empty{}, &wire.Empty{})))
	})
}

func TestCallsFailAtOnceWhileAPeerIsDownAndFindItAgain(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		p.down.Store(true)
		for range 100 {
			began := time.Now()
			require.Equal(t, codes.Unavailable, status.Code(p.ping(t.Context())))
			require.Zero(t, time.Since(began))
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, p.dials.Load(), int32(50))
		p.down.Store(false)
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, p.ping(t.Context()))
	})
}

func TestAPausedPeerHoldsNoCallerAndNoRequest(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		require.NoError(t, p.ping(t.Context()))
		defer p.pause()()
		began, large := time.Now(), make([]byte, 1<<20)
		for range 3 {
			require.Equal(t, codes.DeadlineExceeded, status.Code(p.ask(within1s(t), large, 1)))
		}
		require.Equal(t, 3*time.Second, time.Since(began))
		synctest.Wait()
		for _, m := range p.link.queue {
			require.Nil(t, m.buffer)
		}
		require.ErrorContains(t, p.ping(t.Context()), errSilent.Error())
		require.LessOrEqual(t, time.Since(began), (silentBeats+1)*beat)
	})
}

func TestASmallAnswerPassesALargeOne(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		p.perByte = 100 * time.Nanosecond
		large := later(func() error { return p.ask(t.Context(), []byte("x"), 100*frameBytes) })
		time.Sleep(10 * frameBytes * p.perByte)
		began := time.Now()
		require.NoError(t, p.ping(t.Context()))
		require.Less(t, time.Since(began), 4*frameBytes*p.perByte)
		require.NoError(t, <-large)
	})
}

func TestTooManyCallsAreRefused(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		p.work = func(ctx context.Context) error { <-ctx.Done(); return nil }
		for range MaxCalls {
			later(func() error { return p.ping(t.Context()) })
		}
		synctest.Wait()
		require.Equal(t, codes.ResourceExhausted, status.Code(p.ping(t.Context())))
	})
}

func TestAnIdlePeerIsLetGoAndCalledAgain(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		require.NoError(t, p.ping(t.Context()))
		time.Sleep(3 * idleLimit)
		require.NoError(t, p.ping(t.Context()))
		require.EqualValues(t, 2, p.dials.Load())
	})
}

func frame(k kind, rest int, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(k), 0, 0, 0, 1}, uint32(rest)), body...)
}

func TestAMalformedFrameClosesTheLink(t *testing.T) {
	for name, sent := range map[string][]byte{
		"an unknown kind":      frame(99, 0, nil),
		"a short request":      frame(kindRequest, 3, []byte("abc")),
		"a name past the end":  frame(kindRequest, requestPrefix, bytes.Repeat([]byte{1}, requestPrefix)),
		"a huge message":       frame(kindRequest, maxMessage+1, nil),
		"a message that grows": append(frame(kindRequest, frameBytes+1, make([]byte, frameBytes)), frame(kindRequest, 2*frameBytes, nil)...),
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() { _, _ = near.Write(sent) }()
			began := time.Now()
			NewServer(nil).Serve(t.Context(), far)
			require.Zero(t, time.Since(began), name)
		})
	}
}

func TestACallThatInsistsOutlastsALostLink(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		require.NoError(t, p.ping(t.Context()))
		(*p.hangUp.Load())()
		synctest.Wait()
		require.Error(t, p.ping(t.Context()), "a caller with others to ask fails at once")
		require.NoError(t, p.ping(insisting(t.Context())))

		p.down.Store(true)
		(*p.hangUp.Load())()
		synctest.Wait()
		dials := p.dials.Load()
		for range 10 {
			require.Error(t, p.ping(insisting(t.Context())))
		}
		require.Equal(t, dials+1, p.dials.Load(), "a dial that has just failed isn't repeated")
	})
}

func TestAHeldCallsCancellationWaitsForTheNextPacket(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		cancelled := make(chan time.Time, 2)
		p.work = func(ctx context.Context) error {
			<-ctx.Done()
			cancelled <- time.Now()
			return nil
		}
		callAndLeave := func(wait time.Duration) (sendAt time.Time) {
			sendAt = time.Now().Add(wait)
			ctx, leave := context.WithCancel(leavingAt(t.Context(), sendAt))
			time.AfterFunc(wait+time.Millisecond, leave)
			require.Equal(t, codes.Canceled, status.Code(p.ping(ctx)))
			return sendAt
		}
		callAndLeave(time.Millisecond)
		next := callAndLeave(cancelWait / 2)
		require.Equal(t, next, <-cancelled)
		require.Equal(t, time.Now().Add(cancelWait), <-cancelled, "with no next packet, it goes alone")
	})
}

func TestAnIdleLinkCarriesNothingAndStaysOpen(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		requireQuiet := func() {
			time.Sleep(silentBeats * beat)
			before := p.transfers.Load()
			time.Sleep(time.Minute)
			require.Equal(t, before, p.transfers.Load())
		}
		require.NoError(t, p.ping(t.Context()))
		requireQuiet()

		p.work = func(ctx context.Context) error { <-ctx.Done(); return nil }
		ctx, leave := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, leave)
		require.Error(t, p.ping(ctx))
		requireQuiet()
		require.EqualValues(t, 1, p.dials.Load())
	})
}

func TestALinkThatDiedWhileIdleIsFoundByOneBriefCall(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		require.NoError(t, p.ping(t.Context()))
		defer p.pause()()
		time.Sleep(time.Minute)
		require.Equal(t, codes.DeadlineExceeded, status.Code(p.ping(within1s(t))))
		time.Sleep(silentBeats * beat)
		require.EqualValues(t, 2, p.dials.Load())
	})
}

func TestAClientIsCutOffFromItsLinksSilenceUntilItHasAnother(t *testing.T) {
	withPeer(t, func(t *testing.T, p *peer) {
		require.False(t, p.IsCutOff())
		p.work = func(ctx context.Context) error {
			wait.Sleep(ctx, 2*silentBeats*beat)
			return nil
		}
		go func() { _ = p.ping(t.Context()) }()
		for range 20 * silentBeats {
			time.Sleep(beat / 10)
			require.False(t, p.IsCutOff(), "a peer that works isn't silent")
		}
		synctest.Wait()

		resume := p.pause()
		p.down.Store(true)
		go func() { _ = p.ping(t.Context()) }()
		time.Sleep((doubtfulBeats + 1) * beat)
		for range 2 * silentBeats {
			time.Sleep(beat)
			require.True(t, p.IsCutOff())
		}
		resume()
		p.down.Store(false)
		time.Sleep(2 * silentBeats * beat)
		require.False(t, p.IsCutOff())
	})
}
