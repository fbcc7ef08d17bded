package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
)

// bounded is a server behind a boundedListener. It answers every request with 200, once the body has come.
type bounded struct {
	*testing.T
	listener *boundedListener
}

func serveBounded(t *testing.T, connections int) bounded {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := newBoundedListener(inner, func() int { return connections })
	server := listener.server(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return bounded{t, listener}
}

func (b bounded) dial(from string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	conn, err := dialer.Dial("tcp", b.listener.Addr().String())
	if err != nil && from != "127.0.0.1" {
		b.Skipf("needs a second loopback address: %v", err)
	}
	require.NoError(b, err)
	require.NoError(b, conn.SetDeadline(time.Now().Add(patience)))
	b.Cleanup(func() { conn.Close() })
	return conn
}

func (b bounded) requireAnswers(conn net.Conn, header string) {
	_, err := fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: spur\r\nLong: %s\r\n\r\n", header)
	require.NoError(b, err)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(b, err)
	resp.Body.Close()
	require.Equal(b, http.StatusOK, resp.StatusCode)
}

func TestAFloodOfConnectionsClosesOnlyItsOwn(t *testing.T) {
	const limit = 10
	for name, sent := range map[string]string{"idle": "", "busy": "POST / HTTP/1.1\r\nHost: spur\r\nContent-Length: 1\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			b := serveBounded(t, limit)
			older := b.dial("127.0.0.1")
			for range 5 * limit {
				_, _ = io.WriteString(b.dial("127.0.0.2"), sent)
			}
			b.requireAnswers(b.dial("127.0.0.1"), "")
			b.requireAnswers(older, "")
			b.listener.mu.Lock()
			defer b.listener.mu.Unlock()
			require.Equal(t, limit, b.listener.count)
		})
	}
}

func TestLongHeadersShareABudget(t *testing.T) {
	b := serveBounded(t, mostConnections)
	long := strings.Repeat("x", limits.HeaderBytes)
	const kept = headerBudget / (headerGrowth * limits.HeaderBytes)
	const flood = 2 * kept
	ended := make(chan error, flood)
	for range flood {
		conn := b.dial("127.0.0.2")
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nLong: "+long)
		go func() {
			_, err := io.Copy(io.Discard, conn)
			ended <- err
		}()
	}
	for range flood - kept {
		require.NotErrorIs(t, <-ended, os.ErrDeadlineExceeded)
	}
	other := b.dial("127.0.0.1")
	for range flood {
		b.requireAnswers(other, long)
	}
}
