package objstore

import (
	"sync/atomic"
	"time"
)

const (
	// A HEAD of an Inquiry is hedged after mediansToHedge times the median, but not before leastHedgeDelay, which is within a busy machine's noise.
	mediansToHedge  = 3
	leastHedgeDelay = 15 * time.Millisecond
	// medianSteps is the inverse of the share by which one request moves the estimate. It follows a store that slows tenfold within 40 requests.
	medianSteps = 16
)

// runningMedian estimates the median time of recent requests, by a small step towards each. It is safe for concurrent use.
type runningMedian struct{ estimate atomic.Int64 }

func (m *runningMedian) note(took time.Duration) {
	estimate := max(m.estimate.Load(), int64(time.Millisecond))
	step := estimate / medianSteps
	if int64(took) < estimate {
		step = -step
	}
	m.estimate.Store(estimate + step) // A step that is lost to a concurrent one does no harm.
}

func (m *runningMedian) hedgeDelay() time.Duration {
	return max(leastHedgeDelay, mediansToHedge*time.Duration(m.estimate.Load()))
}
