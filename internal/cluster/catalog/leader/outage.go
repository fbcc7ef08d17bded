package leader

import (
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// A process that stays down is taken for lost: its replicas are rebuilt elsewhere, and it is forgotten. That is
// wrong when most machines are down. They have then hardly all lost their disks, and the rest couldn't hold their
// shards. So such an outage stops the clock, and starts it anew when it ends, which gives the last machines as long to
// return as any one would have had. An operator who knows that a machine is gone says so by draining it.

// isOutage reports whether over half of the machines that aren't drained have no process up.
func (s *survey) isOutage() bool {
	if !slices.ContainsFunc(s.roster.layout.Nodes, (*wire.Node).GetDown) {
		return false
	}
	all, up := map[string]bool{}, map[string]bool{}
	for _, logged := range s.roster.layout.Nodes {
		if logged.Draining {
			continue
		}
		all[logged.Machine] = true
		if !logged.Down {
			up[logged.Machine] = true
		}
	}
	return 2*len(up) < len(all)
}

// isOverdue reports whether a process has been down for longer than a reboot takes.
func (s *survey) isOverdue(n *node) bool {
	return n.logged.Down && s.silence(n)-n.excused >= s.config.RebuildAfter
}

// lost reports whether a process is no longer waited for.
func (s *survey) lost(n *node) bool {
	return s.isOverdue(n) && (n.logged.Draining || s.now.Sub(s.lastOutage) >= s.config.RebuildAfter)
}
