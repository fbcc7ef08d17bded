//go:build linux && stress

package faults

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

const (
	snapshotAge = 4 * time.Second
	objectAge   = 8 * time.Second
	// brief outlasts every election and failure detector, and long the horizons too.
	brief = 2 * time.Second
	long  = objectAge + snapshotAge
	// longestTimeout is the API's top timeout_ms, under which a busy machine can't make a shard miss.
	longestTimeout = 10_000
)

// TestMain changes the default of -parallel. A cluster keeps up to a core busy, but waits enough
// that two cores can carry three.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(3, runtime.GOMAXPROCS(0)/3))); err != nil {
		panic(err)
	}
	m.Run()
}

// redundant is a cluster that can lose any one process.
func redundant() harness.Shape {
	return harness.Shape{
		Members: map[string]int{harness.Etcd: 3, harness.Catalog: 2, harness.Gateway: 2, harness.Shard: 3},
		Shards:  12, Replicas: 2,
		Flags: map[string][]string{
			harness.Catalog: {"--snapshot-age", snapshotAge.String(), "--object-age", objectAge.String(), "--checkpoint-every", "2s", "--rebuild-after", "1h"},
			harness.Shard:   {"--checkpoint-every", "2s"},
			harness.Gateway: {"--log-level", "warn"}, // not a line for each request
		},
	}
}

// minimal has one of each role but the shard processes.
func minimal(nodes, replicas int) harness.Shape {
	shape := redundant()
	shape.Members = map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: nodes}
	shape.Replicas = replicas
	return shape
}

func rebuilding(shape harness.Shape) harness.Shape {
	shape.Flags[harness.Catalog] = append(shape.Flags[harness.Catalog], "--rebuild-after", "3s")
	return shape
}

// trial is a cluster under the checker's load.
type trial struct {
	*testing.T
	*harness.Fleet
	// admin is at the last gateway, which the faults of single processes spare.
	admin  *contract.Client
	shards int
	load   *checker.Load
	record string
	serial int
}

func begin(t *testing.T, seed uint64, shape harness.Shape, changes ...func(*checker.Config)) *trial {
	t.Parallel()
	return beginOn(t, seed, harness.NewFleet(t, shape), shape.Shards, changes...)
}

func beginOn(t *testing.T, seed uint64, fleet *harness.Fleet, shards int, changes ...func(*checker.Config)) *trial {
	tr := &trial{T: t, Fleet: fleet, shards: shards}
	var urls []string
	for _, gateway := range tr.Members(harness.Gateway) {
		tr.admin, urls = gateway.Admin, append(urls, gateway.Admin.URL)
	}
	tr.record = filepath.Join(tr.Dir(), "record.jsonl.zst")
	config := checker.Config{Gateways: urls, AdminToken: tr.AdminToken, Record: tr.record, Seed: seed}
	for _, change := range changes {
		change(&config)
	}
	tr.load = startLoad(t, config)
	t.Cleanup(func() {
		// A test that stopped early still says which promises were broken on the way.
		if tr.load != nil {
			tr.KillAll()
			t.Log("the test stopped early, so the closing pass can't succeed:\n", finishLoad(t, tr.load, tr.record, 0))
		}
	})
	tr.works()
	return tr
}

func startLoad(t *testing.T, config checker.Config) *checker.Load {
	t.Logf("seed %d", config.Seed)
	config.Repos, config.Searchers, config.Pause, config.SnapshotAge = 6, 2, 150*time.Millisecond, snapshotAge/2
	load, err := checker.Start(t.Context(), config)
	require.NoError(t, err)
	return load
}

func finishLoad(t *testing.T, load *checker.Load, record string, settle time.Duration) *checker.Report {
	ctx, cancel := context.WithTimeout(context.Background(), settle)
	defer cancel()
	require.NoError(t, load.Finish(ctx))
	report, err := checker.Check(record)
	require.NoError(t, err)
	return report
}

// judge ends the load, and requires that no promise was broken.
func (tr *trial) judge() *checker.Report {
	tr.Helper()
	tr.works()
	load := tr.load
	tr.load = nil
	report := finishLoad(tr.T, load, tr.record, harness.Patience)
	tr.Log(report)
	require.Empty(tr, report.Broken)
	require.Positive(tr, report.Checked["location"])
	return report
}

// end is judge, and also requires that the shards hold exactly the stored trees.
func (tr *trial) end() *checker.Report {
	tr.Helper()
	report := tr.judge()
	tr.AwaitHealthy()
	verify := harness.Run(tr, tr.AdminToken, "verify", "--server", tr.admin.URL)
	require.Zero(tr, verify.ExitCode, "spur verify: %s%s", verify.Stdout, verify.Stderr)
	return report
}

func (tr *trial) note(format string, args ...any) {
	tr.Helper()
	tr.Logf(time.Now().UTC().Format("15:04:05.000 ")+format, args...)
}

// works waits until the checker's own clients have got more done.
func (tr *trial) works() {
	tr.Helper()
	const more = 20
	pushes, searches := tr.load.Progress()
	tr.Await("the load to go on", func(context.Context) error {
		if p, s := tr.load.Progress(); p < pushes+more || s < searches+more {
			return fmt.Errorf("only %d pushes and %d searches were answered", p-pushes, s-searches)
		}
		return nil
	})
}

// servesFor keeps the present fault for at least this long, and until a new push has been found whole.
func (tr *trial) servesFor(least time.Duration) {
	tr.Helper()
	done := time.After(least)
	word := tr.newWord()
	tr.push(spread("canary/"+word, word, 24))
	tr.finds(word, 24)
	<-done
}

// newWord returns a word that no file has yet. Random filler has no underscore.
func (tr *trial) newWord() string {
	tr.serial++
	return fmt.Sprintf("word_%dx", tr.serial)
}

// spread is a full push of n different files that hold a word.
func spread(repo, word string, n int) contract.Push {
	push := contract.Push{Repo: repo, Commit: word, Full: true}
	for i := range n {
		push.Files = append(push.Files, contract.File{Path: fmt.Sprintf("dir%d/f%d.go", i%50, i), Content: fmt.Sprintf("%s\n// %d\n", word, i)})
	}
	return push
}

// push repeats a push until it is acknowledged.
func (tr *trial) push(push contract.Push) {
	tr.Helper()
	tr.Await("a push to "+push.Repo, func(ctx context.Context) error {
		_, err := tr.admin.Push(ctx, push)
		status := contract.StatusOf(err)
		require.Contains(tr, []int{0, http.StatusOK, http.StatusConflict, http.StatusTooManyRequests, http.StatusServiceUnavailable}, status, err)
		return err
	})
}

func (tr *trial) search(ctx context.Context, query string) (*contract.Page, error) {
	return tr.admin.Search(ctx, contract.Search{Query: query, Limit: 1000, TimeoutMS: longestTimeout})
}

// finds waits for a complete answer with this many results.
func (tr *trial) finds(query string, results int) {
	tr.Helper()
	tr.Await(fmt.Sprintf("%d results for %s", results, query), func(ctx context.Context) error {
		page, err := tr.search(ctx, query)
		if err == nil && (page.Partial || len(page.Results) != results) {
			err = fmt.Errorf("there are %d, with %+v", len(page.Results), page.Coverage)
		}
		return err
	})
}

// meanwhile repeats a check, which must pass every time, until the returned function is called.
func (tr *trial) meanwhile(check func(context.Context) error) (stop func()) {
	stopped, failure := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			if err := check(tr.Context()); err != nil {
				failure <- fmt.Errorf("at %s: %w", time.Now().UTC().Format("15:04:05.000"), err)
				return
			}
			select {
			case <-stopped:
				failure <- nil
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	return func() {
		tr.Helper()
		close(stopped)
		require.NoError(tr, <-failure)
	}
}

// staysComplete requires that every search succeeds and misses nothing, until stop is called.
func (tr *trial) staysComplete() (stop func()) {
	tr.Helper()
	word := tr.newWord()
	tr.push(spread("steady/"+word, word, 100))
	tr.finds(word, 100)
	return tr.meanwhile(func(ctx context.Context) error {
		page, err := tr.search(ctx, word)
		if err == nil && (page.Partial || len(page.Results) != 100) {
			err = fmt.Errorf("a search has %d of 100 results, with %+v", len(page.Results), page.Coverage)
		}
		return err
	})
}

func (tr *trial) status() (status *contract.Status) {
	tr.Helper()
	tr.Await("the status", func(ctx context.Context) (err error) {
		status, err = tr.admin.Status(ctx)
		return err
	})
	return status
}

// awaitFloorPast waits until the log is trimmed past an epoch. Every kept checkpoint is then newer.
func (tr *trial) awaitFloorPast(epoch uint64) {
	tr.Helper()
	tr.Await("the log to be trimmed", func(ctx context.Context) error {
		floor, err := tr.Members(harness.Catalog)[0].Metric(ctx, `spur_catalog_epoch{mark="log_floor"}`)
		if err == nil && uint64(floor) <= epoch {
			err = fmt.Errorf("its floor is %v, and not past %d", floor, epoch)
		}
		return err
	})
}
