package node

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

// crowdedStages of the smallStages may go to slices that have only crowded pushes. The rest are soon free for anyone else.
const crowdedStages = smallStages * 4 / 5

// crowds lets a person's push pass a flood's backlog, as it does in the gateway's line. It is safe for concurrent use.
//
// A small push is crowded if an earlier one of its owner still waits to be staged in this process. Crowded pushes wait here twice,
// so that the lines which all pushes share stay short. Nothing starves, since each line goes in order.
type crowds struct {
	// A slice that has only crowded pushes takes one of inLane before it asks for a place in the lane.
	inLane *semaphore.Weighted
	// A slice's crowded pushes are staged after its others, and only with one of atWork. Those are just enough to keep the cores busy.
	atWork *semaphore.Weighted

	mu      sync.Mutex
	byOwner map[uint32]crowd
}

// crowd is one owner's pushes since it last had none waiting.
type crowd struct {
	// first is the seq of the first. shares counts the waiting shares of all.
	first  uint64
	shares int
}

func newCrowds() *crowds {
	atWork := 2 + 2*int64(runtime.GOMAXPROCS(0))
	return &crowds{inLane: semaphore.NewWeighted(crowdedStages), atWork: semaphore.NewWeighted(atWork), byOwner: map[uint32]crowd{}}
}

// admit marks the crowded shares of a slice, and returns once that may ask for its place in the lane. Unless it fails, leave must follow the staging.
func (c *crowds) admit(ctx context.Context, shares []share) (leave func(), err error) {
	c.join(shares)
	if slices.ContainsFunc(shares, func(s share) bool { return !s.isCrowded }) {
		return func() { c.leave(shares) }, nil
	}
	if err := c.inLane.Acquire(ctx, 1); err != nil {
		c.leave(shares)
		return nil, err
	}
	return func() {
		c.inLane.Release(1)
		c.leave(shares)
	}, nil
}

// stageInTurn calls stage for each of a slice's shares, until it fails.
func (c *crowds) stageInTurn(ctx context.Context, shares []share, stage func(share) error) error {
	stageAll := func(crowded bool) error {
		for _, s := range shares {
			if s.isCrowded != crowded {
				continue
			}
			if err := stage(s); err != nil {
				return err
			}
		}
		return nil
	}
	if err := stageAll(false); err != nil || !slices.ContainsFunc(shares, func(s share) bool { return s.isCrowded }) {
		return err
	}
	if err := c.atWork.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.atWork.Release(1)
	return stageAll(true)
}

func (c *crowds) join(shares []share) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, s := range shares {
		own := c.byOwner[s.owner]
		if own.shares == 0 {
			own.first = s.push.Seq
		}
		own.shares++
		c.byOwner[s.owner] = own
		shares[i].isCrowded = own.first != s.push.Seq
	}
}

func (c *crowds) leave(shares []share) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range shares {
		own := c.byOwner[s.owner]
		own.shares--
		c.byOwner[s.owner] = own
		if own.shares == 0 {
			delete(c.byOwner, s.owner)
		}
	}
}
