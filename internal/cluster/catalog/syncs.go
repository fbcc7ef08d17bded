package catalog

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// ListSyncs implements wire.CatalogServer.
func (s *Server) ListSyncs(ctx context.Context, req *wire.ListSyncsRequest) (*wire.ListSyncsResponse, error) {
	return readCurrent(ctx, s, func(v *state.View) (*wire.ListSyncsResponse, error) { return v.Search.ListSyncs(req, time.Now()), nil })
}
