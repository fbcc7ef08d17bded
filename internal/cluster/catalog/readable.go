package catalog

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// ListReadable implements wire.CatalogServer.
func (s *Server) ListReadable(ctx context.Context, req *wire.ListReadableRequest) (*wire.ListReadableResponse, error) {
	return readFor(ctx, s, req.Credentials, func(v *state.View) (*wire.ListReadableResponse, error) { return v.Search.ListReadable(req, time.Now()) })
}
