package node

import (
	"hash/maphash"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	tableBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_shard_table_bytes", Help: "Memory that holds a row for each stored file, and that no cache can give back.",
	})
	tableLimit = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "spur_shard_table_limit_bytes", Help: "The spur_shard_table_bytes at which pushes of new files are refused, or 0 if there is no limit.",
	})
)

// Content that a shard has already takes less room. So by pushing up to an exact limit, someone could learn whether a
// guess at a private file is stored. The limit is therefore lowered by a secret amount, of up to one part in blurShare, anew every blurFor.
const (
	blurShare = 50
	blurFor   = time.Minute
)

var blurSeed = maphash.MakeSeed()

// tableRoom returns NodeReport.table_room.
func (n *Node) tableRoom(now time.Time) *uint64 {
	var used uint64
	for _, h := range *n.hosted.Load() {
		if r := h.open.Load(); r != nil {
			used += r.engine.Stats().TableBytes
		}
	}
	tableBytes.Set(float64(used))
	tableLimit.Set(float64(n.TableLimit))
	if n.TableLimit == 0 {
		return nil
	}
	limit := n.TableLimit - maphash.Comparable(blurSeed, now.Truncate(blurFor).Unix())%(n.TableLimit/blurShare+1)
	return new(limit - min(limit, used))
}
