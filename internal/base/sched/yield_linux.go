package sched

import "syscall"

// yieldThread lets the kernel run a thread that is waiting for this core. It would otherwise wait for milliseconds.
func yieldThread() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
