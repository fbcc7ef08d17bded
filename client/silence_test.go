package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

// haltingGateway reads a request whole, and begins an answer. It ends that only if it is a push's.
type haltingGateway struct{}

func (haltingGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		_, _ = io.Copy(io.Discard, request.Body)
		answer := io.NopCloser(strings.NewReader(`{"repo": "o/r", "commit": "c", "searchable": true}`))
		return &http.Response{StatusCode: http.StatusOK, Body: answer}, context.Cause(request.Context())
	}
	r, w := io.Pipe()
	context.AfterFunc(request.Context(), func() { w.CloseWithError(context.Cause(request.Context())) })
	return &http.Response{StatusCode: http.StatusOK, Body: r}, nil
}

func TestNoCallWaitsForEverOnAPausedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paused, err := New(Config{Server: "http://spur.invalid", Transport: pausedGateway{}})
		require.NoError(t, err)
		_, err = paused.Repo(t.Context(), "o/r")
		require.ErrorContains(t, err, "silent")
		_, err = paused.Push(t.Context(), Push{})
		require.ErrorContains(t, err, "silent")
		_, err = paused.Export(t.Context(), "word", nil)
		require.ErrorContains(t, err, "silent")

		halting, err := New(Config{Server: "http://spur.invalid", Transport: haltingGateway{}})
		require.NoError(t, err)
		_, err = halting.Repo(t.Context(), "o/r")
		require.ErrorContains(t, err, "silent")
		slowSource := func(yield func(api.PushLine, error) bool) {
			time.Sleep(2 * maxSilence)
			yield(api.PushLine{Path: "a", Delete: true}, nil)
		}
		_, err = halting.Push(t.Context(), Push{Header: api.PushHeader{Repo: "o/r", Commit: "c"}, Lines: slowSource})
		require.NoError(t, err, "the wait was the caller's own")
	})
}
