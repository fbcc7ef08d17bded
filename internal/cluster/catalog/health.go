package catalog

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// memberTimeout is far above a healthy etcd member's answer about itself.
const memberTimeout = time.Second

// Health implements wire.CatalogServer.
func (s *Server) Health(ctx context.Context, _ *wire.Empty) (*wire.CatalogHealth, error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	health := &wire.CatalogHealth{Address: s.config.Address, Release: wire.OwnRelease()}
	var asking sync.WaitGroup
	asking.Go(func() { health.CaughtUp = s.answersUsers(ctx) })
	if moving, canMove := s.config.Log.(*log.Moving); canMove {
		asking.Go(func() { health.NextEtcd = describeMembers(moving.NextMembers(ctx)) })
	}
	health.Etcd = describeMembers(s.config.Log.Members(ctx))
	asking.Wait()
	return health, nil
}

// Ready returns nil if this replica could stand in for any other.
func (s *Server) Ready(ctx context.Context) error {
	if !s.answersUsers(ctx) {
		return errors.New("this catalog hasn't caught up with the log, or has yet to hear from the shard processes")
	}
	return nil
}

// answersUsers reports whether anyone's search could begin here now. Only then can this replica stand in for another.
func (s *Server) answersUsers(ctx context.Context) bool {
	r := s.live.Load()
	return r != nil && r.confirmation.confirmed.Load() && r.follower.CatchUp(ctx) == nil
}

func describeMembers(members []log.Member) (described []*wire.EtcdMember) {
	for _, m := range members {
		described = append(described, &wire.EtcdMember{Address: m.Address, Answers: m.Answers, HasLeader: m.HasLeader, Leads: m.Leads, Release: m.Release})
	}
	return described
}
