// Package inprocess lets a handler of one protocol be a client of the public API in the same process. Its calls pass
// the gateway's door as any others do, as the caller whose request it is answering, so it can show nothing that they couldn't read.
package inprocess

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spur-search/spur/client"
)

// Client returns a client of spur, the handler of /api/v1/. The context of each call must come from OnBehalfOf.
func Client(spur http.Handler) *client.Client {
	c, _ := client.New(client.Config{Server: "http://spur", Transport: inProcess{spur}, RetryFor: -1}) // It fails only for a bad URL.
	return c
}

type senderKey struct{}

// OnBehalfOf returns the context for calls that have a request's address and Authorization header, and no cookie.
func OnBehalfOf(r *http.Request) context.Context {
	return context.WithValue(r.Context(), senderKey{}, r)
}

// inProcess carries calls to a handler as if they came from the sender in their context.
type inProcess struct{ api http.Handler }

func (t inProcess) RoundTrip(out *http.Request) (*http.Response, error) {
	in, from := out.Clone(out.Context()), out.Context().Value(senderKey{}).(*http.Request)
	in.Host, in.RemoteAddr, in.TLS = from.Host, from.RemoteAddr, from.TLS
	in.Header["Authorization"] = from.Header["Authorization"]
	in.Header["X-Forwarded-For"] = from.Header["X-Forwarded-For"]
	if in.Body == nil {
		in.Body = http.NoBody
	}
	body, sink := io.Pipe()
	w := &responsePipe{PipeWriter: sink, header: http.Header{}, begun: make(chan *http.Response, 1)}
	go w.serve(t.api, in)
	response := <-w.begun
	response.Body = body
	return response, nil
}

// responsePipe streams a handler's answer, which may be a file of 100 MiB.
type responsePipe struct {
	*io.PipeWriter
	header http.Header
	begun  chan *http.Response
	sent   bool
}

func (w *responsePipe) serve(handler http.Handler, r *http.Request) {
	defer func() {
		// As net/http does: a handler may panic to abort its answer.
		cause := recover()
		if cause != nil {
			w.WriteHeader(http.StatusInternalServerError)
			w.CloseWithError(fmt.Errorf("the answer was aborted: %v", cause))
		}
	}()
	handler.ServeHTTP(w, r)
	w.WriteHeader(http.StatusOK)
	w.Close()
}

func (w *responsePipe) Header() http.Header { return w.header }

func (w *responsePipe) WriteHeader(status int) {
	if !w.sent {
		w.sent = true
		w.begun <- &http.Response{StatusCode: status, Status: http.StatusText(status), Header: w.header.Clone()}
	}
}

func (w *responsePipe) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.PipeWriter.Write(data)
}

// SetWriteDeadline lets a handler break off its answer, as on a connection, with a deadline that has passed.
func (w *responsePipe) SetWriteDeadline(deadline time.Time) error {
	if deadline.Before(time.Now()) {
		return w.CloseWithError(io.ErrUnexpectedEOF)
	}
	return nil
}
