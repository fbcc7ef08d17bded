package relay

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

var (
	failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_relay_failures_total", Help: "A relay's failed calls to follow the log, fetch the map, forward reports or read slices. Each is tried again, or elsewhere.",
	}, []string{"task"})
	// failureLog keeps an outage to a line a second.
	failureLog = rate.Sometimes{Interval: time.Second}
)

// noteFailure records err, unless it is nil or only means that ctx has ended.
func noteFailure(ctx context.Context, task string, err error) {
	if err != nil && ctx.Err() == nil {
		failures.WithLabelValues(task).Inc()
		failureLog.Do(func() { slog.Warn("a relay's call failed", "task", task, "error", err) })
	}
}
