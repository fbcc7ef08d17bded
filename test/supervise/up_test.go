//go:build integration

// Package supervise_test checks how `spur up` and `spur machine` look after their processes.
package supervise_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/roles/supervisor"
	"github.com/spur-search/spur/test/harness"
)

func children(t *testing.T, dir string) map[string]supervisor.Child {
	text, err := os.ReadFile(filepath.Join(dir, "processes.json"))
	require.NoError(t, err)
	var list []supervisor.Child
	require.NoError(t, json.Unmarshal(text, &list))
	byName := map[string]supervisor.Child{}
	for _, child := range list {
		byName[child.Name] = child
	}
	return byName
}

// sources returns a folder with one file that holds text.
func sources(t *testing.T, text string) string {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "file.txt"), []byte(text+"\n"), 0o600))
	return dir
}

func push(t *testing.T, server, token, text string) {
	output := harness.Run(t, token, "push", "--server", server, "--repo", "test/"+text, "--wait", sources(t, text))
	require.Zero(t, output.ExitCode, output.Stderr)
}

func awaitFound(t *testing.T, server, token, text string) {
	harness.Eventually(t, "a complete answer with "+text, func(context.Context) error {
		if output := harness.Run(t, token, "search", "--server", server, "content:"+text); output.ExitCode != 0 {
			return fmt.Errorf("%+v", output)
		}
		return nil
	})
}

var link = regexp.MustCompile(`(http://\S+)/#token=\S+\s+.* the token in (.+)\.\n`)

// awaitLink returns the admin token too, from the file that is named under the link.
func awaitLink(t *testing.T, up *harness.Spawned) (server, token string) {
	var found []string
	harness.Eventually(t, "the link", func(context.Context) error {
		require.True(t, up.Alive(), "spur up has ended")
		found = link.FindStringSubmatch(up.Output())
		if found == nil {
			return errors.New("it isn't printed")
		}
		return nil
	})
	text, err := os.ReadFile(found[2])
	require.NoError(t, err)
	token = strings.TrimSpace(string(text))
	require.NotContains(t, up.Output(), token)
	return found[1], token
}

func TestUpIndexesPathsAndKeepsItsFolderPrivate(t *testing.T) {
	t.Parallel()
	workshop := harness.NewWorkshop(t)
	dir := filepath.Join(workshop.Dir, "data")
	up := workshop.Spawn("up", "up", "--data", dir, "--listen", "127.0.0.1:0", "--nodes", "1", sources(t, "needle"))
	server, token := awaitLink(t, up)
	harness.Eventually(t, "the end of indexing", func(context.Context) error {
		if !strings.Contains(up.Output(), "Indexed 1 of 1 ") {
			return errors.New("it isn't printed")
		}
		return nil
	})
	require.Regexp(t, `(?s)#token=.*Indexing 1 repository: 0%.*Indexed 1 of 1 `, up.Output(), "the link comes first")
	require.Contains(t, harness.Run(t, token, "search", "--server", server, "needle").Stdout, "file.txt")

	for _, name := range []string{".", "admin-token", "cluster-secret", "debug-token", "logs", "objects", "etcd-0", "shard-0", "catalog-0"} {
		info, err := os.Stat(filepath.Join(dir, name))
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, name)
	}
	running := children(t, dir)
	require.Len(t, running, 4)
	up.Stop()
	require.Empty(t, children(t, dir))
	for name, child := range running {
		require.Equal(t, child.Role == "etcd", child.Durable, name)
		require.False(t, harness.Process{PID: child.PID}.Alive(), name)
	}

	again, sameToken := awaitLink(t, workshop.Spawn("again", "up", "--data", dir, "--listen", "127.0.0.1:0"))
	require.Equal(t, token, sameToken)
	awaitFound(t, again, token, "needle")
}

func TestARerunKeepsTheShapeAndMovesOnlyFromTakenPorts(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "3", "--nodes", "2", "--gateways", "2")
	push(t, c.URL, c.AdminToken, "needle")
	before := children(t, c.Dir)
	require.NoError(t, c.Stop(syscall.SIGINT))
	taken := []string{"etcd-0", "catalog-0", "gateway-1", "shard-1"}
	for _, name := range taken {
		if listener, err := net.Listen("tcp", before[name].Addr); err == nil {
			defer listener.Close()
		}
	}

	c.Start()
	after := children(t, c.Dir)
	require.Len(t, after, len(before))
	for name, child := range after {
		require.Equal(t, slices.Contains(taken, name), child.Addr != before[name].Addr, name)
	}
	awaitFound(t, after["gateway-1"].URL, c.AdminToken, "needle")
}

func TestARerunWithFewerOrMoreNodesMovesTheShardsAtOnce(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "8", "--nodes", "4", "--replicas", "1")
	push(t, c.URL, c.AdminToken, "needle")
	for _, nodes := range []int{1, 2} {
		require.NoError(t, c.Stop(syscall.SIGTERM))
		c.Start("--nodes", fmt.Sprint(nodes), "--rebuild-after", "1h")
		awaitFound(t, c.URL, c.AdminToken, "needle")
		harness.Eventually(t, "each process to serve its share", func(ctx context.Context) error {
			status, err := c.Admin.Status(ctx)
			if err != nil {
				return err
			}
			idle := func(m contract.Machine) bool { return m.Up && m.Serving == 0 }
			if slices.ContainsFunc(status.Machines, idle) || len(status.Machines) < nodes {
				return fmt.Errorf("they are %+v", status.Machines)
			}
			return nil
		})
	}
}

func TestAStoppedStartForgetsNoChangeOfNodes(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "4", "--nodes", "4", "--replicas", "1")
	push(t, c.URL, c.AdminToken, "needle")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	// A start that is stopped at once has only saved its settings.
	path := filepath.Join(c.Dir, "up.json")
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(saved), `"nodes": 4`)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(saved), `"nodes": 4`, `"nodes": 2`, 1)), 0o600))

	c.Start("--rebuild-after", "1h")
	awaitFound(t, c.URL, c.AdminToken, "needle")
}

func TestThePortStaysTakenWhileTheGatewayIsDown(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--restart-after", "1h")
	gateway := c.Processes("gateway")[0]
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGKILL))
	harness.Eventually(t, "the gateway to end", func(context.Context) error {
		if _, runs := children(t, c.Dir)[gateway.Name]; runs {
			return errors.New("it runs")
		}
		return nil
	})
	_, err := net.Listen("tcp", strings.TrimPrefix(c.URL, "http://"))
	require.ErrorIs(t, err, syscall.EADDRINUSE)

	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	require.Error(t, c.Admin.Ready(ctx))
	require.NoError(t, ctx.Err(), "a caller is turned away, and doesn't wait")
}

func TestChildrenEndWithAKilledSupervisor(t *testing.T) {
	t.Parallel()
	workshop := harness.NewWorkshop(t)
	args := []string{"up", "--data", filepath.Join(workshop.Dir, "data"), "--listen", harness.FreeAddress(t), "--nodes", "1"}
	up := workshop.Spawn("up", args...)
	server, token := awaitLink(t, up)
	push(t, server, token, "needle")
	orphans := children(t, args[2])
	if runtime.GOOS == "linux" {
		harness.Process{PID: orphans["shard-0"].PID}.Pause(t)
	}
	up.Kill(t)

	awaitLink(t, workshop.Spawn("again", args...))
	for name, orphan := range orphans {
		require.False(t, harness.Process{PID: orphan.PID}.Alive(), name)
	}
	awaitFound(t, server, token, "needle")
}

func TestUpRefusesWhatItCannotDoAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2", "--nodes", "2")
	push(t, c.URL, c.AdminToken, "needle")
	refused := func(want string, args ...string) {
		output := harness.Run(t, "", append([]string{"up", "--data", c.Dir, "--listen", "127.0.0.1:0"}, args...)...)
		require.NotZero(t, output.ExitCode, args)
		require.Contains(t, output.Stderr, want)
	}
	refused("in use by another spur process")
	refused("--listen", "--data", t.TempDir(), "--listen", c.URL[len("http://"):])
	require.NoError(t, c.Stop(syscall.SIGTERM))

	refused("--shards 2 at first, which only `spur resize` changes", "--shards", "8")
	refused("--replicas 2, which only `spur resize` changes", "--replicas", "1")
	refused("need as many --nodes", "--nodes", "1")
	refused("--etcd-members 1, which can't change", "--etcd-members", "3")
	refused("--store", "--store", t.TempDir())
	refused("--gateways must be at least 1", "--gateways", "0")
	refused("absent", filepath.Join(t.TempDir(), "absent"))
	refused("etcd-0 can't start", "--election-timeout", "1ms", "--restart-after", "10ms")
	c.Start()
	awaitFound(t, c.URL, c.AdminToken, "needle")
}

func TestMetricsAreOpenAndProfilesAreNot(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "1", "--nodes", "1")
	token, err := os.ReadFile(filepath.Join(c.Dir, "debug-token"))
	require.NoError(t, err)
	for name, child := range children(t, c.Dir) {
		for url, want := range map[string]int{
			child.Metrics + "/metrics":                                                      http.StatusOK,
			child.Metrics + "/debug/pprof/heap":                                             http.StatusUnauthorized,
			"x:wrong@" + child.Metrics + "/debug/pprof/heap":                                http.StatusUnauthorized,
			"x:" + string(token[:len(token)-1]) + "@" + child.Metrics + "/debug/pprof/heap": http.StatusOK,
		} {
			response, err := http.Get("http://" + url)
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Equal(t, want, response.StatusCode, "%s: %s", name, url)
		}
	}
}

func TestAChildWhosePortIsTakenGetsAnother(t *testing.T) {
	t.Parallel()
	for _, role := range []string{harness.Etcd, harness.Catalog, harness.Shard, harness.Gateway} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := harness.Up(t, "--shards", "1", "--nodes", "1")
			push(t, c.URL, c.AdminToken, "before")
			var squatter net.Listener
			harness.Eventually(t, "the port to be taken before the child is back", func(context.Context) (err error) {
				child, runs := children(t, c.Dir)[role+"-0"]
				if !runs {
					return errors.New("it is down")
				}
				c.Processes(role)[0].Kill(t)
				squatter, err = net.Listen("tcp", child.Addr)
				return err
			})
			defer squatter.Close()
			harness.Eventually(t, "the child to move", func(context.Context) error {
				child, runs := children(t, c.Dir)[role+"-0"]
				if !runs || child.Addr == squatter.Addr().String() {
					return errors.New("it hasn't")
				}
				return nil
			})
			awaitFound(t, c.URL, c.AdminToken, "before")
			push(t, c.URL, c.AdminToken, "after")
		})
	}
}

func TestResizeSplitsTheShardsAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "2", "--nodes", "2")
	push(t, c.URL, c.AdminToken, "needle")
	spur := func(args ...string) harness.Output {
		return harness.Run(t, c.AdminToken, append(args, "--server", c.URL)...)
	}
	require.Contains(t, spur("resize").Stderr, "shards")
	require.Contains(t, spur("resize", "--shards", "1").Stderr, "shards are never joined")
	require.Contains(t, spur("resize", "--shards", "70000").Stderr, "from 1 to 65536")
	require.Contains(t, spur("resize", "--shards", "4", "--replicas", "3").Stderr, "the cluster has 2")
	require.NotContains(t, spur("status").Stdout, "resize", "a refusal changes nothing")

	waited := spur("resize", "--shards", "3", "--wait")
	require.Zero(t, waited.ExitCode, waited.Stderr)
	require.Contains(t, waited.Stderr, "3 of 3 shards, with 1 splitting; 50% done")
	require.NoError(t, c.Stop(syscall.SIGTERM))
	c.Start()
	require.Contains(t, spur("status").Stdout, "of 3 serving")
	awaitFound(t, c.URL, c.AdminToken, "needle")
	log, err := os.ReadFile(filepath.Join(c.Dir, "logs", "catalog-0.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "--shards has no effect")
}

func TestResizeChangesTheReplicasAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "4", "--nodes", "2", "--replicas", "1")
	push(t, c.URL, c.AdminToken, "needle")
	spur := func(args ...string) harness.Output {
		return harness.Run(t, c.AdminToken, append(args, "--server", c.URL)...)
	}
	require.Contains(t, spur("resize", "--replicas", "3").Stderr, "the cluster has 2")
	require.Contains(t, spur("resize", "--replicas", "0").Stderr, "from 1 to 3")
	require.NotZero(t, harness.Run(t, "not-the-admin", "resize", "--replicas", "2", "--server", c.URL).ExitCode)
	require.Contains(t, spur("status").Stdout, "1 of each shard")

	require.Equal(t, harness.Output{}, spur("resize", "--replicas", "2", "--wait"))
	for _, machine := range harness.AwaitSettled(t, c.Admin).Machines {
		require.Equal(t, 4, machine.Shards)
	}
	require.NoError(t, c.Stop(syscall.SIGTERM))
	c.Start()
	require.Contains(t, spur("status").Stdout, "2 of each shard")

	require.Equal(t, harness.Output{}, spur("resize", "--replicas", "1", "--wait"))
	awaitFound(t, c.URL, c.AdminToken, "needle")
}

func TestThreeEtcdMembersWhosePeerPortsAreTakenGetOthers(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--etcd-members", "3")
	push(t, c.URL, c.AdminToken, "before")
	c.Crash() // Before etcd would flush its database by itself.
	identity, err := os.ReadFile(filepath.Join(c.Dir, "etcd-0", "identity"))
	require.NoError(t, err)
	addresses := regexp.MustCompile(`127[\d.]+:\d+`).FindAllString(string(identity), -1)
	require.Len(t, addresses, 3)
	for _, address := range addresses {
		if squatter, err := net.Listen("tcp", address); err == nil { // Otherwise it is taken already.
			defer squatter.Close()
		}
	}
	c.Start()
	awaitFound(t, c.URL, c.AdminToken, "before")

	// A member that is refilled must learn the new addresses, though the log begins with the old ones.
	members := []string{"etcd-0", "etcd-1", "etcd-2"}
	awaitServing := func(member string) {
		harness.Eventually(t, "the member to serve", func(context.Context) error {
			conn, err := net.Dial("tcp", children(t, c.Dir)[member].Addr)
			if err != nil {
				return err
			}
			return conn.Close()
		})
	}
	for _, member := range members {
		require.NoError(t, c.Stop(syscall.SIGTERM))
		require.NoError(t, os.RemoveAll(filepath.Join(c.Dir, member)))
		c.Start()
		awaitServing(member)
	}
	require.NoError(t, c.Stop(syscall.SIGTERM))
	c.Start()
	for _, member := range members {
		awaitServing(member)
	}
	c.Processes(harness.Etcd)[1].Kill(t)
	push(t, c.URL, c.AdminToken, "after")
}
