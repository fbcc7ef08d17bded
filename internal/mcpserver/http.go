package mcpserver

import (
	"fmt"
	"io"
	"net/http"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/client"
)

// maxRequest is far more than a query and a cursor need.
const maxRequest = 1 << 20

// Handler serves MCP over streamable HTTP. Its tools call api, the handler of
// /api/v1/, in this process, with each request's Authorization header and no
// cookie. It keeps no sessions, so any gateway can take any request.
func Handler(api http.Handler, version string) http.Handler {
	return mcp.NewStreamableHTTPHandler(func(r *http.Request) *mcp.Server {
		c, err := client.New(client.Config{Server: "http://spur", Transport: inProcess{api, r}, RetryFor: -1})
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
	})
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
		if cause := recover(); cause != nil {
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
