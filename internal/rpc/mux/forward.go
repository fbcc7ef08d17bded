package mux

import (
	"bytes"
	"time"
)

// Forward has the server pass on each call whose To names another process, by the Caller that dial returns for that address.
// dial must not wait. It must come before Serve.
//
// A proxy knows nothing of a call but its address. It passes on the request's bytes, deadline and cancellation, and passes back the
// answer or the failure. It neither retries nor hedges. The answers to calls that came in one packet go back in one, if they are quick.
func (s *Server) Forward(dial func(address string) Caller) { s.dial = dial }

// splitName divides a request's name. A method begins with a slash, and an address has none.
func splitName(name []byte) (address, method []byte) {
	slash := max(0, bytes.IndexByte(name, '/'))
	return name[:slash], name[slash:]
}

// encoded is a message that a proxy doesn't decode.
type encoded []byte

func (e encoded) SizeVT() int                                  { return len(e) }
func (e encoded) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, e), nil }
func (e encoded) UnmarshalVT([]byte) error                     { panic("a proxy decodes nothing") }

// forward passes a request on. It takes no goroutine, and never waits.
func (c *caller) forward(r request, address, method []byte) {
	next := c.dial(string(address))
	call := &Call{Method: string(method), Request: encoded(r.body)}
	now := time.Now()
	if r.timeout != 0 {
		call.Deadline = now.Add(r.timeout)
	}
	if r.isHeld {
		call.SendAt = now
	}
	var together *group
	call.Done = func(answer []byte, err error) {
		result := outgoing{kind: kindAnswer, id: r.id, buffer: &buffer{answer}}
		if err != nil {
			result = failure(r.id, err)
		}
		if c.finish(result, together, true) {
			c.link.workers.Go(c.link.flush)
		}
	}
	together = c.begin(r, func() {
		next.Abandon(call)
		c.finish(outgoing{id: r.id}, together, false)
	})
	if together != nil {
		next.Start(call)
	}
}
