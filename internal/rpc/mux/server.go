package mux

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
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
	// MaxCalls bounds the goroutines of one link. Services shed load, with a better error, before it is reached.
	MaxCalls = 4096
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
	defer c.mu.Unlock()
	for _, cancel := range c.running {
		cancel()
	}
}

// caller is the server's side of one link.
type caller struct {
	*Server
	link *link
	line line

	// mu comes before the link's lock.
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

func (c *caller) receive(k kind, id uint32, body []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case k == kindCancel:
		if cancel := c.running[id]; cancel != nil {
			cancel()
		} else if _, begun := c.link.withdraw(id); begun {
			c.link.post(outgoing{kind: kindCancel, id: id})
		}
	case !isRequest(k, body):
		c.link.close(errors.New("a request is malformed"))
	case len(c.running) >= MaxCalls:
		c.link.post(failure(id, errBusy))
	default:
		timeout, arrived := time.Duration(binary.BigEndian.Uint64(body)), time.Now()
		ctx, cancel := within(timeout)
		c.running[id] = cancel
		nameEnd := requestPrefix + int(body[requestPrefix-1])
		own := &place{Context: ctx, caller: c, group: c.join(k)}
		job := func(round int) {
			defer cancel()
			if isStale(timeout, time.Since(arrived)) {
				c.finish(own, failure(id, context.DeadlineExceeded))
				return
			}
			own.round = round
			c.finish(own, c.answer(own, id, body[requestPrefix:nameEnd], body[nameEnd:]))
		}
		if k == kindHeldRequest && c.inTurn {
			c.line.add(job)
		} else {
			c.link.workers.Go(func() { job(noRound) })
		}
	}
}

// isStale reports whether a call has waited for most of its time. A process that is behind begins each call as late as it may.
// If that were just before the deadline, all of its work would go into answers that come too late.
func isStale(timeout, waited time.Duration) bool {
	const leastWait = 100 * time.Millisecond // A shorter wait shows no line.
	return timeout > 0 && waited > max(leastWait, timeout*5/6)
}

// isRequest reports whether a message is a request that holds its prefix and its method's name.
func isRequest(k kind, body []byte) bool {
	if k != kindRequest && k != kindHeldRequest {
		return false
	}
	return len(body) >= requestPrefix && len(body) >= requestPrefix+int(body[requestPrefix-1])
}

// join counts a request among those that it came with. The caller holds mu.
func (c *caller) join(k kind) *group {
	if k != kindHeldRequest {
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

// finish writes the answer on this goroutine, which has nothing else to do, and so wakes no other.
func (c *caller) finish(own *place, answer outgoing) {
	c.mu.Lock()
	together := own.group
	delete(c.running, answer.id)
	together.running--
	flush := false
	switch {
	case errors.Is(own.Err(), context.Canceled):
	case together.running > 0:
		c.link.hold(answer, time.Now().Add(groupWait))
	default:
		flush = c.link.enqueue(answer)
	}
	c.mu.Unlock()
	if flush {
		c.link.flush()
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
