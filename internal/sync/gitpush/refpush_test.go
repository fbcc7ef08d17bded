package gitpush

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestOnlyLargeUploadsAreAwaitedUntilAWaitFails(t *testing.T) {
	s := pushtest.NewServer(t)
	_, err := s.Client.Push(t.Context(), client.Push{Header: api.PushHeader{Repo: "o/r", Commit: "c", Full: true}})
	require.NoError(t, err)
	var requests atomic.Int32
	s.Loses = func(*http.Request) bool {
		requests.Add(1)
		return false
	}
	uploads := uploadWaiter{client: s.Client}
	asks := func(last Result) bool {
		uploads.await(t.Context(), last)
		return requests.Swap(0) > 0
	}
	large := Result{Repo: "o/r", Commit: "c", Bytes: worthAwaiting}
	require.False(t, asks(Result{Repo: "o/r", Commit: "c", Bytes: 1}))
	require.True(t, asks(large))
	require.True(t, asks(Result{Repo: "o/gone", Commit: "c", Bytes: worthAwaiting}))
	require.False(t, asks(large))
}
