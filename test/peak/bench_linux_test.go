package peak

import (
	"flag"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/test/harness"
)

var (
	processes = flag.Int("processes", 40, "shard processes, each with 4 replicas")
	gateways  = flag.Int("gateways", 4, "gateways with clients; there is one more that only feeds")
	repos     = flag.Int("repos", 3000, "repositories")
	searches  = flag.Float64("searches", load.Peak.Searches, "searches a second")
	pushes    = flag.Float64("pushes", 100, "pushes a second")
	length    = flag.Duration("length", 20*time.Second, "how long each run lasts; a fault holds for the middle half of it")
)

const (
	slowBy    = 200 * time.Millisecond
	weakShare = 0.05
)

// BenchmarkFaults plays the same traffic once for each fault, and checks every answer. Run it with -benchtime 1x.
func BenchmarkFaults(b *testing.B) {
	fleet := harness.NewFleet(b, harness.Shape{
		Members: map[string]int{harness.Etcd: 3, harness.Catalog: 3, harness.Gateway: *gateways, harness.Feeder: 1, harness.Shard: *processes},
		Shards:  2 * *processes, Replicas: 2,
	})
	player := loadCorpus(b, fleet)

	// Twins are placed half of this list apart.
	shards := slices.SortedFunc(slices.Values(fleet.Members(harness.Shard)), func(a, b *harness.Member) int { return strings.Compare(a.Name, b.Name) })
	twins := []*harness.Member{shards[0], shards[len(shards)/2]}
	slow := func(members ...*harness.Member) {
		for _, m := range members {
			fleet.Delay(m.Name, slowBy)
		}
	}
	faults := []struct {
		name  string
		begin func()
	}{
		{"none", func() {}},
		{"a twentieth cut off", func() {
			for _, m := range shards[:max(1, len(shards)/20)] {
				fleet.Isolate(m.Name)
			}
		}},
		{"a process slow", func() { slow(shards[0]) }},
		{"twins slow", func() { slow(twins...) }},
		{"a feeder slow", func() { slow(fleet.Members(harness.Feeder)...) }},
		{"a gateway slow", func() { slow(fleet.Members(harness.Gateway)[0]) }},
		{"a gateway killed", fleet.Members(harness.Gateway)[0].Kill},
		{"the leader slow", func() { slow(fleet.Leader(harness.Catalog)) }},
		{"the leader killed", func() { fleet.Leader(harness.Catalog).Kill() }},
	}
	for _, fault := range faults {
		b.Run(fault.name, func(b *testing.B) {
			played := play(b, player)
			time.Sleep(*length / 4)
			fault.begin()
			time.Sleep(*length / 2)
			fleet.Heal()
			fleet.StartAll()
			report(b, <-played)
			fleet.AwaitHealthy()
		})
	}
	b.Run("just restarted", func(b *testing.B) {
		fleet.KillAll()
		fleet.StartAll()
		for _, gateway := range fleet.Members(harness.Gateway) {
			fleet.Await(gateway.Name+" to be ready", gateway.Admin.Ready)
		}
		report(b, <-play(b, player))
	})
}

func loadCorpus(b *testing.B, fleet *harness.Fleet) *load.Player {
	source, err := corpus.GoSource()
	require.NoError(b, err)
	model, err := corpus.Learn(source)
	require.NoError(b, err)
	content, err := corpus.New(model, corpus.Spec{Seed: 1, Repos: *repos, MeanFiles: 60})
	require.NoError(b, err)

	var urls []string
	for _, gateway := range fleet.Members(harness.Gateway) {
		urls = append(urls, gateway.Admin.URL)
	}
	cluster, err := load.Connect(urls, fleet.AdminToken)
	require.NoError(b, err)
	b.Cleanup(cluster.Close)
	host := &load.Host{Cluster: cluster, Corpus: content}
	bulk := &load.Bulk{Concurrency: 64, Progress: io.Discard}
	require.NoError(b, bulk.Run(b.Context(), host))
	_, err = cluster.Settle(b.Context(), true)
	require.NoError(b, err)

	player, err := load.NewPlayer(b.Context(), host, load.Part{}, rand.Uint64(), io.Discard)
	require.NoError(b, err)
	return player
}

// play begins a run, and returns the channel on which it will arrive.
func play(b *testing.B, player *load.Player) <-chan load.Run {
	played := make(chan load.Run, 1)
	traffic := load.Traffic{Duration: *length, Searches: *searches, Pushes: *pushes, AccessChanges: load.Peak.AccessChanges, WeakShare: weakShare}
	go func() { played <- player.Play(b.Context(), traffic) }()
	return played
}

func report(b *testing.B, run load.Run) {
	require.NoError(b, run.Err())
	lacking := 0
	for _, sample := range run.Samples {
		if sample.Missing > 0 {
			lacking++
		}
	}
	ordinary := load.Summarize(run.Samples, load.ClassOrdinary)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(ordinary.MS(0.5), "p50-ms")
	b.ReportMetric(ordinary.MS(0.99), "p99-ms")
	b.ReportMetric(float64(ordinary.Bad), "refused")
	b.ReportMetric(float64(lacking), "lacking")
	b.ReportMetric(load.Summarize(run.Samples, load.ClassAcknowledged).MS(0.99), "ack-p99-ms")
	b.ReportMetric(load.Summarize(run.Samples, load.ClassSearchable).MS(0.99), "searchable-p99-ms")
}
