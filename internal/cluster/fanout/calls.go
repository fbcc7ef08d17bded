package fanout

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// question is one kind of request, as it goes to each process.
type question[Resp answer] struct {
	method string
	// views is empty for a request that has no view.
	views views
	// request may return the same message each time, since each is encoded before the next is made.
	request   func(view *wire.View, shards []uint32) mux.Message
	newAnswer func() Resp
}

// answer is a process's response.
type answer interface {
	response
	mux.Message
}

func newOf[T any]() *T { return new(T) }

// call is one request to one peer.
type call struct {
	mux.Call
	peer *Peer
	// way is the peer's caller, or a detour.
	way    mux.Caller
	groups []*group
	shards []uint32
	view   *wire.View
	began  time.Duration
	// hedged says that its twin has been asked, and rerouted that its peer has been asked again by a detour.
	hedged, rerouted bool
	// isLastResort says that no other replica is likely to answer for some of its shards.
	isLastResort bool
	// hadServed is the peer's count of answers when the call began.
	hadServed int64

	encoded []byte
	err     error
	took    time.Duration
}

// needed reports whether some of the call's shards are still unanswered.
func (c *call) needed() bool {
	return slices.ContainsFunc(c.groups, func(g *group) bool { return len(g.shards) > 0 })
}

// peerServesNobody reports whether the peer has answered none of this gateway's requests since the call began.
func (c *call) peerServesNobody() bool { return c.peer.served.Load() == c.hadServed }

// inbox takes a request's calls as they end, from the goroutines that read their links.
type inbox struct {
	// woken has room for one.
	woken chan struct{}

	mu    sync.Mutex
	calls []*call
	// enough is how many answers are worth waking for. A failure always is.
	enough int
}

func (in *inbox) wake() {
	select {
	case in.woken <- struct{}{}:
	default:
	}
}

func (in *inbox) put(c *call) {
	in.mu.Lock()
	in.calls = append(in.calls, c)
	worthWaking := c.err != nil || len(in.calls) >= in.enough
	in.mu.Unlock()
	if worthWaking {
		in.wake()
	}
}

// await returns the calls that have ended, once there are enough or it has been woken. There may be none.
func (in *inbox) await(enough int) []*call {
	in.mu.Lock()
	in.enough = enough
	hasEnough := len(in.calls) >= enough
	in.mu.Unlock()
	if !hasEnough {
		<-in.woken
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	ended := in.calls
	in.calls = in.calls[len(ended):]
	return ended
}

// start sends a call with one of the request's views.
func (s *scatterer[Resp]) start(c *call, view *wire.View) {
	c.view, c.Method, c.Request = view, s.method, s.request(s.viewFor(c, view), c.shards)
	c.Deadline, _ = s.ctx.Deadline()
	c.Done = func(encoded []byte, err error) {
		c.encoded, c.err = encoded, err
		c.took = max(0, clock()-c.began) // It may have left early, with a call that didn't wait.
		// An answer by a detour must not end the silence of this gateway's own way.
		if err == nil && !c.isDetour() {
			c.peer.serve()
			s.lastAnswer.Store(int64(clock()))
		}
		s.inbox.put(c)
	}
	c.way.Start(&c.Call)
}

// receive handles a call that has ended. If its peer lacks a long set, it is sent again with the whole view.
func (s *scatterer[Resp]) receive(c *call) {
	if c.err != nil && status.Code(c.err) == status.Code(ErrUnknownLists) && c.view != s.views.whole {
		c.SendAt = time.Time{}
		s.start(c, s.views.whole)
		return
	}
	resp := s.newAnswer()
	if c.err == nil {
		c.err = resp.UnmarshalVT(c.encoded)
		c.encoded = nil
	}
	s.finish(c, resp)
}
