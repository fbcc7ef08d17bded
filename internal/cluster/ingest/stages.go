package ingest

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	stageSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "spur_push_stage_seconds", Help: "The time that a push spent in each stage before it was acknowledged.",
		Buckets: prometheus.ExponentialBuckets(0.001, math.Sqrt2, 28),
	}, []string{"stage"})
	// inLine waits for its turn, and inRepo reads the repository from the catalog.
	inLine, inRepo = stageSeconds.WithLabelValues("backlog"), stageSeconds.WithLabelValues("repo")
	// inResolve reads the body and compares it with the stored tree.
	inResolve = stageSeconds.WithLabelValues("resolve")
	// inStore waits for the push's group, and for that to be written. inWrite is the writing alone, once for each group.
	inStore, inWrite = stageSeconds.WithLabelValues("store"), stageSeconds.WithLabelValues("write")
	inAccept         = stageSeconds.WithLabelValues("accept")

	pushesPacked = promauto.NewCounter(prometheus.CounterOpts{Name: "spur_pushes_packed_total", Help: "This gateway's small pushes that another one has stored."})

	lineHeld = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_push_line_held_seconds_total", Help: "The time for which this gateway's line of pushes stood still, by what it waited for.",
	}, []string{"for"})
	forShards, forSearches, forCores = lineHeld.WithLabelValues("shards"), lineHeld.WithLabelValues("searches"), lineHeld.WithLabelValues("cores")
	// forBacklog is in the second line, of bulk.
	forBacklog = lineHeld.WithLabelValues("backlog")
)

// holdLine times one wait of the first push in line, and reports whether it ended well.
func holdLine(ctx context.Context, cause prometheus.Counter, await func(context.Context) error) bool {
	began := time.Now()
	err := await(ctx)
	cause.Add(time.Since(began).Seconds())
	return err == nil
}

// observe ends a stage.
func observe(stage prometheus.Observer, began time.Time) { stage.Observe(time.Since(began).Seconds()) }
