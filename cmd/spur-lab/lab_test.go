//go:build stress

package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/oneshard"
	"github.com/spur-search/spur/test/harness"
)

// lab runs spur-lab's commands on one cluster of real processes.
type lab struct {
	t      *testing.T
	source []string
	target []string
}

func smallSource(t *testing.T) []string {
	source, err := corpus.GoSource()
	require.NoError(t, err)
	return []string{"--source", filepath.Join(source, "net", "http")}
}

func newLab(t *testing.T, upFlags ...string) (*lab, *harness.Cluster) {
	cluster := harness.Up(t, upFlags...)
	return &lab{t, smallSource(t), []string{"--server", cluster.URL, "--data", cluster.Dir}}, cluster
}

func (l *lab) try(line string, more ...[]string) (string, error) {
	var out strings.Builder
	root := rootCommand()
	root.SetArgs(append(strings.Fields(line), slices.Concat(more...)...))
	root.SetOut(&out)
	root.SetErr(l.t.Output())
	err := root.ExecuteContext(l.t.Context())
	l.t.Logf("spur-lab %s\n%s", line, &out)
	return out.String(), err
}

func (l *lab) run(line string, more ...[]string) string {
	l.t.Helper()
	out, err := l.try(line, more...)
	require.NoError(l.t, err)
	return out
}

func (l *lab) onCluster(line string) string {
	l.t.Helper()
	return l.run(line, l.source, l.target)
}

const smallCorpus = "corpus load --repos 90 --mean-files 6 --concurrency 32"

func TestLoadInPartsThenPlayTrafficTwice(t *testing.T) {
	l, _ := newLab(t, "--shards", "4", "--nodes", "2")
	_, err := l.try("load", l.source, l.target)
	require.ErrorContains(t, err, "no generated corpus")

	l.onCluster(smallCorpus + " --part 1/2")
	_, err = l.try(smallCorpus+" --part 0/2 --seed 2", l.source, l.target)
	require.ErrorContains(t, err, "the same flags")
	l.onCluster(smallCorpus + " --part 0/2")
	require.Contains(t, l.onCluster(smallCorpus), "90 of 90 repositories (90 were there)")

	out := t.TempDir()
	for _, flags := range []string{"--seed 1", "--seed 2 --part 1/2 --weak 0.1"} {
		l.onCluster("load --duration 3s --searches 40 --pushes 30 --access-changes 6 --out " + out + " " + flags)
	}
	samples := []string{filepath.Join(out, "samples-0.csv"), filepath.Join(out, "samples-1.csv")}
	report := l.run("report", samples)
	for _, class := range []string{"ordinary", "planted", "after_push", "after_access", "push_acknowledged", "push_searchable"} {
		require.Contains(t, report, "\n"+class+" ")
	}
	require.Contains(t, l.run("plot --fault 1-2=pause", samples), ">pause<")
}

func TestTrafficKeepsToWhatALoadHadTimeFor(t *testing.T) {
	l, _ := newLab(t, "--shards", "2", "--nodes", "2")
	l.onCluster(smallCorpus + " --part 0/2 --for 1ns")
	_, err := l.try("load", l.source, l.target)
	require.ErrorContains(t, err, "run spur-lab corpus load again")

	l.onCluster(smallCorpus + " --part 0/2 --for 1h")
	require.Contains(t, l.onCluster(smallCorpus+" --part 1/2 --for 1ns"), " 0 of ")
	require.Contains(t, l.onCluster("load --seed 1 --duration 1s --searches 100 --pushes 0 --access-changes 0"), "\nplanted ")
}

func TestAgeThenPlayAsAPartOfALargerCluster(t *testing.T) {
	l, cluster := newLab(t, "--shards", "4", "--nodes", "2")
	l.onCluster("corpus load --repos 40 --mean-files 40")
	require.Regexp(t, `deleted [1-9]\d+ files`, l.onCluster("corpus age"))
	_, err := l.try("load --as-part-of 3", l.source, l.target)
	require.ErrorContains(t, err, "at least this cluster's 4 shards")
	require.Contains(t, l.onCluster("load --seed 1 --duration 2s --searches 40 --as-part-of 200"), "\nordinary ")

	inside := " --secret-file " + filepath.Join(cluster.Dir, "cluster-secret") + " --catalogs " + cluster.Processes("catalog")[0].Addr
	timings := filepath.Join(t.TempDir(), "timings.json")
	l.onCluster("shard twins --seed 1 --searches 40 --out " + timings + inside)
	report := l.run("shard project", []string{timings, timings})
	require.Regexp(t, `a call of the others +320 `, report)
	require.Regexp(t, `with a cut-off +[1-9]`, report)
	require.Regexp(t, `\n3\t\d+\t0\t0\t`, l.run("shard checkpoints"+inside))

	searches := filepath.Join(t.TempDir(), "searches.json")
	l.onCluster("shard record --seed 1 --searches 40 --own-callers --out " + searches + inside)
	var recorded []oneshard.Query
	require.NoError(t, readJSON(searches, &recorded))
	require.Len(t, recorded, 40)
	require.NotEmpty(t, recorded[0].View)
}

// Each scenario fails on a wrong answer. Its goals of speed are for benchmarks.
func TestScaleFailuresInMiniature(t *testing.T) {
	l, _ := newLab(t, "--shards", "4", "--nodes", "2", "--restart-after", "200ms")
	l.onCluster(smallCorpus + " --monorepo-files 6000 --monorepo-file-bytes 200")
	require.Contains(t, l.onCluster("scenario weak --seed 1 --phase 1s --capacity 60 --repeats 2"), "good answers in overload")
	require.Contains(t, l.onCluster("scenario shares --seed 1 --phase 500ms"), "of each other")
	require.Contains(t, l.onCluster("scenario crowd --seed 1 --phase 500ms --searches 20 --users 7 --addresses 70"), "from 70 addresses")
	require.Contains(t, l.onCluster("scenario refusals --seed 1 --count 500"), "of 500 ordinary queries")
	require.Contains(t, l.onCluster("scenario shared --seed 1 --repeats 2 --kill"), "exported 75 locations")
	require.Contains(t, l.onCluster("scenario empty --seed 1 --locations 6000 --repeats 2"), "exported 5998 locations")
	require.Contains(t, l.onCluster("scenario force-push --seed 1 --before 1s --searches 20 --pushes 10 --access-changes 0 --repeats 2 --kill"), "none mixed them")
	require.Contains(t, l.onCluster("scenario huge-settings --seed 1 --phase 500ms --searches 20 --pushes 4"), "turning public took")
	require.Contains(t, l.onCluster("scenario many-tags --seed 1 --phase 200ms --searches 20 --pushes 4 --tags 2"), "deleting the tags took")
}

func TestBurstsInMiniature(t *testing.T) {
	l, _ := newLab(t, "--shards", "4", "--nodes", "2")
	l.onCluster(smallCorpus)
	const traffic = " --seed 1 --phase 500ms --searches 10 --pushes 4 --access-changes 0"
	require.Contains(t, l.onCluster("scenario burst"+traffic), "that burst got")
	require.Contains(t, l.onCluster("scenario minified"+traffic), "a search for its last function takes")
}

func TestFloodsOfPushesInMiniature(t *testing.T) {
	l, _ := newLab(t, "--shards", "4", "--nodes", "2", "--restart-after", "200ms")
	l.onCluster(smallCorpus)
	require.Contains(t, l.onCluster("scenario push-flood --seed 1 --phase 1s --searches 10 --pushes 20 --access-changes 0 --copied-files 3 --kill"), "the flood got")
	require.Contains(t, l.onCluster("scenario tiny-pushes --seed 1 --phase 1s --connections 20"), "pushes/s accepted")
}

func TestBenchChecksAnswersAgainstAScan(t *testing.T) {
	l, cluster := newLab(t, "--shards", "2", "--nodes", "1", "--replicas", "1")
	folder := filepath.Join(t.TempDir(), "corpus")
	l.run("corpus write --repos 12 --mean-files 20 "+folder, l.source)
	_, err := l.try("bench exact "+folder, l.target)
	require.ErrorContains(t, err, "differ from the scan", "nothing is pushed yet")

	repos, err := filepath.Glob(filepath.Join(folder, "*", "*"))
	require.NoError(t, err)
	harness.Run(t, cluster.AdminToken, append([]string{"push", "--wait", "--server", cluster.URL}, repos...)...)
	require.Contains(t, l.run("bench exact --fresh 50 "+folder, l.target), "500 are exact")
	require.Contains(t, l.run("bench compare --fresh 0 --rounds 1 --duration 0 "+folder, l.target), "export of ordinary (189), queries/s")
}
