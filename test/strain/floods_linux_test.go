//go:build stress

package strain_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// flood is many connections that each send one request after another. prepare returns the request of a connection's turn.
type flood struct {
	name        string
	slow        bool
	connections int
	// expected is what its requests get when they aren't refused for the flood.
	expected string
	prepare  func(*stage) func(connection, turn int) request
}

func always(r request) func(int, int) request { return func(int, int) request { return r } }

// pushing sends trees of 12 files, of about so many bytes together, which alternate.
func pushing(token string, bytes int) func(int, int) request {
	var trees [2]string
	for i := range trees {
		var files []contract.File
		for j, path := range numbered("%d.txt", 12) {
			files = append(files, contract.File{Path: path, Content: babble(12*i+j, bytes/12)})
		}
		trees[i] = pushLines(files...)
	}
	return func(connection, turn int) request {
		return request{line: "POST push", token: token, body: []string{pushHeader(connection, turn, 12), trees[turn%2]}}
	}
}

var floods = []flood{
	{"lists of repositories", false, 2000, answered, func(s *stage) func(int, int) request {
		s.makeRepos(1000, contract.Settings{Public: true})
		return always(request{line: "GET readable"})
	}},
	{"lists of tools", false, 1500, answered, func(*stage) func(int, int) request {
		return always(request{line: "POST /mcp", body: []string{`{"jsonrpc": "2.0", "id": 1, "method": "tools/list"}`}})
	}},
	{"costly parses with made-up tokens", false, 500, api.CodeUnauthenticated, func(*stage) func(int, int) request {
		body := jsonBody(contract.Search{Query: wideClasses})
		return func(int, int) request { return request{line: "POST search", token: "spur_" + rand.Text(), body: body} }
	}},
	{"costly parses", true, 200, answered, func(*stage) func(int, int) request {
		return always(request{line: "POST search", body: jsonBody(contract.Search{Query: wideClasses})})
	}},
	{"weak regexes from 60 addresses", true, 240, api.CodeTooBroad, func(s *stage) func(int, int) request {
		s.publishBabble()
		body := jsonBody(contract.Search{Query: growingRegexes(128), TimeoutMS: api.MaxTimeoutMS})
		return func(connection, _ int) request {
			return request{line: "POST search", body: body, address: connection % 60}
		}
	}},
	{"the web page", true, 2000, answered, func(*stage) func(int, int) request { return always(request{line: "GET /"}) }},
	{"probes", true, 2000, answered, func(*stage) func(int, int) request { return always(request{line: "GET /readyz"}) }},
	{"paths that don't exist", true, 2000, api.CodeNotFound, func(*stage) func(int, int) request {
		return always(request{line: "GET none"})
	}},
	{"sign-ins", true, 2000, answered, func(s *stage) func(int, int) request {
		return always(request{line: "POST session", body: jsonBody(api.Token{Token: s.token("flooder")})})
	}},
	{"long folders", true, 200, answered, func(s *stage) func(int, int) request {
		s.publishFolder(500)
		return always(request{line: "GET tree?repo=o/folder"})
	}},
	{"the admin's reads", true, 2000, answered, func(s *stage) func(int, int) request {
		return always(request{line: "GET repos/light/r", token: s.AdminToken})
	}},
	{"the admin's status", true, 2000, answered, func(s *stage) func(int, int) request {
		return always(request{line: "GET status", token: s.AdminToken})
	}},
	{"the admin's writes", false, 2000, answered, func(s *stage) func(int, int) request {
		return func(connection, turn int) request {
			return request{line: fmt.Sprint("PUT repos/o/r", connection), token: s.AdminToken, body: jsonBody(contract.Settings{Stars: turn})}
		}
	}},
	{"pushes of 360 kB", false, 900, answered, func(s *stage) func(int, int) request { return pushing(s.token("hook", "p"), 360_000) }},
	{"pushes of 1 MB", true, 1024, answered, func(s *stage) func(int, int) request { return pushing(s.AdminToken, 1_000_000) }},
	{"pushes of new files", true, 900, answered, func(s *stage) func(int, int) request {
		return func(connection, turn int) request {
			lines := pushLines(contract.File{Path: "f.txt", Content: babble(connection<<20+turn, 20_000)})
			return request{line: "POST push", token: s.AdminToken, body: []string{pushHeader(connection, turn, 1), lines}}
		}
	}},
}

func TestAFloodFailsNoSearchOfALightUser(t *testing.T) {
	for _, f := range floods {
		if f.slow && !*full {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			s := newStage(t)
			requestOf := f.prepare(s)
			var outcomes tally
			s.withstand(func() {
				ctx, stop := context.WithCancel(t.Context())
				var flooders sync.WaitGroup
				defer flooders.Wait()
				defer stop()
				for connection := range f.connections {
					client := clientAt(requestOf(connection, 0).address)
					flooders.Go(func() {
						defer client.CloseIdleConnections()
						for turn := 0; ; turn++ {
							outcome := s.send(ctx, client, requestOf(connection, turn))
							if ctx.Err() != nil {
								return
							}
							outcomes.add(outcome)
						}
					})
				}
				time.Sleep(strainTime())
				s.requireRevocationLands()
				// The flood goes on until then, however slow the machine is.
				harness.Eventually(t, "a request of the flood to be served", func(context.Context) error {
					if !outcomes.servedSome() {
						return fmt.Errorf("the outcomes are %v", outcomes.counts())
					}
					return nil
				})
			})
			t.Log("the outcomes:", outcomes.counts())
			outcomes.assertServedOrBusy(t, f.expected, answered)
		})
	}
}

func strainTime() time.Duration {
	if *full {
		return 20 * time.Second
	}
	return 4 * time.Second
}

func (s *stage) requireRevocationLands() {
	_, err := s.Admin.Do(s.t.Context(), http.MethodDelete, "/api/v1/tokens", strings.NewReader(`{"user": "gone"}`), nil)
	require.NoError(s.t, err)
}
