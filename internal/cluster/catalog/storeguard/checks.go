package storeguard

import (
	"context"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// A caller gives the catalogs a fixed time, to find a leader. A check of a slow store may take longer. So the leader answers
// that it is still checking, and goes on. The caller sends the command again, in a call with its own time, and joins that check.
// Only a call that is under way puts its command in the queue, so a check whose caller has left lands nothing.

const (
	// AnswerWithin leaves a caller most of its time to find the leader, and lets its hedges reach every other catalog.
	AnswerWithin = 3 * time.Second
	// A check ends, and its result is forgotten, when no call has joined it for abandonAfter.
	abandonAfter = 2 * AnswerWithin
)

var errStillChecking = api.Errorf(wire.CodeStillChecking, "Send it again.", "the object store is too slow: the catalogs' leader is still checking that it has what was stored")

// checks holds the checks that are under way, each under an id for the objects that it looks for. It is safe for concurrent use.
type checks struct {
	mu   sync.Mutex
	byID map[string]*check
}

type check struct {
	cancel    context.CancelFunc
	abandoned *time.Timer
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// await returns the result of a check, or errStillChecking. If none has this id, run begins, and ends with life at the latest.
func (cs *checks) await(ctx, life context.Context, id string, run func(context.Context) error) error {
	c := cs.join(life, id, run)
	select {
	case <-c.done:
		cs.end(id, c)
		return c.err
	case <-time.After(AnswerWithin):
		return errStillChecking
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (cs *checks) join(life context.Context, id string, run func(context.Context) error) *check {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c := cs.byID[id]; c != nil {
		c.abandoned.Reset(abandonAfter)
		return c
	}
	ctx, cancel := context.WithCancel(life)
	c := &check{cancel: cancel, done: make(chan struct{})}
	c.abandoned = time.AfterFunc(abandonAfter, func() { cs.end(id, c) })
	cs.byID[id] = c
	go func() {
		defer close(c.done)
		c.err = run(ctx)
	}()
	return c
}

func (cs *checks) end(id string, c *check) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.cancel()
	c.abandoned.Stop()
	if cs.byID[id] == c {
		delete(cs.byID, id)
	}
}
