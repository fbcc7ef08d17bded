package gitpush

import (
	"context"
	"fmt"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// A private clone's repository gets HEAD without a call to its origin, so its pushes say that they are unconfirmed. The server
// then keeps it from any readers that it is given, until a push that they could have had confirms all that it holds.

// isUnconfirmed reports a source that is about to send commits which readers couldn't get from it. repo may be nil.
func (s *Source) isUnconfirmed(ctx context.Context, repo *api.Repo) bool {
	return s.offer == nil && !IsShared(repo) && s.NeedsOrigin(ctx, repo)
}

// markIndexed does for an unchanged repository what a push's header does, since an earlier release may have pushed its commit.
func (p *pusher) markIndexed(ctx context.Context, repo *api.Repo) error {
	if !p.isUnconfirmed || p.unproved || repo.Unconfirmed || IsBlank(repo) {
		return nil
	}
	err := p.client.PatchRepo(ctx, repo.Name, api.RepoPatch{Unconfirmed: true})
	if api.HasCode(err, api.CodeInvalidRequest) {
		return nil // The cluster's upgrade isn't finished.
	}
	return err
}

// Confirm lets readers into an unconfirmed repository, which has just been brought in step with the source and its refs.
// It does nothing unless the source may give them commits. It returns why they still wait, or "".
func (s *Source) Confirm(ctx context.Context, c *client.Client, repo *api.Repo, refs Selection) (whyNot string, _ error) {
	p := pusher{client: c, source: s, before: repo, options: Options{Refs: refs}}
	result := p.unchanged(repo)
	err := p.confirm(ctx, &result)
	return result.Stale, err
}

func (p *pusher) confirm(ctx context.Context, pushed *Result) error {
	if p.before == nil || !p.before.Unconfirmed {
		return nil
	}
	if !p.source.vouchesFor(ctx, p.before, *pushed) {
		p.keepReadersWaiting(pushed, fmt.Sprintf("the origin that it came from hasn't confirmed it; readers get it after 'spur push --repo %s'", pushed.Repo))
		return nil
	}
	why, err := p.whyUnknownRefs(ctx, *pushed)
	if err != nil {
		return err
	}
	if why != "" {
		p.keepReadersWaiting(pushed, why+", and readers get nothing until a glob covers that ref or 'spur repo delete' removes it")
		return nil
	}
	change, err := p.client.ChangeRepo(ctx, pushed.Repo, api.RepoPatch{Confirm: pushed.Commit})
	if err != nil {
		return markUnanswered(err)
	}
	pushed.Pending = change.Pending
	return nil
}

// keepReadersWaiting has both the user and the server told, if the repository has readers.
func (p *pusher) keepReadersWaiting(pushed *Result, why string) {
	if p.before.ReadersWait {
		pushed.Stale, pushed.awaited = why, api.AwaitsConfirmation
	}
}

// vouchesFor reports a commit that is on its origin's word, was pushed by name, or is a trusted source's or a mirror's.
// A source that has no remote is its own origin, but only if it has none before the repository is shared.
func (s *Source) vouchesFor(ctx context.Context, repo *api.Repo, pushed Result) bool {
	if s.offer != nil {
		return pushed.IsOf(s.offer.Commit)
	}
	isMirror := s.Branch != nil
	return s.TakeOver || s.isTrusted(repo) || isMirror || (!IsShared(repo) && !s.NeedsOrigin(ctx, repo))
}
