package mux

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"sync/atomic"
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

// Dial connects to a peer. While it waits, it can ask whether any call has needed the link since it last asked.
type Dial func(ctx context.Context, isWanted func() bool) (io.ReadWriteCloser, error)

// Client calls one peer. It connects at its first call, and is safe for concurrent use.
type Client struct {
	ctx  context.Context
	dial Dial
	// isLost says that the last link or dial failed, and latestPulse is that of link. They change under mu, and every call reads them without.
	isLost      atomic.Bool
	latestPulse atomic.Pointer[pulse]

	// mu comes before the link's lock.
	mu sync.Mutex
	// keeping says that keep is running. called says that there was a call since stopWhenIdle last looked.
	keeping, called bool
	// link is nil while there is none. Calls then wait for a dial, unless the last one failed.
	link    *link
	failure error
	// wanted says that a call has found no link since isWanted last looked.
	wanted bool
	// refusedAt is when the last dial failed, if it failed at once. Unless that was just now, a call
	// that insists clears failure and signals redial, which ends the pause before the next dial.
	refusedAt time.Time
	redial    chan struct{}
	lastID    uint32
	// waiting holds the calls that are on the link, and parked those that wait for a dial.
	waiting map[uint32]*Call
	parked  []*Call
}

// NewClient returns a client that works until ctx ends.
func NewClient(ctx context.Context, dial Dial) *Client {
	return &Client{ctx: ctx, dial: dial, waiting: map[uint32]*Call{}, redial: make(chan struct{}, 1)}
}

// Start implements Caller.
func (c *Client) Start(call *Call) {
	encoded, err := encode(requestPrefix+len(call.Method), call.Request)
	if err != nil {
		call.Done(nil, err)
		return
	}
	encoded.bytes[requestPrefix-1] = byte(len(call.Method))
	copy(encoded.bytes[requestPrefix:], call.Method)
	c.mu.Lock()
	defer c.mu.Unlock()
	call.encoded, c.called, c.wanted = encoded, true, c.link == nil
	c.send(call)
}

// send queues a call, fails it or parks it. The caller holds mu.
func (c *Client) send(call *Call) {
	switch {
	case c.link != nil:
		c.queue(call)
		return
	case c.failure != nil && c.keeping && call.Insist && time.Since(c.refusedAt) > firstPause:
		c.failure = nil
		select {
		case c.redial <- struct{}{}:
		default:
		}
	case c.failure != nil:
		call.Done(nil, c.failure)
		return
	case !c.keeping:
		c.keeping = true
		go c.keep()
	}
	c.parked = append(c.parked, call)
}

// unpark sends the parked calls again, after a change of link or failure. The caller holds mu.
func (c *Client) unpark() {
	parked := c.parked
	c.parked = nil
	// One that insists clears the failure, which the others must get first.
	var insisting []*Call
	for _, call := range parked {
		if call.Insist {
			insisting = append(insisting, call)
		} else {
			c.send(call)
		}
	}
	for _, call := range insisting {
		c.send(call)
	}
}

func (c *Client) queue(call *Call) {
	var timeout time.Duration
	if !call.Deadline.IsZero() {
		timeout = max(1, time.Until(call.Deadline))
	}
	binary.BigEndian.PutUint64(call.encoded.bytes, uint64(timeout))
	c.lastID = max(1, c.lastID+1)
	call.id = c.lastID
	c.waiting[call.id] = call
	if call.SendAt.IsZero() {
		c.link.post(outgoing{kind: kindRequest, id: call.id, buffer: call.encoded})
	} else {
		c.link.hold(outgoing{kind: kindHeldRequest, id: call.id, buffer: call.encoded}, call.SendAt)
	}
	call.encoded = nil
}

// Abandon implements Caller.
func (c *Client) Abandon(call *Call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting[call.id] != call {
		c.parked = slices.DeleteFunc(c.parked, func(other *Call) bool { return other == call })
		return
	}
	delete(c.waiting, call.id)
	queued, begun := c.link.withdraw(call.id)
	cancel := outgoing{kind: kindCancel, id: call.id}
	switch {
	case queued && !begun: // The peer has none of it.
	case call.SendAt.IsZero():
		c.link.post(cancel)
	default:
		c.link.hold(cancel, time.Now().Add(cancelWait))
	}
}

// IsCutOff implements Caller.
func (c *Client) IsCutOff() bool {
	latest := c.latestPulse.Load()
	return c.isLost.Load() || latest != nil && latest.isDoubtful.Load()
}

func (c *Client) isWanted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted := c.wanted || len(c.parked) > 0
	c.wanted = false
	return wanted
}

func (c *Client) isEngaged(spokeLast bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return spokeLast || len(c.waiting) > 0
}

func (c *Client) receive(k kind, id uint32, body []byte) {
	var err error
	if k != kindAnswer {
		var s status.Status
		if k != kindFailure || proto.Unmarshal(body, &s) != nil || s.Code == int32(codes.OK) {
			s.Code, s.Message = int32(codes.Internal), "an answer is malformed"
		}
		err = grpcstatus.ErrorProto(&s)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if call := c.waiting[id]; call != nil {
		delete(c.waiting, id)
		call.Done(body, err)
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
	c.isLost.Store(false)
	if c.ctx.Err() != nil {
		c.failure = grpcstatus.Error(codes.Canceled, "the client is closed")
	}
	c.unpark()
	c.mu.Unlock()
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
	conn, err := c.dial(dialling, c.isWanted)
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
	if l == nil {
		c.isLost.Store(true)
		c.latestPulse.Store(nil)
	} else {
		c.refusedAt = time.Time{}
		c.latestPulse.Store(&l.pulse)
		c.isLost.Store(false)
	}
	if cause != nil {
		c.failure = grpcstatus.Error(codes.Unavailable, cause.Error())
	}
	for _, call := range c.waiting {
		call.Done(nil, c.failure)
	}
	clear(c.waiting)
	c.unpark()
	c.mu.Unlock()
}
