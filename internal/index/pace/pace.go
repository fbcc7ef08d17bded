// Package pace is the old name of sched.Pause.
package pace

import "github.com/spur-search/spur/internal/cluster/sched"

// Pause is sched.Pause.
var Pause = sched.Pause
