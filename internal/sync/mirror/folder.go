package mirror

import (
	"cmp"
	"context"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// withFoldersRefs adds the selected refs to what was found of a target in a folder. They are its origin's, if that has been asked.
func (s *step) withFoldersRefs(ctx context.Context, found fetched) fetched {
	if s.selection.IsEmpty() {
		return found
	}
	local, err := s.openLatest()
	if err == nil {
		refs := gitpush.RefFacts{Selection: s.selection, OnServer: s.held.onServer}
		found.ownRefs, err = local.ListRefs(ctx, s.repo, &refs)
		found.refs, found.unseen, found.unlisted = refs.AtSource, refs.Unseen, refs.Unlisted
	}
	found.refsErr = err
	return found
}

// listOrigin replaces what was found in a clone with what its origin lists.
func (s *step) listOrigin(ctx context.Context) error {
	s.hasAskedOrigin = true
	local, err := s.openLatest()
	if err != nil || !local.NeedsOrigin(ctx, s.repo) {
		return err
	}
	if s.repo != nil && local.WhyOtherClone(ctx, s.repo) != "" {
		return nil // Its origin isn't the recorded one, so the push is refused.
	}
	s.offer, err = local.AskOrigin(ctx, s.repo)
	if gitpush.IsWaiting(err) {
		return api.Errorf(api.CodeHasReaders, s.hintForOrigin(), "%v", err)
	}
	if err != nil {
		return err
	}
	s.folder = local
	listed := fetched{head: s.offer.Commit, isOffer: true}
	if strings.HasPrefix(s.offer.Name, api.BranchPrefix) {
		listed.branch = git.Branch{Ref: s.offer.Name}
	}
	s.fetched = new(s.withFoldersRefs(ctx, listed))
	return s.lookAgain(ctx)
}

// confirmIndexed lets in the readers that a clone's repository was given while it held the clone's own commits.
func (s *step) confirmIndexed(ctx context.Context) error {
	s.hasTriedConfirming = true
	local, err := s.openLatest()
	if err != nil {
		return err
	}
	whyNot, err := local.Confirm(ctx, s.config.Client, s.repo, s.selection)
	if err != nil {
		return err
	}
	s.sent.Stale = cmp.Or(whyNot, s.sent.Stale)
	return s.lookAgain(ctx)
}

func (s *step) hintForOrigin() string {
	if s.repo == nil {
		return "To publish its HEAD as it is, run 'spur push --public --repo " + s.name + " PATH'."
	}
	return "To have its HEAD followed instead, run '" + TrustCommand(s.name) + "'."
}
