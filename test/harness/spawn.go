package harness

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Workshop is a folder in which a test runs spur commands of its own making.
type Workshop struct {
	Dir string
	// Env is added to the environment of its commands.
	Env []string
	t   testing.TB
}

// NewWorkshop returns an empty one, which ends with the test.
func NewWorkshop(t testing.TB) Workshop { return Workshop{Dir: workDir(t), t: t} }

// Spawned is a spur command that runs in the background.
type Spawned struct {
	*child
	t   testing.TB
	log string
}

// Spawn starts spur with args. Its output is appended to NAME.log.
func (w Workshop) Spawn(name string, args ...string) *Spawned {
	w.t.Helper()
	log := filepath.Join(w.Dir, name+".log")
	s := &Spawned{startChild(w.t, "", name, log, w.Env, args...), w.t, log}
	w.t.Cleanup(s.Crash)
	return s
}

// Crash kills the command, if it still runs, and waits until it is gone.
func (s *Spawned) Crash() { s.killGroup() }

// Stop sends SIGTERM, and requires a clean exit.
func (s *Spawned) Stop() {
	s.t.Helper()
	s.signal(s.t, syscall.SIGTERM)
	s.AwaitSuccess()
}

// AwaitSuccess requires that the command ends, and exits with 0.
func (s *Spawned) AwaitSuccess() {
	s.t.Helper()
	select {
	case <-s.exited:
		require.NoError(s.t, s.err)
	case <-time.After(Patience):
		require.FailNow(s.t, s.Name+" doesn't end")
	}
}

// Output returns what every command of this name has printed.
func (s *Spawned) Output() string {
	output, _ := os.ReadFile(s.log)
	return string(output)
}
