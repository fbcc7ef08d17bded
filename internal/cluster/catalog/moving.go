package catalog

import (
	"context"
	"errors"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// MoveLog implements wire.CatalogServer. Any replica could do it. Only the leader does, so that a hedge doesn't copy the log twice.
func (s *Server) MoveLog(ctx context.Context, _ *wire.Empty) (*wire.MoveLogResponse, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	if !r.leads() {
		return nil, errNotLeader
	}
	moving, canMove := r.Log.(*log.Moving)
	if !canMove {
		return nil, api.Errorf(api.CodeInvalidRequest, "Restart it with --next-etcd.", "the catalog's leader has no next etcd")
	}
	err = moving.Move(ctx)
	if errors.Is(err, log.ErrNotEmpty) {
		return nil, api.Errorf(api.CodeInvalidRequest, "Give the catalogs an etcd whose members begin with empty folders.", "%v", err)
	}
	if err != nil {
		return &wire.MoveLogResponse{Failure: err.Error()}, nil //nolint:nilerr // As an error, it would be tried again for an hour.
	}
	return &wire.MoveLogResponse{}, nil
}
