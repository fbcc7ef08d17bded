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
		Name: "spur_fanout_wait_seconds",
		Help: "What one range's part of a wide search waited for: its batch, then its slowest call, and the way to its owner and back. " +
			"The whole part and the whole round are as the search's gateway saw them.",
		Buckets: waitBuckets,
	}, []string{"for"})
	batchSeconds, callsSeconds = waitSeconds.WithLabelValues("departure"), waitSeconds.WithLabelValues("calls")
	hopSeconds, partSeconds    = waitSeconds.WithLabelValues("hop"), waitSeconds.WithLabelValues("part")
	roundSeconds               = waitSeconds.WithLabelValues("round")

	callsMade = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_fanout_calls_total", Help: "Calls to shard processes: the first for their shards, or hedges of calls that were late. Some of both take a detour through another gateway.",
	}, []string{"kind"})
	firstCalls, hedgedCalls = callsMade.WithLabelValues("first"), callsMade.WithLabelValues("hedge")
	detouredCalls           = callsMade.WithLabelValues("detour")

	failures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "spur_fanout_failures_total", Help: "Calls to a shard process that failed or got no answer in time. The log names the peer and the cause.",
	})

	partsDone = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "spur_fanout_parts_total", Help: "Parts of wide searches in other gateways' ranges: sent to those, raced from here because they were late, or bypassed.",
	}, []string{"way"})
	sentParts, racedParts, bypassedParts = partsDone.WithLabelValues("sent"), partsDone.WithLabelValues("raced"), partsDone.WithLabelValues("bypassed")

	standsAside = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_fanout_stands_aside", Help: "1 while this gateway's machine is so much noisier than the others' that it owns no range of shards.",
	})

	bypassedOwners = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_fanout_bypassed_gateways", Help: "Other gateways that have failed or been slow, so that this one has the rest ask their ranges of shards.",
	})
)
