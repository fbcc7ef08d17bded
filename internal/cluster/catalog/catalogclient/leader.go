package catalogclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/rpc"
)

const (
	// leaderHedge is longer than a read's, as a write waits for the log and for shards.
	leaderHedge = 400 * time.Millisecond
	// So many calls can look for a new leader at their full pace. Any more share that.
	seekers = 4
	// savedTries lets a burst of writes find a leader that has just changed.
	savedTries = 32
)

var errNotAsked = errors.New("the leader is slow, or other calls are looking for it")

// leadership is what a client knows of who leads, and so whether a call that is late should try another catalog.
//
// Only the leader can answer such a call, so every attempt at a follower is wasted. Left alone, each overdue write
// would poll the followers twenty times a second, and a slow store would overload all the catalogs. So no call
// leaves a leader that has just logged some other write, and all calls together try the others at a fixed rate.
// The first that finds a new leader makes it the favourite, which any call may ask at any time.
type leadership struct {
	favourite atomic.Int32
	// lastWrite is when a write last succeeded. It is nil once the favourite has refused a call.
	lastWrite atomic.Pointer[time.Time]
	tries     *rate.Limiter
}

func newLeadership() *leadership {
	return &leadership{tries: rate.NewLimiter(rate.Every(retryPause/seekers), savedTries)}
}

func (l *leadership) mayAsk(replica int) bool {
	if replica == int(l.favourite.Load()) {
		return true
	}
	if wrote := l.lastWrite.Load(); wrote != nil && time.Since(*wrote) < leaderHedge {
		return false
	}
	return l.tries.Allow()
}

func askLeader[Req, Resp any](ctx context.Context, c *Client, m method[Req, Resp], req Req) (Resp, error) {
	return askLeaderWithin(ctx, c, callTimeout, m, req)
}

func askLeaderWithin[Req, Resp any](ctx context.Context, c *Client, limit time.Duration, m method[Req, Resp], req Req) (Resp, error) {
	m = orUnlisted(c, m)
	// An attempt that isn't made repeats the last real failure, so that a call which gives up says why.
	var failure atomic.Pointer[error]
	failure.Store(&errNotAsked)
	policy := hedge.Policy{Favourite: &c.leader.favourite, Delay: leaderHedge, Limit: limit}
	return tryEach(ctx, c, policy, func(ctx context.Context, replica int) (none Resp, _ error) {
		if !c.leader.mayAsk(replica) {
			return none, *failure.Load()
		}
		resp, err := m(c.replica(replica), ctx, req)
		if !rpc.IsFinal(err) && ctx.Err() == nil {
			failure.Store(&err)
			if replica == int(c.leader.favourite.Load()) {
				c.leader.lastWrite.Store(nil)
			}
		}
		return resp, err
	})
}
