package fanout

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	waitBuckets = prometheus.ExponentialBuckets(0.000125, math.Sqrt2, 28)

	callSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "spur_shard_call_seconds", Help: "The time of a search's call to one shard process: inside its handler, and outside, on the network and in queues. " +
			"queued is the part of that which the process says that requests wait for its cores.",
		Buckets: waitBuckets,
	}, []string{"where"})
	insideSeconds, outsideSeconds = callSeconds.WithLabelValues("inside"), callSeconds.WithLabelValues("outside")
	queuedSeconds                 = callSeconds.WithLabelValues("queued")

	waitSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "spur_fanout_wait_seconds",
		Help:    "What a round of a wide search waited for: its batch, and then its slowest call.",
		Buckets: waitBuckets,
	}, []string{"for"})
	batchSeconds, callsSeconds = waitSeconds.WithLabelValues("batch"), waitSeconds.WithLabelValues("calls")

	callsMade = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_fanout_calls_total", Help: "Calls to shard processes: the first for their shards, or hedges of calls that were late.",
	}, []string{"kind"})
	firstCalls, hedgedCalls = callsMade.WithLabelValues("first"), callsMade.WithLabelValues("hedge")

	failures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "spur_fanout_failures_total", Help: "Calls to a shard process that failed or got no answer in time. The log names the peer and the cause.",
	})

	relayedCalls = promauto.NewCounter(prometheus.CounterOpts{
		Name: "spur_fanout_relayed_calls_total", Help: "Calls of wide searches that went through another shard process, and so shared a packet.",
	})
)
