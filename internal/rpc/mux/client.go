package mux

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// requestPrefix is the timeout and the length of the method's name.
	requestPrefix = 9
	// These find a restarted peer within half a second, and a healed link without waiting for TCP's own growing pauses.
	firstPause, longestPause = 25 * time.Millisecond, 400 * time.Millisecond
	dialTimeout              = 3 * time.Second
	// quickRefusal tells a host on which nothing listens from one that doesn't answer.
	quickRefusal = 100 * time.Millisecond
	// cancelWait is how long the cancellation of a held call waits for the packet of a later one.
	cancelWait = 50 * time.Millisecond
	// idleLimit lets go of a peer that is no longer called.
	idleLimit = 5 * time.Minute
)

// Client calls one peer. It connects at its first call, and is safe for concurrent use.
type Client struct {
	ctx  context.Context
	dial func(context.Context) (io.ReadWriteCloser, error)
	// changed fires when link or failure is set.
	changed wait.Signal

	// mu comes before the link's lock.
	mu sync.Mutex
	// keeping says that keep is running. called says that there was a call since stopWhenIdle last looked.
	keeping, called bool
	// link is nil while there is none. Calls then wait for a dial, unless the last one failed.
	link    *link
	failure error
	// refusedAt is when the last dial failed, if it failed at once. Unless that was just now, a call
	// made with Insist clears failure and signals redial, which ends the pause before the next dial.
	refusedAt time.Time
	redial    chan struct{}
	lastID    uint32
	waiting   map[uint32]chan reply
}

type reply struct {
	body []byte
	err  error
}

// NewClient returns a client that works until ctx ends.
func NewClient(ctx context.Context, dial func(context.Context) (io.ReadWriteCloser, error)) *Client {
	return &Client{ctx: ctx, dial: dial, waiting: map[uint32]chan reply{}, redial: make(chan struct{}, 1)}
}

type insistKey struct{}

// Insist returns a context whose calls wait for another dial, where they would fail
// because the link was lost or an earlier dial failed. It is for a caller with nobody else to ask.
func Insist(ctx context.Context) context.Context { return context.WithValue(ctx, insistKey{}, true) }

type departureKey struct{}

// LeavingAt returns a context whose calls wait until some time, so that those for one peer share a packet, as do their answers.
func LeavingAt(ctx context.Context, departure time.Time) context.Context {
	return context.WithValue(ctx, departureKey{}, departure)
}

// Invoke makes a call, for a generated client. Its errors are gRPC statuses.
func (c *Client) Invoke(ctx context.Context, method string, request, response any) error {
	encoded, err := encode(requestPrefix+len(method), request.(message))
	if err != nil {
		return err
	}
	encoded.bytes[requestPrefix-1] = byte(len(method))
	copy(encoded.bytes[requestPrefix:], method)
	var id uint32
	replied := make(chan reply, 1)
	err = ctx.Err()
	if err == nil {
		err = c.changed.Until(ctx, func() bool { return c.send(ctx, encoded, &id, replied) })
	}
	if err != nil {
		return grpcstatus.FromContextError(ctx.Err()).Err()
	}
	select {
	case r := <-replied:
		if r.err != nil {
			return r.err
		}
		return response.(message).UnmarshalVT(r.body)
	case <-ctx.Done():
		c.abandon(ctx, id)
		return grpcstatus.FromContextError(ctx.Err()).Err()
	}
}

// send queues a request and sets its id, or fails it. It reports false if it must wait for a dial.
func (c *Client) send(ctx context.Context, request *buffer, id *uint32, replied chan reply) bool {
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(1, time.Until(deadline))
	}
	binary.BigEndian.PutUint64(request.bytes, uint64(timeout))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.called = true
	switch {
	case c.link != nil:
		c.lastID = max(1, c.lastID+1)
		*id = c.lastID
		c.waiting[*id] = replied
		if departure, ok := ctx.Value(departureKey{}).(time.Time); ok {
			c.link.hold(outgoing{kind: kindHeldRequest, id: *id, buffer: request}, departure)
		} else {
			c.link.post(outgoing{kind: kindRequest, id: *id, buffer: request})
		}
		return true
	case c.failure != nil && c.keeping && time.Since(c.refusedAt) > firstPause && ctx.Value(insistKey{}) != nil:
		c.failure = nil
		select {
		case c.redial <- struct{}{}:
		default:
		}
	case c.failure != nil:
		replied <- reply{err: c.failure}
		return true
	case !c.keeping:
		c.keeping = true
		go c.keep()
	}
	return false
}

func (c *Client) abandon(ctx context.Context, id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting[id] == nil {
		return
	}
	delete(c.waiting, id)
	queued, begun := c.link.withdraw(id)
	cancel := outgoing{kind: kindCancel, id: id}
	switch {
	case queued && !begun: // The peer has none of it.
	case ctx.Value(departureKey{}) != nil:
		c.link.hold(cancel, time.Now().Add(cancelWait))
	default:
		c.link.post(cancel)
	}
}

func (c *Client) isEngaged(spokeLast bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return spokeLast || len(c.waiting) > 0
}

func (c *Client) receive(k kind, id uint32, body []byte) {
	r := reply{body: body}
	if k != kindAnswer {
		var s status.Status
		if k != kindFailure || proto.Unmarshal(body, &s) != nil || s.Code == int32(codes.OK) {
			s.Code, s.Message = int32(codes.Internal), "an answer is malformed"
		}
		r.err = grpcstatus.ErrorProto(&s)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if replied := c.waiting[id]; replied != nil {
		delete(c.waiting, id)
		replied <- r
	}
}

// keep holds a link open, and redials, for as long as there are calls.
func (c *Client) keep() {
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	go c.stopWhenIdle(ctx, stop)
	pauses := backoff.ExponentialBackOff{InitialInterval: firstPause, MaxInterval: longestPause, Multiplier: 1.6, RandomizationFactor: 0.2}
	for {
		lasted := c.connect(ctx)
		if lasted > longestPause {
			pauses.Reset()
		}
		if !c.pause(ctx, pauses.NextBackOff()) {
			break
		}
	}
	c.mu.Lock()
	c.keeping, c.failure = false, nil
	if c.ctx.Err() != nil {
		c.failure = grpcstatus.Error(codes.Canceled, "the client is closed")
	}
	c.mu.Unlock()
	c.changed.Fire()
}

// pause waits before the next dial, and reports false if ctx ended first.
func (c *Client) pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-c.redial:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (c *Client) stopWhenIdle(ctx context.Context, stop func()) {
	for wait.Sleep(ctx, idleLimit) {
		c.mu.Lock()
		if !c.called && len(c.waiting) == 0 {
			stop()
		}
		c.called = false
		c.mu.Unlock()
	}
}

// connect dials, and runs the link until it closes. It returns how long that was.
func (c *Client) connect(ctx context.Context) time.Duration {
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	dialled := time.Now()
	conn, err := c.dial(dialling)
	cancel()
	if err != nil {
		if time.Since(dialled) < quickRefusal {
			c.mu.Lock()
			c.refusedAt = time.Now()
			c.mu.Unlock()
		}
		c.set(nil, err)
		return 0
	}
	l, began := newLink(conn, c.isEngaged), time.Now()
	defer context.AfterFunc(ctx, func() { l.close(ctx.Err()) })()
	c.set(l, nil)
	cause := l.run(c.receive)
	c.set(nil, cause)
	return time.Since(began)
}

// set changes the link. With the loss of one, its calls fail.
func (c *Client) set(l *link, cause error) {
	c.mu.Lock()
	c.link, c.failure = l, nil
	if l != nil {
		c.refusedAt = time.Time{}
	}
	if cause != nil {
		c.failure = grpcstatus.Error(codes.Unavailable, cause.Error())
	}
	for _, replied := range c.waiting {
		replied <- reply{err: c.failure}
	}
	clear(c.waiting)
	c.mu.Unlock()
	c.changed.Fire()
}
