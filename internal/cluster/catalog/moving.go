package catalog

import (
	"context"
	"errors"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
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
		return nil, follower.ErrNotLeader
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

// errTwoEtcds keeps a recovery from starting two logs. Other catalogs may have only the old etcd, or only the next, and this one can't tell which.
var errTwoEtcds = errors.New("a recovery can't start while this catalog has a next etcd; give every machine the same one etcd, and no next one")

// mayYetMove reports whether a log has a next etcd, and doesn't use it yet.
func mayYetMove(l log.Log) bool {
	moving, hasNext := l.(interface{ HasMoved() bool })
	return hasNext && !moving.HasMoved()
}

// isOwnLog reports whether a log is of the cluster that the store holds, and not of one that was restored from its backup.
func (s *Server) isOwnLog(ctx context.Context, l log.Log) bool {
	raw, err := l.Anchor(ctx)
	if err != nil {
		return false
	}
	anchor, err := state.DecodeAnchor(raw)
	if err != nil {
		return false
	}
	cluster, clusterErr := clusterOf(ctx, l, anchor.List)
	head, headErr := l.Head(ctx)
	listing, listErr := archive.List(ctx, s.config.Store)
	if errors.Join(clusterErr, headErr, listErr) != nil {
		return false
	}
	newest := listing.Of(cluster).Newest()
	archived, err := archive.Read(ctx, s.config.Store, newest)
	if err != nil {
		return false
	}
	// Not every anchor names its history, but a recovery's epochs jump by the whole gap.
	apart := max(newest.Last, head.Epoch) - min(newest.Last, head.Epoch)
	return apart < wire.GenerationGap/2 && (anchor.History == 0 || anchor.History == archived.Cluster.History())
}
