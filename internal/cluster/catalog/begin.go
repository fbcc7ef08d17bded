package catalog

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// beginning is one call of Begin.
//
// Its answer must include every entry that the witnesses know of. Where they are far away, asking them takes as long
// as the call itself, though the leader nearly always has those entries. So the leader may give a provisional answer, while
// it asks them. The gateway sends that to the shards, and meanwhile calls again to have it confirmed. Any catalog can do that:
// the answer holds if some read of the witnesses, begun after the search was, finds no later entry. It is then one that
// the catalog could have given after waiting. Otherwise the second call gets an ordinary answer, and the search starts again.
//
// A refusal is never provisional.
type beginning struct {
	replica *replica
	req     *wire.BeginRequest
	query   *query.Query
}

// Begin implements wire.CatalogServer.
func (s *Server) Begin(ctx context.Context, req *wire.BeginRequest) (_ *wire.BeginResponse, err error) {
	b := beginning{req: req}
	if req.Query != "" {
		b.query, err = query.Parse(req.Query)
		if err != nil {
			return nil, err
		}
	}
	done, err := s.takeTurn(ctx, req.Effort)
	if err != nil {
		return nil, err
	}
	defer done()
	b.replica, err = s.replica()
	if err != nil {
		return nil, err
	}
	mayBeRolledBack := b.replica.confirmation.checkConfirmed(req.Credentials)
	resp, err := b.answer(ctx)
	mayPush := len(resp.GetPushOwners()) > 0 && b.replica.confirmation.hearing.Load().trustsPushTokens()
	if mayBeRolledBack != nil && !mayPush {
		return nil, mayBeRolledBack
	}
	return resp, err
}

func (b beginning) answer(ctx context.Context) (*wire.BeginResponse, error) {
	witnessed := b.replica.follower.AskWitnesses(b.req.Confirm)
	if b.mayBeProvisional() {
		if resp, err := b.readState(); err == nil {
			resp.Provisional = &wire.Provisional{Read: b.replica.follower.KeepRead(witnessed), Head: resp.Head, HeadHash: resp.HeadHash}
			return resp, nil
		}
	}
	waiting := prometheus.NewTimer(beginWaitSeconds)
	seen, err := b.replica.follower.CatchUpWith(ctx, witnessed)
	waiting.ObserveDuration()
	if err != nil {
		return nil, err
	}
	if given := b.req.Confirm; given != nil {
		if seen <= given.Head && b.replica.state.Access().Has(given.Head, given.HeadHash) {
			return &wire.BeginResponse{Confirms: true}, nil
		}
		b.replica.follower.SetWitnessesAreFar(false) // So however busy this catalog is, few searches waste a round.
	}
	return b.readState()
}

// mayBeProvisional reports whether such an answer would save time, and is likely to hold. It isn't while the
// leader is appending, since a follower may get the entry first, and tell the witnesses.
func (b beginning) mayBeProvisional() bool {
	if !b.req.TakesProvisional || !b.replica.follower.WitnessesAreFar() {
		return false
	}
	meta := b.replica.state.Meta()
	return meta.Leader == b.replica.name && meta.Epoch >= b.replica.appender.proposed.Load()
}

func (b beginning) readState() (resp *wire.BeginResponse, err error) {
	defer prometheus.NewTimer(beginReadSeconds).ObserveDuration()
	err = b.replica.follower.Read(func(v *state.View) (err error) {
		resp, err = v.Search.Begin(b.req, b.query, time.Now())
		return err
	})
	if err != nil {
		return nil, err
	}
	resp.FromLeader = resp.Leader == b.replica.name
	return resp, nil
}
