package mux

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// maxCalls bounds the goroutines of one link. Services shed load, with a better error, before it is reached.
	maxCalls = 4096
	// groupWait is how long an answer waits for the others of its group, to share their packet. A usual search takes a tenth of it.
	groupWait = 5 * time.Millisecond
	// Requests that arrive within groupSpan of a group's first have come in its packet.
	groupSpan = 2 * time.Millisecond
)

var served = promauto.NewCounter(prometheus.CounterOpts{Name: "spur_calls_served_total", Help: "Calls from other Spur processes, apart from streams."})

var errBusy = status.Error(codes.ResourceExhausted, "too many calls are running")

// Server answers calls. It is a grpc.ServiceRegistrar.
type Server struct {
	intercept grpc.UnaryServerInterceptor
	methods   map[string]method
	inTurn    bool
	// dial is nil unless the server forwards.
	dial func(address string) Caller
}

type method struct {
	service any
	handle  grpc.MethodHandler
}

// NewServer returns a server that passes every call through intercept, unless that is nil.
func NewServer(intercept grpc.UnaryServerInterceptor) *Server {
	return &Server{intercept: intercept, methods: map[string]method{}}
}

// RegisterService adds a service's unary methods. It must come before Serve.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	for _, m := range desc.Methods {
		s.methods["/"+desc.ServiceName+"/"+m.MethodName] = method{service, m.Handler}
	}
}

// AnswerInTurn has the calls that come in one packet run one after another, as long as that is quick.
// It is for a process with one core or less, whose calls seldom wait for anything. It must come before Serve.
func (s *Server) AnswerInTurn() { s.inTurn = true }

// Serve answers the calls on a connection until it fails or ctx ends. It then closes it, and cancels them.
func (s *Server) Serve(ctx context.Context, conn io.ReadWriteCloser) {
	c := &caller{Server: s, running: map[uint32]context.CancelFunc{}}
	c.link = newLink(conn, c.isEngaged)
	c.line.workers = c.link.workers
	defer context.AfterFunc(ctx, func() { c.link.close(ctx.Err()) })()
	_ = c.link.run(c.receive) // The client reports it.
	c.mu.Lock()
	cancels := slices.Collect(maps.Values(c.running))
	c.mu.Unlock()
	for _, cancel := range cancels {
		cancel()
	}
}

// caller is the server's side of one link.
type caller struct {
	*Server
	link *link
	line line

	// mu comes before the link's lock, and after that of a Client which forwards.
	mu      sync.Mutex
	running map[uint32]context.CancelFunc
	// group is the latest group of held requests.
	group *group
}

// group is requests that arrived together.
type group struct {
	arrived time.Time
	running int
}

func (c *caller) isEngaged(spokeLast bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !spokeLast || len(c.running) > 0
}

// request is a call as it has arrived.
type request struct {
	id         uint32
	isHeld     bool
	timeout    time.Duration
	name, body []byte
}

// parseRequest reports false unless a message is a request that holds its prefix and its name.
func parseRequest(k kind, id uint32, message []byte) (request, bool) {
	if k != kindRequest && k != kindHeldRequest || len(message) < requestPrefix {
		return request{}, false
	}
	nameEnd := requestPrefix + int(message[requestPrefix-1])
	if len(message) < nameEnd {
		return request{}, false
	}
	timeout := time.Duration(binary.BigEndian.Uint64(message))
	return request{id: id, isHeld: k == kindHeldRequest, timeout: timeout, name: message[requestPrefix:nameEnd], body: message[nameEnd:]}, true
}

func (c *caller) receive(k kind, id uint32, message []byte) {
	if k == kindCancel {
		c.cancel(id)
		return
	}
	r, isRequest := parseRequest(k, id, message)
	address, method := splitName(r.name)
	switch {
	case !isRequest:
		c.link.close(errors.New("a request is malformed"))
	case len(address) > 0 && c.dial != nil:
		c.forward(r, address, method)
	default:
		c.serve(r)
	}
}

func (c *caller) cancel(id uint32) {
	c.mu.Lock()
	cancel := c.running[id]
	c.mu.Unlock()
	if cancel != nil {
		cancel()
	} else if _, begun := c.link.withdraw(id); begun {
		c.link.post(outgoing{kind: kindCancel, id: id})
	}
}

func (c *caller) serve(r request) {
	ctx, cancel := within(r.timeout)
	together := c.begin(r, cancel)
	if together == nil {
		cancel()
		return
	}
	job := func() {
		defer cancel()
		answer := c.answer(ctx, r.id, r.name, r.body)
		// This goroutine has nothing else to do, so it writes the answer and wakes no other.
		if c.finish(answer, together, !errors.Is(ctx.Err(), context.Canceled)) {
			c.link.flush()
		}
	}
	if r.isHeld && c.inTurn {
		c.line.add(job)
	} else {
		c.link.workers.Go(job)
	}
}

// begin counts a request among those that it came with. If the link has too many, it refuses the request and returns nil.
func (c *caller) begin(r request, cancel func()) *group {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.running) >= maxCalls {
		c.link.post(failure(r.id, errBusy))
		return nil
	}
	c.running[r.id] = cancel
	if !r.isHeld {
		return &group{running: 1}
	}
	if c.group == nil || time.Since(c.group.arrived) > groupSpan {
		c.group = &group{arrived: time.Now()}
	}
	c.group.running++
	return c.group
}

func within(timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(context.Background())
	}
	return context.WithTimeout(context.Background(), timeout)
}

func (c *caller) answer(ctx context.Context, id uint32, name, request []byte) outgoing {
	served.Inc()
	// A process that has fallen behind catches up only if it leaves out what nobody waits for any longer.
	if err := ctx.Err(); err != nil {
		return failure(id, err)
	}
	m, ok := c.methods[string(name)]
	if !ok {
		return failure(id, status.Errorf(codes.Unimplemented, "there is no method %q", name))
	}
	response, err := m.handle(m.service, ctx, func(v any) error { return v.(Message).UnmarshalVT(request) }, c.intercept)
	if err != nil {
		return failure(id, err)
	}
	encoded, err := encode(0, response.(Message))
	if err != nil {
		return failure(id, err)
	}
	return outgoing{kind: kindAnswer, id: id, buffer: encoded}
}

// finish ends a call, unless it has ended, and queues its answer if that is still wanted. It reports whether its caller must see to it that the link is flushed.
func (c *caller) finish(answer outgoing, together *group, isWanted bool) (flush bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[answer.id] == nil {
		return false
	}
	delete(c.running, answer.id)
	together.running--
	switch {
	case !isWanted:
		return false
	case together.running > 0:
		c.link.hold(answer, time.Now().Add(groupWait))
		return false
	default:
		return c.link.enqueue(answer)
	}
}

func failure(id uint32, err error) outgoing {
	s, ok := status.FromError(err)
	if !ok {
		s = status.FromContextError(err)
	}
	// Only a message that isn't UTF-8 fails, and then the code still arrives.
	encoded, err := proto.Marshal(s.Proto())
	if err != nil {
		return failure(id, status.Errorf(s.Code(), "%q", s.Message()))
	}
	return outgoing{kind: kindFailure, id: id, buffer: &buffer{encoded}}
}
