package fanout

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// linkGrace is how long a request waits for a process that is up, and that this gateway is cut off from. It covers a few dials.
const linkGrace = 500 * time.Millisecond

var errNoDetour = status.Error(codes.Unavailable, "no other gateway reaches the process either")

// detours reaches a process through another gateway, while the catalog hears that process and this gateway has no link to it.
//
// A cut doesn't end everywhere at once. A gateway that hears the catalog again takes searches, and its own zone's replicas are then
// still behind. So each link that it lacks would be a missing shard. A call takes a detour in place of its own way, and only if no
// replica can answer directly, so no process gets more work. A gateway that reaches no process is passed over for a while.
type detours struct {
	dial func(address string) mux.Caller
	// gateways has the others. It is replaced, never changed.
	gateways atomic.Pointer[[]*forwarder]
}

// forwarder is another gateway.
type forwarder struct {
	address string
	caller  mux.Caller
	// These are readings of clock: until when its last failure counts, and its last success.
	uselessUntil, provenUntil atomic.Int64
}

// isOfUse doesn't hold one process against a gateway that has just reached another. That process may only be too busy for a ping.
func (f *forwarder) isOfUse() bool {
	now := int64(clock())
	return (now >= f.uselessUntil.Load() || now < f.provenUntil.Load()) && !f.caller.IsCutOff()
}

func (d *detours) forwarders() []*forwarder {
	if list := d.gateways.Load(); list != nil {
		return *list
	}
	return nil
}

// list takes the addresses of the other gateways. Calls must not overlap.
func (d *detours) list(addresses []string) {
	known, list := d.forwarders(), make([]*forwarder, len(addresses))
	for i, address := range addresses {
		if at := slices.IndexFunc(known, func(f *forwarder) bool { return f.address == address }); at >= 0 {
			list[i] = known[at]
		} else {
			list[i] = &forwarder{address: address, caller: d.dial(address)}
		}
	}
	d.gateways.Store(&list)
}

func (d *detours) areOpen() bool { return slices.ContainsFunc(d.forwarders(), (*forwarder).isOfUse) }

// isCutOff reports whether the fault is likely to be on this gateway's way to a peer. A peer that ignores
// pings may only be busy, so that counts only while this gateway also lacks links to others that the catalog hears.
func (d *detours) isCutOff(peer *Peer, h health) bool {
	if h.state == silent && h.silence >= silentHedge {
		return peer.caller.IsCutOff() || slices.ContainsFunc(d.forwarders(), func(f *forwarder) bool { return f.caller.IsCutOff() })
	}
	return h.state != down && peer.caller.IsCutOff()
}

// needsDetour allows one for each replica. A part's sender has links of its own, so a part takes none.
func (s *scatterer[Resp]) needsDetour(c *call) bool {
	hasHadOne := func(g *group) bool { return slices.Contains(g.detoured, c.peer) }
	h := c.peer.read()
	// A link that was idle through a cut takes seconds to be doubted. So a peer also gets one before its silence makes shards missing.
	isLost := s.detours.isCutOff(c.peer, h) || h.state == silent && s.patience.isIgnored(h, leastSilence)
	return s.waits != briefly && isLost && s.detours.areOpen() && !slices.ContainsFunc(c.groups, hasHadOne)
}

func (s *scatterer[Resp]) chooseWay(c *call) mux.Caller {
	if !s.needsDetour(c) {
		return c.peer.caller
	}
	for _, g := range c.groups {
		g.detoured = append(g.detoured, c.peer)
	}
	return &detour{detours: s.detours, to: c.peer}
}

// isBeyondACut reports whether the catalog hears a process to which this gateway has no link. Its own pings then go nowhere,
// so their silence is no reason to give up a detour. That fails by itself if no other gateway reaches the process.
func (p *Peer) isBeyondACut() bool { return p.read().state != down && p.caller.IsCutOff() }

// awaitsDetour reports whether a peer beyond a cut has been asked by a detour that hasn't failed.
func (g *group) awaitsDetour(peer *Peer) bool {
	return slices.Contains(g.detoured, peer) && !slices.Contains(g.unreached, peer) && peer.isBeyondACut()
}

// reroute returns the groups of a call that left before its peer was known to be cut off, with that peer as the next to ask.
func (s *scatterer[Resp]) reroute(c *call) []*group {
	if c.rerouted || !s.needsDetour(c) {
		return nil
	}
	c.rerouted = true
	for _, g := range c.groups {
		g.untried = slices.Insert(g.untried, 0, c.peer)
	}
	return c.groups
}

// forward tries the gateways in an order of the process's own, until one reaches it.
func (d *detours) forward(ctx context.Context, req *wire.ForwardRequest) ([]byte, error) {
	detouredCalls.Inc()
	gateways := d.forwarders()
	first := int(xxhash.Sum64String(req.Address) % uint64(max(1, len(gateways))))
	for _, via := range slices.Concat(gateways[first:], gateways[:first]) {
		if !via.isOfUse() {
			continue
		}
		resp := &wire.ForwardResponse{}
		err := mux.Invoke(ctx, via.caller, wire.Ranges_Forward_FullMethodName, req, resp)
		code := status.Code(err)
		if !resp.Unreachable && code != codes.Unavailable && code != codes.Unimplemented {
			if err == nil {
				via.provenUntil.Store(int64(clock() + suspicion))
			}
			return resp.Answer, err
		}
		via.uselessUntil.Store(int64(clock() + suspicion))
	}
	return nil, errNoDetour
}

// detour is the mux.Caller of one call that takes a detour.
type detour struct {
	*detours
	to *Peer

	mu sync.Mutex
	// cancel is nil once the call is done or abandoned.
	cancel context.CancelFunc
}

func (d *detour) Start(call *mux.Call) {
	req := &wire.ForwardRequest{Name: d.to.name, Address: d.to.address, Method: call.Method, Request: make([]byte, call.Request.SizeVT())}
	if _, err := call.Request.MarshalToSizedBufferVT(req.Request); err != nil {
		call.Done(nil, err)
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cancel = cancel
	deadline := call.Deadline
	go func() {
		defer cancel()
		if !deadline.IsZero() {
			var stop context.CancelFunc
			ctx, stop = context.WithDeadline(ctx, deadline)
			defer stop()
		}
		answer, err := d.forward(ctx, req)
		if wanted := d.end(); wanted {
			call.Done(answer, err)
		}
	}()
}

// end reports whether the call was still running.
func (d *detour) end() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	cancel := d.cancel
	d.cancel = nil
	if cancel != nil {
		cancel()
	}
	return cancel != nil
}

func (d *detour) Abandon(*mux.Call) { d.end() }

func (d *detour) IsCutOff() bool { return !d.areOpen() }

// Forward implements wire.RangesServer. It says nothing of the process's health, since it doesn't know what the call asks.
func (s *RangeServer) Forward(ctx context.Context, req *wire.ForwardRequest) (*wire.ForwardResponse, error) {
	peer := s.spread.peerAt(peerKey{req.Name, req.Address})
	if peer == nil || !s.reaches(ctx, peer) {
		return &wire.ForwardResponse{Unreachable: true}, nil
	}
	var answer encoded
	err := mux.Invoke(ctx, peer.caller, req.Method, new(encoded(req.Request)), &answer)
	if status.Code(err) == codes.Unavailable {
		return &wire.ForwardResponse{Unreachable: true}, nil
	}
	return &wire.ForwardResponse{Answer: answer}, err
}

// reaches pings a peer that hasn't just been heard. This gateway may be on the same side of a cut as its caller, and not know yet.
func (s *RangeServer) reaches(ctx context.Context, peer *Peer) bool {
	if peer.caller.IsCutOff() {
		return false
	}
	if clock()-peer.read().heard < pingAfter {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, min(max(pingAfter, time.Duration(s.spread.line.patience())), silentHedge))
	defer cancel()
	return peer.askNothing(ctx) == nil
}

// encoded is a mux.Message that is passed on as it is.
type encoded []byte

func (e *encoded) SizeVT() int { return len(*e) }

func (e *encoded) MarshalToSizedBufferVT(into []byte) (int, error) { return copy(into, *e), nil }

func (e *encoded) UnmarshalVT(from []byte) error {
	*e = from
	return nil
}
