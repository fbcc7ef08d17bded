package catalog

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// keptReads covers a second of slow reads. A confirmation that comes later waits for a new one.
const keptReads = int(mostReads * time.Second / slowRead)

func newProvisionalReads() *lru.Cache[uint64, *headRead] {
	reads, _ := lru.New[uint64, *headRead](keptReads) // It fails only for a size of zero.
	return reads
}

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
	*replica
	req   *wire.BeginRequest
	query *query.Query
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
	b.replica, err = s.replica()
	if err != nil {
		return nil, err
	}
	mayBeRolledBack := b.checkConfirmed(req.Credentials)
	resp, err := b.answer(ctx)
	mayPush := len(resp.GetPushOwners()) > 0 && b.hearing.Load().trustsPushTokens()
	if mayBeRolledBack != nil && !mayPush {
		return nil, mayBeRolledBack
	}
	return resp, err
}

func (b beginning) answer(ctx context.Context) (*wire.BeginResponse, error) {
	witnessed := b.askWitnesses()
	if b.mayBeProvisional() {
		if resp, err := b.readState(); err == nil {
			b.provisionalReads.Add(witnessed.id, witnessed)
			resp.Provisional = &wire.Provisional{Read: witnessed.id, Head: resp.Head, HeadHash: resp.HeadHash}
			return resp, nil
		}
	}
	if err := b.catchUpWith(ctx, witnessed); err != nil {
		return nil, err
	}
	if given := b.req.Confirm; given != nil {
		if witnessed.head.Epoch <= given.Head && b.state.Access().Has(given.Head, given.HeadHash) {
			return &wire.BeginResponse{Confirms: true}, nil
		}
		b.barrier.seen.countAnew() // So however busy this catalog is, few searches waste a round.
	}
	return b.readState()
}

// askWitnesses returns a read that began after the search did. It may be under way.
func (b beginning) askWitnesses() *headRead {
	if given := b.req.Confirm; given != nil {
		if read, isKept := b.provisionalReads.Peek(given.Read); isKept && !read.hasFailed() {
			return read
		}
	}
	return b.join(&b.barrier.seen, b.Log.Seen)
}

// mayBeProvisional reports whether such an answer would save time, and is likely to hold. It isn't while the
// leader is appending, since a follower may get the entry first, and tell the witnesses.
func (b beginning) mayBeProvisional() bool {
	if !b.req.TakesProvisional || !b.barrier.seen.isFar() {
		return false
	}
	meta := b.state.Meta()
	return meta.Leader == b.name && meta.Epoch >= b.proposed.Load()
}

func (b beginning) catchUpWith(ctx context.Context, witnessed *headRead) error {
	defer prometheus.NewTimer(beginWaitSeconds).ObserveDuration()
	if err := witnessed.await(ctx); err != nil {
		return err
	}
	return b.reach(ctx, witnessed.head.Epoch)
}

func (b beginning) readState() (resp *wire.BeginResponse, err error) {
	defer prometheus.NewTimer(beginReadSeconds).ObserveDuration()
	err = b.read(func(v *state.View) (err error) {
		resp, err = v.Search.Begin(b.req, b.query, time.Now())
		return err
	})
	if err != nil {
		return nil, err
	}
	resp.FromLeader = resp.Leader == b.name
	return resp, nil
}
