package gitpush

import (
	"context"
	"errors"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// A push that names its repository needs no word from the clone's origin. But what may happen to its commit later depends on that word.
// The origin can withdraw a commit that it had. One that it never had may have taken a secret out, so it stays, and no earlier one replaces it.
//
// So where there are readers, the origin is asked once the push has landed. Until it has answered, a commit that may be the
// origin's is api.EvidenceUnchecked, which has both guards.

// isOwnWork reports a commit that none of the origin's branches had when the clone fetched them. A clone that keeps no copy of them can't tell.
func (s *Source) isOwnWork(ctx context.Context, commit string) bool {
	clone, _ := s.folderClone()
	urls, _ := clone.Remotes(ctx) // What can't be read hasn't been fetched.
	reaching, err := clone.Run(ctx, "for-each-ref", "--count=1", "--contains="+commit, "refs/remotes/"+remotes(urls).ownName()+"/")
	return err == nil && reaching == "" && len(fetchedBranches(ctx, clone)) > 0
}

// checkNamed records which of a push's commits the origin has and, if the push publishes them, whether it is closed.
// An origin that doesn't answer fails nothing.
func (s *Source) checkNamed(ctx context.Context, c *client.Client, pushed Result, options Options) error {
	if !s.hasOriginToAsk(ctx, &api.Repo{Origin: pushed.Origin}) {
		return nil
	}
	repo, err := Lookup(ctx, c, pushed.Repo)
	if repo == nil || repo.AcknowledgedCommit != pushed.Commit {
		return err
	}
	q, err := s.newInquiry(ctx, c, repo, options.publishes() && repo.Public)
	if IsWaiting(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer q.origin.Close()
	var check api.SourceCheck
	listErr := q.list(ctx, api.BranchPrefix+repo.Branch)
	if listErr == nil {
		check.Findings = q.judgeNamed(ctx, options.Refs)
	}
	if q.host.publishes {
		_ = q.host.askAsStranger(ctx, listErr) // With no answer, it isn't recorded as closed.
		check.CloneOrigin = q.host.news()
	}
	if len(check.Findings) == 0 && check.CloneOrigin == nil {
		return ctx.Err()
	}
	if _, err := sendCheck(ctx, c, repo.Name, check); !errors.Is(err, errKeepsNoEvidence) {
		return err
	}
	return nil
}

// judgeNamed keeps a commit that the origin lacks only if this push has named it: the default branch's, or that of a selected ref of the clone's.
func (q *Inquiry) judgeNamed(ctx context.Context, selection Selection) (found []api.Finding) {
	add := func(ref, name string, indexed indexedCommit) {
		if !indexed.isByName() {
			return
		}
		has, err := q.origin.has(ctx, name, indexed.commit)
		switch {
		case has:
			found = append(found, api.Finding{Ref: ref, Commit: indexed.commit, Evidence: api.EvidenceOrigin})
		case err != nil, indexed.Evidence == api.EvidenceNamed:
		case ref == "", selection.Has(ref) && commitAt(ctx, q.clone, ref) == indexed.commit:
			found = append(found, api.Finding{Ref: ref, Commit: indexed.commit, Evidence: api.EvidenceNamed})
		}
	}
	add("", q.followed, indexedCommit{q.repo.AcknowledgedCommit, q.repo.Standing})
	for _, ref := range q.refs {
		if !ref.Lost {
			add(ref.Ref, ref.Ref, indexedCommit{ref.AcknowledgedCommit, ref.Standing})
		}
	}
	return found
}

// forgetOriginsID has the next inquiry store the id that the origin has then, since the user has named the repository.
func (p *pusher) forgetOriginsID(ctx context.Context) error {
	if !p.source.TakeOver || p.before == nil || p.before.CloneOrigin.ID == "" {
		return nil
	}
	p.before.CloneOrigin.ID = ""
	_, err := sendCheck(ctx, p.client, p.source.Name, api.SourceCheck{CloneOrigin: &p.before.CloneOrigin})
	return err
}
