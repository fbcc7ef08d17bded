package node

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

// crowdedStages of the smallStages may go to owners who have other pushes waiting. The rest are soon free for anyone else.
const crowdedStages = smallStages * 4 / 5

// crowds lets a person's push pass a flood's backlog, as it does in the gateway's line.
//
// A push is crowded if an earlier one of its owner still waits to be staged in this process. A slice that has only such pushes
// takes a place here before it asks for one in the lane. So a backlog waits here, and the lane's own line stays short. Nothing starves,
// since both lines go in order. It is safe for concurrent use.
type crowds struct {
	places *semaphore.Weighted

	mu      sync.Mutex
	byOwner map[uint32]crowd
}

// crowd is one owner's pushes since it last had none waiting.
type crowd struct {
	// first is the seq of the first. slices counts the waiting slices of all.
	first  uint64
	slices int
}

type ownedPush struct {
	owner uint32
	seq   uint64
}

func newCrowds() *crowds {
	return &crowds{places: semaphore.NewWeighted(crowdedStages), byOwner: map[uint32]crowd{}}
}

// admit returns once a slice with these pushes may ask for its place in the lane. Unless it fails, leave must follow the staging.
func (c *crowds) admit(ctx context.Context, pushes []ownedPush) (leave func(), err error) {
	if !c.join(pushes) {
		return func() { c.leave(pushes) }, nil
	}
	if err := c.places.Acquire(ctx, 1); err != nil {
		c.leave(pushes)
		return nil, err
	}
	return func() {
		c.places.Release(1)
		c.leave(pushes)
	}, nil
}

func (c *crowds) join(pushes []ownedPush) (allAreCrowded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, push := range pushes {
		own := c.byOwner[push.owner]
		if own.slices == 0 {
			own.first = push.seq
		}
		own.slices++
		c.byOwner[push.owner] = own
	}
	return !slices.ContainsFunc(pushes, func(push ownedPush) bool { return c.byOwner[push.owner].first == push.seq })
}

func (c *crowds) leave(pushes []ownedPush) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, push := range pushes {
		own := c.byOwner[push.owner]
		own.slices--
		c.byOwner[push.owner] = own
		if own.slices == 0 {
			delete(c.byOwner, push.owner)
		}
	}
}
