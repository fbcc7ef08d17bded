package node

import (
	"context"
	"errors"
	"fmt"
)

// Ready returns nil if every replica that is assigned to this process answers searches, so that their twins may be restarted.
// It asks no other process, since a thousand of them are each probed every few seconds.
func (n *Node) Ready(context.Context) error {
	assignment := n.assignment.Load()
	if assignment == nil {
		return errors.New("the catalog has yet to say which shards this process has")
	}
	hosted, serving := *n.hosted.Load(), 0
	for _, shard := range assignment.Shards {
		if h := hosted[shard]; h != nil && h.hasCaughtUp() {
			serving++
		}
	}
	if serving < len(assignment.Shards) {
		return fmt.Errorf("%d of %d replicas are serving", serving, len(assignment.Shards))
	}
	return nil
}

// hasCaughtUp reports whether the replica is warm, has applied all that the log held when it was opened, and can search all of its content.
func (h *host) hasCaughtUp() bool {
	r := h.provedReplica()
	return r != nil && !r.cold.Load() && r.position.applied.Load() >= r.position.firstHead && !r.engine.Stats().Unsearchable
}
