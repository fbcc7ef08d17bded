package client

import (
	"bufio"
	"context"
	"errors"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/api"
)

// pushBuffer is large enough that a push of small files costs few system calls.
const pushBuffer = 256 << 10

// Push is a commit to send.
type Push struct {
	// Header.Files must count what Lines yields.
	Header api.PushHeader
	// Lines is ranged over once for each attempt, and never after Client.Push
	// returns. An error from it abandons the push, which then changes nothing.
	Lines iter.Seq2[api.PushLine, error]
	// Wait holds the answer until the push is searchable, for up to 60 seconds.
	Wait bool
}

// sourceError is the failure of Push.Lines, which no retry would mend.
type sourceError struct{ error }

// Push streams a commit to the server, holding one line in memory at a time.
// Once it returns without an error, the push is durable.
func (c *Client) Push(ctx context.Context, push Push) (*api.PushResponse, error) {
	req := request{
		method:   http.MethodPost,
		path:     "push",
		retryFor: defaultPushRetryFor,
		header:   http.Header{"Content-Type": {"application/jsonl"}},
		once:     true, // Even its base may have come back, if someone has undone it.
	}
	if push.Wait {
		req.query = url.Values{"wait": {"true"}}
	}
	write := push.write
	if !c.onLoopback() {
		req.header.Set("Content-Encoding", "zstd")
		write = push.writeCompressed
	}
	stop := func() {}
	defer func() { stop() }()
	req.body = func() (body io.Reader) {
		stop()
		body, stop = stream(write)
		return body
	}
	answer, err := call[api.PushResponse](ctx, c, req, nil)
	if source, ok := errors.AsType[sourceError](err); ok {
		return nil, source.error
	}
	if err == nil && answer.Commit != push.Header.Commit {
		return nil, c.errNotSpur("200 OK for another commit")
	}
	return answer, err
}

// stream turns write into a reader. After stop returns, write has returned.
func stream(write func(io.Writer) error) (body io.Reader, stop func()) {
	r, w := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		w.CloseWithError(write(w))
	}()
	return r, func() {
		r.Close()
		<-done
	}
}

// onLoopback reports whether the server is on this machine, where compressing
// costs more time than sending.
func (c *Client) onLoopback() bool {
	host := c.server.Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func (p Push) write(w io.Writer) error {
	buffered := bufio.NewWriterSize(w, pushBuffer)
	encoder := jsontext.NewEncoder(buffered)
	if err := json.MarshalEncode(encoder, &p.Header); err != nil {
		return err
	}
	if p.Lines != nil {
		for line, err := range p.Lines {
			if err != nil {
				return sourceError{err}
			}
			if err := json.MarshalEncode(encoder, &line); err != nil {
				return err
			}
		}
	}
	return buffered.Flush()
}

func (p Push) writeCompressed(w io.Writer) error {
	// The gateway must hold a window for each push in progress, and a larger one gains little on source files.
	compressor, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
	if err != nil {
		return err
	}
	if err := p.write(compressor); err != nil {
		compressor.Reset(io.Discard) // Waits for its goroutines without ending the frame.
		return err
	}
	return compressor.Close()
}

// MissingBlobs returns those of the git blob ids whose content a push must carry.
func (c *Client) MissingBlobs(ctx context.Context, ids []string) ([]string, error) {
	var missing []string
	for batch := range slices.Chunk(ids, api.MaxBlobList) {
		answer, err := call[api.BlobList](ctx, c, request{method: http.MethodPost, path: "blobs/missing"}, api.BlobList{Blobs: batch})
		if err != nil {
			return nil, err
		}
		missing = append(missing, answer.Blobs...)
	}
	return missing, nil
}
