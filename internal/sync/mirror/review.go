package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// A step that can't bring a repository in step must not leave its readers with what the source has purged. So each step that
// has heard from the source ends by telling the server what that has lost, and what it vouches for again. Nothing is deleted for it.

// review ends a step, whose outcome it is given and returns.
func (s *step) review(ctx context.Context, outcome error) error {
	isRepeated := errors.Is(outcome, errOutrun) || errors.Is(outcome, errOvertaken) || errors.Is(outcome, gitpush.ErrMoved) || errors.Is(outcome, errPathTaken)
	if s.fetched == nil || s.fetched.err != nil || s.repo == nil || isRepeated || ctx.Err() != nil {
		return outcome
	}
	var err error
	switch {
	case s.target.path != "":
		err = s.reviewFolder(ctx)
	case s.pushed != nil:
		err = gitpush.SendFindings(ctx, s.config.Client, s.repo.Name, s.vouchForRefs())
	case outcome != nil:
		err = s.reviewWaiting(ctx)
	}
	if err != nil && (outcome == nil || errors.Is(outcome, errAhead) || errors.Is(outcome, errBehind)) {
		return err
	}
	return outcome
}

func (s *step) reviewFolder(ctx context.Context) error {
	local, err := s.openLatest()
	if err != nil {
		return err
	}
	options := gitpush.Options{Refs: s.selection}
	if s.public && s.repo.Public {
		options.Public = new(true)
	}
	reviewed, err := local.Review(ctx, s.config.Client, s.repo, s.sent, options)
	if reviewed.IsWithheld && !s.repo.ReadersWait || len(reviewed.WithheldRefs) > 0 {
		s.config.Log.Warn("withheld from its readers, as its source no longer has it", "repo", s.name, "refs", reviewed.WithheldRefs)
	}
	if err == nil && reviewed.IsWithheld && s.pushed != nil && s.sent.Stale == "" {
		return fmt.Errorf("%w, since its readers wait for a commit that both its clone and its origin have", errAhead)
	}
	return err
}

// withheldRefs returns the refs that the server withholds, and that the remote has at their indexed commits.
func (f *facts) withheldRefs() (refs []git.Ref) {
	if f.held == nil {
		return nil
	}
	for _, indexed := range f.held.onServer {
		ref := git.Ref{Name: indexed.Ref, Commit: indexed.AcknowledgedCommit}
		if indexed.IsWithheld() && slices.Contains(f.fetched.refs, ref) && !f.isHidden(ref) {
			refs = append(refs, ref)
		}
	}
	return refs
}

func (s *step) vouchForRefs() (found []api.Finding) {
	if s.pushed.evidence == api.EvidenceNone {
		return nil
	}
	for _, ref := range s.withheldRefs() {
		found = append(found, api.Finding{Ref: ref.Name, Commit: ref.Commit, Evidence: s.pushed.evidence})
	}
	return found
}

// reviewed has the commits that a remote was found without, by the names of their refs. Finding that may take a fetch of all
// its commits, so it is kept for as long as neither the remote nor the server changes.
type reviewed struct {
	of   string
	lost map[string]bool
}

// reviewWaiting is for a mirror that has taken no commit. Another repository at its URL withdraws nothing.
func (s *step) reviewWaiting(ctx context.Context) error {
	stored := s.repo.Origin
	isVoucher := gitpush.MayBe(stored, s.origin) && !s.isOtherByID() && !s.isOtherFolder()
	if !gitpush.IsShared(s.repo) || gitpush.IsBlank(s.repo) || !isVoucher {
		return nil
	}
	indexed := []api.Ref{{AcknowledgedCommit: s.repo.AcknowledgedCommit, Standing: s.repo.Standing}}
	if s.held != nil && s.held.err == nil && s.fetched.refsErr == nil {
		indexed = append(indexed, slices.DeleteFunc(slices.Clone(s.held.onServer), func(ref api.Ref) bool { return !s.selection.Has(ref.Ref) })...)
	}
	lost, err := s.findLost(ctx, indexed)
	if err != nil {
		return err
	}
	var found []api.Finding
	for _, ref := range indexed {
		finding := api.Finding{Ref: ref.Ref, Commit: ref.AcknowledgedCommit}
		switch {
		case lost[ref.Ref] && !ref.IsWithheld():
			s.config.Log.Warn("withheld from its readers, as its remote no longer has it", "repo", s.name, "ref", cmp.Or(ref.Ref, "HEAD"))
			finding.Lost = true
		case !lost[ref.Ref] && ref.Lost:
			finding.Evidence = api.EvidencePath
		default:
			continue
		}
		found = append(found, finding)
	}
	return gitpush.SendFindings(ctx, s.config.Client, s.repo.Name, found)
}

// findLost is given the default branch first, with no name.
func (s *step) findLost(ctx context.Context, indexed []api.Ref) (map[string]bool, error) {
	tips, last := s.fetched.tips(), &s.target.record.lastReview
	of := fmt.Sprint(tips)
	for _, ref := range indexed {
		of += ref.Ref + ref.AcknowledgedCommit
	}
	if last.of == hash(of) {
		return last.lost, nil
	}
	kept, err := s.ancestors(ctx, []string{indexed[0].AcknowledgedCommit})
	if err != nil {
		return nil, err
	}
	lost := map[string]bool{"": len(kept) == 0}
	for _, ref := range indexed[1:] {
		mayHaveGrown := tips[ref.Ref] != "" && strings.HasPrefix(ref.Ref, api.BranchPrefix)
		isKept := tips[ref.Ref] == ref.AcknowledgedCommit || mayHaveGrown && s.target.clone(ctx).hasGrownFrom(ctx, ref.Ref, ref.AcknowledgedCommit)
		lost[ref.Ref] = !isKept
	}
	*last = reviewed{hash(of), lost}
	return lost, ctx.Err()
}
