//go:build stress

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

func newOneShard(t *testing.T) (*harness.Fleet, *lab, *harness.Member) {
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 1}, Shards: 1, Replicas: 1,
	})
	t.Setenv("SPUR_TOKEN", fleet.AdminToken)
	l := &lab{t, smallSource(t), []string{"--server", fleet.Members(harness.Gateway)[0].Admin.URL}}
	return fleet, l, fleet.Members(harness.Shard)[0]
}

func TestOneShardIsLoadedAgedAndSearched(t *testing.T) {
	fleet, l, shard := newOneShard(t)
	calls, metrics := shard.Addresses()
	catalog, _ := fleet.Members(harness.Catalog)[0].Addresses()

	const content = " --generated-mb 6 --forks 2"
	l.onCluster("shard load" + content)
	report := l.run("shard run --warm-up 0s --rate 40 --duration 3s --turned-private generated/part-0"+content, l.source, l.target,
		[]string{"--secret-file", filepath.Join(fleet.Dir(), "secret"), "--catalog", catalog, "--shard", calls, "--metrics", "http://" + metrics + "/metrics"})
	require.Contains(t, report, "none of 120 answers is wrong")
	_, err := l.try("shard load"+content, l.source, l.target)
	require.ErrorContains(t, err, "no push leads to 0 dead files")
	l.onCluster("shard load --dead 3" + content)

	shard.Stop()
	answers := filepath.Join(t.TempDir(), "answers")
	engine := []string{filepath.Join(shard.Dir, "shard-0"), "--answers", answers}
	l.run("shard engine --queries 50", l.source, engine)
	digests, err := os.ReadFile(answers)
	require.NoError(t, err)
	first := regexp.MustCompile(`^(.*?"Digest":)\d+`)
	require.NoError(t, os.WriteFile(answers, first.ReplaceAll(digests, []byte("${1}1")), 0o600))
	_, err = l.try("shard engine --queries 50", l.source, engine)
	require.ErrorContains(t, err, "1 of 50 answers are wrong")
}

func TestRecordedSearchesAreReplayedOnAReplicaAndItsFolder(t *testing.T) {
	fleet, l, shard := newOneShard(t)
	_, metrics := shard.Addresses()
	catalog, _ := fleet.Members(harness.Catalog)[0].Addresses()
	inside := []string{"--secret-file", filepath.Join(fleet.Dir(), "secret"), "--catalogs", catalog}
	searches := filepath.Join(t.TempDir(), "searches.json")
	l.onCluster(smallCorpus)
	l.run("shard record --seed 1 --searches 60 --out "+searches, l.source, l.target, inside)

	replay := "shard replay --warm-up 0s --rate 60 --recorded " + searches + " --metrics http://" + metrics + "/metrics"
	require.Regexp(t, `all measured +60 `, l.run(replay+" --duration 1s", l.source, l.target, inside))
	_, err := l.try(replay+" --duration 2s", l.source, l.target, inside)
	require.ErrorContains(t, err, "that takes 120 searches")

	shard.Stop()
	report := l.run("shard engine --queries 60 --cut-offs none --hits 8 --recorded "+searches, []string{filepath.Join(shard.Dir, "shard-0")})
	require.Regexp(t, `in all: [1-9]\d* hits`, report)
}
