package procattr

import "syscall"

// Child puts a child in its own group, so that a terminal's Ctrl-C reaches
// only the parent, and has it killed with the parent even while paused.
func Child() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
