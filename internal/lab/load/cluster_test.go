package load

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func refuse(w http.ResponseWriter, code string) {
	refusal := api.Errorf(code, "a hint", "refused")
	w.WriteHeader(refusal.Status())
	_ = api.Encode(w, api.ErrorResponse{Error: refusal})
}

func connect(t *testing.T, urls ...string) *Cluster {
	cluster, err := Connect(urls, "token")
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

func TestSearchLeavesAGatewayThatFails(t *testing.T) {
	for name, broken := range map[string]http.HandlerFunc{
		"silent": func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		},
		"crashing":    func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"unavailable": func(w http.ResponseWriter, _ *http.Request) { refuse(w, api.CodeUnavailable) },
	} {
		t.Run(name, func(t *testing.T) {
			healthy := serve(t, func(w http.ResponseWriter, _ *http.Request) { _ = api.Encode(w, api.SearchResponse{Snapshot: "s"}) })
			cluster := connect(t, serve(t, broken), healthy)
			for range 4 {
				answer, err := cluster.Search(t.Context(), "", api.SearchRequest{Query: "x"})
				require.NoError(t, err)
				require.Equal(t, "s", answer.Snapshot)
			}
		})
	}
}

func TestOnlyTheAdminRetriesARefusal(t *testing.T) {
	var calls atomic.Int32
	cluster := connect(t, serve(t, func(w http.ResponseWriter, _ *http.Request) {
		refuse(w, []string{api.CodeRateLimited, api.CodeRateLimited, api.CodeUnavailable, api.CodeForbidden}[calls.Add(1)-1])
	}))
	_, err := cluster.Search(t.Context(), "", api.SearchRequest{Query: "x"})
	require.True(t, api.HasCode(err, api.CodeRateLimited))

	err = cluster.Admin(t.Context(), func(ctx context.Context, server *client.Client) error { return server.PutTeam(ctx, "a/b", nil) })
	require.True(t, api.HasCode(err, api.CodeForbidden))
	require.EqualValues(t, 4, calls.Load())
}
