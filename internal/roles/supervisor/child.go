package supervisor

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/spur-search/spur/internal/base/procattr"
)

const (
	// stopLimit is how long a child has to drain before it is killed.
	stopLimit = 15 * time.Second
	// logMegabytes bounds a child's log, and the one older file that is kept.
	logMegabytes = 16
	// lastBytes is enough for a child's closing error and its hint.
	lastBytes = 1024
)

// runOnce runs the child until it ends. The error says how it did.
func (s *Supervisor) runOnce(stop context.Context, child *Child, env []string, output *output) (failed bool, _ error) {
	// Linux's parent-death signal comes when the thread that forked ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(stop, child.Args[0], child.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = env, output, output, []*os.File{s.Lock}
	if child.Listener != nil {
		cmd.ExtraFiles = append(cmd.ExtraFiles, child.Listener)
	}
	cmd.SysProcAttr = procattr.Child()
	cmd.Cancel = func() error {
		// A paused child can't stop.
		return errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Process.Signal(syscall.SIGCONT))
	}
	cmd.WaitDelay = child.StopNotice + stopLimit
	if _, err := cmd.StdinPipe(); err != nil {
		return true, err
	}
	output.last = nil
	if err := cmd.Start(); err != nil {
		output.last = []byte(err.Error())
		return true, err
	}
	s.setPID(child, cmd.Process.Pid)
	defer s.setPID(child, 0)
	if err := cmd.Wait(); err != nil {
		return cmd.ProcessState.ExitCode() > 0, err
	}
	return false, errors.New("exit status 0")
}

// output is a child's log file, and the last bytes written to it.
type output struct {
	lumberjack.Logger
	last []byte
}

func newOutput(path string) *output {
	return &output{Logger: lumberjack.Logger{Filename: path, MaxSize: logMegabytes, MaxBackups: 1}}
}

// Write never fails: on a full disk the child loses its log, and not its life to SIGPIPE.
func (o *output) Write(p []byte) (int, error) {
	_, _ = o.Logger.Write(p)
	o.last = append(o.last, p...)
	o.last = bytes.Clone(o.last[max(0, len(o.last)-lastBytes):])
	return len(p), nil
}

func (o *output) lastLines() string {
	lines := o.last
	if _, rest, ok := bytes.Cut(lines, []byte("\n")); ok && len(lines) == lastBytes && len(rest) > 0 {
		lines = rest
	}
	return string(bytes.TrimSpace(lines))
}

// lastLine is where a process that ends itself gives its reason.
func (o *output) lastLine() string {
	lines := o.lastLines()
	return lines[strings.LastIndexByte(lines, '\n')+1:]
}
