//go:build stress

package recovery_test

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first campaign's seed; each further one takes the next")
	campaigns = flag.Int("campaigns", 1, "how many campaigns to run side by side")
	rounds    = flag.Int("rounds", 1, "how many times a campaign takes each kind of step")
)

const (
	// These outlast a step's wait between two copies, and still have objects collected between steps.
	snapshotAge = 8 * time.Second
	objectAge   = 12 * time.Second
	// pushesBetweenSteps is a few for each of the load's repositories.
	pushesBetweenSteps = 15
)

// The checker's load runs through every step. Its writes are held from the moment that a step has
// its copy, so none of them may be lost. Whatever the lost history has beyond that copy is a secret.
func TestRandomRecoveries(t *testing.T) {
	t.Parallel()
	var running sync.WaitGroup
	for i := range uint64(*campaigns) {
		seed := *firstSeed + i
		running.Go(func() { t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { beginCampaign(t, seed).run() }) })
	}
	running.Wait()
}

// campaign is one cluster under the checker's load.
type campaign struct {
	*testing.T
	*harness.Fleet
	random        oracle.Generator
	admin         *contract.Client
	store, backup string
	// flags are given to each role at its next start.
	flags map[string][]string
	// mayLoseData lets damage hit what has no other copy. Even seeds do.
	mayLoseData bool
	// lostObjects names what such damage has hit.
	lostObjects []string
	load        *checker.Load
	record      string
	// copies holds each member's disk as it was at earlier times, in any history.
	copies map[*harness.Member][]string
	// secrets counts the words that were pushed to histories that were then lost.
	secrets int
}

func newCampaign(t *testing.T, seed uint64) *campaign {
	return &campaign{
		T: t, random: oracle.NewGenerator(seed, 0), mayLoseData: seed%2 == 0, copies: map[*harness.Member][]string{},
		store: filepath.Join(t.TempDir(), "store"), backup: filepath.Join(t.TempDir(), "backup"),
	}
}

func beginCampaign(t *testing.T, seed uint64) *campaign {
	c := newCampaign(t, seed)
	c.flags = map[string][]string{
		harness.Catalog: {"--snapshot-age", snapshotAge.String(), "--object-age", objectAge.String(), "--rebuild-after", "1h"},
		harness.Gateway: {"--log-level", "warn"}, // not a line for each request
	}
	c.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1 + c.random.IntN(2), harness.Gateway: 1, harness.Shard: 3},
		Shards:  4, Replicas: 2, StoreFlags: []string{"--store", c.store},
		Env:   []string{"SPUR_CHECKPOINT_EVERY=2s", "SPUR_SCRUB_EVERY=4s"},
		Flags: c.flags,
	})
	c.startLoad(seed)
	return c
}

func (c *campaign) startLoad(seed uint64) {
	t := c.T
	c.admin = c.Members(harness.Gateway)[0].Admin
	c.record = filepath.Join(c.Dir(), "record.jsonl.zst")
	var err error
	c.load, err = checker.Start(t.Context(), checker.Config{
		Gateways: []string{c.admin.URL}, AdminToken: c.AdminToken, Record: c.record, Seed: seed,
		Repos: 5, Searchers: 2, Pause: 100 * time.Millisecond, SnapshotAge: snapshotAge / 2, MayLoseData: c.mayLoseData,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		// A campaign that stopped early still says which promises were broken on the way.
		if c.load != nil {
			c.KillAll()
			t.Log("the campaign stopped early, so the closing pass can't succeed:\n", c.finishLoad(0))
		}
	})
}

func (c *campaign) run() {
	steps := []func(){
		c.recoverAfterAStop, c.recoverAfterACrash, c.recoverFromTheStore, c.restoreABackup,
		c.putBackAnOldLog, c.putBackOldCaches, c.putBackAllButTheShards, c.mistypeTheGatewaysStore,
	}
	for range *rounds {
		for _, i := range c.random.Perm(len(steps)) {
			c.awaitPushes()
			c.copyDisks()
			c.awaitPushes()
			steps[i]()
			c.AwaitHealthy()
			c.awaitRepairs()
		}
	}
	c.awaitPushes()
	report := c.finishLoad(harness.Patience)
	c.Log(report)
	require.Empty(c, report.Broken)
	require.Positive(c, report.Checked["location"])
	if !c.mayLoseData {
		verify(c.T, c.admin)
	}
}

func (c *campaign) finishLoad(settle time.Duration) *checker.Report {
	ctx, cancel := context.WithTimeout(context.Background(), settle)
	defer cancel()
	load := c.load
	c.load = nil
	require.NoError(c, load.Finish(ctx))
	report, err := checker.Check(c.record)
	require.NoError(c, err)
	return report
}

func (c *campaign) note(format string, args ...any) {
	c.Helper()
	c.Log(time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (c *campaign) awaitPushes() {
	before, _ := c.load.Progress()
	c.Await("the load to push", func(context.Context) error {
		now, _ := c.load.Progress()
		if now < before+pushesBetweenSteps {
			return fmt.Errorf("it has made %d pushes", now-before)
		}
		return nil
	})
}

func (c *campaign) awaitRepairs() {
	c.Await("the repairs", func(ctx context.Context) error {
		status, err := c.admin.Status(ctx)
		if err == nil && status.Repairing > 0 {
			err = fmt.Errorf("%d are under way", status.Repairing)
		}
		return err
	})
}

// copyDisks copies etcd's disk, and those of some of the others.
func (c *campaign) copyDisks() {
	for _, m := range slices.Concat(c.Members(harness.Etcd), c.some(harness.Catalog, harness.Shard)) {
		c.copies[m] = append(c.copies[m], m.Backup())
	}
}

// some returns about half of the members of these roles.
func (c *campaign) some(roles ...string) []*harness.Member {
	return slices.DeleteFunc(c.Members(roles...), func(*harness.Member) bool { return c.random.OneIn(2) })
}
