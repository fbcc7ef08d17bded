package catalog

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/notes"
	"github.com/spur-search/spur/internal/wire"
)

// RelaySubmit implements wire.CatalogServer.
func (s *Server) RelaySubmit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	return relay(ctx, s, wire.CatalogClient.Submit, cmd)
}

// RelayPin implements wire.CatalogServer.
func (s *Server) RelayPin(ctx context.Context, req *wire.PinRequest) (*wire.Empty, error) {
	return relay(ctx, s, wire.CatalogClient.Pin, req)
}

// RelayStatus implements wire.CatalogServer.
func (s *Server) RelayStatus(ctx context.Context, req *wire.Empty) (*wire.ClusterStatus, error) {
	return relay(ctx, s, wire.CatalogClient.Status, req)
}

// RelayRepairTree implements wire.CatalogServer.
func (s *Server) RelayRepairTree(ctx context.Context, req *wire.RepairTreeRequest) (*wire.Commit, error) {
	return relay(ctx, s, wire.CatalogClient.RepairTree, req)
}

// RelayShardsHave implements wire.CatalogServer.
func (s *Server) RelayShardsHave(ctx context.Context, req *wire.AwaitPushRequest) (*wire.ShardsHaveResponse, error) {
	return relay(ctx, s, wire.CatalogClient.ShardsHave, req)
}

// RelayCheckPushes implements wire.CatalogServer.
func (s *Server) RelayCheckPushes(ctx context.Context, req *wire.AwaitedPushes) (*wire.PushOutcomes, error) {
	return relay(ctx, s, wire.CatalogClient.CheckPushes, req)
}

// relay calls the leader, which passes nothing on in its turn. The call ends with the caller's, so a write that is abandoned is dropped as usual.
// It goes through etcd while this catalog hears the leader there, and can't call it.
func relay[Req, Resp any](ctx context.Context, s *Server, method func(wire.CatalogClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req) (none Resp, _ error) {
	r, err := s.replica()
	if err != nil {
		return none, err
	}
	// A wait for a leader that has stopped writing would keep the caller from finding that this replica has taken over.
	if time.Since(r.lastApplied()) > 2*heartbeat {
		return none, follower.ErrNotLeader
	}
	meta := r.state.Meta()
	if r.notes == nil || !meta.HasFormat(notes.Format) || !r.sought.hasLostLeader(time.Now()) {
		return callLeader(ctx, r, method, req)
	}
	ctx, cancel := context.WithTimeout(ctx, notes.Timeout)
	defer cancel()
	return method(r.notes.To(meta.Leader), ctx, req)
}
