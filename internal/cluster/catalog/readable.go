package catalog

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// ListReadable implements wire.CatalogServer.
func (s *Server) ListReadable(ctx context.Context, req *wire.ListReadableRequest) (*wire.ListReadableResponse, error) {
	done, err := s.takeTurn(ctx, req.Effort)
	if err != nil {
		return nil, err
	}
	defer done()
	return readFor(ctx, s, req.Credentials, func(v *state.View) (*wire.ListReadableResponse, error) {
		return v.Search.ListReadable(ctx, req, time.Now())
	})
}

// takeTurn makes a long read wait for one of the threads that those share.
func (s *Server) takeTurn(ctx context.Context, effort wire.BeginRequest_Effort) (done func(), _ error) {
	if effort != wire.BeginRequest_LONG {
		return func() {}, nil
	}
	return func() { s.longReads.Release(1) }, s.longReads.Acquire(ctx, 1)
}
