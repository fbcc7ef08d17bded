package fanout

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/rpc/mux"
)

var errDetourFailed = status.Error(codes.Unavailable, "the gateway that reached the process no longer does")

// mayDetour is false for a part, since its sender has ways of its own.
func (s *scatterer[Resp]) mayDetour() bool { return s.waits != briefly }

// chooseWay returns a detour if one has been found, or if there is no link and one may yet be found. Such a peer comes after those that can be asked directly.
func (s *scatterer[Resp]) chooseWay(c *call) mux.Caller {
	if s.mayDetour() && c.peer.judge(s.terms).ruling == detour {
		return &detourCaller{ways: s.ways, to: c.peer}
	}
	return c.peer.caller
}

// reroute has an inquiry made about the lost peer of a call that no twin can stand in for. If a way is found that the
// call didn't take, it returns the call's groups, with that peer as the next to ask.
func (s *scatterer[Resp]) reroute(c *call, j judgement) []*group {
	if !s.mayDetour() || !j.state.isLost() || !slices.ContainsFunc(c.groups, (*group).isStranded) {
		return nil
	}
	s.ways.inquire(c.peer)
	if c.rerouted || c.isDetour() || j.via == nil {
		return nil
	}
	c.rerouted = true
	for _, g := range c.groups {
		g.untried = slices.Insert(g.untried, 0, c.peer)
	}
	return c.groups
}

// isStranded reports whether some shards are unanswered, and no replica is likely to answer for them directly.
func (g *group) isStranded() bool {
	mayAnswer := func(peer *Peer) bool { return peer.stateFor(g.shards) < ignoring && !slices.Contains(g.declined, peer) }
	return len(g.shards) > 0 && !slices.ContainsFunc(g.route.Peers, mayAnswer)
}

func (c *call) isDetour() bool {
	_, isDetour := c.way.(*detourCaller)
	return isDetour
}

// detourCaller is the mux.Caller of one call to a lost peer. It goes by the way that an inquiry has found, or else by this gateway's own.
type detourCaller struct {
	ways *ways
	to   *Peer

	mu sync.Mutex
	// cancel is nil once the call is done or abandoned.
	cancel context.CancelFunc
}

func (d *detourCaller) Start(call *mux.Call) {
	method, request := call.Method, make([]byte, call.Request.SizeVT())
	if _, err := call.Request.MarshalToSizedBufferVT(request); err != nil {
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
		answer, err := d.send(ctx, method, request)
		if wanted := d.end(); wanted {
			call.Done(answer, err)
		}
	}()
}

func (d *detourCaller) send(ctx context.Context, method string, request []byte) ([]byte, error) {
	if ended := d.ways.inquire(d.to); ended != nil {
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
	via := d.to.judge(terms{}).via
	if via == nil {
		var answer encoded
		err := mux.Invoke(ctx, d.to.caller, method, new(encoded(request)), &answer)
		return answer, err
	}
	detouredCalls.Inc()
	answer, err := d.to.callVia(ctx, via, method, request)
	if errors.Is(err, errNotReached) || status.Code(err) == codes.Unavailable {
		d.to.update(func(l *liveness, _ time.Duration) { l.failDetour(via) })
		return nil, errDetourFailed
	}
	return answer, err
}

// end reports whether the call was still running.
func (d *detourCaller) end() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	cancel := d.cancel
	d.cancel = nil
	if cancel != nil {
		cancel()
	}
	return cancel != nil
}

func (d *detourCaller) Abandon(*mux.Call) { d.end() }

func (d *detourCaller) IsCutOff() bool { return false }
