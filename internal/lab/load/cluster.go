// Package load puts a generated corpus into a cluster through the public API, and
// then plays a code host's traffic against it, checking every answer.
//
// Traffic is open loop: requests fall due whatever happened to earlier ones, and a
// wait runs from the moment that the request was due. A refused or cut-short query
// counts as an endless wait. So a struggling cluster can't flatter its figures.
package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/wait"
)

const (
	// probeEvery is how often each gateway is asked for a sign of life, as a load balancer would.
	probeEvery = 200 * time.Millisecond
	// A gateway that has been silent for readPatience gets no new requests, and its searches
	// go elsewhere. A write is left with it longer, since sending one again costs more.
	readPatience  = 700 * time.Millisecond
	writePatience = 5 * time.Second
	// retryFor outlasts any backlog or outage that a cluster should recover from by itself.
	retryFor = 10 * time.Minute
	// maxInFlight bounds a client's memory and sockets when the cluster stops answering.
	maxInFlight = 10_000
)

// Cluster spreads requests over gateways, and fails over between them.
type Cluster struct {
	adminToken string
	gateways   []*gateway
	transport  *http.Transport
	turn       atomic.Uint64
	stop       func()
}

type gateway struct {
	url   string
	heard atomic.Int64 // Unix nanoseconds
}

func (g *gateway) silentFor() time.Duration { return time.Since(time.Unix(0, g.heard.Load())) }

// Connect starts watching the gateways. Close stops that.
func Connect(urls []string, adminToken string) (*Cluster, error) {
	if len(urls) == 0 {
		return nil, errors.New("name at least one gateway")
	}
	c := &Cluster{adminToken: adminToken, transport: &http.Transport{MaxIdleConnsPerHost: maxInFlight, IdleConnTimeout: 30 * time.Second}}
	for _, url := range urls {
		if _, err := client.New(client.Config{Server: url}); err != nil {
			return nil, err
		}
		c.gateways = append(c.gateways, &gateway{url: strings.TrimRight(url, "/")})
	}
	ctx, cancel := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	for _, g := range c.gateways {
		g.heard.Store(time.Now().UnixNano())
		if len(c.gateways) > 1 {
			probes.Go(func() { c.probe(ctx, g) })
		}
	}
	c.stop = func() {
		cancel()
		probes.Wait()
	}
	return c, nil
}

// Close stops the probes and drops idle connections.
func (c *Cluster) Close() {
	c.stop()
	c.transport.CloseIdleConnections()
}

func (c *Cluster) probe(ctx context.Context, g *gateway) {
	probes := http.Client{Transport: c.transport, Timeout: writePatience}
	for wait.Sleep(ctx, probeEvery) {
		// Any answer will do. Whether the cluster behind it is well is what a run measures.
		req, _ := http.NewRequestWithContext(ctx, http.MethodHead, g.url+"/", nil) // Connect checked the URL.
		if resp, err := probes.Do(req); err == nil {
			resp.Body.Close()
			g.heard.Store(time.Now().UnixNano())
		}
	}
}

func (g *gateway) alive() bool { return g.silentFor() < readPatience }

// choose returns the next gateway in turn, preferring a live one other than the last tried.
func (c *Cluster) choose(last *gateway) *gateway {
	var g *gateway
	for range c.gateways {
		g = c.gateways[c.turn.Add(1)%uint64(len(c.gateways))]
		if g != last && g.alive() {
			break
		}
	}
	return g
}

// Call is one request. It may be made more than once.
type Call func(context.Context, *client.Client) error

// attempt makes a call on one gateway, and abandons it if that one falls silent while another doesn't.
func (c *Cluster) attempt(ctx context.Context, g *gateway, token string, patience time.Duration, call Call) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(c.gateways) > 1 {
		go func() {
			for wait.Sleep(ctx, probeEvery) {
				if g.silentFor() > patience && slices.ContainsFunc(c.gateways, (*gateway).alive) {
					cancel()
				}
			}
		}()
	}
	server, err := client.New(client.Config{Server: g.url, Token: token, Transport: proxy{c.transport}, RetryFor: -1})
	if err != nil {
		return err
	}
	return call(ctx, server)
}

// gatewayFailed reports whether another gateway might do better.
func gatewayFailed(err error) bool {
	refusal, refused := errors.AsType[*api.Error](err)
	return err != nil && (!refused || refusal.Code == api.CodeUnavailable)
}

// Search asks a gateway, and up to two others if that one fails. It never waits to try again.
func (c *Cluster) Search(ctx context.Context, token string, search api.SearchRequest) (answer *api.SearchResponse, err error) {
	var g *gateway
	for range min(len(c.gateways), 3) {
		g = c.choose(g)
		err = c.attempt(ctx, g, token, readPatience, func(ctx context.Context, server *client.Client) (err error) {
			answer, err = server.Search(ctx, search)
			return err
		})
		if !gatewayFailed(err) {
			break
		}
	}
	return answer, err
}

// Admin makes a call as the code host would: again and again, through outages and 429s.
func (c *Cluster) Admin(ctx context.Context, call Call) error {
	var g *gateway
	waits := backoff.NewExponentialBackOff()
	waits.InitialInterval, waits.MaxInterval = 50*time.Millisecond, 3*time.Second
	var last error
	_, err := backoff.Retry(ctx, func() (none struct{}, _ error) {
		g = c.choose(g)
		last = c.attempt(ctx, g, c.adminToken, writePatience, call)
		if after := api.RetryAfter(last); after > 0 && api.HasCode(last, api.CodeRateLimited) {
			return none, &backoff.RetryAfterError{Duration: after}
		}
		if last == nil || gatewayFailed(last) || api.HasCode(last, api.CodeRateLimited) {
			return none, last
		}
		return none, backoff.Permanent(last)
	}, backoff.WithBackOff(waits), backoff.WithMaxElapsedTime(retryFor))
	if err != nil {
		return last
	}
	return nil
}

// Repo returns a repository's state. One that doesn't exist has no commits.
func (c *Cluster) Repo(ctx context.Context, name string) (repo *api.Repo, err error) {
	err = c.Admin(ctx, func(ctx context.Context, server *client.Client) (err error) {
		repo, err = server.Repo(ctx, name)
		return err
	})
	if api.HasCode(err, api.CodeNotFound) {
		return &api.Repo{Name: name}, nil
	}
	return repo, err
}

// PutRepo creates a repository or replaces its settings.
func (c *Cluster) PutRepo(ctx context.Context, name string, settings api.RepoSettings) error {
	return c.Admin(ctx, func(ctx context.Context, server *client.Client) error { return server.PutRepo(ctx, name, settings) })
}

// Token returns a user's token.
func (c *Cluster) Token(ctx context.Context, user string) (token string, err error) {
	const ttl = 24 * 60 * 60 // longer than any run
	err = c.Admin(ctx, func(ctx context.Context, server *client.Client) error {
		created, err := server.CreateToken(ctx, api.TokenRequest{User: user, TTLSeconds: ttl})
		if err == nil {
			token = created.Token
		}
		return err
	})
	return token, err
}

// Status returns the cluster's status.
func (c *Cluster) Status(ctx context.Context) (status *api.Status, err error) {
	err = c.Admin(ctx, func(ctx context.Context, server *client.Client) (err error) {
		status, err = server.Status(ctx)
		return err
	})
	return status, err
}

// Settle waits until every shard serves, every earlier push is searchable and, if merged is set, no merge is left.
func (c *Cluster) Settle(ctx context.Context, merged bool) (status *api.Status, err error) {
	// Status trails the shards' reports, so it must say so several times running.
	drained := false // Once is enough, since others may go on pushing.
	for calm := 0; calm < 6; calm++ {
		status, err = c.Status(ctx)
		if err != nil {
			return nil, err
		}
		drained = drained || status.PendingPushes == 0
		if !drained || status.Shards.Serving < status.Shards.Total || merged && status.Shards.Merging > 0 {
			calm = -1
		}
		if !wait.Sleep(ctx, 250*time.Millisecond) {
			return nil, fmt.Errorf("waiting for %d pushes and for shards (%+v): %w", status.PendingPushes, status.Shards, ctx.Err())
		}
	}
	return status, nil
}
