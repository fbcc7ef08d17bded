package admit

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// A request that waits for its client gives up its memory to one that lacks some, once that wait has lasted so long.
// An ordinary search can wait for only half a second itself.
const (
	stallForSearch = 100 * time.Millisecond
	stallForOthers = 2 * time.Second
)

// Client is the other end of a request's connection. The queue may drop one that is slow, to take back the memory that waits for it.
type Client struct {
	drop         func()
	awaitedSince atomic.Pointer[time.Time]
	dropped      atomic.Bool
}

// NewClient takes a function that makes the request's reads and writes fail. It is called only while the request has a ticket.
func NewClient(drop func()) *Client { return &Client{drop: drop} }

type clientKey struct{}

// WithClient names the client of the tickets that are taken under a context.
func WithClient(ctx context.Context, c *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, c)
}

// ClientOf returns the client that a context names, or nil.
func ClientOf(ctx context.Context) *Client {
	c, _ := ctx.Value(clientKey{}).(*Client)
	return c
}

// Drop makes the request's reads and writes fail. The request must not have ended.
func (c *Client) Drop() {
	if !c.dropped.Swap(true) {
		c.drop()
	}
}

// AwaitedFor returns how long the client has kept its request waiting, or zero if it doesn't now.
func (c *Client) AwaitedFor() time.Duration {
	if since := c.awaitedSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Await says that the request waits for its client, until Resume.
func (c *Client) Await() { c.AwaitAgain(0) }

// AwaitAgain is Await, for something that the request has already waited so long for.
func (c *Client) AwaitAgain(waited time.Duration) { c.awaitedSince.Store(new(time.Now().Add(-waited))) }

// Resume ends Await.
func (c *Client) Resume() { c.awaitedSince.Store(nil) }

// stall is a ticket that holds memory while it waits for its client.
type stall struct {
	*Ticket
	lasted time.Duration
}

// givesWayTo reports whether a stalled request may be dropped for a caller's step. Nobody is dropped for a caller who holds more.
// Addresses are easy to come by, so only their ordinary searches drop a user.
func (s stall) givesWayTo(a *account, next step) bool {
	switch {
	case s.account == a || s.account.held.memory < a.held.memory:
		return false
	case next.kind == highPriority:
		return s.lasted >= stallForSearch
	default:
		return s.lasted >= stallForOthers && (s.account.stranger || !a.stranger)
	}
}

// stalls returns those who may be dropped, strangers first and then the longest. It also returns the memory of those who have been.
func (q *Queue) stalls(now time.Time) (found []stall, freed int64) {
	for t := range q.holders {
		since := t.client.awaitedSince.Load()
		switch {
		case t.client.dropped.Load():
			freed += t.memory
		case since != nil && now.Sub(*since) >= stallForSearch:
			found = append(found, stall{t, now.Sub(*since)})
		}
	}
	slices.SortFunc(found, func(a, b stall) int {
		switch {
		case a.account.stranger == b.account.stranger:
			return cmp.Compare(b.lasted, a.lasted)
		case a.account.stranger:
			return -1
		default:
			return 1
		}
	})
	return found, freed
}

// dropStalls makes room for each caller's next step that waits for memory.
func (q *Queue) dropStalls(now time.Time) {
	stalls, freed := q.stalls(now)
	if len(stalls) == 0 {
		return
	}
	for k := range kindCount {
		for _, a := range q.lines[k] {
			next := a.waiting[k][0].step
			for q.lacksMemory(a, next, freed) {
				i := slices.IndexFunc(stalls, func(s stall) bool { return s.givesWayTo(a, next) })
				if i < 0 {
					break
				}
				stalls[i].client.Drop()
				freed += stalls[i].memory
				stalls = slices.Delete(stalls, i, i+1)
			}
		}
	}
}
