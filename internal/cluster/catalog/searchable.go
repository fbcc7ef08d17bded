package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/leader"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// checkHold is how long CheckPushes waits for an entry. Its gateway's newer waiters can't ask meanwhile.
const checkHold = 50 * time.Millisecond

// CheckPushes implements wire.CatalogServer. What is visible stays so, so it needn't ask etcd.
func (s *Server) CheckPushes(ctx context.Context, req *wire.AwaitedPushes) (*wire.PushOutcomes, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	epoch := r.state.Meta().Epoch
	outcomes, err := r.checkPushes(req.List)
	if err != nil || slices.ContainsFunc(outcomes.List, func(o *wire.PushOutcome) bool { return o.ShardsLack == 0 }) {
		return outcomes, err
	}
	holding, cancel := context.WithTimeout(ctx, checkHold)
	defer cancel()
	if r.follower.Reach(holding, epoch+1) != nil {
		if r.stale() {
			return nil, follower.ErrNotLeader // It may have been deposed.
		}
		return outcomes, nil
	}
	return r.checkPushes(req.List)
}

// checkPushes takes the leader's lock only for the pushes that are visible, and for each by itself.
func (r *replica) checkPushes(pushes []*wire.AwaitPushRequest) (*wire.PushOutcomes, error) {
	if !r.leads() {
		return nil, follower.ErrNotLeader
	}
	outcomes := &wire.PushOutcomes{}
	err := r.follower.Read(func(v *state.View) error {
		for i, push := range pushes {
			visible, err := v.Searchable(push)
			if refusal, isRefused := errors.AsType[*api.Error](err); isRefused {
				never := &wire.Refusal{Code: refusal.Code, Message: refusal.Message, Hint: refusal.Hint}
				outcomes.List = append(outcomes.List, &wire.PushOutcome{Index: uint32(i), Refusal: never})
			} else if err != nil {
				return err
			} else if visible {
				outcomes.List = append(outcomes.List, &wire.PushOutcome{Index: uint32(i)})
			}
		}
		return nil
	})
	for _, outcome := range outcomes.List {
		if push := pushes[outcome.Index]; err == nil && outcome.Refusal == nil && push.Shards != nil {
			outcome.ShardsLack, err = r.epochThatShardsLack(push)
		}
	}
	return outcomes, err
}

// epochThatShardsLack returns zero if a visible push has reached a replica of each of its shards.
// A push becomes visible without a shard that is down, which only the leader knows.
func (r *replica) epochThatShardsLack(push *wire.AwaitPushRequest) (lacked uint64, err error) {
	refusal := r.asLeader(func(l *leader.Leader) {
		err = r.follower.Read(func(v *state.View) error {
			shards, err := v.ShardsOf(push)
			// The visible epoch runs on, and a shard that is slow might never be seen to have reached it.
			if epoch := cmp.Or(push.Shards.GetEpoch(), v.Meta().Visible); !l.HaveApplied(v.Placement.Map(), shards, epoch) {
				lacked = epoch
			}
			return err
		})
	})
	return lacked, cmp.Or(refusal, err)
}

// AwaitPush implements wire.CatalogServer, for a cluster of format 7.
func (s *Server) AwaitPush(ctx context.Context, req *wire.AwaitPushRequest) (*wire.Empty, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	began := time.Now()
	for {
		var searchable bool
		var epoch uint64
		err := r.follower.Read(func(v *state.View) (err error) {
			epoch = v.Meta().Epoch
			searchable, err = v.Searchable(req)
			return err
		})
		if searchable || err != nil {
			return &wire.Empty{}, err
		}
		if !wait.Sleep(ctx, catalogclient.PauseOfWaiter(time.Since(began))) {
			return nil, ctx.Err()
		}
		if err := r.follower.Reach(ctx, epoch+1); err != nil {
			return nil, err
		}
	}
}

// ShardsHave implements wire.CatalogServer, for a cluster of format 7.
func (s *Server) ShardsHave(_ context.Context, req *wire.AwaitPushRequest) (*wire.ShardsHaveResponse, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	outcomes, err := r.checkPushes([]*wire.AwaitPushRequest{req})
	if err != nil || len(outcomes.List) == 0 {
		return &wire.ShardsHaveResponse{}, err
	}
	outcome := outcomes.List[0]
	return &wire.ShardsHaveResponse{Have: outcome.ShardsLack == 0, Epoch: outcome.ShardsLack}, outcome.Refusal.Err()
}
