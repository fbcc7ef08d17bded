package gateway

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/spur-search/spur/internal/cluster/caller"
)

// This file has a call's reads and writes. None waits for a silent client for over its stall time, and an answer that fails can't pass for a whole one.
// Errors in setting a deadline are ignored: a call from within the process has no connection.

// writeBytes is what a client must take within the stall time.
const writeBytes = 1 << 20

// setDeadlines covers what net/http reads and writes by itself: a body that no handler reads, and a redirect.
func setDeadlines(w http.ResponseWriter, r *http.Request, stallTime time.Duration) {
	control, deadline := http.NewResponseController(w), time.Now().Add(stallTime)
	_ = control.SetWriteDeadline(deadline)
	// Once there is no more to read, a deadline would end the request's context. net/http clears this one at the body's end.
	if r.ContentLength != 0 {
		_ = control.SetReadDeadline(deadline)
	}
}

func (c *call) Read(p []byte) (int, error) {
	if c.read {
		return 0, io.EOF // A deadline set now would end the request's context.
	}
	_ = c.control.SetReadDeadline(time.Now().Add(c.stallTime))
	n, err := c.r.Body.Read(p)
	c.read, c.stalled = errors.Is(err, io.EOF), errors.Is(err, os.ErrDeadlineExceeded)
	return n, err
}

// awaitedBytes of a streamed body count as one wait for the client, so that a trickle keeps its memory no better than silence does.
const awaitedBytes = 128 << 10

// awaited is a call's body. It has got so many of the next awaitedBytes, and has waited so long for them.
type awaited struct {
	call   *call
	got    int
	waited time.Duration
}

func (a *awaited) Read(p []byte) (int, error) {
	began := time.Now()
	a.call.client.AwaitAgain(a.waited)
	defer a.call.client.Resume()
	n, err := a.call.Read(p)
	a.got += n
	a.waited += time.Since(began)
	if a.got >= awaitedBytes {
		a.got, a.waited = 0, 0
	}
	return n, err
}

func (c *call) Header() http.Header { return c.w.Header() }

func (c *call) WriteHeader(status int) {
	// This is added here so that the MCP server's own refusals have it too.
	if status == http.StatusUnauthorized && c.resourceMetadata != "" {
		c.w.Header().Set("WWW-Authenticate", c.w.Header().Get("WWW-Authenticate")+`, resource_metadata="`+c.resourceMetadata+`"`)
	}
	c.beginAnswer()
	c.w.WriteHeader(status)
}

func (c *call) Write(p []byte) (written int, err error) {
	if err := c.recordDisclosure(outcomeBegun); err != nil {
		return 0, err
	}
	c.beginAnswer()
	defer c.client.Resume()
	for err == nil && written < len(p) {
		c.awaitReader()
		var n int
		n, err = c.w.Write(p[written:min(written+writeBytes, len(p))])
		written += n
	}
	return written, err
}

// Flush reports nothing. If it fails, so does the next write.
func (c *call) Flush() { _ = c.flush() }

func (c *call) flush() error {
	c.beginAnswer()
	c.awaitReader()
	defer c.client.Resume()
	return c.control.Flush()
}

func (c *call) awaitReader() {
	_ = c.control.SetWriteDeadline(time.Now().Add(c.stallTime))
	c.client.Await()
}

// beginAnswer comes before the answer's first byte.
//
// HTTP/1.0, which nginx speaks to a server by default, has no chunks. An answer with no length ends with an ordinary
// close. So until such an answer is whole, any close must be a reset, even the kernel's when this process dies.
func (c *call) beginAnswer() {
	if c.written {
		return
	}
	c.written = true
	c.endTurn()
	c.endsByClose = c.outer == nil && !c.r.ProtoAtLeast(1, 1) && c.w.Header().Get("Content-Length") == ""
	if c.endsByClose {
		caller.ResetOnClose(c.r.Context(), true)
	}
}

// endAnswer says that all of the answer has been written.
func (c *call) endAnswer() {
	if c.endsByClose && c.flush() == nil {
		caller.ResetOnClose(c.r.Context(), false)
	}
	_ = c.control.SetWriteDeadline(time.Now().Add(c.stallTime)) // For what net/http has yet to send.
}

// breakOff makes the call's reads and writes fail, and leaves its answer without an end. Any goroutine may call it while the handler runs.
func (c *call) breakOff() {
	if c.outer == nil {
		caller.Close(c.r.Context())
	}
	_ = c.control.SetWriteDeadline(time.Unix(1, 0))
}
