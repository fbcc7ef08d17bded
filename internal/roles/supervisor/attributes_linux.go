package supervisor

import "syscall"

// attributes puts a child in its own group, so that a terminal's Ctrl-C reaches
// only the supervisor, and has it killed with the supervisor even while paused.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
