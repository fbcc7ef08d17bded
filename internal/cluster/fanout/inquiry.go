package fanout

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// inquiryGap is how long a gateway has to answer before the next is asked too. Fifteen are asked well within leastSilence.
	inquiryGap = 10 * time.Millisecond
	// longestInquiry outlasts the dials after a cut, and the catalog's wait for a dead process.
	longestInquiry = pingTimeout
)

var errNotReached = errors.New("that gateway doesn't reach the process either")

// ways finds a way to a process that the catalog hears, and that this gateway has lost: it has no link to it, or its pings are ignored.
//
// A cut doesn't end everywhere at once, and a gateway can't tell its own lost link from a lost process. So there is one rule:
// no gateway gives up a process that the catalog hears on its own evidence alone. When a request needs such a process, this gateway
// makes an inquiry, in which it asks the others whether they reach it. The inquiry ends in one of these ways:
//
//   - One of them does. Calls then take a detour through it.
//   - This gateway's own way works again, or the catalog says that the process is down. There is no finding.
//   - None has said yes in time. Only now does this gateway's own evidence count against the process.
//
// That time is little more than their pings take. But a gateway that has just been cut off itself must expect to lack links to
// the others too, so it goes on asking those that it can't reach, for longestInquiry.
//
// Until then, the process's shards are late and not missing. A process has one inquiry at a time, however many requests wait for it.
// Nothing is remembered about the other gateways, so what one said of one process never decides about another.
type ways struct {
	dial         func(address string) mux.Caller
	surroundings *surroundings
	// wasCutOff is as in Router.WatchCuts.
	wasCutOff func() bool
	// gateways has the others. It is replaced, never changed.
	gateways atomic.Pointer[[]mux.Caller]
}

func (w *ways) others() []mux.Caller {
	if list := w.gateways.Load(); list != nil {
		return *list
	}
	return nil
}

// list takes the addresses of the other gateways.
func (w *ways) list(addresses []string) {
	list := make([]mux.Caller, len(addresses))
	for i, address := range addresses {
		list[i] = w.dial(address)
	}
	w.gateways.Store(&list)
}

// inquire begins an inquiry about a peer, if one is due. While that has no earlier finding to go by, it returns a channel that is closed at its end.
func (w *ways) inquire(peer *Peer) (awaited <-chan struct{}) {
	gateways := w.others()
	if len(gateways) == 0 {
		return nil
	}
	peer.update(func(l *liveness, now time.Duration) {
		if l.beginInquiry(now) {
			peer.inquiryEnded = make(chan struct{})
			go w.runInquiry(peer, gateways, peer.inquiryEnded)
		}
		if l.isInquiring && l.findingAt(now) == noFinding && l.stateAt(now).isLost() {
			awaited = peer.inquiryEnded
		}
	})
	return awaited
}

func (w *ways) runInquiry(peer *Peer, gateways []mux.Caller, ended chan<- struct{}) {
	defer close(ended)
	found, via := w.find(peer, gateways)
	peer.update(func(l *liveness, now time.Duration) { l.endInquiry(found, via, now) })
}

// find asks the gateways about a peer. Each process has its own order of them, so that they share the detours.
func (w *ways) find(peer *Peer, gateways []mux.Caller) (finding, mux.Caller) {
	whileLost, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		for peer.state().isLost() && wait.Sleep(whileLost, silenceTick) {
			peer.ping() // That also keeps the dials for its link coming.
		}
	}()
	var first atomic.Int32
	first.Store(int32(xxhash.Sum64String(peer.address) % uint64(len(gateways))))
	policy := hedge.Policy{Peers: len(gateways), Favourite: &first, Once: true, Delay: inquiryGap, Limit: w.pingTime() + pingAfter}
	if w.wasCutOff() {
		policy.Limit = longestInquiry
	}
	via, err := hedge.Call(whileLost, policy, func(ctx context.Context, i int) (mux.Caller, error) {
		return gateways[i], peer.askAbout(ctx, gateways[i])
	})
	switch {
	case err == nil && peer.isQuickerVia(whileLost, via):
		return reachedByAnother, via
	case err != nil && whileLost.Err() == nil:
		return reachedByNone, nil
	}
	return noFinding, nil
}

// isQuickerVia reports whether a detour is worth taking. A peer that only ignores pings may be busy, and would then
// get each call twice. So one ping by the detour must first overtake this gateway's own.
func (p *Peer) isQuickerVia(ctx context.Context, gateway mux.Caller) bool {
	if p.state() == cutOff {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, suspicion)
	defer cancel()
	_, err := p.callVia(ctx, gateway, wire.Shards_Lookup_FullMethodName, nil)
	return err == nil && p.state().isLost()
}

// pingTime returns how long a process has to answer the ping of a gateway that was asked about it.
func (w *ways) pingTime() time.Duration {
	return max(silentHedge, time.Duration(w.surroundings.patience()))
}

// askAbout returns nil if another gateway reaches the peer. While that gateway can't be reached, it asks again.
func (p *Peer) askAbout(ctx context.Context, gateway mux.Caller) error {
	for {
		_, err := p.callVia(ctx, gateway, "", nil)
		if status.Code(err) != codes.Unavailable || !wait.Sleep(ctx, silenceTick) {
			return err
		}
	}
}

// callVia makes a call through another gateway. With no method, that gateway only says whether it reaches the peer.
func (p *Peer) callVia(ctx context.Context, gateway mux.Caller, method string, request []byte) ([]byte, error) {
	req, resp := &wire.ForwardRequest{Name: p.name, Address: p.address, Method: method, Request: request}, &wire.ForwardResponse{}
	err := mux.Invoke(ctx, gateway, wire.Ranges_Forward_FullMethodName, req, resp)
	if resp.Unreachable {
		return nil, errNotReached
	}
	return resp.Answer, err
}

// Forward implements wire.RangesServer. It says nothing of the process's liveness, since it doesn't know what the call asks.
func (s *RangeServer) Forward(ctx context.Context, req *wire.ForwardRequest) (*wire.ForwardResponse, error) {
	peer := s.spread.peerAt(peerKey{req.Name, req.Address})
	if peer == nil || peer.lacksLink() {
		return &wire.ForwardResponse{Unreachable: true}, nil
	}
	if req.Method == "" {
		return &wire.ForwardResponse{Unreachable: !s.reaches(peer)}, nil
	}
	var answer encoded
	err := mux.Invoke(ctx, peer.caller, req.Method, new(encoded(req.Request)), &answer)
	if status.Code(err) == codes.Unavailable {
		return &wire.ForwardResponse{Unreachable: true}, nil
	}
	return &wire.ForwardResponse{Answer: answer}, err
}

// reaches pings a peer that hasn't just been heard. All who ask share the ping, so none of them can cut it short.
func (s *RangeServer) reaches(peer *Peer) bool {
	if clock()-peer.read().heard < pingAfter {
		return true
	}
	_, err, _ := s.pings.Do(peer.address, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), s.spread.ways.pingTime())
		defer cancel()
		return nil, peer.askNothing(ctx)
	})
	return err == nil
}

// encoded is a mux.Message that is passed on as it is.
type encoded []byte

func (e *encoded) SizeVT() int { return len(*e) }

func (e *encoded) MarshalToSizedBufferVT(into []byte) (int, error) { return copy(into, *e), nil }

func (e *encoded) UnmarshalVT(from []byte) error {
	*e = from
	return nil
}
