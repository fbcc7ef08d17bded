//go:build !linux

package procattr

import "time"

// SetTimerSlack does nothing, since only Linux has it.
func SetTimerSlack(time.Duration) {}
