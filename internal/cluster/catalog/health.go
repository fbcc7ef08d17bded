package catalog

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// memberTimeout is far above a healthy etcd member's answer about itself.
const memberTimeout = time.Second

// Health implements wire.CatalogServer.
func (s *Server) Health(ctx context.Context, _ *wire.Empty) (*wire.CatalogHealth, error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	health := &wire.CatalogHealth{Address: s.config.Address, CaughtUp: s.live.Load() != nil, Release: wire.OwnRelease()}
	for _, m := range s.config.Log.Members(ctx) {
		health.Etcd = append(health.Etcd, &wire.EtcdMember{Address: m.Address, Answers: m.Answers, HasLeader: m.HasLeader, Leads: m.Leads, Release: m.Release})
	}
	return health, nil
}
