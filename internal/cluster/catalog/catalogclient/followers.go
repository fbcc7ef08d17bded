package catalogclient

import (
	"context"
	"sync"

	"github.com/spur-search/spur/internal/wire"
)

// leaveLeader moves reads to a follower if the leader has them, so that the leader's cores are left to the log. gaveBegin says that the leader has just answered a Begin.
//
// A read stays with the replica that last answered first, so hedges move it off a slow one. They often move it to the leader,
// which has each entry first. So every replica is then asked for an empty Begin, and the first follower to answer gets the reads:
// it is near, and has kept up with the log. If none answers as soon as a read must, the leader keeps them for another while.
// That runs in the background, so that no search waits for a dead follower.
func (c *Client) leaveLeader(ctx context.Context, gaveBegin bool) {
	replicas := c.replicas()
	hasReads := gaveBegin || c.reader.Load() == c.leader.favourite.Load()
	if len(replicas) == 1 || !hasReads || !c.seeks.Allow() {
		return
	}
	var moved sync.Once
	for i, replica := range replicas {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readHedge)
			defer cancel()
			begun, err := replica.Begin(ctx, &wire.BeginRequest{})
			if err == nil && !begun.FromLeader {
				moved.Do(func() {
					c.beginReplica.Store(int32(i))
					c.reader.Store(int32(i))
				})
			}
		}()
	}
}
