//go:build stress

package strain_test

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/checker/contract"
)

const (
	// stallers is the connections of a stall, from as many callers. Each may take half of what the others leave, so they can take all.
	stallers, stallingCallers = 600, 12
	// withheld is the end of a request that a staller doesn't send at once.
	withheld = 1000
)

// stall is a request whose client is slow to read the answer, or to send the end.
type stall struct {
	name    string
	slow    bool
	sending bool
	prepare func(*stage) func(caller int) request
}

func (s *stage) readingLines(line string) func(int) request {
	s.publishLines()
	return s.byUsers(request{line: line})
}

var stalls = []stall{
	{"pages", false, false, func(s *stage) func(int) request { return s.readingLines(largestPage) }},
	{"exports", true, false, func(s *stage) func(int) request { return s.readingLines("GET export?q=other") }},
	{"files", true, false, func(s *stage) func(int) request { return s.readingLines("GET file?repo=o/lines&path=large") }},
	{"folders", true, false, func(s *stage) func(int) request {
		s.publishFolder(500)
		return s.byUsers(request{line: "GET tree?repo=o/folder"})
	}},
	{"a team", true, false, func(s *stage) func(int) request {
		s.makeLargestTeam()
		return s.byAdmin("GET teams/t", nil)
	}},
	{"headers", true, true, func(s *stage) func(int) request {
		return s.byUsers(request{line: "GET search?q=" + strings.Repeat("x", limits.HeaderBytes-withheld)})
	}},
	{"bodies", false, true, func(s *stage) func(int) request {
		return s.byUsers(request{line: "POST search", body: []string{strings.Repeat(" ", limits.ReadRequestBytes)}})
	}},
	{"bodies of teams", true, true, func(s *stage) func(int) request {
		return s.byAdmin("PUT teams/t#", jsonBody(api.Team{Members: mostMembers}))
	}},
	{"small pushes", false, true, func(s *stage) func(int) request {
		return s.byPushers(1, pushLines(contract.File{Path: "f", Content: babble(0, 900_000)}))
	}},
	{"large pushes", true, true, func(s *stage) func(int) request {
		const files = 5000
		return s.byPushers(files, strings.Join(numbered(`{"path": "%d", "content": "`+strings.Repeat("x", 1000)+`"}`+"\n", files), ""))
	}},
	{"long lines", true, true, func(s *stage) func(int) request {
		return s.byPushers(1, pushLines(contract.File{Path: "f", Content: babble(0, 5_000_000)}))
	}},
}

func TestSlowAndSilentClientsHoldUpNoOther(t *testing.T) {
	for _, kind := range stalls {
		for pace, trickles := range map[string]bool{"silent": false, "slow": true} {
			if (kind.slow || !trickles) && !*full {
				continue
			}
			t.Run(kind.name+", "+pace, func(t *testing.T) {
				s := newStage(t)
				requestOf := kind.prepare(s)
				s.withstand(func() {
					ctx, stop := context.WithCancel(t.Context())
					var clients sync.WaitGroup
					defer clients.Wait()
					defer stop()
					for caller := range stallingCallers {
						r := requestOf(caller)
						var text bytes.Buffer
						require.NoError(t, s.httpRequest(ctx, r).Write(&text))
						for range stallers / stallingCallers {
							conn := s.dial(ctx, r.address)
							clients.Go(func() { stallOn(ctx, conn, text.Bytes(), kind.sending, trickles) })
						}
					}
					time.Sleep(strainTime())
					s.requireOthersAreServed()
				})
			})
		}
	}
}

// dial returns a connection with a small buffer, which closes when ctx ends.
func (s *stage) dial(ctx context.Context, address int) net.Conn {
	conn, err := dialerAt(address).DialContext(ctx, "tcp", strings.TrimPrefix(s.URL, "http://"))
	require.NoError(s.t, err)
	require.NoError(s.t, conn.(*net.TCPConn).SetReadBuffer(4096))
	context.AfterFunc(ctx, func() { conn.Close() })
	return conn
}

// stallOn sends a request, or all but its end. If it trickles, it then moves a byte ten times a second. It ends when it is dropped.
func stallOn(ctx context.Context, conn net.Conn, text []byte, sending, trickles bool) {
	rest := len(text)
	if sending {
		rest -= withheld
	}
	_, err := conn.Write(text[:rest])
	for err == nil && trickles && wait.Sleep(ctx, 100*time.Millisecond) {
		if rest < len(text) {
			_, err = conn.Write(text[rest : rest+1])
			rest++
		} else {
			_, err = conn.Read(make([]byte, 1))
		}
	}
}

// requireOthersAreServed makes one request of each kind that needs memory of the gateway.
func (s *stage) requireOthersAreServed() {
	ctx := s.t.Context()
	export, err := s.light.Export(ctx, "haystack repo:light/r")
	require.NoError(s.t, err)
	require.Len(s.t, export.Files, 1)
	_, err = s.light.File(ctx, "light/r", "f", "")
	require.NoError(s.t, err)
	for _, r := range []request{
		{line: "GET readable", token: s.light.Token},
		{line: "POST /mcp", token: s.light.Token, body: toolCalls("haystack")},
		{line: "POST push", token: s.token("another", "p"), body: []string{pushHeader(atOnce, 1, 1), pushLines(contract.File{Path: "f", Content: babble(1, 500_000)})}},
	} {
		require.Equal(s.t, answered, s.send(ctx, clientAt(atOnce), r), r.line)
	}
	s.requireRevocationLands()
}
