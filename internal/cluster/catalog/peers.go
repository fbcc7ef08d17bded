package catalog

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// peerTimeout bounds a catalog's call to the leader. Whatever fails is tried again later.
	peerTimeout = 5 * time.Second
	// reportTimeout outlasts an election in etcd followed by one among catalogs.
	reportTimeout = 15 * time.Second
)

// dialLeader returns a client for the catalog that wrote an entry under this name.
func (c Config) dialLeader(name string) wire.CatalogClient {
	address, _, _ := strings.Cut(name, nameSeparator)
	if c.dial != nil {
		return c.dial(address)
	}
	return wire.NewCatalogClient(c.Pool.Mux(address))
}

// callLeader calls the catalog that wrote the newest entry, which may be this one. That entry must be from this replica's time.
// An older one's address may now be that of a copy of the cluster, which has the same secret.
func callLeader[Req, Resp any](ctx context.Context, r *replica, method func(wire.CatalogClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (none Resp, _ error) {
	meta := r.state.Meta()
	if meta.Epoch <= r.foundHead.Load() {
		return none, follower.ErrNotLeader
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return method(r.dialLeader(meta.Leader), ctx, req)
}

// submitToLeader logs a command that can't be refused, from any replica.
func (r *replica) submitToLeader(ctx context.Context, cmd *wire.Command) error {
	if r.leads() {
		_, err := r.submit(ctx, cmd)
		return err
	}
	_, err := callLeader(ctx, r, wire.CatalogClient.Submit, cmd)
	return err
}

// reportBadFiles tells the leader of damage that a restore has met in the catalog's checkpoints.
// It needs no database. It gives up after reportTimeout, since the scrub finds the damage too.
func (s *Server) reportBadFiles(ctx context.Context, bad []string) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	for {
		name, err := nextLeader(ctx, s.config.Log)
		if err == nil {
			_, err = s.config.dialLeader(name).Submit(ctx, janitor.RenewCommand(&wire.RenewCheckpoints{BadFiles: bad}))
		}
		if err == nil {
			return
		}
		if !wait.Sleep(ctx, heartbeat) {
			slog.Warn("no catalog that could replace the damaged checkpoint has answered", "error", err)
			return
		}
	}
}

// nextLeader waits for the log's next entry, and returns who wrote it.
func nextLeader(ctx context.Context, l log.Log) (string, error) {
	head, err := l.Head(ctx)
	if err != nil {
		return "", err
	}
	next, done := &wire.Batch{}, errors.New("read the next entry")
	err = l.Follow(ctx, head, func(entry log.Entry) error { return errors.Join(next.UnmarshalVT(entry.Payload), done) })
	if next.Leader == "" {
		return "", err
	}
	return next.Leader, nil
}
