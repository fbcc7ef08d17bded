//go:build linux && stress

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

	"github.com/stretchr/testify/assert"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// exchange is a request on its way through a proxy that has a bug.
type exchange struct {
	method, path string
	body         []byte
	header       http.Header
	// caller ends when the client hangs up.
	caller  context.Context
	gateway string
	// etag receives that of the real cluster's answer.
	etag *string
}

// forward returns the real cluster's answer to a body.
func (e exchange) forward(body []byte) ([]byte, error) {
	answer, header, err := (&contract.Client{URL: e.gateway}).Exchange(e.caller, e.method, e.path, bytes.NewReader(body), e.header)
	*e.etag = header.Get("ETag")
	return answer, err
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
		var etag string
		answer, err := planted(exchange{r.Method, r.RequestURI, body, r.Header, r.Context(), gateway, &etag})
		w.Header().Set("ETag", etag)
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

// planting is a load behind a proxy with a bug, and the rules of which the checker must name one.
type planting struct {
	name    string
	planted bug
	rules   []checker.Rule
	hasRefs bool
	load    *checker.Load
	record  string
}

func plant(name string, planted bug, rules ...checker.Rule) *planting {
	return &planting{name: name, planted: planted, rules: rules}
}

// catches runs a load for each bug, and does something to the cluster once all are well under way. The
// checker's own load must run into each bug, and its rules must name it. The trial's load goes straight
// to the same cluster, and finds nothing.
func (tr *trial) catches(pushes int64, then func(), bugs ...*planting) {
	dir := tr.TempDir()
	for _, b := range bugs {
		b.record = filepath.Join(dir, b.name)
		gateways := []string{behind(tr.T, tr.admin.URL, b.planted)}
		b.load = startLoad(tr.T, checker.Config{Gateways: gateways, AdminToken: tr.AdminToken, Record: b.record, Seed: 61, Refs: b.hasRefs})
	}
	for _, b := range bugs {
		tr.awaitPushes(b, pushes)
	}
	then()
	for _, b := range bugs {
		report := finishLoad(tr.T, b.load, b.record, harness.Patience)
		tr.Logf("%s: %v", b.name, report.Broken)
		named := slices.ContainsFunc(b.rules, func(rule checker.Rule) bool { return report.Broken[rule] > 0 })
		assert.True(tr, named, "%s breaks none of %v: %s", b.name, b.rules, report)
	}
	tr.end()
}

// awaitPushes waits for a few at a time, so that it gives up only on a load that has stopped, and not on a slow machine.
func (tr *trial) awaitPushes(b *planting, pushes int64) {
	const few = 20
	for wanted := int64(few); wanted <= pushes; wanted += few {
		tr.Await("enough pushes for "+b.name, func(context.Context) error {
			if done, _ := b.load.Progress(); done < wanted {
				return errors.New("too few")
			}
			return nil
		})
	}
}

// beginStarvable also returns a function that keeps pushes from being indexed until their lag is due.
func beginStarvable(t *testing.T, seed uint64) (tr *trial, delayIndexing func()) {
	shape := minimal(2, 1)
	shape.Members[harness.Feeder] = 1
	tr = begin(t, seed, shape)
	return tr, func() {
		undo := tr.starve(tr.Members(harness.Shard)...)
		time.Sleep(13 * time.Second)
		undo()
	}
}

func TestTheCheckerCatchesPlantedBugs(t *testing.T) {
	tr, delayIndexing := beginStarvable(t, 60)
	tr.catches(200, delayIndexing,
		plant("stale permission", forgetsRevocations, checker.RuleAccess),
		plant("mixed commit", mixesCommits(), checker.RuleOneCommit),
		plant("silently dropped shard", dropsAShard, checker.RuleComplete),
		plant("lost push", losesPushes, checker.RuleDurable),
		plant("leftover file", leavesDeletedFiles, checker.RuleInCommit),
		plant("unreported lag", hidesLag, checker.RuleLag))
}
