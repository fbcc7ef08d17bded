package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/spur-search/spur/internal/cluster/caller"
)

const (
	// mostConnections is several times what the peak needs through one gateway.
	mostConnections = 32_768
	// headerBudget is shared by the requests whose URL and headers take over freeHeaderBytes.
	headerBudget, freeHeaderBytes = 256 << 20, 64 << 10
	// A parsed header takes headerOverhead besides its text. So until they have all come, each byte counts for headerGrowth.
	headerOverhead, headerGrowth = 100, 16
)

// connectionLimit leaves a quarter of the process's open files for the cluster, the store and long lines.
func connectionLimit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return mostConnections
	}
	return int(min(mostConnections, files.Cur-files.Cur/4))
}

// boundedListener bounds what clients hold before their requests reach the door: connections, and headers.
// Past either bound, it closes a connection of the address that holds most. So a flood closes only its own.
type boundedListener struct {
	net.Listener
	limit func() int

	mu                 sync.Mutex
	sources            map[string]*source
	count, headerBytes int
}

// source is an address's connections.
type source struct {
	address string
	// Each connection is in idle or in busy, and the one that has been there longest is first. One is idle until a request's headers have come.
	idle, busy  list.List
	headerBytes int
}

type boundedConn struct {
	*net.TCPConn
	listener *boundedListener
	isBusy   atomic.Bool
	// unparsed is the bytes that it has read while idle.
	unparsed atomic.Int64

	// The listener's lock guards the rest. place is nil once it is closed.
	source      *source
	line        *list.List
	place       *list.Element
	headerBytes int
}

func newBoundedListener(inner net.Listener, limit func() int) *boundedListener {
	return &boundedListener{Listener: inner, limit: limit, sources: map[string]*source{}}
}

func (l *boundedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &boundedConn{TCPConn: accepted.(*net.TCPConn), listener: l}
	address := addressOf(&http.Request{RemoteAddr: c.RemoteAddr().String()}, nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	// Room is made first, or a new connection would be the only idle one of an address whose others are all busy.
	for limit := max(1, l.limit()); l.count >= limit; {
		l.drop(l.largest((*source).count).leastNeeded())
	}
	if l.sources[address] == nil {
		l.sources[address] = &source{address: address}
	}
	c.source = l.sources[address]
	c.line, c.place = &c.source.idle, c.source.idle.PushBack(c)
	l.count++
	return c, nil
}

func boundedOf(conn net.Conn) *boundedConn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*boundedConn)
}

type boundedKey struct{}

// server returns an http.Server that tells the listener what its connections are doing.
func (l *boundedListener) server(handler http.Handler) *http.Server {
	return &http.Server{
		ConnState: l.noteState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(caller.WithConn(ctx, conn), boundedKey{}, boundedOf(conn))
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Context().Value(boundedKey{}).(*boundedConn).holdHeaders(headerMemory(r))
			handler.ServeHTTP(w, r)
		}),
	}
}

func headerMemory(r *http.Request) int {
	bytes := 2 * len(r.RequestURI) // It is kept as it came, and decoded.
	for name, values := range r.Header {
		for _, value := range values {
			bytes += len(name) + len(value) + headerOverhead
		}
	}
	return bytes
}

func (l *boundedListener) noteState(conn net.Conn, state http.ConnState) {
	if state != http.StateActive && state != http.StateIdle {
		return
	}
	c := boundedOf(conn)
	c.isBusy.Store(state == http.StateActive)
	c.unparsed.Store(0)
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.place == nil {
		return
	}
	c.line.Remove(c.place)
	c.line = &c.source.busy
	if state == http.StateIdle {
		c.line = &c.source.idle
		l.charge(c, 0)
	}
	c.place = c.line.PushBack(c)
}

func (c *boundedConn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if c.isBusy.Load() {
		return n, err
	}
	if unparsed := int(c.unparsed.Add(int64(n))); unparsed*headerGrowth > freeHeaderBytes {
		c.holdHeaders(unparsed * headerGrowth)
	}
	return n, err
}

// holdHeaders sets the memory that the headers of the connection's request take.
func (c *boundedConn) holdHeaders(bytes int) {
	if bytes <= freeHeaderBytes {
		bytes = 0
	}
	l := c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.place != nil {
		l.charge(c, bytes)
	}
	for l.headerBytes > headerBudget {
		l.drop(l.largest(func(s *source) int { return s.headerBytes }).withLongHeaders())
	}
}

func (c *boundedConn) Close() error {
	c.listener.mu.Lock()
	c.listener.forget(c)
	c.listener.mu.Unlock()
	return c.TCPConn.Close()
}

// charge sets what a connection holds of headerBudget.
func (l *boundedListener) charge(c *boundedConn, bytes int) {
	l.headerBytes += bytes - c.headerBytes
	c.source.headerBytes += bytes - c.headerBytes
	c.headerBytes = bytes
}

func (l *boundedListener) forget(c *boundedConn) {
	if c.place == nil {
		return
	}
	l.charge(c, 0)
	c.line.Remove(c.place)
	c.place = nil
	l.count--
	if c.source.count() == 0 {
		delete(l.sources, c.source.address)
	}
}

func (l *boundedListener) drop(c *boundedConn) {
	l.forget(c)
	_ = c.TCPConn.Close() // Its goroutine then ends, as if the client had left.
}

func (l *boundedListener) largest(size func(*source) int) (found *source) {
	for _, s := range l.sources {
		if found == nil || size(s) > size(found) {
			found = s
		}
	}
	return found
}

func (s *source) count() int { return s.idle.Len() + s.busy.Len() }

// leastNeeded returns the connection that has been idle longest, or else the one whose request is the newest.
func (s *source) leastNeeded() *boundedConn {
	if s.idle.Len() > 0 {
		return s.idle.Front().Value.(*boundedConn)
	}
	return s.busy.Back().Value.(*boundedConn)
}

// withLongHeaders returns a connection that holds some of headerBudget, if possible one whose request hasn't begun.
func (s *source) withLongHeaders() *boundedConn {
	for _, line := range []*list.List{&s.idle, &s.busy} {
		for place := line.Front(); place != nil; place = place.Next() {
			if c := place.Value.(*boundedConn); c.headerBytes > 0 {
				return c
			}
		}
	}
	return nil
}
