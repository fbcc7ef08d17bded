package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// Cluster is a running `spur up`.
type Cluster struct {
	URL        string
	Dir        string // its --data
	AdminToken string
	Admin      *contract.Client
	// Env is added to the environment at the next start.
	Env []string
	// Binary, if set, is run at the next start in place of the working tree's.
	Binary string

	t   testing.TB
	log string
	up  *child
}

// Up runs `spur up` with these further flags and paths, and returns once every shard serves.
// It doesn't wait for paths to be indexed.
func Up(t testing.TB, args ...string) *Cluster {
	t.Helper()
	c := NewCluster(t)
	c.Start(args...)
	return c
}

// NewCluster returns a cluster that has yet to Start, and whose Dir doesn't exist.
func NewCluster(t testing.TB) *Cluster {
	t.Helper()
	dir := workDir(t)
	c := &Cluster{URL: "http://" + FreeAddress(t), Dir: filepath.Join(dir, "data"), t: t, log: filepath.Join(dir, "up.log")}
	t.Cleanup(c.Crash)
	return c
}

// Start runs `spur up` on the cluster's folder and address, also after Stop or Crash.
func (c *Cluster) Start(args ...string) {
	c.t.Helper()
	c.Launch(args...)
	Eventually(c.t, "/readyz", func(ctx context.Context) error {
		require.True(c.t, c.up.running(), "spur up ended before it was ready")
		return (&contract.Client{URL: c.URL}).Ready(ctx)
	})
	token, err := os.ReadFile(filepath.Join(c.Dir, "admin-token"))
	require.NoError(c.t, err)
	c.AdminToken = strings.TrimSpace(string(token))
	c.Admin = &contract.Client{URL: c.URL, Token: c.AdminToken}
	AwaitSettled(c.t, c.Admin)
}

// Stop sends `spur up` a signal and waits for it to end. It returns the error of its exit status.
func (c *Cluster) Stop(signal syscall.Signal) error {
	c.t.Helper()
	c.up.signal(c.t, signal)
	select {
	case <-c.up.exited:
	case <-time.After(Patience):
		require.FailNow(c.t, "spur up ignores "+signal.String())
	}
	return c.up.err
}

// Launch runs `spur up`, and waits for nothing.
func (c *Cluster) Launch(args ...string) {
	c.t.Helper()
	own := []string{"up", "--data", c.Dir, "--listen", strings.TrimPrefix(c.URL, "http://")}
	c.up = startChild(c.t, c.Binary, "up", c.log, c.Env, append(own, args...)...)
}

// Crash kills `spur up` and all of its processes with no warning.
func (c *Cluster) Crash() {
	c.t.Helper()
	if c.up == nil || !c.up.running() {
		return
	}
	// Frozen, the supervisor starts nothing that the list lacks.
	c.up.Pause(c.t)
	processes, _ := c.readProcesses()
	processes = slices.DeleteFunc(processes, func(p Process) bool { return p.PID <= 0 })
	for _, p := range processes {
		p.signal(c.t, syscall.SIGKILL)
	}
	c.up.killGroup()
	for _, p := range processes {
		p.awaitState(c.t, "Z")
	}
}

// Log returns what `spur up` has printed.
func (c *Cluster) Log() string {
	log, _ := os.ReadFile(c.log)
	return string(log)
}

// Processes returns the processes with one of these roles, or all of them if none is given.
func (c *Cluster) Processes(roles ...string) []Process {
	c.t.Helper()
	processes, err := c.readProcesses()
	require.NoError(c.t, err)
	return slices.DeleteFunc(processes, func(p Process) bool { return len(roles) > 0 && !slices.Contains(roles, p.Role) })
}

func (c *Cluster) readProcesses() (processes []Process, err error) {
	list, err := os.ReadFile(filepath.Join(c.Dir, "processes.json"))
	if err == nil {
		err = json.Unmarshal(list, &processes)
	}
	return processes, err
}

// AwaitRestart returns the process that `spur up` starts in place of a killed one.
func (c *Cluster) AwaitRestart(dead Process) (next Process) {
	c.t.Helper()
	Eventually(c.t, dead.Name+" to restart", func(context.Context) error {
		for _, next = range c.Processes(dead.Role) {
			if next.Name == dead.Name && next.PID > 0 && next.PID != dead.PID {
				return nil
			}
		}
		return fmt.Errorf("processes.json has no new %s", dead.Name)
	})
	return next
}

// AwaitSettled waits until every shard serves and no push is pending, and returns that status.
func AwaitSettled(t testing.TB, admin *contract.Client) (status *contract.Status) {
	t.Helper()
	Eventually(t, "the cluster to settle", func(ctx context.Context) (err error) {
		if status, err = admin.Status(ctx); err != nil {
			return err
		}
		if status.Shards.Total == 0 || status.Shards.Serving < status.Shards.Total || status.PendingPushes > 0 {
			return fmt.Errorf("its status is %+v", *status)
		}
		return nil
	})
	return status
}

// AwaitReplicated waits until every replica serves, so that the cluster can lose any one shard process.
func AwaitReplicated(t testing.TB, admin *contract.Client) {
	t.Helper()
	Eventually(t, "every replica to serve", func(ctx context.Context) error {
		status, err := admin.Status(ctx)
		if err == nil && (status.Shards.Total == 0 || status.Shards.Replicated < status.Shards.Total) {
			return fmt.Errorf("its status is %+v", *status)
		}
		return err
	})
}

// PushSearchable pushes, and returns once the commit is searchable. The gateway waits a minute for that,
// in which a busy machine may not index a large push.
func PushSearchable(t testing.TB, admin *contract.Client, push contract.Push) {
	t.Helper()
	push.Wait = true
	began := time.Now()
	ack, err := admin.Push(t.Context(), push)
	require.NoError(t, err)
	require.Equal(t, []string{push.Repo, push.Commit}, []string{ack.Repo, ack.Commit})
	if ack.Searchable {
		return
	}
	bytes := 0
	for _, file := range push.Files {
		bytes += len(file.Content)
	}
	require.True(t, len(push.Files) >= 1000 || bytes >= 1<<20, "a small push wasn't searchable within the gateway's minute")
	require.Greater(t, time.Since(began), 59*time.Second, "the gateway gave up waiting early")
	AwaitIndexed(t, admin, push)
}

// AwaitIndexed returns once searches are at a push's commit. That doesn't wait for a shard that is down.
func AwaitIndexed(t testing.TB, admin *contract.Client, push contract.Push) {
	t.Helper()
	Eventually(t, push.Repo+" to be indexed", func(ctx context.Context) error {
		repo, err := admin.Repo(ctx, push.Repo, "")
		if err == nil && repo.Indexed != push.Commit {
			return fmt.Errorf("it is %+v", *repo)
		}
		return err
	})
}
