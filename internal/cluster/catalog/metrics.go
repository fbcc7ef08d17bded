package catalog

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/wire"
)

var (
	leading = promauto.NewGauge(prometheus.GaugeOpts{Name: "spur_catalog_leader", Help: "1 if this catalog wrote the newest entry that it has read."})
	epochs  = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "spur_catalog_epoch", Help: "The newest epoch, the visible one, the horizons and the log's floor.",
	}, []string{"mark"})
	applySeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "spur_catalog_apply_seconds", Help: "Time to fold in one entry.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 12),
	})
	appendSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "spur_catalog_append_seconds", Help: "On the leader, time for etcd to take one entry.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 12),
	})
	beginSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "spur_catalog_begin_seconds", Help: "Time to begin a search: the wait until this catalog is known to be current, and the read.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 14),
	}, []string{"part"})
	beginWaitSeconds, beginReadSeconds = beginSeconds.WithLabelValues("wait"), beginSeconds.WithLabelValues("read")
	acceptSeconds                      = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "spur_catalog_accept_seconds", Help: "On the leader, time to take a push: the look for its objects in the store, and its way through the log.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"part"})
	acceptStoreSeconds, acceptLogSeconds = acceptSeconds.WithLabelValues("store"), acceptSeconds.WithLabelValues("log")

	_ = promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "spur_catalog_archive_lag_seconds", Help: "On the leader, the age of the log's copy in the object store.",
	}, archiveLag)
	upkeepRate = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_catalog_upkeep_bytes_per_second", Help: "On the leader, what checkpoints and deletes may now take of the object store.",
	})
)

// archivedAt is when the archive was last current, or nil if this catalog doesn't lead.
var archivedAt atomic.Pointer[time.Time]

func archiveLag() float64 {
	if at := archivedAt.Load(); at != nil {
		return time.Since(*at).Seconds()
	}
	return 0
}

// observeAccept takes the times at which the leader began on a push that it has just answered, and found its objects.
func observeAccept(began, found time.Time) {
	acceptStoreSeconds.Observe(found.Sub(began).Seconds())
	acceptLogSeconds.Observe(time.Since(found).Seconds())
}

func observeEntry(meta *wire.Meta, leads bool, took time.Duration) {
	leading.Set(map[bool]float64{true: 1}[leads])
	applySeconds.Observe(took.Seconds())
	for mark, epoch := range map[string]uint64{
		"head": meta.Epoch, "visible": meta.Visible, "snapshot_horizon": meta.SnapshotHorizon,
		"object_horizon": meta.ObjectHorizon, "log_floor": meta.LogFloor,
	} {
		epochs.WithLabelValues(mark).Set(float64(epoch))
	}
}
