package catalog

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// beginning is one call of Begin.
//
// Its answer must include every entry that the witnesses know of. Asking them may take as long as the call itself, and
// applying their entry several times as long. So a catalog may give a provisional answer meanwhile: see follower.Guess.
// The gateway sends that to the shards, and calls again to have it confirmed. Any catalog can do that.
//
// The answer holds as it is if it awaited no entry, and some read of the witnesses, begun after the search was, finds no later one.
// It is then one that the catalog could have given after waiting. Otherwise the second call gets an ordinary answer,
// and the gateway compares the two. So no guess is trusted, however it was made.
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
	f, given := b.replica.follower, b.req.Confirm
	witnessed := f.AskWitnesses(given)
	if b.req.TakesProvisional {
		if resp := b.guess(witnessed); resp != nil {
			return resp, nil
		}
	}
	waiting := prometheus.NewTimer(beginWaitSeconds)
	holds, err := f.Confirm(ctx, witnessed, given)
	waiting.ObserveDuration()
	if err != nil {
		return nil, err
	}
	if holds {
		return &wire.BeginResponse{Confirms: true}, nil
	}
	var resp *wire.BeginResponse
	err = f.Read(func(v *state.View) (err error) {
		resp, err = b.readFrom(v)
		return err
	})
	if err != nil {
		return nil, err
	}
	if given != nil && given.Visible != resp.View.AccessEpoch {
		f.NoteWrongGuess()
	}
	return resp, nil
}

// guess returns a provisional answer, or nil.
func (b beginning) guess(witnessed *follower.HeadRead) (resp *wire.BeginResponse) {
	f := b.replica.follower
	arrival := f.Arrival()
	err := f.Read(func(v *state.View) (err error) {
		guess := f.Guess(v.Meta(), arrival, b.req.Known)
		if guess == nil {
			return nil
		}
		resp, err = b.readFrom(v.Showing(guess.Visible))
		if err == nil {
			guess.Read, resp.Provisional = f.KeepRead(witnessed), guess
		}
		return err
	})
	if err != nil {
		return nil
	}
	return resp
}

func (b beginning) readFrom(v *state.View) (*wire.BeginResponse, error) {
	defer prometheus.NewTimer(beginReadSeconds).ObserveDuration()
	resp, err := v.Search.Begin(b.req, b.query, time.Now())
	if err != nil {
		return nil, err
	}
	resp.FromLeader = resp.Leader == b.replica.name
	return resp, nil
}
