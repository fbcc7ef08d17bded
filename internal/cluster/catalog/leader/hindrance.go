package leader

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// hindrance is what keeps a process that reports from serving: gateways can't call it, or it fails to build replicas, as
// without its store. It is waited for as long as one that is down. Those replicas are then built elsewhere, and it gets no others for as long again.
type hindrance struct {
	// unreached and unbuilt are as in its last report.
	unreached bool
	unbuilt   []uint32
	// hinderedSince is when its reports began to tell of either, or zero.
	hinderedSince time.Time
	// lastOverdue is when that had last lasted for RebuildAfter.
	lastOverdue time.Time
}

func (h *hindrance) noteHindrance(now time.Time, report *wire.NodeReport, patience time.Duration) {
	h.unreached, h.unbuilt = report.Unreached, report.Unbuilt
	switch {
	case !h.unreached && len(h.unbuilt) == 0:
		h.hinderedSince = time.Time{}
	case h.hinderedSince.IsZero():
		h.hinderedSince = now
	case now.Sub(h.hinderedSince) >= patience:
		h.lastOverdue = now
	}
}

// wasLongHindered reports whether a process has lately been hindered for longer than it is waited for.
func (s *survey) wasLongHindered(n *node) bool {
	return !n.lastOverdue.IsZero() && s.now.Sub(n.lastOverdue) < s.config.RebuildAfter
}

// isHopeless reports whether a replica of a process that is up is no longer waited for.
func (s *survey) isHopeless(n *node, shard uint32) bool {
	return !n.logged.Down && s.wasLongHindered(n) && (n.unreached || slices.Contains(n.unbuilt, shard))
}
