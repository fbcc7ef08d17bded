//go:build linux

package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// exchange is a request on its way through a proxy that has a bug.
type exchange struct {
	method, path string
	body         []byte
	// forward returns the real cluster's answer to a body.
	forward func(body []byte) ([]byte, error)
}

// push decodes the request if it is a push of changes.
func (e exchange) push() (push contract.Push, ok bool) {
	lines := json.NewDecoder(bytes.NewReader(e.body))
	if !strings.HasPrefix(e.path, "/api/v1/push") || lines.Decode(&push) != nil {
		return push, false
	}
	for file := (contract.File{}); lines.Decode(&file) == nil; {
		push.Files = append(push.Files, file)
	}
	return push, !push.Full && *push.Base != ""
}

// withPage forwards the request, and lets change at the answer if it is a page.
func (e exchange) withPage(change func(*contract.Page)) ([]byte, error) {
	answer, err := e.forward(e.body)
	var page contract.Page
	if err != nil || e.path != "/api/v1/search" || json.Unmarshal(answer, &page) != nil {
		return answer, err
	}
	change(&page)
	return json.Marshal(page)
}

type bug func(exchange) ([]byte, error)

func forgetsRevocations(e exchange) ([]byte, error) {
	if e.method == http.MethodPatch && bytes.Contains(e.body, []byte(`"readers"`)) {
		return []byte("{}"), nil
	}
	return e.forward(e.body)
}

// mixesCommits adds to each page a result that an earlier page had for the same repository.
func mixesCommits() bug {
	var earlier sync.Map
	return func(e exchange) ([]byte, error) {
		return e.withPage(func(page *contract.Page) {
			if len(page.Results) > 1 {
				if old, ok := earlier.Swap(page.Results[0].Locations[0].Repo, page.Results[0]); ok {
					page.Results[1] = old.(contract.Result)
				}
			}
		})
	}
}

func dropsAShard(e exchange) ([]byte, error) {
	return e.withPage(func(page *contract.Page) {
		page.Results = slices.DeleteFunc(page.Results, func(result contract.Result) bool { return result.Blob[32] == '0' })
	})
}

func losesPushes(e exchange) ([]byte, error) {
	if push, ok := e.push(); ok && strings.HasSuffix(push.Commit, "7") {
		return json.Marshal(contract.Ack{Repo: push.Repo, Commit: push.Commit, Searchable: strings.Contains(e.path, "wait")})
	}
	return e.forward(e.body)
}

func leavesDeletedFiles(e exchange) ([]byte, error) {
	if push, ok := e.push(); ok {
		push.Files = slices.DeleteFunc(push.Files, func(file contract.File) bool { return file.Delete })
		return e.forward(push.Body())
	}
	return e.forward(e.body)
}

func hidesLag(e exchange) ([]byte, error) {
	return e.withPage(func(page *contract.Page) { page.Lag = contract.Lag{} })
}

// behind returns the URL of a proxy with this bug.
func behind(t *testing.T, gateway string, planted bug) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // a cut-off body is the gateway's to refuse
		answer, err := planted(exchange{r.Method, r.RequestURI, body, func(body []byte) ([]byte, error) {
			return (&contract.Client{URL: gateway}).Do(r.Context(), r.Method, r.RequestURI, bytes.NewReader(body), r.Header)
		}})
		if refusal, ok := errors.AsType[*contract.Refusal](err); ok {
			w.Header().Set("Retry-After", refusal.RetryAfter)
			w.WriteHeader(refusal.Status)
			answer, _ = json.Marshal(map[string]any{"error": refusal})
		} else if err != nil {
			panic(http.ErrAbortHandler)
		}
		_, _ = w.Write(answer)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// The checker's own load must run into each bug, and its rules must name it. The trial's load goes
// straight to the same cluster, and finds nothing.
func TestTheCheckerCatchesPlantedBugs(t *testing.T) {
	shape := lean(2, 1)
	shape.Members[harness.Relay] = 1
	tr := begin(t, 60, shape)
	bugs := []struct {
		name    string
		planted bug
		rule    checker.Rule
		load    *checker.Load
	}{
		{name: "stale permission", planted: forgetsRevocations, rule: checker.RuleAccess},
		{name: "mixed commit", planted: mixesCommits(), rule: checker.RuleOneCommit},
		{name: "silently dropped shard", planted: dropsAShard, rule: checker.RuleComplete},
		{name: "lost push", planted: losesPushes, rule: checker.RuleDurable},
		{name: "leftover file", planted: leavesDeletedFiles, rule: checker.RuleInCommit},
		{name: "unreported lag", planted: hidesLag, rule: checker.RuleLag},
	}
	dir := t.TempDir()
	for i, b := range bugs {
		gateways := []string{behind(t, tr.admin.URL, b.planted)}
		bugs[i].load = startLoad(t, checker.Config{Gateways: gateways, AdminToken: tr.AdminToken, Record: filepath.Join(dir, b.name), Seed: 61})
	}
	for _, b := range bugs {
		tr.Await("enough pushes for "+b.name, func(context.Context) error {
			if pushes, _ := b.load.Progress(); pushes < 200 {
				return errors.New("too few")
			}
			return nil
		})
	}
	undo := tr.starve(tr.Members(harness.Relay)[0])
	time.Sleep(13 * time.Second)
	undo()
	for _, b := range bugs {
		report := finishLoad(t, b.load, filepath.Join(dir, b.name), harness.Patience)
		require.Contains(t, report.Broken, b.rule, "%s: %s", b.name, report)
	}
	tr.end()
}
