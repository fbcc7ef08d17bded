//go:build integration

package monitoring_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

func TestPromtoolPassesTheAlerts(t *testing.T) {
	tier.Program(t, "promtool")
	for _, args := range [][]string{{"check", "config", deploy + "prometheus.yml"}, {"test", "rules", deploy + "alerts_test.yml"}} {
		out, err := exec.CommandContext(t.Context(), "promtool", args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
}

func TestEveryAlertIsMadeToFireInItsTests(t *testing.T) {
	rules, err := os.ReadFile(deploy + "alerts.yml")
	require.NoError(t, err)
	tests, err := os.ReadFile(deploy + "alerts_test.yml")
	require.NoError(t, err)
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(rules, -1)
	require.NotEmpty(t, alerts)
	for _, alert := range alerts {
		require.Contains(t, string(tests), fmt.Sprintf(`alertname=%q`, alert[1]))
	}
}

func TestAlertsAndDashboardOnRealMetrics(t *testing.T) {
	tier.Program(t, "prometheus")
	c := harness.Up(t, "--shards", "4", "--nodes", "2", "--replicas", "1")
	startLoad(t, c)
	p := startPrometheus(t, c)

	t.Log("On a healthy cluster no alert is even pending.")
	p.await(`sum(rate(spur_requests_total{route=~".*/search"}[1m])) > 0`)
	p.rules()
	p.await(`absent(ALERTS)`)

	t.Log("A paused process shows as dead, and its shards as missing.")
	paused := c.Processes("shard")[0]
	paused.Pause(t)
	defer paused.Resume(t)
	p.await(fmt.Sprintf(`ALERTS{alertname="SpurProcessDown", instance=%q}`, paused.Metrics))
	p.await(`ALERTS{alertname="SpurShardsMissing"}`)
	p.await(`ALERTS{alertname="SpurAnswersLackShards"}`)

	t.Log("Each query of the dashboard gives numbers.")
	for _, expr := range dashboardQueries(t) {
		p.await(strings.ReplaceAll(expr, "$__rate_interval", "1m"))
	}

	t.Log("Each metric that an alert names exists.")
	binary, err := os.ReadFile(harness.Binary(t))
	require.NoError(t, err)
	for _, r := range p.rules() {
		for _, name := range regexp.MustCompile(`\b(spur|etcd)_\w+`).FindAllString(r.Query, -1) {
			if strings.HasSuffix(name, "_upkeep_failures_total") {
				// It has no series until a task has failed.
				require.True(t, bytes.Contains(binary, []byte(name)), name)
			} else {
				p.await(name)
			}
		}
	}
}

func TestAnEtcdMemberWithoutItsPeersRaisesAnAlert(t *testing.T) {
	tier.Program(t, "prometheus")
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1", "--etcd-members", "3")
	p := startPrometheus(t, c)
	members := c.Processes("etcd")
	for _, member := range members[1:] {
		member.Pause(t)
		defer member.Resume(t)
	}
	alerts := p.await(`ALERTS{alertname="SpurEtcdHasNoLeader"}`)
	require.Len(t, alerts, 1)
	require.Equal(t, members[0].Metrics, alerts[0].Labels["instance"])
}

func dashboardQueries(t *testing.T) (queries []string) {
	text, err := os.ReadFile(deploy + "dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

// startLoad pushes and searches until the test ends. Its errors don't matter, since the metrics count them.
func startLoad(t *testing.T, c *harness.Cluster) {
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	repeat := func(do func(ctx context.Context, i int)) {
		workers.Go(func() {
			for i := 0; wait.Sleep(t.Context(), 50*time.Millisecond); i++ {
				do(t.Context(), i)
			}
		})
	}
	repeat(func(ctx context.Context, i int) {
		file := contract.File{Path: "a.txt", Content: fmt.Sprintf("needle %d\n", i)}
		_, _ = c.Admin.Push(ctx, contract.Push{Repo: fmt.Sprint("acme/r", i%20), Commit: fmt.Sprint("c", i), Full: true, Files: []contract.File{file}})
	})
	repeat(func(ctx context.Context, _ int) { _, _ = c.Admin.Search(ctx, contract.Search{Query: "needle"}) })
}
