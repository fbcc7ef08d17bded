package feeder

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
		Name: "spur_feeder_failures_total", Help: "A gateway's failed calls to follow the log, fetch the map, forward reports or read slices. Each is tried again, or elsewhere.",
	}, []string{"task"})
	// failureLog keeps an outage to a line a second.
	failureLog = rate.Sometimes{Interval: time.Second}
)

// noteFailure records err, unless it is nil or only means that ctx has ended.
func noteFailure(ctx context.Context, task string, err error) {
	if err != nil && ctx.Err() == nil {
		failures.WithLabelValues(task).Inc()
		failureLog.Do(func() { slog.Warn("a feeder's call failed", "task", task, "error", err) })
	}
}
