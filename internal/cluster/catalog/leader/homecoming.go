package leader

import (
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

// homecoming follows a process that was down, or had no replica to report, until each of its replicas has caught up once.
//
// Meanwhile its cores go to restores and backlogs, so even a replica that has caught up is slow. Waiting for that one as for a twin
// at work would hold every push back for seconds, to protect shards that have just done without it. It gets a hindered twin's grace.
type homecoming struct {
	// behind holds the shards whose replicas have yet to catch up.
	behind map[uint32]bool
	// isReturning says that some of those are still placed on it, as of the last decision.
	isReturning bool
}

// followReturn takes the readiness of one of a node's replicas.
func (n *node) followReturn(shard uint32, replica readiness) {
	switch {
	case replica == absent && (n.readiness == absent || len(n.replicas) == 0):
		if n.behind == nil {
			n.behind = map[uint32]bool{}
		}
		n.behind[shard], n.isReturning = true, true
	case !n.behind[shard]:
	case replica == current && !isAtWork(n.replicas[shard]), slices.Contains(n.troubled, shard):
		delete(n.behind, shard)
	default:
		n.isReturning = true
	}
}

// awaitsOnlyReturns reports whether a shard's other replicas have staged a push that those on returning processes are at work on.
func (s *survey) awaitsOnlyReturns(shard uint32, push *pushqueue.Pending) bool {
	if !slices.ContainsFunc(s.roster.placed.At(shard), func(n *node) bool { return n.isReturning }) {
		return false
	}
	var others []*wire.ReplicaReport
	for _, n := range s.roster.placed.At(shard) {
		if !n.isReturning && slices.Contains(s.synced.At(shard).reports, n.replicas[shard]) {
			others = append(others, n.replicas[shard])
		}
	}
	isStaged := func(replica *wire.ReplicaReport) bool { return stateOf(replica, push) == wire.PushState_STAGED }
	return slices.ContainsFunc(others, isStaged) && !progressOn(others, push).isAwaited()
}
