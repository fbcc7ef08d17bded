package gateway

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
)

// metrics are what deploy/alerts.yml is written against.
type metrics struct {
	requests   *prometheus.CounterVec
	seconds    *prometheus.HistogramVec
	reasons    *prometheus.CounterVec
	mismatches prometheus.Gauge
}

func newMetrics(cfg Config, writersPlaces *admit.Queue) *metrics {
	cfg.Metrics.MustRegister(clusterCollector{cfg.Catalog})
	with := promauto.With(cfg.Metrics)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spur_queue_waiting", Help: "Requests that wait for their turn in this gateway.",
	}, func() float64 { return float64(cfg.Queue.State().Waiting + writersPlaces.State().Waiting) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spur_queue_memory_bytes", Help: "The memory that admitted requests have reserved in this gateway.",
	}, func() float64 { return float64(cfg.Queue.State().Memory) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spur_queue_searches_allowed", Help: "How many searches this gateway may have in flight. It follows spur_queue_delay_seconds.",
	}, func() float64 { return cfg.Queue.State().Limit })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spur_queue_searches_in_flight", Help: "The searches and other brief requests that this gateway has in flight.",
	}, func() float64 { return float64(cfg.Queue.State().InFlight) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spur_queue_delay_seconds", Help: "How long the median search has lately spent in the cluster's queues, once it had begun. An overload holds it near 0.2.",
	}, func() float64 { return cfg.Queue.State().Delay.Seconds() })
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "spur_charged_seconds_total", Help: "The work charged to callers, in seconds of one core.",
	}, func() float64 { return cfg.Queue.State().Charged.Seconds() })
	return &metrics{
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "spur_requests_total", Help: "API requests, by route and by outcome: ok, client_left or an error's code.",
		}, []string{"route", "outcome"}),
		seconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "spur_request_seconds", Help: "The time to answer an API request that succeeded.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 60},
		}, []string{"route"}),
		reasons: with.NewCounterVec(prometheus.CounterOpts{
			Name: "spur_partial_answers_total", Help: "Searches and exports that were marked partial, by reason.",
		}, []string{"reason"}),
		mismatches: with.NewGauge(prometheus.GaugeOpts{
			Name: "spur_verify_mismatches", Help: "Repositories whose shards disagreed with their stored tree in this gateway's last verify.",
		}),
	}
}

func (m *metrics) partial(reasons []string) {
	for _, reason := range reasons {
		m.reasons.WithLabelValues(reason).Inc()
	}
}

// meter is one route's metrics, looked up once.
type meter struct {
	outcomes *prometheus.CounterVec
	ok       prometheus.Counter
	seconds  prometheus.Observer
}

func (m *metrics) route(pattern string) meter {
	outcomes := m.requests.MustCurryWith(prometheus.Labels{"route": pattern})
	return meter{outcomes, outcomes.WithLabelValues(outcomeOK), m.seconds.WithLabelValues(pattern)}
}

func (m meter) observe(outcome string, took time.Duration) {
	if outcome != outcomeOK {
		m.outcomes.WithLabelValues(outcome).Inc()
		return
	}
	m.ok.Inc()
	m.seconds.Observe(took.Seconds())
}

// clusterCollector asks the catalog's leader at each scrape, so that alerts need only the gateways as targets.
type clusterCollector struct{ catalog Catalog }

var catalogUp = gauge("spur_catalog_up", "1 if the catalog's leader answered this scrape.")

var clusterGauges = map[*prometheus.Desc]func(*wire.ClusterStatus) float64{
	gauge("spur_shards", "Shards in the cluster."):                                 func(s *wire.ClusterStatus) float64 { return float64(s.Cluster.Serving().Len()) },
	gauge("spur_shards_serving", "Shards with a replica that is caught up."):       func(s *wire.ClusterStatus) float64 { return float64(s.Serving) },
	gauge("spur_shards_replicated", "Shards with all their replicas serving."):     func(s *wire.ClusterStatus) float64 { return float64(s.Replicated) },
	gauge("spur_shards_in_one_zone", "Shards that only one zone serves."):          shardsInOneZone,
	gauge("spur_shards_target", "Shards that the cluster is to have."):             func(s *wire.ClusterStatus) float64 { return float64(s.Cluster.Target()) },
	gauge("spur_largest_shard_bytes", "The content of the largest shard."):         func(s *wire.ClusterStatus) float64 { return float64(s.LargestShardBytes) },
	gauge("spur_repos", "Repositories."):                                           func(s *wire.ClusterStatus) float64 { return float64(s.Repos) },
	gauge("spur_refs", "Branches and tags beside the default branches."):           func(s *wire.ClusterStatus) float64 { return float64(s.Refs) },
	gauge("spur_ref_files", "The files of those branches and tags."):               func(s *wire.ClusterStatus) float64 { return float64(s.RefFiles) },
	gauge("spur_damaged_repos", "Repositories withheld for lost data."):            func(s *wire.ClusterStatus) float64 { return float64(s.DamagedRepos) },
	gauge("spur_store_repairing", "Shards and catalogs whose copy is bad."):        func(s *wire.ClusterStatus) float64 { return float64(s.Renewing) },
	gauge("spur_content_bytes", "Unique content."):                                 func(s *wire.ClusterStatus) float64 { return float64(s.ContentBytes) },
	gauge("spur_index_bytes", "All that one replica of each shard stores."):        func(s *wire.ClusterStatus) float64 { return float64(s.IndexBytes) },
	gauge("spur_pending_pushes", "Pushes acknowledged and not yet searchable."):    func(s *wire.ClusterStatus) float64 { return float64(s.PendingPushes) },
	gauge("spur_lagging_repos", "Repositories over 10 seconds behind."):            func(s *wire.ClusterStatus) float64 { return float64(s.Lag.GetRepos()) },
	gauge("spur_lag_seconds", "The lag of the repository furthest behind."):        func(s *wire.ClusterStatus) float64 { return searcher.Lag(s.Lag).MaxSeconds },
	gauge("spur_stale_repos", "Mirrors that are overdue for a check."):             func(s *wire.ClusterStatus) float64 { return float64(s.Mirrors.GetStale().GetRepos()) },
	gauge("spur_failing_syncs", "Syncs whose last report has a failure."):          func(s *wire.ClusterStatus) float64 { return float64(s.Mirrors.GetFailingSyncs()) },
	gauge("spur_permissions_lease_used", "The part of the lease that has passed."): leaseUsed,
}

func gauge(name, help string) *prometheus.Desc { return prometheus.NewDesc(name, help, nil, nil) }

func (clusterCollector) Describe(out chan<- *prometheus.Desc) {
	out <- catalogUp
	for desc := range clusterGauges {
		out <- desc
	}
}

func (c clusterCollector) Collect(out chan<- prometheus.Metric) {
	const scrapeTimeout = 3 * time.Second // Well inside Prometheus's default of 10.
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	status, err := c.catalog.Status(ctx, &wire.Empty{})
	if err != nil {
		out <- prometheus.MustNewConstMetric(catalogUp, prometheus.GaugeValue, 0)
		return
	}
	out <- prometheus.MustNewConstMetric(catalogUp, prometheus.GaugeValue, 1)
	for desc, value := range clusterGauges {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value(status))
	}
}
