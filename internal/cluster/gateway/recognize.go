package gateway

import (
	"context"
	"path"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
)

// recognize sets c.who, and the account that the request's work belongs to.
func (d *door) recognize(c *call, route route) (err error) {
	c.who.Address = addressOf(c.r, d.cfg.TrustedProxies)
	if route.who != open {
		c.who, err = d.auth.Resolve(c.r, c.who.Address)
		if err != nil {
			return err
		}
	}
	if c.who.Role == auth.Unknown {
		if err := d.learnToken(c, route); err != nil {
			return err
		}
	}
	c.checkProof = func() error { return d.auth.Recheck(c.r, c.who) }
	c.lobby = d.lobby
	c.answerHasRoom = route.load == listing || route.load == wholeTeam || route.load == toolCall
	c.account, c.room = accountOf(c.who), d.readersRoom
	if c.account.Writes() {
		c.room = d.writersRoom
	}
	return nil
}

// learnToken asks the catalog whose token this is.
func (d *door) learnToken(c *call, route route) error {
	timeout, err := c.timeout(route)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), searcher.CatalogTime(timeout))
	defer cancel()
	if begun := d.beginAhead(ctx, c, route); begun != nil {
		c.who = d.auth.Learn(c.who, ownerIn(begun.BeginResponse))
		c.r = c.r.WithContext(searcher.WithBegun(c.r.Context(), begun))
		return nil
	}
	owner, err := d.newTokens.ownerOf(ctx, c.who.Token[:])
	if err != nil {
		return err
	}
	if !owner.Live {
		deadline, _ := ctx.Deadline()
		owner, err = d.refuseUnlessLive(c, owner, time.Until(deadline))
	}
	if err != nil {
		return err
	}
	c.who = d.auth.Learn(c.who, owner)
	return nil
}

// beginAhead makes a search's own call to the catalog, which also says whose its token is. It returns nil for any
// other request, and after any failure: the usual checks then give the refusal, in their order.
func (d *door) beginAhead(ctx context.Context, c *call, route route) *searcher.Begun {
	if path.Base(route.pattern) != "search" || !c.read {
		return nil
	}
	req, err := searchRequest(c)
	if err != nil {
		return nil
	}
	begun, _ := d.cfg.Searcher.BeginAhead(ctx, c.who.Credentials(), req)
	return begun
}

// refuseUnlessLive takes a turn, which slows a flood. One that gets none is still told that its token is wrong, since no retry would mend that.
//
// A catalog can't say so if its log may be an old copy, or its clock ahead. The usual check then decides, at another catalog or as 503.
func (d *door) refuseUnlessLive(c *call, owner *wire.TokenOwner, catalogTime time.Duration) (*wire.TokenOwner, error) {
	c.account = admit.RefusedTokens(c.who.Address)
	noTurn := d.takeTurn(c, cost.Request)
	if !owner.Unsure {
		return nil, identity.ErrNoToken()
	}
	if noTurn != nil {
		return nil, noTurn
	}
	ctx, cancel := context.WithTimeout(c.r.Context(), catalogTime)
	defer cancel()
	begun, err := d.cfg.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: c.who.Credentials()})
	if err != nil {
		return nil, err
	}
	c.endTurn()
	return ownerIn(begun), nil
}

func ownerIn(begun *wire.BeginResponse) *wire.TokenOwner {
	return &wire.TokenOwner{Live: true, User: begun.User, Pushes: len(begun.PushOwners) > 0}
}

// timeout returns that of a search or a count, and doorPatience for any other request. It reads a body only if that needs no room.
func (c *call) timeout(route route) (time.Duration, error) {
	name := path.Base(route.pattern)
	if name != "search" && name != "count" || c.r.ContentLength < 0 || c.r.ContentLength >= freeBodyBytes {
		return doorPatience, nil
	}
	if err := c.readBody(route); err != nil {
		return 0, err
	}
	// A request that is wrong is refused later, since a wrong token comes first.
	if name == "search" {
		if req, err := searchRequest(c); err == nil {
			return time.Duration(req.TimeoutMS) * time.Millisecond, nil
		}
	} else if req, err := countRequest(c); err == nil {
		return time.Duration(req.TimeoutMS) * time.Millisecond, nil
	}
	return doorPatience, nil
}
