package procattr

import (
	"time"

	"golang.org/x/sys/unix"
)

// SetTimerSlack lets the kernel end each sleep of this thread, and of the children that it starts, so much late.
// Zero restores the default. The caller must be locked to its thread.
func SetTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // It takes any value.
}
