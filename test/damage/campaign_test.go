//go:build linux && stress

package damage

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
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
	firstSeed  = flag.Uint64("seed", 1, "the first cluster's seed; each further one takes the next")
	clusters   = flag.Int("clusters", 1, "how many clusters to damage side by side")
	wanted     = flag.Int("damages", 0, "go on until so many damages, in all clusters, have hit bytes in use")
	onlyCaches = flag.Bool("only-caches", false, "spare the object store in every round")

	// By default each replica is saved every second, and an object that nothing needs lasts about ten.
	checkpointEvery = flag.Duration("checkpoint-every", 2*time.Second, "the cluster's --checkpoint-every")
	scrubEvery      = flag.Duration("scrub-every", 2*time.Second, "its --scrub-every; more than a few checkpoints needs -only-caches")
)

const (
	shards      = 8
	snapshotAge = 3 * time.Second
	objectAge   = 6 * time.Second
	// leastRounds gives the first seed one round that spares a side, and one that spares the store.
	leastRounds = 2
)

func TestRandomDamageWhileOneGoodCopyIsLeft(t *testing.T) {
	var total tally
	var running sync.WaitGroup
	for i := range uint64(*clusters) {
		seed := *firstSeed + i
		running.Go(func() {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				c := begin(t, seed)
				for round := 0; round < leastRounds || total.rows()["all"].inUse < *wanted; round++ {
					// Which of three rounds spares the store goes by the seed.
					total.add(c.round(round, *onlyCaches || (seed+uint64(round))%3 == 2))
				}
				c.endLoad()
				total.add(c.lastRound())
			})
		})
	}
	running.Wait()
	t.Logf("in the rounds that passed:\n%v", &total)
	if t.Failed() {
		return
	}
	places := []string{inReplica, inTable, inCatalog}
	if !*onlyCaches {
		places = append(places, inStore)
	}
	for _, place := range places {
		require.Positive(t, total.rows()["in "+place].inUse, "no damage hit bytes in use in a %s", place)
	}
}

// campaign is one cluster under the checker's load. Each of its two shard processes has every shard.
type campaign struct {
	*testing.T
	*harness.Fleet
	random   oracle.Generator
	admin    *contract.Client
	store    string // its folder
	canaries canaries
	sleepers []*sleeper
	load     *checker.Load
	record   string
	// earlier holds each cache, and the store, as it was when it was last damaged.
	earlier map[string]folder
	// flags are given to each role at its next start.
	flags map[string][]string
}

func begin(t *testing.T, seed uint64) *campaign {
	c := &campaign{T: t, random: oracle.NewGenerator(seed, 0), store: t.TempDir(), sleepers: newSleepers(), earlier: map[string]folder{}}
	c.flags = map[string][]string{
		harness.Catalog: {"--snapshot-age", snapshotAge.String(), "--object-age", objectAge.String(), "--rebuild-after", "1h"},
		harness.Gateway: {"--log-level", "warn"}, // not a line for each request
	}
	c.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 3, harness.Gateway: 1, harness.Shard: 2},
		Shards:  shards, Replicas: 2, Supervised: true,
		StoreFlags: []string{"--store", c.store},
		Env:        []string{"SPUR_CHECKPOINT_EVERY=" + checkpointEvery.String(), "SPUR_SCRUB_EVERY=" + scrubEvery.String()},
		Flags:      c.flags,
	})
	c.admin = c.Members(harness.Gateway)[0].Admin
	c.canaries = newCanaries(t, c.admin)
	c.record = filepath.Join(c.Dir(), "record.jsonl.zst")
	var err error
	c.load, err = checker.Start(t.Context(), checker.Config{
		Gateways: []string{c.admin.URL}, AdminToken: c.AdminToken, Record: c.record, Seed: seed,
		Repos: 6, Searchers: 2, Pause: 150 * time.Millisecond, SnapshotAge: snapshotAge / 2,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		// A campaign that stopped early still says which promises were broken on the way.
		if c.load != nil {
			c.KillAll()
			t.Log("the campaign stopped early, so the closing pass can't succeed:\n", c.finishLoad(0))
		}
	})
	t.Cleanup(c.canaries.watch(t))
	c.awaitCollection()
	return c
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

func (c *campaign) endLoad() {
	report := c.finishLoad(harness.Patience)
	c.Log(report)
	require.Empty(c, report.Broken)
	require.Positive(c, report.Checked["location"])
}

func clock() string { return time.Now().UTC().Format("15:04:05.000") }

func (c *campaign) note(format string, args ...any) {
	c.Helper()
	c.Log(clock(), fmt.Sprintf(format, args...))
}
