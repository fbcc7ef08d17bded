// Package supervisor keeps child processes running. It restarts one that dies,
// keeps a list of those that run, and never leaves one behind.
package supervisor

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/spur-search/spur/internal/base/wait"
)

// Child is a process to keep running. The fields with JSON names go in processes.json.
type Child struct {
	Name string `json:"name"`
	Role string `json:"role"`
	PID  int    `json:"pid"`
	// Dir is its own disk, if it has one. Durable says that it must not be wiped.
	Dir     string `json:"dir"`
	Durable bool   `json:"durable,omitempty"`
	Addr    string `json:"addr"`
	Metrics string `json:"metrics"`
	URL     string `json:"url,omitempty"`
	Zone    string `json:"zone,omitempty"`

	// Args begins with the program, which must stop when its standard input closes.
	Args []string `json:"-"`
	Env  []string `json:"-"`
	// RestartEnv is added to Env for every start but the first.
	RestartEnv []string `json:"-"`
	// StopNotice is how long it goes on serving after the signal to stop, before it begins to drain.
	StopNotice time.Duration `json:"-"`
	// Listener, if set, is a listening socket that the child inherits as ListenerFD. No other program can take its port between two runs.
	Listener *os.File `json:"-"`
}

// ListenerFD follows the standard files and the lock.
const ListenerFD = 4

// Supervisor runs children. Its fields must be set before Run.
type Supervisor struct {
	// Dir gets processes.json, and each child's output as logs/NAME.log.
	Dir string
	// Children start together. They stop one role at a time, in the reverse of this order.
	Children     []Child
	RestartAfter time.Duration
	// Lock is inherited by each child, so it is held until the last of them has gone.
	Lock *os.File
	Log  *slog.Logger
	// OnExit, if set, is told of each exit that the supervisor didn't ask for.
	OnExit func(Exit)

	mu sync.Mutex // guards the children's PIDs, and processes.json
}

// Exit is the end of a child.
type Exit struct {
	Name string
	// Failed is true if it ended itself with an error, and false if it was killed or stopped.
	Failed bool
	// Output is the end of what it wrote.
	Output string
}

// Run supervises until ctx ends, and returns once every child has.
func (s *Supervisor) Run(ctx context.Context) error {
	if err := os.MkdirAll(filepath.Join(s.Dir, "logs"), 0o700); err != nil {
		return err
	}
	if err := s.writeList(); err != nil {
		return err
	}
	var stops []func()
	for _, children := range s.byRole() {
		stop, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		for _, child := range children {
			running.Go(func() { s.keep(ctx, stop, child) })
		}
		stops = append(stops, func() {
			cancel()
			running.Wait()
		})
	}
	<-ctx.Done()
	for _, stop := range slices.Backward(stops) {
		stop()
	}
	return nil
}

// byRole cuts the children into runs that have the same role, in order.
func (s *Supervisor) byRole() (runs [][]*Child) {
	for i := range s.Children {
		child := &s.Children[i]
		if i == 0 || child.Role != s.Children[i-1].Role {
			runs = append(runs, nil)
		}
		last := len(runs) - 1
		runs[last] = append(runs[last], child)
	}
	return runs
}

// keep restarts a child until ctx ends. The last one runs until stop ends.
func (s *Supervisor) keep(ctx, stop context.Context, child *Child) {
	output := newOutput(filepath.Join(s.Dir, "logs", child.Name+".log"))
	defer output.Close()
	env := child.Env
	for ctx.Err() == nil {
		failed, err := s.runOnce(stop, child, env, output)
		if ctx.Err() != nil {
			return
		}
		if failed {
			err = fmt.Errorf("%w: %s", err, output.lastLine())
		}
		s.Log.Warn("a process ended, and will be restarted", "name", child.Name, "how", err, "log", output.Filename)
		if s.OnExit != nil {
			s.OnExit(Exit{child.Name, failed, output.lastLines()})
		}
		s.awaitRestart(ctx, child)
		env = slices.Concat(child.Env, child.RestartEnv)
	}
}

// awaitRestart turns away the child's callers meanwhile, so that they don't wait for it.
func (s *Supervisor) awaitRestart(ctx context.Context, child *Child) {
	if child.Listener != nil {
		listener, err := net.FileListener(child.Listener)
		if err != nil {
			s.Log.Warn("its callers wait until then", "name", child.Name, "error", err)
		} else {
			defer listener.Close()
			go turnAway(listener)
		}
	}
	wait.Sleep(ctx, s.RestartAfter)
}

func turnAway(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		_ = conn.Close()
	}
}

func (s *Supervisor) setPID(child *Child, pid int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	child.PID = pid
	if err := s.writeList(); err != nil {
		s.Log.Error("processes.json is out of date", "error", err)
	}
}

// writeList leaves out a child that awaits its restart: no pid could stand for
// it, since a signal to 0 reaches the sender's whole group.
func (s *Supervisor) writeList() error {
	running := slices.DeleteFunc(slices.Clone(s.Children), func(c Child) bool { return c.PID == 0 })
	list, err := json.MarshalIndent(running, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(s.Dir, "processes.json"), append(list, '\n'), 0o600, renameio.WithTempDir(s.Dir)); err != nil {
		return fmt.Errorf("write processes.json: %w", err)
	}
	return nil
}
