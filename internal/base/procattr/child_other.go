//go:build !linux

package procattr

import "syscall"

// Child puts a child in its own group, so that a terminal's Ctrl-C reaches only the parent.
// It isn't killed with the parent: a supervised role learns of that from its standard input.
func Child() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
