package contract

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// silent returns a client of a server that accepts nothing, as when its process is paused.
func silent(t *testing.T) (*Client, net.Listener) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return &Client{URL: "http://" + listener.Addr().String()}, listener
}

func TestAPausedServerHasTheRequestAndTheClose(t *testing.T) {
	client, listener := silent(t)
	err := client.Abandon(t.Context(), 200*time.Millisecond, func(ctx context.Context, c *Client) error { return c.DeleteRepo(ctx, "a/b") })
	require.ErrorIs(t, err, ErrAbandoned)
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	request, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(request), "DELETE /api/v1/repos/a/b")
}

// The FIN waits behind more bytes than the server's kernel will take.
func TestACloseThatCannotArriveIsNotClaimed(t *testing.T) {
	client, _ := silent(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := client.Abandon(ctx, 0, func(ctx context.Context, c *Client) error {
		_, err := c.Do(ctx, http.MethodPost, "/", strings.NewReader(strings.Repeat("x", 64<<20)), nil)
		return err
	})
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrAbandoned)
}

func TestAnAnswerInTimeIsReturned(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	err := (&Client{URL: server.URL}).Abandon(t.Context(), time.Hour, func(ctx context.Context, c *Client) error { return c.Ready(ctx) })
	require.Equal(t, http.StatusNotFound, StatusOf(err))
}
