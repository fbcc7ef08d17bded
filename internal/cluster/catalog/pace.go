package catalog

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/pacing"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// Pace implements wire.CatalogServer.
func (s *Server) Pace(_ context.Context, req *wire.PaceRequest) (*wire.PaceResponse, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	if !r.leads() {
		return nil, follower.ErrNotLeader
	}
	return r.govern(req), nil
}

func (r *replica) govern(req *wire.PaceRequest) *wire.PaceResponse {
	answer := r.governor.Pace(time.Now(), req)
	upkeepRate.Set(r.governor.Rate())
	return answer
}

// pacedStore returns the store for one job of this replica's upkeep.
func (r *replica) pacedStore() objstore.Store {
	return pacing.NewPaced(r.Store, func(ctx context.Context, req *wire.PaceRequest) (*wire.PaceResponse, error) {
		if r.leads() {
			return r.govern(req), nil
		}
		return callLeader(ctx, r, wire.CatalogClient.Pace, req)
	})
}
