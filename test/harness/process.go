package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Process is one running role, as processes.json lists it.
type Process struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	PID     int    `json:"pid"`
	Dir     string `json:"dir"`
	Durable bool   `json:"durable"`
	Addr    string `json:"addr"`
	Metrics string `json:"metrics"`
	URL     string `json:"url"` // of a gateway
	Zone    string `json:"zone"`
}

// Kill ends the process as a crash would, and waits until it is gone.
func (p Process) Kill(t testing.TB) {
	t.Helper()
	p.signal(t, syscall.SIGKILL)
	p.awaitState(t, "Z")
}

// Pause freezes the process, and waits until it is frozen.
func (p Process) Pause(t testing.TB) {
	t.Helper()
	p.signal(t, syscall.SIGSTOP)
	p.awaitState(t, "TZ")
}

// Resume wakes a paused process.
func (p Process) Resume(t testing.TB) {
	t.Helper()
	p.signal(t, syscall.SIGCONT)
}

// Wipe kills the process and empties its disk. The disk goes first, while the process is frozen,
// so that a supervisor can't start another on half of it.
func (p Process) Wipe(t testing.TB) {
	t.Helper()
	p.Restore(t, t.TempDir())
}

// Backup copies the process's disk as it is at one instant, and returns the copy's path.
func (p Process) Backup(t testing.TB) string {
	t.Helper()
	backup := t.TempDir()
	p.Pause(t)
	defer p.Resume(t)
	ReplaceDir(t, backup, p.Dir)
	return backup
}

// Restore kills the process and puts a copy of backup in place of its disk.
func (p Process) Restore(t testing.TB, backup string) {
	t.Helper()
	p.Pause(t)
	ReplaceDir(t, p.Dir, backup)
	p.Kill(t)
}

// Alive reports whether the process still runs, or is paused.
func (p Process) Alive() bool { return len(bytes.Trim(p.states(), "Z")) > 0 }

func (p Process) signal(t testing.TB, signal syscall.Signal) {
	t.Helper()
	// 0 and negative numbers would signal whole groups of processes.
	require.Positive(t, p.PID, "%s has no process", p.Name)
	if err := syscall.Kill(p.PID, signal); !errors.Is(err, syscall.ESRCH) {
		require.NoError(t, err)
	}
}

func (p Process) awaitState(t testing.TB, wanted string) {
	t.Helper()
	Eventually(t, p.Name+" to take a signal", func(context.Context) error {
		if states := p.states(); len(bytes.Trim(states, wanted)) > 0 {
			return fmt.Errorf("its threads are in the states %s", states)
		}
		return nil
	})
}

// states returns a letter for each thread, as ps prints it, and none if the process is gone.
func (p Process) states() (letters []byte) {
	if _, err := os.Stat("/proc/self/task"); err != nil {
		state, _ := exec.Command("ps", "-o", "state=", "-p", strconv.Itoa(p.PID)).Output()
		return state[:min(len(state), 1)]
	}
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.PID))
	for _, thread := range threads {
		if stat, err := os.ReadFile(thread); err == nil && len(stat) > 0 {
			letters = append(letters, stat[bytes.LastIndexByte(stat, ')')+2])
		}
	}
	return letters
}

// ReplaceDir makes dir a copy of from. Nothing may be writing to either.
func ReplaceDir(t testing.TB, dir, from string) {
	t.Helper()
	require.NotEmpty(t, dir, "the process has no disk")
	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.MkdirAll(dir, 0o700))
	require.NoError(t, os.CopyFS(dir, os.DirFS(from)))
}

// Files returns the size of each regular file under dir, by path. It skips what vanishes meanwhile.
func Files(dir string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, walkErr error) error {
		if walkErr == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}
