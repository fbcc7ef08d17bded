package client

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

// pausedGateway takes a request, and never answers.
type pausedGateway struct{}

func (pausedGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func TestASilentGatewayIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Server: "http://spur.invalid", Transport: pausedGateway{}})
		require.NoError(t, err)
		began := time.Now()
		_, err = c.Search(t.Context(), api.SearchRequest{Query: "a", TimeoutMS: 2000})
		require.ErrorContains(t, err, "long after the timeout of 2s")
		require.Equal(t, 2*time.Second+lateStart, time.Since(began))
		_, err = c.Count(t.Context(), api.CountRequest{Query: "a"})
		require.ErrorContains(t, err, "long after the timeout of 1s")
	})
}
