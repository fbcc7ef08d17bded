package release

import "time"

var started = time.Now()

// Started returns when this process began, in microseconds since 1970.
func Started() int64 { return started.UnixMicro() }
