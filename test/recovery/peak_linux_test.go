//go:build stress

package recovery_test

import (
	"context"
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/corpus"
	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/test/harness"
)

var peakFor = flag.Duration("peak", 0, "run TestTheLossOfEverythingAtThePeak, with so long a peak before the loss")

// TestTheLossOfEverythingAtThePeak is TestTheLossOfTheStoreAndEveryMachine under a code host's traffic. It needs about 16 cores, so it
// runs only when it is asked for:
//
//	go test -tags stress ./test/recovery -run AtThePeak -peak 90s -v
func TestTheLossOfEverythingAtThePeak(t *testing.T) {
	if *peakFor == 0 {
		t.Skip("give -peak")
	}
	c := newCampaign(t, 1)
	c.flags = map[string][]string{harness.Gateway: {"--log-level", "warn"}}
	c.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 3, harness.Catalog: 2, harness.Gateway: 3, harness.Shard: 4},
		Shards:  8, Replicas: 1, StoreFlags: []string{"--store", c.store}, Flags: c.flags,
		Env: []string{"GOMAXPROCS=4", "SPUR_CHECKPOINT_EVERY=" + (*peakFor / 3).String()},
	})
	host := c.loadCorpus()
	host.TokenFile = filepath.Join(t.TempDir(), "tokens")
	player, err := load.NewPlayer(t.Context(), host, load.Part{}, 1, t.Output())
	require.NoError(t, err)
	c.startLoad(1)
	follower := harness.NewWorkshop(t).Spawn("follower", "backup", "--store", c.store, "--to", c.backup, "--follow", "--work-dir", t.TempDir())
	t.Cleanup(func() { t.Log(follower.Output()) })
	c.awaitFollowed(time.Now())

	// The traffic outlasts the wait for the checker's last writes, and ends with the cluster.
	traffic := load.Peak
	traffic.Duration = *peakFor + harness.Patience
	playing, stop := context.WithCancel(t.Context())
	defer stop()
	played, began := make(chan load.Run, 1), time.Now()
	go func() { played <- player.Play(playing, traffic) }()
	c.logLags(*peakFor)

	var said string
	var lostAt time.Time
	var run load.Run
	c.recovering(func() {
		c.awaitFollowed(time.Now())
		lostAt = time.Now()
		require.NoError(t, os.Rename(c.store, c.store+".lost"))
		c.KillAll()
		stop()
		require.NoError(t, os.RemoveAll(c.store+".lost"))
		c.emptyDisks(c.Members(harness.Catalog, harness.Shard)...)
		follower.Stop()
		run = <-played // Its requests are tried again until they give up, and must not reach the new cluster.
		c.note("recovering")
		said = fail(t, "recover", "--data", t.TempDir(), "--store", c.backup)
		c.recoverInTheBackup()
	})
	c.AwaitHealthy()
	c.note("the new cluster is healthy")

	require.NoError(t, run.Err())
	run.Samples = slices.DeleteFunc(run.Samples, func(s load.Sample) bool { return s.Due.Add(s.Wait).After(lostAt) })
	for _, class := range []string{load.ClassOrdinary, load.ClassPush} {
		sum := load.Summarize(run.Samples, class)
		t.Logf("%s: %.0f a second were answered, and %d in all weren't", class, float64(sum.Count()-sum.Bad)/lostAt.Sub(began).Seconds(), sum.Bad)
	}
	keptUntil := timeNamedIn(t, said)
	t.Logf("the recovery names a time %v before the loss", lostAt.Sub(keptUntil).Round(time.Second))
	require.WithinRange(t, keptUntil, lostAt.Add(-time.Minute), lostAt)
	requireTokensEnded(t, c.admin.URL, host.TokenFile)
	require.NoError(t, os.Remove(host.TokenFile))
	player, err = load.NewPlayer(t.Context(), host, load.Part{}, 2, t.Output())
	require.NoError(t, err)
	requireRevisionsKept(t, player, run.Acknowledged, keptUntil)
	c.awaitPushes()
	report := c.finishLoad(harness.Patience)
	t.Log(report)
	require.Empty(t, report.Broken)
	verify(t, c.admin)
}

func (c *campaign) loadCorpus() *load.Host {
	source, err := corpus.GoSource()
	require.NoError(c, err)
	model, err := corpus.Learn(source)
	require.NoError(c, err)
	content, err := corpus.New(model, corpus.Spec{Seed: 1, Repos: 5000, MeanFiles: 10})
	require.NoError(c, err)
	var urls []string
	for _, gateway := range c.Members(harness.Gateway) {
		urls = append(urls, gateway.Admin.URL)
	}
	cluster, err := load.Connect(urls, c.AdminToken)
	require.NoError(c, err)
	c.Cleanup(cluster.Close)
	host := &load.Host{Cluster: cluster, Corpus: content}
	require.NoError(c, (&load.Bulk{Concurrency: 64, Progress: io.Discard}).Run(c.Context(), host))
	_, err = cluster.Settle(c.Context(), true)
	require.NoError(c, err)
	return host
}

// logLags samples the status for some time.
func (c *campaign) logLags(length time.Duration) {
	var lags []int
	for began := time.Now(); time.Since(began) < length; time.Sleep(time.Second) {
		status, err := backupStatus(c.Context(), c.admin)
		require.NoError(c, err)
		lags = append(lags, status.BackupFollower.LagSeconds)
	}
	slices.Sort(lags)
	c.note("the backup's lag is %d s at the median, and %d s at most", lags[len(lags)/2], lags[len(lags)-1])
}

// requireRevisionsKept requires of each repository the last revision that was acknowledged by a moment, or a later one, with its files.
func requireRevisionsKept(t *testing.T, player *load.Player, pushes []load.Acknowledgement, until time.Time) {
	has, lost := map[int]int{}, 0
	for _, push := range pushes {
		repo := player.Corpus.Repo(push.Repo)
		if _, isRead := has[push.Repo]; !isRead {
			var err error
			has[push.Repo], err = player.Revision(t.Context(), repo.Name)
			require.NoError(t, err)
			if has[push.Repo] > 0 {
				requireRevisionFound(t, player, repo, has[push.Repo])
			}
		}
		if has[push.Repo] < push.Revision {
			require.True(t, push.At.After(until), "revision %d of %s is lost, and was acknowledged at %v", push.Revision, repo.Name, push.At)
			lost++
		}
	}
	t.Logf("%d of %d acknowledged pushes to %d repositories are lost", lost, len(pushes), len(has))
}

func requireRevisionFound(t *testing.T, player *load.Player, repo *corpus.Repo, revision int) {
	search := player.As(repo.Owner.Members[0], load.RevisionSearch(repo, revision))
	search.Limit = 1000
	answer, err := player.Search(t.Context(), search.Token, search.Request())
	require.NoError(t, err)
	require.Subset(t, []string{api.ReasonLines}, answer.PartialReasons)
	require.NoError(t, load.Check(player.Corpus, &search, answer))
}

func requireTokensEnded(t *testing.T, url, file string) {
	saved, err := os.ReadFile(file)
	require.NoError(t, err)
	tokens := strings.Fields(string(saved))
	require.NotEmpty(t, tokens)
	for _, token := range tokens {
		_, err := (&contract.Client{URL: url, Token: token}).Search(t.Context(), contract.Search{Query: "needle"})
		require.Equal(t, http.StatusUnauthorized, contract.StatusOf(err), err)
	}
}
