package catalogclient

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// unlisted finds a leader that a client wasn't told of. While an operator changes the list of
// catalogs, one machine at a time, any of them may lead, and the log has its address.
type unlisted struct {
	listed []string
	dial   func(address string) wire.CatalogClient
	looks  *rate.Limiter
	// leader is nil while a listed catalog leads.
	leader atomic.Pointer[wire.CatalogClient]
}

// NewDialing returns a client for the catalogs at addrs, which also dials a leader that isn't among them.
func NewDialing(addrs []string, first int, dial func(address string) wire.CatalogClient) *Client {
	var replicas []wire.CatalogClient
	for _, addr := range addrs {
		replicas = append(replicas, dial(addr))
	}
	c := NewFromStubs(replicas, first)
	c.unlisted = &unlisted{listed: addrs, dial: dial, looks: rate.NewLimiter(rate.Every(SeekEvery), 1)}
	return c
}

// orUnlisted makes a call for the leader go on to an unlisted one, if a listed catalog refuses it.
func orUnlisted[Req, Resp any](c *Client, m method[Req, Resp]) method[Req, Resp] {
	return func(replica wire.CatalogClient, ctx context.Context, req Req, options ...grpc.CallOption) (Resp, error) {
		resp, err := m(replica, ctx, req, options...)
		if c.unlisted == nil || rpc.IsFinal(err) || ctx.Err() != nil {
			return resp, err
		}
		if c.unlisted.looks.Allow() {
			go c.lookUpLeader(context.WithoutCancel(ctx))
		}
		if leader := c.unlisted.leader.Load(); leader != nil {
			return m(*leader, ctx, req, options...)
		}
		return resp, err
	}
}

// lookUpLeader asks any catalog who wrote the newest entry.
func (c *Client) lookUpLeader(ctx context.Context) {
	begun, err := call(ctx, c, &c.reader, readHedge, SeekEvery, wire.CatalogClient.Begin, &wire.BeginRequest{})
	if err != nil {
		return // The next refusal tries again.
	}
	address, _, _ := strings.Cut(begun.Leader, wire.LeaderSeparator)
	// A recovery's entries name no address.
	if _, _, err := net.SplitHostPort(address); err != nil || slices.Contains(c.unlisted.listed, address) {
		c.unlisted.leader.Store(nil)
		return
	}
	c.unlisted.leader.Store(new(c.unlisted.dial(address)))
}
