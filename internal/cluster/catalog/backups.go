package catalog

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/store/archive"
)

// receiptsEvery is far below the age at which a backup is stale. Each look lists the whole archive.
const receiptsEvery = 5 * time.Minute

var lastBackup = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "spur_catalog_last_backup_timestamp_seconds", Help: "On a catalog that has led, the moment that the newest backup holds. 0 if there is none.",
})

// watchBackups looks for receipts as soon as this replica gives the status, and then now and again.
func (r *replica) watchBackups() {
	var term uint64
	var due time.Time
	for wait.Sleep(r.ctx, renewalCheck) {
		givesStatus := r.leads() || r.standsIn()
		if !givesStatus || term == r.termStart.Load() && time.Now().Before(due) {
			continue
		}
		term, due = r.termStart.Load(), time.Now().Add(min(receiptsEvery, r.CheckpointEvery))
		janitor.NoteFailure(r.ctx, "collect", r.readReceipts(r.ctx))
	}
}

// readReceipts notes the newest backup's time, and deletes the receipts of older ones.
func (r *replica) readReceipts(ctx context.Context) error {
	receipts, err := archive.ListReceipts(ctx, r.Store, r.state.Meta().Cluster.GetId())
	if err != nil {
		return err
	}
	if len(receipts) == 0 {
		r.noteBackup(0)
		return nil
	}
	newest := len(receipts) - 1
	r.noteBackup(receipts[newest].AsOf.Unix())
	for _, older := range receipts[:newest] {
		if err := r.Store.Delete(ctx, older.Name); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) noteBackup(seconds int64) {
	r.lastBackup.Store(seconds)
	lastBackup.Set(float64(seconds))
}
