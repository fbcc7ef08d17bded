package catalog

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/store/archive"
)

const (
	// receiptsEvery is how soon a new backup shows. Each look lists the whole archive.
	receiptsEvery = time.Minute
	// followerReceiptsEvery is for a cluster that a backup follows. The lag that it shows may be too high by this much.
	followerReceiptsEvery = 5 * time.Second
	// followerMissedFor is how long a follower that has stopped counts as behind. Then its backup counts only as an old one.
	followerMissedFor = 7 * 24 * time.Hour
)

var (
	lastBackup = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_catalog_last_backup_timestamp_seconds", Help: "On a catalog that has led, the moment that the newest backup holds. 0 if there is none.",
	})
	backupLag = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_catalog_backup_lag_seconds", Help: "On the leader, how far the backup that follows the cluster is behind. 0 if none does.",
	})
)

// backups has the moments, in seconds since 1970, that the newest backup holds and that the one which follows the cluster does. Each is 0 if there is none.
type backups struct{ last, followed atomic.Int64 }

// watchBackups looks for receipts as soon as this replica gives the status, and then now and again.
func (r *replica) watchBackups() {
	var term uint64
	var due time.Time
	defer backupLag.Set(0)
	for wait.Sleep(r.ctx, renewalCheck) {
		if !r.leads() && !r.standsIn() {
			backupLag.Set(0)
			continue
		}
		if term != r.termStart.Load() || time.Now().After(due) {
			term = r.termStart.Load()
			janitor.NoteFailure(r.ctx, "collect", r.readReceipts(r.ctx))
			if r.backups.lag() > 2*followerReceiptsEvery {
				_, _ = r.guard.Compare(r.ctx) // The follower may have objected to this log, which ends the replica.
			}
			due = time.Now().Add(min(r.backups.lookEvery(), r.CheckpointEvery))
		}
		backupLag.Set(r.backups.lag().Seconds())
	}
}

func (b *backups) lookEvery() time.Duration {
	if b.followed.Load() != 0 {
		return followerReceiptsEvery
	}
	return receiptsEvery
}

func (b *backups) lag() time.Duration {
	if followed := b.followed.Load(); followed != 0 {
		return max(0, time.Since(time.Unix(followed, 0)))
	}
	return 0
}

// readReceipts notes the newest receipt, and a follower's newest, and deletes the others.
func (r *replica) readReceipts(ctx context.Context) error {
	receipts, err := archive.ListReceipts(ctx, r.Store, r.state.Meta().Cluster.GetId())
	if err != nil {
		return err
	}
	var last, followed int64
	var hasSingleRun bool
	var outdated []string
	for _, receipt := range slices.Backward(receipts) {
		isNewest := last == 0
		last = max(last, receipt.AsOf.Unix())
		switch {
		case receipt.OfFollower && followed == 0 && time.Since(receipt.AsOf) < followerMissedFor:
			followed = receipt.AsOf.Unix()
		case !receipt.OfFollower && !hasSingleRun: // It must outlast the follower's, which a single run may drop.
			hasSingleRun = true
		case !isNewest:
			outdated = append(outdated, receipt.Name)
		}
	}
	r.backups.last.Store(last)
	r.backups.followed.Store(followed)
	lastBackup.Set(float64(last))
	for _, name := range outdated {
		if err := r.Store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
