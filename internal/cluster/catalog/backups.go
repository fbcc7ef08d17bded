package catalog

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/store/archive"
)

// receiptsEvery is far below the age at which a backup is stale. Each look lists the whole archive.
const receiptsEvery = 5 * time.Minute

var lastBackup = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "spur_catalog_last_backup_timestamp_seconds", Help: "On a catalog that has led, the moment that the newest backup holds. 0 if there is none.",
})

// watchBackups reports the newest backup's time, and deletes the receipts of older ones.
func (r *replica) watchBackups() {
	r.every(min(receiptsEvery, r.CheckpointEvery), "collect", func(ctx context.Context) error {
		receipts, err := archive.ListReceipts(ctx, r.Store, r.state.Meta().Cluster.GetId())
		if err != nil {
			return err
		}
		if len(receipts) == 0 {
			lastBackup.Set(0)
			return nil
		}
		newest := len(receipts) - 1
		lastBackup.Set(float64(receipts[newest].AsOf.Unix()))
		for _, older := range receipts[:newest] {
			if err := r.Store.Delete(ctx, older.Name); err != nil {
				return err
			}
		}
		return nil
	})
}
