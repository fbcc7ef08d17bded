package catalogclient

import (
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/wire"
)

// forgetAfter is far longer than a new leader takes to hear from the other catalogs.
const forgetAfter = time.Minute

// unlisted knows the catalogs that a client wasn't given. While an operator changes the list, one machine at a time,
// any of them may lead, and all that are listed may stop. The log has the leader's address, and the leader knows the rest.
type unlisted struct {
	listed []string
	dial   func(address string) wire.CatalogClient
	looks  *rate.Limiter

	mu sync.Mutex
	// leader is empty while a listed catalog leads.
	leader string
	// running has when each catalog was last said to run.
	running map[string]time.Time
	// dialed has the addresses of Client.known.
	dialed []string
}

// NewDialing returns a client for the catalogs at addrs, which also dials those that it learns of.
func NewDialing(addrs []string, first int, dial func(address string) wire.CatalogClient) *Client {
	c := NewFromStubs(dialAll(addrs, dial), first)
	c.unlisted = &unlisted{listed: addrs, dial: dial, looks: rate.NewLimiter(rate.Every(SeekEvery), 1), running: map[string]time.Time{}, dialed: addrs}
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
		if leader := c.unlisted.leaderAddress(); leader != "" {
			return m(c.unlisted.dial(leader), ctx, req, options...)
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
		address = ""
	}
	if address != "" {
		isWriter, err := c.unlisted.leadsAs(ctx, address, begun.Leader)
		if err != nil {
			return
		}
		if !isWriter {
			address = ""
		}
	}
	c.unlisted.mu.Lock()
	defer c.unlisted.mu.Unlock()
	c.unlisted.leader = address
	c.redial()
}

// leadsAs reports whether the catalog at an address leads under a name. A copy of the cluster has the same secret, and may have taken the address since.
func (u *unlisted) leadsAs(ctx context.Context, address, name string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, SeekEvery)
	defer cancel()
	begun, err := u.dial(address).Begin(ctx, &wire.BeginRequest{Credentials: &wire.Credentials{Admin: true}})
	return begun.GetFromLeader() && begun.GetLeader() == name, err
}

func (u *unlisted) leaderAddress() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.leader
}

// dialedAddresses returns those of Client.known. The caller must not change them.
func (u *unlisted) dialedAddresses() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.dialed
}

// Learn takes the addresses of catalogs that run. It returns all that it was told of lately, sorted.
func (c *Client) Learn(addresses []string) []string {
	u := c.unlisted
	if u == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, address := range addresses {
		u.running[address] = time.Now()
	}
	maps.DeleteFunc(u.running, func(_ string, at time.Time) bool { return time.Since(at) > forgetAfter })
	c.redial()
	return slices.Sorted(maps.Keys(u.running))
}

// redial brings known up to date. The caller holds unlisted.mu.
func (c *Client) redial() {
	u := c.unlisted
	addresses := slices.Clone(u.listed)
	for _, address := range append(slices.Sorted(maps.Keys(u.running)), u.leader) {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if !slices.Equal(addresses, u.dialed) {
		u.dialed = addresses
		c.known.Store(new(dialAll(addresses, u.dial)))
	}
}

func dialAll(addresses []string, dial func(address string) wire.CatalogClient) (replicas []wire.CatalogClient) {
	for _, address := range addresses {
		replicas = append(replicas, dial(address))
	}
	return replicas
}
