//go:build !linux

package supervisor

import "syscall"

// attributes puts a child in its own group, so that a terminal's Ctrl-C reaches
// only the supervisor. It learns of the supervisor's death from its standard input.
func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
