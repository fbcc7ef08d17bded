//go:build integration

package supervise_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/test/harness"
)

const adminToken = "an-admin-token-for-this-test-alone"

// site is the three hosts of docs/operations.md, each on a loopback address of its own.
type site struct {
	harness.Workshop
	t        *testing.T
	hosts    []string
	machines map[string]*harness.Spawned
	// etcdHosts is empty for all of them.
	etcdHosts string
}

func newSite(t *testing.T) *site {
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	s := &site{Workshop: harness.NewWorkshop(t), t: t, machines: map[string]*harness.Spawned{}}
	for range 3 {
		host, _, _ := net.SplitHostPort(harness.FreeAddress(t))
		s.hosts = append(s.hosts, host)
	}
	s.write("admin-token", adminToken)
	return s
}

func (s *site) write(name string, lines ...string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.Dir, name), []byte(strings.Join(lines, "\n")), 0o600))
}

func (s *site) args(host string) []string {
	all := strings.Join(s.hosts, ",")
	return []string{"machine", "--host", host, "--data", filepath.Join(s.Dir, host), "--store", filepath.Join(s.Dir, "objects"),
		"--secret-file", filepath.Join(s.Dir, "secret"), "--etcd-hosts", cmp.Or(s.etcdHosts, all), "--catalog-hosts", all,
		"--shards", "6", "--shard-processes", "2", "--min-nodes", "6",
		"--gateway", "--http", host + ":7070", "--admin-token-file", filepath.Join(s.Dir, "admin-token")}
}

func (s *site) start(hosts ...string) {
	for _, host := range hosts {
		s.machines[host] = s.Spawn(host, s.args(host)...)
	}
	for _, host := range hosts {
		admin := &contract.Client{URL: urlOf(host), Token: adminToken}
		harness.Eventually(s.t, host+" to be ready", admin.Ready)
		harness.AwaitSettled(s.t, admin)
		s.awaitStatus(host, "any one host may be stopped")
	}
}

// awaitStatus waits until `spur status` prints something, and returns all that it printed.
func (s *site) awaitStatus(host, text string) (printed string) {
	harness.Eventually(s.t, "the status to say "+text, func(context.Context) error {
		result := harness.Run(s.t, adminToken, "status", "--server", urlOf(host))
		printed = result.Stdout + result.Stderr
		if !strings.Contains(printed, text) {
			return errors.New(printed)
		}
		return nil
	})
	return printed
}

func urlOf(host string) string { return "http://" + host + ":7070" }

func TestThreeMachinesOutliveAReplacementAndARotation(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	before, after := rpc.NewSecret(), rpc.NewSecret()
	s.write("secret", before)
	s.start(s.hosts...)
	push(t, urlOf(s.hosts[0]), adminToken, "first")

	s.machines[s.hosts[0]].Crash()
	awaitFound(t, urlOf(s.hosts[1]), adminToken, "first")
	push(t, urlOf(s.hosts[2]), adminToken, "second")
	require.NoError(t, os.RemoveAll(filepath.Join(s.Dir, s.hosts[0])))
	s.start(s.hosts[0])

	for step, secrets := range [][]string{{before, after}, {after, before}, {after}} {
		s.write("secret", secrets...)
		for i, host := range s.hosts {
			s.machines[host].Stop()
			s.start(host)
			push(t, urlOf(host), adminToken, fmt.Sprintf("step%d%d", step, i))
		}
	}
	for _, text := range []string{"first", "second", "step00", "step22"} {
		awaitFound(t, urlOf(s.hosts[0]), adminToken, text)
	}
}

func TestStatusKeepsEtcdsQuorumInSight(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.write("secret", rpc.NewSecret())
	s.start(s.hosts...)
	drained, next, last := s.hosts[0], s.hosts[1], s.hosts[2]
	require.Empty(t, harness.Run(t, adminToken, "drain", drained, "--wait", "--server", urlOf(last)).Stderr)
	s.machines[drained].Stop()

	// Every shard is replicated, and etcd has a leader.
	status := s.awaitStatus(last, "6 fully replicated")
	require.Contains(t, status, drained+":7071 down")
	require.Contains(t, status, "don't stop "+next+": etcd would lose its quorum")
	require.Contains(t, status, "don't stop "+last+": etcd would lose its quorum")

	s.machines[next].Crash()
	status = s.awaitStatus(last, "etcd has no quorum")
	require.Contains(t, status, next+":7071 down")
}

func TestMachineExplainsMistakes(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.write("secret", rpc.NewSecret())
	s.write("short", "hunter2")
	for want, args := range map[string][]string{
		"with no port":              {"--catalog-hosts", "host:7073"},
		"listed twice":              {"--catalog-hosts", s.hosts[0]},
		"1, 3 or 5 hosts":           {"--etcd-hosts", "fourth"},
		"either --etcd-hosts":       {"--etcd", harness.FreeAddress(t)},
		"--shards must be":          {"--shards", "0"},
		"at least 16 characters":    {"--secret-file", filepath.Join(s.Dir, "short")},
		"needs --admin-token-file":  {"--admin-token-file", ""},
		"at least one endpoint":     {"--store", "s3://bucket"},
		"neither a folder nor s3":   {"--store", "gs://bucket"},
		"has nothing to run":        {"--host", "localhost", "--gateway=false", "--shard-processes", "0"},
		"isn't a host's name or IP": {"--host", "../up"},
	} {
		output := harness.Run(t, "", append(s.args(s.hosts[0]), args...)...)
		require.NotZero(t, output.ExitCode, args)
		require.Contains(t, output.Stderr, want)
	}
}

func TestStatusKnowsAtOnceThatAHostHasStopped(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.write("secret", rpc.NewSecret())
	s.start(s.hosts...)
	for _, child := range children(t, filepath.Join(s.Dir, s.hosts[0])) {
		if child.Role == "shard" {
			process := harness.Process{PID: child.PID}
			process.Pause(t)
			defer process.Resume(t)
		}
	}
	require.Contains(t, s.awaitStatus(s.hosts[1], "restart"), "would be missing")
}

// These are the steps of docs/growing.md, with every host staying.
func TestMachinesChangeTheirEtcd(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.write("secret", rpc.NewSecret())
	s.etcdHosts = s.hosts[0]
	restartAll := func() {
		for _, host := range s.hosts {
			if running := s.machines[host]; running != nil {
				running.Stop()
			}
			s.machines[host] = s.Spawn(host, s.args(host)...)
		}
		harness.AwaitSettled(t, &contract.Client{URL: urlOf(s.hosts[0]), Token: adminToken})
	}
	next := s.hosts[0] + ":7076," + s.hosts[1] + "," + s.hosts[2]
	clash := harness.Run(t, "", append(s.args(s.hosts[0]), "--next-etcd-hosts", strings.Join(s.hosts, ","))...)
	require.Contains(t, clash.Stderr, "as in "+s.hosts[0]+":7076")
	restartAll()
	push(t, urlOf(s.hosts[0]), adminToken, "first")

	s.Env = []string{"SPUR_NEXT_ETCD_HOSTS=" + next}
	restartAll()
	harness.Eventually(t, "the move", func(context.Context) error {
		if move := harness.Run(t, adminToken, "etcd", "move", "--server", urlOf(s.hosts[1])); move.ExitCode != 0 {
			return errors.New(move.Stderr)
		}
		return nil
	})
	s.Env, s.etcdHosts = nil, next
	for _, host := range s.hosts {
		s.machines[host].Stop()
		require.NoError(t, os.RemoveAll(filepath.Join(s.Dir, host, "etcd-"+s.hosts[0])))
		s.start(host)
	}
	s.machines[s.hosts[0]].Crash()
	push(t, urlOf(s.hosts[1]), adminToken, "second")
	awaitFound(t, urlOf(s.hosts[2]), adminToken, "first")
}
