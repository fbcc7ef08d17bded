package mirror

import (
	"context"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// withFoldersRefs adds the selected refs to what was found of a target in a folder. They are those that its origin has too, if that has been asked.
func (s *step) withFoldersRefs(ctx context.Context, found fetched) fetched {
	if s.selection.IsEmpty() {
		return found
	}
	local, err := s.openLatest()
	if err == nil {
		refs := gitpush.RefFacts{Selection: s.selection, OnServer: s.held.onServer, Default: found.branch.Ref}
		found.ownRefs, err = local.ListRefs(ctx, s.repo, &refs)
		found.refs, found.keepsDefault, found.unseen, found.unlisted = refs.AtSource, refs.KeepsDefault, refs.Unseen, refs.Unlisted
	}
	found.refsErr = err
	return found
}

// listOrigin replaces what was found in a clone with what its readers may have.
func (s *step) listOrigin(ctx context.Context) error {
	s.hasAskedOrigin = true
	local, err := s.openLatest()
	if err != nil || !local.NeedsOrigin(ctx, s.repo) {
		return err
	}
	if s.repo != nil && local.WhyOtherClone(ctx, s.repo) != "" {
		return nil // Its origin isn't the recorded one, so the push is refused.
	}
	s.folder = local
	s.inquiry, err = local.AskOrigin(ctx, s.config.Client, s.repo, !gitpush.IsShared(s.repo))
	if err == nil && s.inquiry.Wait != nil && (!gitpush.IsShared(s.repo) || gitpush.IsBlank(s.repo)) {
		err = s.inquiry.Wait
	}
	if gitpush.IsWaiting(err) {
		return api.Errorf(api.CodeHasReaders, s.hintForOrigin(), "%v", err)
	}
	if err != nil {
		return err
	}
	s.fetched = new(s.withFoldersRefs(ctx, fetched{head: s.inquiry.Commit, branch: git.Branch{Ref: s.inquiry.Name}, isInquired: true}))
	return s.lookAgain(ctx)
}

func (s *step) hintForOrigin() string {
	if s.repo == nil {
		return "To publish its HEAD as it is, run 'spur push --public --repo " + s.name + " PATH'."
	}
	return "To have its HEAD followed instead, run '" + TrustCommand(s.name) + "'."
}
