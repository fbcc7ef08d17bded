//go:build stress

package strain_test

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/scenario"
	"github.com/spur-search/spur/test/harness"
)

// It adds the cases that take minutes, and holds the light user to the default timeout. It is off because it takes
// half an hour, and needs idle cores. Turn it on after a change to a limit or a budget. See journal/floods-and-worst-inputs.md.
var full = flag.Bool("full", false, "also run the slow cases, and search with the default timeout")

// growthCap is what the kernel allows a process. It counts addresses and not pages, so it leaves room above the goal.
const growthCap = 2 * scenario.GrowthGoal * 1e6

// stage is a cluster whose processes can't grow past a cap, with a public repository for a light user.
type stage struct {
	*harness.Cluster
	t     *testing.T
	light *contract.Client
}

// newStage bounds the cache, which would take what the machine has spare.
func newStage(t *testing.T) *stage { return newStageWithCache(t, 128) }

func newStageWithCache(t *testing.T, cacheMiB int) *stage {
	c := harness.Up(t, "--shards", "4", "--nodes", "2", "--replicas", "2", "--cache-mib", fmt.Sprint(cacheMiB))
	s := &stage{Cluster: c, t: t}
	s.publish("light/r", contract.File{Path: "f", Content: "haystack\n"})
	s.light = c.Admin.As(s.token("light"))
	return s
}

func (s *stage) token(user string, pushTo ...string) string {
	token, err := s.Admin.NewToken(s.t.Context(), user, 7200, pushTo...)
	require.NoError(s.t, err)
	return token
}

// tokens returns those of atOnce users, who each have a share of their own.
func (s *stage) tokens(pushTo ...string) (tokens []string) {
	for i := range atOnce {
		tokens = append(tokens, s.token(fmt.Sprint("user", i), pushTo...))
	}
	return tokens
}

func (s *stage) publish(repo string, files ...contract.File) {
	require.NoError(s.t, s.Admin.PutRepo(s.t.Context(), repo, contract.Settings{Public: true}))
	harness.PushSearchable(s.t, s.Admin, contract.Push{Repo: repo, Commit: "1", Full: true, Files: files})
}

// withstand runs a strain, during which no process may end or grow by over the goal, and the light user's searches must be whole.
func (s *stage) withstand(strain func()) {
	processes := s.Processes()
	before, peak := map[string]int64{}, map[string]int64{}
	for _, p := range processes {
		p.CapGrowth(s.t, growthCap)
		before[p.Name] = p.Memory()
	}
	var searches tally
	ctx, stop := context.WithCancel(s.t.Context())
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop()
	watchers.Go(every(ctx, 20*time.Millisecond, func() {
		for _, p := range processes {
			peak[p.Name] = max(peak[p.Name], (p.Memory()-before[p.Name])/1e6)
		}
	}))
	watchers.Go(every(ctx, 200*time.Millisecond, func() { searches.add(s.searchLightly()) }))
	strain()
	stop()
	watchers.Wait()

	s.t.Logf("growth in MB: %v; the light user's searches: %v", peak, searches.counts())
	for _, p := range processes {
		assert.True(s.t, p.Alive(), "%s has ended", p.Name)
		assert.LessOrEqual(s.t, peak[p.Name], int64(scenario.GrowthGoal), "the growth of %s in MB", p.Name)
	}
	searches.assertOnly(s.t, whole)
}

// every returns a loop that takes a step at once, and then after each pause, until ctx ends.
func every(ctx context.Context, pause time.Duration, step func()) func() {
	return func() {
		for step(); wait.Sleep(ctx, pause); {
			step()
		}
	}
}

const whole = "whole"

func (s *stage) searchLightly() (outcome string) {
	search := contract.Search{Query: "haystack repo:light/r", TimeoutMS: api.MaxTimeoutMS}
	if *full {
		search.TimeoutMS = 0
	}
	page, err := s.light.Search(s.t.Context(), search)
	switch {
	case err != nil:
		return err.Error()
	case page.Partial || len(page.Results) != 1:
		return fmt.Sprint(len(page.Results), " results, ", page.Reasons)
	}
	return whole
}

// tally counts outcomes. It is safe for concurrent use.
type tally struct {
	mu   sync.Mutex
	seen map[string]int
}

func (t *tally) add(outcome string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seen == nil {
		t.seen = map[string]int{}
	}
	t.seen[outcome]++
}

func (t *tally) counts() map[string]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.seen)
}

func (t *tally) assertOnly(test *testing.T, allowed ...string) {
	others := t.counts()
	for _, outcome := range allowed {
		delete(others, outcome)
	}
	assert.Empty(test, others, "only %q may come", allowed)
}

// servedSome reports whether any request has got something other than 429.
func (t *tally) servedSome() bool {
	counts := t.counts()
	delete(counts, api.CodeRateLimited)
	return len(counts) > 0
}

// assertServedOrBusy is for the requests of a strain.
func (t *tally) assertServedOrBusy(test *testing.T, served ...string) {
	t.assertOnly(test, append(served, api.CodeRateLimited)...)
	assert.True(test, t.servedSome(), "some are served")
}

// request is one that a caller sends.
type request struct {
	// line is a method and a path, which is under /api/v1 unless it begins with a slash.
	line, token string
	// The body is its parts in a row, so that requests can share a large one.
	body   []string
	header http.Header
	// address picks one of the loopback addresses to send from.
	address int
}

func jsonBody(value any) []string {
	text, _ := json.Marshal(value) // The tests' values all have JSON.
	return []string{string(text)}
}

// dialerAt dials from one of the loopback addresses. Linux takes all of 127.0.0.0/8 for this machine.
func dialerAt(address int) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+address))}}
}

// clientAt returns a client with connections of its own.
func clientAt(address int) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: dialerAt(address).DialContext}}
}

func (s *stage) httpRequest(ctx context.Context, r request) *http.Request {
	method, path, _ := strings.Cut(r.line, " ")
	if !strings.HasPrefix(path, "/") {
		path = "/api/v1/" + path
	}
	req, err := http.NewRequestWithContext(ctx, method, s.URL+path, nil)
	require.NoError(s.t, err)
	var parts []io.Reader
	for _, part := range r.body {
		parts = append(parts, strings.NewReader(part))
		req.ContentLength += int64(len(part))
		req.Body = io.NopCloser(io.MultiReader(parts...))
	}
	req.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
	maps.Copy(req.Header, r.header)
	if r.token != "" {
		req.Header.Set("Authorization", "Bearer "+r.token)
	}
	return req
}

// The outcomes of a request that aren't the code of a refusal.
const (
	answered  = "answered"
	brokenOff = "broken off"
)

// send reads a whole answer, and keeps none of it.
func (s *stage) send(ctx context.Context, client *http.Client, r request) (outcome string) {
	resp, err := client.Do(s.httpRequest(ctx, r))
	if err != nil {
		return brokenOff
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		var refusal struct{ Error api.Error }
		_ = json.NewDecoder(resp.Body).Decode(&refusal) // Without a code, the status tells.
		outcome = cmp.Or(refusal.Error.Code, resp.Status)
		if resp.StatusCode == http.StatusBadRequest {
			outcome += ": " + refusal.Error.Message
		}
	}
	if _, err := io.Copy(io.Discard, resp.Body); err != nil {
		return brokenOff
	}
	return cmp.Or(outcome, answered)
}
