package client

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/zstd"

	"github.com/spur-search/spur/api"
)

// pushBuffer is large enough that a push of small files costs few system calls.
const pushBuffer = 256 << 10

// These take megabytes, which cost more to make than a usual push does to send.
var (
	pushBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, pushBuffer) }}
	compressors = sync.Pool{New: func() any {
		// The gateway must hold a window for each push in progress, and a larger one gains little on source files. These options can't fail.
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20))
		return compressor
	}}
)

// Push is a commit to send.
type Push struct {
	// Header.Files must count what Lines yields. If Header.Key is empty, the push gets a random one.
	// So set it if you may send the push again yourself, with a token that can only push.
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
	if push.Header.Key == "" {
		push.Header.Key = rand.Text()
	}
	answer, err := c.sendPush(ctx, push)
	// A gateway of the last release serves beside this one during an upgrade. It goes by Guess and Unconfirmed.
	if api.HasCode(err, api.CodeInvalidRequest) && strings.Contains(err.Error(), `unknown object member name "evidence"`) {
		push.Header.Evidence = ""
		return c.sendPush(ctx, push)
	}
	return answer, err
}

func (c *Client) sendPush(ctx context.Context, push Push) (*api.PushResponse, error) {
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
	if !c.link.onLoopback() {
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
		return nil, c.link.errNotSpur("200 OK for another commit")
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

func (p Push) write(w io.Writer) error { return buffered(w, p.writeHeader, p.writeLines) }

// writeCompressed gives the header a frame of its own, so that a gateway can read that without decoding any file.
func (p Push) writeCompressed(w io.Writer) error {
	return buffered(w, compressed(p.writeHeader), compressed(p.writeLines))
}

func (p Push) writeHeader(w io.Writer) error {
	return json.MarshalEncode(jsontext.NewEncoder(w), &p.Header)
}

func (p Push) writeLines(w io.Writer) error {
	if p.Lines == nil {
		return nil
	}
	encoder := jsontext.NewEncoder(w)
	for line, err := range p.Lines {
		if err != nil {
			return sourceError{err}
		}
		if err := json.MarshalEncode(encoder, &line); err != nil {
			return err
		}
	}
	return nil
}

// buffered writes some parts of a body, one after another.
func buffered(w io.Writer, parts ...func(io.Writer) error) error {
	buffer := pushBuffers.Get().(*bufio.Writer)
	defer pushBuffers.Put(buffer)
	buffer.Reset(w)
	defer buffer.Reset(nil)
	for _, write := range parts {
		if err := write(buffer); err != nil {
			return err
		}
	}
	return buffer.Flush()
}

// compressed makes a part one zstd frame.
func compressed(write func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		compressor := compressors.Get().(*zstd.Encoder)
		defer compressors.Put(compressor)
		compressor.Reset(w)
		defer compressor.Reset(io.Discard) // After a failure, this waits for its goroutines without ending the frame.
		if err := write(compressor); err != nil {
			return err
		}
		return compressor.Close()
	}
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
