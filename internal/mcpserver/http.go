package mcpserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

const (
	// maxRequest is far more than a query and a cursor need.
	maxRequest = 1 << 20
	// maxBatch bounds the messages of one request, whose answers are all held until the last is made. MCP has since dropped batches.
	maxBatch = 16
)

// Handler serves MCP over streamable HTTP. Its tools call spur, the handler of
// /api/v1/, in this process, with each request's Authorization header and no
// cookie. It keeps no sessions, so any gateway can take any request.
func Handler(spur http.Handler, version string) http.Handler {
	c, _ := client.New(client.Config{Server: "http://spur", Transport: inProcess{spur}, RetryFor: -1}) // It fails only for a bad URL.
	server := New(c, version)
	server.AddReceivingMiddleware(oneAtATime)
	return guard(c, mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, &mcp.StreamableHTTPOptions{
		Stateless:                    true,
		JSONResponse:                 true,
		MaxRequestBodyBytes:          maxRequest,
		PropagateRequestCancellation: true,
		// The gateway checks Host for all its routes, and knows the names of a reverse proxy, which this check would refuse.
		DisableLocalhostProtection: true,
	}))
}

// guard refuses a request with a bad token, as MCP asks: with
// an HTTP status and before any message is read, so that a client knows to sign in again.
func guard(c *client.Client, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.WithContext(context.WithValue(r.Context(), senderKey{}, &sender{Request: r}))
		if err := cmp.Or(checkToken(c, r), checkBatch(r)); err != nil {
			refuse(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// checkToken asks the API who the caller is. A request with no token reads public repositories.
func checkToken(c *client.Client, r *http.Request) error {
	if len(r.Header["Authorization"]) == 0 {
		return nil
	}
	_, err := c.Session(r.Context())
	return err
}

// checkBatch refuses a long batch. It leaves r's body to be read again, and what else is wrong with that to the SDK.
func checkBatch(r *http.Request) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxRequest+1))
	if err != nil {
		return api.Errorf(api.CodeInvalidRequest, "Send the whole request again.", "the body can't be read: %v", err)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	// The SDK would run the first value of such a body, whose messages Unmarshal doesn't count.
	if len(body) > 0 && len(body) <= maxRequest && !json.Valid(body) {
		return api.Errorf(api.CodeInvalidRequest, "Send one JSON-RPC message, or one batch.", "the body is not one JSON value")
	}
	var batch []struct{}
	_ = json.Unmarshal(body, &batch)
	if len(batch) > maxBatch {
		return api.Errorf(api.CodeTooLarge, "Send each message as a request of its own.", "a batch may hold at most %d messages", maxBatch)
	}
	return nil
}

// sender is the HTTP request that some messages came in. Their contexts hold it.
type sender struct {
	*http.Request
	// working is held while one of the messages is handled.
	working sync.Mutex
}

type senderKey struct{}

func senderOf(ctx context.Context) *sender { return ctx.Value(senderKey{}).(*sender) }

// oneAtATime keeps a batch to the memory of one call, which is what the gateway reserves for a request.
func oneAtATime(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
		from := senderOf(ctx)
		from.working.Lock()
		defer from.working.Unlock()
		return next(ctx, method, req)
	}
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

// inProcess carries calls to a handler as if they came from the sender in their context.
type inProcess struct{ api http.Handler }

func (t inProcess) RoundTrip(out *http.Request) (*http.Response, error) {
	in, from := out.Clone(out.Context()), senderOf(out.Context())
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
