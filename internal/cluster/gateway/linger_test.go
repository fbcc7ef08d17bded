package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/caller"
)

func TestABusyRefusalKeepsItsConnectionIfTheBodyEnds(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := newCall(w, r, "id", time.Minute)
		c.finish(api.Errorf(api.CodeRateLimited, "Wait.", "busy"))
		c.linger()
	}))
	server.Config.ConnContext = caller.WithConn
	server.Start()
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	answers := bufio.NewReader(conn)
	const head = "POST / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
	for _, rest := range []string{fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", 1<<20, strings.Repeat("x", 1<<20)), "no chunk\r\n" + head} {
		_, err = io.WriteString(conn, head)
		require.NoError(t, err)
		answer, err := http.ReadResponse(answers, nil)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, http.StatusTooManyRequests, answer.StatusCode)
		require.False(t, answer.Close)
		_, err = io.WriteString(conn, rest)
		require.NoError(t, err)
	}
	_, err = answers.ReadByte()
	require.Error(t, err, "what follows a broken body is no request")
}
