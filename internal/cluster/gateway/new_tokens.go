package gateway

import (
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// tokensAtOnce is some milliseconds of a catalog's time, in which a gateway can't read as many requests.
const tokensAtOnce = 4096

// tokenChecker asks the catalog whose some tokens are. Nothing else tells a valid token from a made-up one, so it has no line
// that a flood could fill: one call is under way at a time, and all who arrive meanwhile share the next.
type tokenChecker struct {
	catalog Catalog
	// calling is full while a call is under way. The next takes its checks from joining.
	calling chan struct{}
	joining chan *tokenCheck
}

// tokenCheck has an owner or an error once done is closed.
type tokenCheck struct {
	hash  []byte
	done  chan struct{}
	owner *wire.TokenOwner
	err   error
}

func newTokenChecker(catalog Catalog) *tokenChecker {
	return &tokenChecker{catalog: catalog, calling: make(chan struct{}, 1), joining: make(chan *tokenCheck)}
}

// ownerOf answers from a call that begins after it does, so a token that has just been made is found.
func (t *tokenChecker) ownerOf(ctx context.Context, hash []byte) (*wire.TokenOwner, error) {
	check := &tokenCheck{hash: hash, done: make(chan struct{})}
	select {
	case t.joining <- check:
	case t.calling <- struct{}{}:
		go t.call(context.WithoutCancel(ctx), check) // One that leaves must not fail the others.
	case <-ctx.Done():
	}
	select {
	case <-check.done:
		return check.owner, check.err
	case <-ctx.Done():
		return nil, api.Errorf(api.CodeUnavailable, "Try again shortly.", "no catalog answered in time")
	}
}

func (t *tokenChecker) call(ctx context.Context, first *tokenCheck) {
	defer func() { <-t.calling }()
	checks := t.gather(first)
	req := &wire.IdentifyRequest{}
	for _, check := range checks {
		req.TokenHashes = append(req.TokenHashes, check.hash)
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	resp, err := t.catalog.Identify(ctx, req)
	for i, check := range checks {
		check.err = err
		if err == nil {
			check.owner = resp.Owners[i]
		}
		close(check.done)
	}
}

// gather adds the checks that are waiting, oldest first.
func (t *tokenChecker) gather(first *tokenCheck) []*tokenCheck {
	checks := []*tokenCheck{first}
	for len(checks) < tokensAtOnce {
		select {
		case check := <-t.joining:
			checks = append(checks, check)
		default:
			return checks
		}
	}
	return checks
}
