package mcpserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/inprocess"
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
	c := inprocess.Client(spur)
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
		r = r.WithContext(context.WithValue(inprocess.OnBehalfOf(r), workingKey{}, new(sync.Mutex)))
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

// workingKey holds, in the context of a request's messages, a mutex that is held while one of them is handled.
type workingKey struct{}

// oneAtATime keeps a batch to the memory of one call, which is what the gateway reserves for a request.
func oneAtATime(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, req mcp.Request) (mcp.Result, error) {
		working := ctx.Value(workingKey{}).(*sync.Mutex)
		working.Lock()
		defer working.Unlock()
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
