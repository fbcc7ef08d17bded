package catalogclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// pushesPerCheck keeps one call to a few milliseconds of the leader's time.
	pushesPerCheck = 1024
	// A push that has waited for over usualWait is checked less and less often, down to once in longestPause.
	usualWait, longestPause = 2 * time.Second, time.Second
)

// errNoSharedCall is final, since only the leader could answer.
var errNoSharedCall = api.Errorf(api.CodeInvalidRequest, "Upgrade it.", "this catalog can't check several pushes at once")

// waiters holds the requests that wait for a push to become searchable. However many there are, the leader has one call
// of theirs at a time, which returns with the next entry of the log. So a waiter costs its gateway some bytes, and the catalogs nothing
// that others need.
type waiters struct {
	arrived wait.Signal

	mu sync.Mutex
	// While all isn't empty, stop ends the calls.
	all  map[*waiter]struct{}
	stop context.CancelFunc
}

// waiter belongs to the calling loop once it has joined.
type waiter struct {
	push *wire.AwaitPushRequest
	// due is when it is to be checked next.
	since, due time.Time
	outcome    chan error
}

// PauseOfWaiter is the rest between looks at a push that has waited so long. When shards fall
// behind there are thousands, and each would otherwise be looked at after every entry.
func PauseOfWaiter(waited time.Duration) time.Duration {
	return min(max(0, waited-usualWait)/10, longestPause)
}

// AwaitPush returns once a push is visible, and has reached any shards that req asks for. It waits until ctx ends.
func (c *Client) AwaitPush(ctx context.Context, req *wire.AwaitPushRequest) (*wire.Empty, error) {
	w := &waiter{push: req, since: time.Now(), due: time.Now(), outcome: make(chan error, 1)}
	c.waiters.join(w, c.checkPushes)
	defer c.waiters.leave(w)
	select {
	case err := <-w.outcome:
		if errors.Is(err, errNoSharedCall) {
			err = c.awaitAlone(ctx, req)
		}
		return &wire.Empty{}, err
	case <-ctx.Done():
		return nil, errStillWaits(ctx)
	}
}

func errStillWaits(ctx context.Context) error {
	return rpc.Unavailable("the push isn't searchable yet: %v", ctx.Err())
}

func (ws *waiters) join(w *waiter, keepChecking func(context.Context)) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(ws.all) == 0 {
		checking, stop := context.WithCancel(context.Background())
		ws.all, ws.stop = map[*waiter]struct{}{}, stop
		go keepChecking(checking)
	}
	ws.all[w] = struct{}{}
	ws.arrived.Fire()
}

// leave may be called again.
func (ws *waiters) leave(w *waiter) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	delete(ws.all, w)
	if len(ws.all) == 0 {
		ws.stop()
	}
}

func (ws *waiters) end(w *waiter, outcome error) {
	ws.leave(w)
	w.outcome <- outcome
}

// due returns the waiters to check now, and otherwise how long it is until there are any. A loop whose ctx has ended gets none.
func (ws *waiters) due(ctx context.Context) (due []*waiter, untilNext time.Duration) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ctx.Err() != nil {
		return nil, 0
	}
	now, untilNext := time.Now(), longestPause
	for w := range ws.all {
		if w.due.After(now) {
			untilNext = min(untilNext, w.due.Sub(now))
		} else {
			due = append(due, w)
		}
	}
	slices.SortFunc(due, func(a, b *waiter) int { return a.due.Compare(b.due) })
	return due[:min(len(due), pushesPerCheck)], untilNext
}

// checkPushes ends the waits of the pushes that become searchable, until ctx ends.
func (c *Client) checkPushes(ctx context.Context) {
	for ctx.Err() == nil {
		arrived := c.waiters.arrived.Next()
		due, untilNext := c.waiters.due(ctx)
		if len(due) == 0 {
			select {
			case <-arrived:
			case <-wait.After(untilNext):
			case <-ctx.Done():
			}
		} else if c.check(ctx, due) != nil {
			wait.Sleep(ctx, retryPause)
		}
	}
}

func (c *Client) check(ctx context.Context, due []*waiter) error {
	req := &wire.AwaitedPushes{List: make([]*wire.AwaitPushRequest, len(due))}
	for i, w := range due {
		req.List[i] = w.push
	}
	outcomes, err := askLeader(ctx, c, orRelayed(c, ifKnown(wire.CatalogClient.CheckPushes), ifKnown(wire.CatalogClient.RelayCheckPushes)), req)
	now := time.Now()
	for _, w := range due {
		w.due = now.Add(PauseOfWaiter(now.Sub(w.since)))
		if err != nil && rpc.IsFinal(err) {
			c.waiters.end(w, err)
		}
	}
	for _, outcome := range outcomes.GetList() {
		if w := due[outcome.Index]; outcome.ShardsLack == 0 {
			c.waiters.end(w, outcome.Refusal.Err())
		} else {
			w.push = withShardsAt(w.push, outcome.ShardsLack)
		}
	}
	return err
}

// withShardsAt copies the request, since a hedge may still be reading it.
func withShardsAt(push *wire.AwaitPushRequest, epoch uint64) *wire.AwaitPushRequest {
	shards := &wire.PushShards{Touched: push.Shards.Touched, Epoch: epoch}
	return &wire.AwaitPushRequest{Repo: push.Repo, PushNumber: push.PushNumber, Accepted: push.Accepted, Shards: shards}
}

// ifKnown turns the answer of a catalog of format 7 into errNoSharedCall.
func ifKnown(m method[*wire.AwaitedPushes, *wire.PushOutcomes]) method[*wire.AwaitedPushes, *wire.PushOutcomes] {
	return func(replica wire.CatalogClient, ctx context.Context, req *wire.AwaitedPushes, options ...grpc.CallOption) (*wire.PushOutcomes, error) {
		outcomes, err := m(replica, ctx, req, options...)
		if status.Code(err) == codes.Unimplemented {
			return nil, errNoSharedCall
		}
		return outcomes, err
	}
}

// awaitAlone is AwaitPush for a cluster that still has a catalog of format 7.
func (c *Client) awaitAlone(ctx context.Context, req *wire.AwaitPushRequest) error {
	shardsHave := orRelayed(c, wire.CatalogClient.ShardsHave, wire.CatalogClient.RelayShardsHave)
	for pauses := wait.Doubling(retryPause, longestPause); ; {
		var resp *wire.ShardsHaveResponse
		_, err := call(ctx, c, &c.reader, leaderHedge, time.Hour, wire.CatalogClient.AwaitPush, req)
		if err == nil && req.Shards != nil {
			resp, err = askLeader(ctx, c, shardsHave, req)
		}
		if resp != nil && !resp.Have {
			req = withShardsAt(req, resp.Epoch)
		} else if rpc.IsFinal(err) {
			return err
		}
		if !wait.Sleep(ctx, pauses.NextBackOff()) {
			return errStillWaits(ctx)
		}
	}
}
