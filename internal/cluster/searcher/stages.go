package searcher

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/api"
)

// stage is something that a search waits for.
type stage int

const (
	inQueue stage = iota
	inBegin
	inSample
	inHits
	inLines
	inNames
	stageCount
)

var (
	stageSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "spur_search_stage_seconds", Help: "The time that a page spent in each stage, and in all.",
		Buckets: prometheus.ExponentialBuckets(0.00025, math.Sqrt2, 28),
	}, []string{"stage"})
	stageObservers = [stageCount]prometheus.Observer{
		inQueue: stageSeconds.WithLabelValues("queue"), inBegin: stageSeconds.WithLabelValues("begin"),
		inSample: stageSeconds.WithLabelValues("sample"), inHits: stageSeconds.WithLabelValues("hits"),
		inLines: stageSeconds.WithLabelValues("lines"), inNames: stageSeconds.WithLabelValues("names"),
	}
	wholeObserver = stageSeconds.WithLabelValues("all")
)

// stages holds the time spent in each.
type stages [stageCount]time.Duration

// time adds to a stage, until the function that it returns is called.
func (s *stages) time(in stage) (stop func()) {
	began := time.Now()
	return func() { s[in] += time.Since(began) }
}

// observe adds a page to the metrics.
func (s *stages) observe(whole time.Duration) {
	for in, took := range s {
		stageObservers[in].Observe(took.Seconds())
	}
	wholeObserver.Observe(whole.Seconds())
}

func (s *stages) public() api.Stages {
	return api.Stages{
		QueueMS: milliseconds(s[inQueue]), BeginMS: milliseconds(s[inBegin]), SampleMS: milliseconds(s[inSample]),
		HitsMS: milliseconds(s[inHits]), LinesMS: milliseconds(s[inLines]), NamesMS: milliseconds(s[inNames]),
	}
}
