package sched

// yieldThread has no system call here that Go may make. The kernel prefers threads that have just woken anyway.
func yieldThread() {}
