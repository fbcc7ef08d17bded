package mcpserver

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// maxRequest is far more than a query and a cursor need.
const maxRequest = 1 << 20

// Handler serves MCP over streamable HTTP. Its tools call spur, the handler of
// /api/v1/, in this process, with each request's Authorization header and no
// cookie. It keeps no sessions, so any gateway can take any request.
func Handler(spur http.Handler, version string) http.Handler {
	return guard(spur, mcp.NewStreamableHTTPHandler(func(r *http.Request) *mcp.Server {
		c, err := clientFor(spur, r)
		if err != nil {
			return nil
		}
		return New(c, version)
	}, &mcp.StreamableHTTPOptions{
		Stateless:                    true,
		JSONResponse:                 true,
		MaxRequestBodyBytes:          maxRequest,
		PropagateRequestCancellation: true,
		// The check would refuse every request from a reverse proxy on the same machine, and
		// guards nothing here: a caller gets only what the API gives to the same Host and token.
		DisableLocalhostProtection: true,
	}))
}

// guard refuses a request from another site's page, or with a bad token, as MCP asks: with
// an HTTP status and before any message is read, so that a client knows to sign in again.
func guard(spur, next http.Handler) http.Handler {
	var origins http.CrossOriginProtection
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The check lets every GET pass, and MCP makes no such exception.
		if origins.Check(&http.Request{Method: http.MethodPost, Host: r.Host, URL: r.URL, Header: r.Header}) != nil {
			refuse(w, api.Errorf(api.CodeForbidden, "Call /mcp from a program, which sends no Origin header.", "the request comes from another site"))
			return
		}
		if err := checkToken(spur, r); err != nil {
			refuse(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// checkToken asks the API who the caller is. A request with no token reads public repositories.
func checkToken(spur http.Handler, r *http.Request) error {
	if len(r.Header["Authorization"]) == 0 {
		return nil
	}
	c, err := clientFor(spur, r)
	if err != nil {
		return err
	}
	_, err = c.Session(r.Context())
	return err
}

func refuse(w http.ResponseWriter, err error) {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok {
		refusal = api.Errorf(api.CodeUnavailable, "Try again in a moment.", "the token could not be checked")
	}
	switch refusal.Status() {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", `Bearer realm="spur", error="invalid_token"`)
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(refusal.Status())
	_ = api.Encode(w, api.ErrorResponse{Error: refusal}) // It fails only if the caller has gone.
}

// clientFor returns a client of the API that acts as the sender of r.
func clientFor(spur http.Handler, r *http.Request) (*client.Client, error) {
	return client.New(client.Config{Server: "http://spur", Transport: inProcess{spur, r}, RetryFor: -1})
}

// inProcess carries calls to a handler as if they came from the sender of caller.
type inProcess struct {
	api    http.Handler
	caller *http.Request
}

func (t inProcess) RoundTrip(out *http.Request) (*http.Response, error) {
	in := out.Clone(out.Context())
	in.Host, in.RemoteAddr, in.TLS = t.caller.Host, t.caller.RemoteAddr, t.caller.TLS
	in.Header["Authorization"] = t.caller.Header["Authorization"]
	in.Header["X-Forwarded-For"] = t.caller.Header["X-Forwarded-For"]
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
