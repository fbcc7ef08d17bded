// Package local starts and measures a cluster on this machine, using only what
// `spur up` promises: its flags, its token file and its list of processes.
package local

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/go-json-experiment/json"
	"github.com/prometheus/procfs"

	"github.com/spur-search/spur/internal/base/secret"
)

// Process is an entry of processes.json.
type Process struct {
	Name string `json:"name"`
	Role string `json:"role"`
	PID  int    `json:"pid"`
	// Addr is where other processes call it, Metrics where its /metrics are, and URL a gateway's API.
	Addr    string `json:"addr"`
	Metrics string `json:"metrics"`
	URL     string `json:"url"`
}

// Processes lists the processes of the cluster whose data folder is dir.
func Processes(dir string) ([]Process, error) {
	list, err := os.ReadFile(filepath.Join(dir, "processes.json"))
	if err != nil {
		return nil, err
	}
	var processes []Process
	err = json.Unmarshal(list, &processes)
	return processes, err
}

// AdminToken reads the token of the cluster whose data folder is dir.
func AdminToken(dir string) (string, error) {
	return secret.Token(filepath.Join(dir, "admin-token"))
}

// Usage is what a process has used.
type Usage struct {
	CPU time.Duration
	// Memory is its resident bytes that no file backs, so not the mapped index.
	Memory int64
}

// Usage reads /proc, so it works on Linux only.
func (p Process) Usage() (Usage, error) {
	proc, err := procfs.NewProc(p.PID)
	if err != nil {
		return Usage{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := proc.NewStatus()
	return Usage{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), Memory: int64(status.RssAnon)}, err
}

// Kill ends the process as a crash would. `spur up` starts it again.
func (p Process) Kill() error { return p.signal(syscall.SIGKILL) }

// Pause freezes the process, which to the others is like a machine that has gone silent.
func (p Process) Pause() error { return p.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p Process) Resume() error { return p.signal(syscall.SIGCONT) }

func (p Process) signal(signal syscall.Signal) error {
	if p.PID <= 0 { // To kill(2), that means many processes.
		return fmt.Errorf("%s isn't running", p.Name)
	}
	return syscall.Kill(p.PID, signal)
}

// Cluster is a running `spur up`.
type Cluster struct {
	URL, Dir string
	up       *exec.Cmd
	exited   chan struct{}
}

// Start runs `spur up` with its data in dir, and returns once it is ready.
func Start(ctx context.Context, binary, dir string, args ...string) (*Cluster, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	listener.Close()
	address := listener.Addr().String()
	c := &Cluster{URL: "http://" + address, Dir: dir, exited: make(chan struct{})}
	var output strings.Builder
	c.up = exec.Command(binary, append([]string{"up", "--data", dir, "--listen", address}, args...)...)
	c.up.Stderr = &output
	if err := c.up.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	go func() {
		_ = c.up.Wait() // An early exit shows as a cluster that never gets ready.
		close(c.exited)
		cancel()
	}()
	ready := func() (struct{}, error) { return struct{}{}, Ready(ctx, c.URL) }
	if _, err := backoff.Retry(ctx, ready, backoff.WithBackOff(backoff.NewConstantBackOff(100*time.Millisecond))); err != nil {
		c.Stop()
		return nil, fmt.Errorf("%s up didn't get ready: %w\n%s", binary, err, &output)
	}
	return c, nil
}

// Ready returns nil if a gateway says that it is.
func Ready(ctx context.Context, url string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz answered %s", resp.Status)
	}
	return nil
}

// Stop returns once the cluster has exited.
func (c *Cluster) Stop() {
	_ = c.up.Process.Signal(syscall.SIGTERM) // It fails only if it has exited already.
	<-c.exited
}

// MostSegments returns how many segments the replica with the most has on its disk, in the cluster whose data folder is dir.
func MostSegments(dir string) (most int) {
	paths, _ := fs.Glob(os.DirFS(dir), "*/shard-*/*.seg") // The pattern is valid.
	counts := map[string]int{}
	for _, path := range paths {
		counts[filepath.Dir(path)]++
		most = max(most, counts[filepath.Dir(path)])
	}
	return most
}
