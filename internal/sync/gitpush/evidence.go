package gitpush

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
)

// Each push says what vouches for its commit, and the catalog decides from that whether readers get it. What the server has
// already is judged again after each push, even one that has failed: see Source.Review.

var errKeepsNoEvidence = errors.New("the cluster can't record what vouches for a commit until 'spur upgrade finish'")

// evidenceFor returns what vouches for a commit of the source's. isGuess is whyGuess's verdict. repo may be nil.
func (s *Source) evidenceFor(ctx context.Context, repo *api.Repo, commit string, isGuess bool) api.Evidence {
	switch {
	case s.TakeOver && isGuess:
		return api.EvidenceNone
	case s.TakeOver && s.hasOriginToAsk(ctx, repo) && !s.isOwnWork(ctx, commit):
		return api.EvidenceUnchecked
	case s.TakeOver:
		return api.EvidenceNamed
	case s.Evidence != "":
		return s.Evidence
	case s.inquiry != nil && !isGuess:
		return api.EvidenceOrigin
	case s.Branch != nil, s.NeedsOrigin(ctx, repo):
		return api.EvidenceNone
	case s.IsHook:
		return api.EvidenceHook
	case isGuess:
		return api.EvidencePath
	case s.isTrusted(repo):
		return api.EvidenceTrust
	}
	return api.EvidenceOwn
}

// commitAt returns "" if a clone has no such ref.
func commitAt(ctx context.Context, clone git.Repo, name string) string {
	commit, _ := clone.Run(ctx, "rev-parse", "--verify", "--quiet", name+"^{commit}")
	return commit
}

// withEvidence completes a push's header. The two flags say the same to a cluster whose upgrade isn't finished.
func withEvidence(header api.PushHeader, evidence api.Evidence) api.PushHeader {
	header.Evidence, header.Unconfirmed = evidence, evidence == api.EvidenceNone
	header.Guess = header.Guess || evidence == api.EvidencePath
	return header
}

// evidenceOfDefault is evidenceFor the commit of an attempt, whose doubt must be set.
func (p *pusher) evidenceOfDefault(ctx context.Context, repo *api.Repo, commit string) api.Evidence {
	if p.unproved {
		return "" // It has the indexed commit's very files, and names no source.
	}
	if q := p.source.inquiry; q != nil && !q.isHead || p.otherClone != "" {
		return api.EvidenceNone // The commit is the indexed one, and keeps what it has.
	}
	return p.source.evidenceFor(ctx, repo, commit, p.doubt != "")
}

// restate tells the server the evidence for a commit that it has already, where that matters. An inquiry does so by itself.
func (p *pusher) restate(ctx context.Context, repo *api.Repo) (pending bool, err error) {
	check := api.SourceCheck{Findings: []api.Finding{{Commit: repo.AcknowledgedCommit, Evidence: p.evidence}}}
	switch {
	case IsBlank(repo), p.source.inquiry != nil, p.unproved, repo.Evidence == "":
		return false, nil
	case p.evidence == api.EvidenceNone:
		// It may be unpushed work, which was named only to give the repository its name, or before the clone had a remote.
		mayBeUnpushed := slices.Contains([]api.Evidence{api.EvidencePath, api.EvidenceOwn, api.EvidenceNamed, api.EvidenceUnchecked}, repo.Evidence)
		if mayBeUnpushed && !IsShared(repo) && p.source.NeedsOrigin(ctx, repo) {
			return false, p.client.PatchRepo(ctx, repo.Name, api.RepoPatch{Unconfirmed: true})
		}
		return false, nil
	case !repo.IsWithheld() && (!p.source.TakeOver || repo.Evidence == p.evidence):
		return false, nil
	}
	pending, err = sendCheck(ctx, p.client, repo.Name, check)
	if errors.Is(err, errKeepsNoEvidence) && !repo.ReadersWait {
		return false, nil
	}
	return pending, err
}

// SendFindings tells the server what a source has said of its commits, if there is anything to tell.
func SendFindings(ctx context.Context, c *client.Client, name string, findings []api.Finding) error {
	if len(findings) == 0 {
		return nil
	}
	_, err := sendCheck(ctx, c, name, api.SourceCheck{Findings: findings})
	if errors.Is(err, errKeepsNoEvidence) && !slices.ContainsFunc(findings, isLoss) {
		return nil
	}
	return err
}

func isLoss(finding api.Finding) bool { return finding.Lost }

func sendCheck(ctx context.Context, c *client.Client, name string, check api.SourceCheck) (pending bool, _ error) {
	change, err := c.ChangeRepo(ctx, name, api.RepoPatch{Check: &check})
	if api.HasCode(err, api.CodeInvalidRequest) {
		return false, errKeepsNoEvidence
	}
	if err != nil {
		return false, markUnanswered(err)
	}
	return change.Pending, nil
}

// Reviewed is the outcome of Source.Review.
type Reviewed struct {
	// IsWithheld says that the repository has readers, who get none of it.
	IsWithheld bool
	// WithheldRefs are those that this check has taken from them.
	WithheldRefs []string
	// Pending is as in Result.
	Pending bool
}

// Review tells the server which of a repository's commits a git repository in a folder has lost, and which it vouches for again.
// It follows a push, even one that has failed. before is the repository as that found it, and pushed its result, which may be zero.
// Of the options, it goes by Refs and Public.
func (s *Source) Review(ctx context.Context, c *client.Client, before *api.Repo, pushed Result, options Options) (Reviewed, error) {
	reviewed, err := s.sendReview(ctx, c, before, pushed, options.Refs)
	if err == nil && s.TakeOver && pushed.IsVouched && (IsShared(before) || options.publishes()) {
		err = s.checkNamed(ctx, c, pushed, options)
	}
	return reviewed, err
}

func (s *Source) sendReview(ctx context.Context, c *client.Client, before *api.Repo, pushed Result, selection Selection) (reviewed Reviewed, err error) {
	var check api.SourceCheck
	var failure error
	commit := cmp.Or(pushed.Commit, CommitOf(before))
	if q := s.inquiry; q != nil {
		check.Findings, failure = q.findings(ctx, commit)
		check.CloneOrigin = q.host.news()
	} else {
		check.Findings, failure = s.ownFindings(ctx, c, before, pushed, selection)
	}
	reviewed.IsWithheld = before != nil && before.ReadersWait && commit == before.AcknowledgedCommit && !pushed.IsVouched
	if before == nil && pushed.Repo == "" || len(check.Findings) == 0 && check.CloneOrigin == nil {
		return reviewed, failure
	}
	reviewed.Pending, err = sendCheck(ctx, c, s.Name, check)
	if errors.Is(err, errKeepsNoEvidence) && !slices.ContainsFunc(check.Findings, isLoss) && (before == nil || !before.Unconfirmed) {
		return reviewed, failure // Readers have what they should all the same.
	}
	if err != nil {
		return reviewed, err
	}
	for _, finding := range check.Findings {
		switch {
		case finding.Ref == "":
			reviewed.IsWithheld = finding.Lost && IsShared(before)
		case finding.Lost:
			reviewed.WithheldRefs = append(reviewed.WithheldRefs, finding.Ref)
		}
	}
	return reviewed, failure
}

// ownFindings is for a folder that has no origin to ask. Its refs are deleted once it has lost them, so only its default branch is ever withdrawn.
func (s *Source) ownFindings(ctx context.Context, c *client.Client, before *api.Repo, pushed Result, selection Selection) ([]api.Finding, error) {
	clone, isFolder := s.folderClone()
	if !isFolder || before == nil || IsBlank(before) || s.NeedsOrigin(ctx, before) {
		return nil, nil
	}
	if pushed.Repo == "" {
		_, headErr := clone.Head(ctx)
		isReadable := headErr == nil
		isVoucher := IsShared(before) && before.Origin.Place == s.Origin.Place && (before.Evidence != api.EvidenceOrigin || before.Origin.Trusted) && s.hasNoteOf(ctx, before)
		if !isVoucher || before.IsWithheld() || !isReadable || !s.hasLost(ctx, c, before) {
			return nil, nil
		}
		return []api.Finding{{Commit: before.AcknowledgedCommit, Lost: true}}, ctx.Err()
	}
	if !pushed.IsVouched || selection.IsEmpty() && !before.IsWithheld() {
		return nil, nil
	}
	return s.vouchForRefs(ctx, c, pushed, selection)
}

// hasLost reports a folder that no longer has the indexed commit. If it was cloned without part of that branch, its origin must lack the commit too.
func (s *Source) hasLost(ctx context.Context, c *client.Client, repo *api.Repo) bool {
	clone, _ := s.folderClone()
	if clone.HasOnABranch(ctx, repo.AcknowledgedCommit) {
		return false
	}
	_, own, _ := clone.DefaultBranch(ctx) // Without it, the origin is asked.
	if !isNarrow(ctx, clone) || own.Ref == api.BranchPrefix+repo.Branch && !clone.IsShallow(ctx) {
		return true
	}
	q, err := s.newInquiry(ctx, c, repo, false)
	if err != nil {
		return false
	}
	defer q.origin.Close()
	if q.list(ctx, api.BranchPrefix+repo.Branch) != nil {
		return false
	}
	has, err := q.origin.has(ctx, q.followed, repo.AcknowledgedCommit)
	return !has && err == nil
}

// vouchForRefs covers the withheld refs that a folder has at their indexed commits. A push by name covers only those
// that it selects, and a hook brings back no other that was lost.
func (s *Source) vouchForRefs(ctx context.Context, c *client.Client, pushed Result, selection Selection) (found []api.Finding, _ error) {
	onServer, err := ListRefs(ctx, c, pushed.Repo)
	onServer = slices.DeleteFunc(onServer, func(ref api.Ref) bool {
		return !ref.IsWithheld() || (s.TakeOver || s.IsHook && ref.Lost) && !selection.Has(ref.Ref)
	})
	if len(onServer) == 0 {
		return nil, err
	}
	clone, _ := s.folderClone()
	local, err := clone.Refs(ctx, func(string) bool { return true })
	judge := RefPush{Client: c, Source: s, Default: pushed}
	for _, indexed := range onServer {
		ref := git.Ref{Name: indexed.Ref, Commit: indexed.AcknowledgedCommit}
		if slices.Contains(local, ref) && !judge.isGuess(ctx, RefUpdate{Ref: ref}) {
			found = append(found, api.Finding{Ref: ref.Name, Commit: ref.Commit, Evidence: s.evidenceFor(ctx, judge.repo(), ref.Commit, false)})
		}
	}
	return found, err
}
