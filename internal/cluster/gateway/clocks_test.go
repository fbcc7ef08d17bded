package gateway

import (
	"context"
	"testing"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

// leaderAhead has a leader by whose clock every token has expired. Begin is answered by a catalog whose clock is right.
type leaderAhead struct{ Catalog }

func (leaderAhead) Identify(_ context.Context, req *wire.IdentifyRequest) (*wire.IdentifyResponse, error) {
	resp := &wire.IdentifyResponse{}
	for range req.TokenHashes {
		resp.Owners = append(resp.Owners, &wire.TokenOwner{Unsure: true})
	}
	return resp, nil
}

func (l leaderAhead) Submit(ctx context.Context, cmd *wire.Command) (*wire.Result, error) {
	if len(cmd.ByToken) > 0 {
		return nil, identity.ErrNoToken()
	}
	return l.Catalog.Submit(ctx, cmd)
}

func TestALeaderWhoseClockIsAheadGetsNoLiveTokenA401(t *testing.T) {
	c := start(t, func(cfg *Config) { cfg.Catalog = leaderAhead{cfg.Catalog} })
	c.ok(c.token("ann"), "GET readable", "")
	pusher := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "ci", "push": ["acme"]}`)).Token
	c.refused(api.CodeUnavailable, pusher, "POST push", `{"repo": "acme/api", "commit": "c1", "full": true, "files": 0}`+"\n")
}
