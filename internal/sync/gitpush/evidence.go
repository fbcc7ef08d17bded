package gitpush

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
)

// Each push says what vouches for its commit, and the catalog decides from that whether readers get it. What the server has
// already is judged again after each push, even one that has failed: see Source.Review.

var errKeepsNoEvidence = errors.New("the cluster can't record what vouches for a commit until 'spur upgrade finish'")

// evidenceFor returns what vouches for a commit of the source's, on the branch or tag of a name. isGuess is whyGuess's verdict. repo may be nil.
func (s *Source) evidenceFor(ctx context.Context, repo *api.Repo, ref git.Ref, isGuess bool) api.Evidence {
	clone, isFolder := s.folderClone()
	switch {
	case s.TakeOver && isFolder && seemsPushed(ctx, clone, ref):
		return api.EvidenceOrigin // So the origin can withdraw it.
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

// seemsPushed reports a commit that the clone has seen at its origin: on the branch of that name, on the default one for
// a detached HEAD, and on any for a tag, since git keeps no copy of an origin's tags.
func seemsPushed(ctx context.Context, clone git.Repo, ref git.Ref) bool {
	urls, _ := clone.Remotes(ctx) // What can't be read hasn't been fetched.
	tracking := "refs/remotes/" + remotes(urls).ownName() + "/"
	if branch, isBranch := strings.CutPrefix(ref.Name, api.BranchPrefix); isBranch {
		return clone.IsAncestor(ctx, ref.Commit, commitAt(ctx, clone, tracking+cmp.Or(branch, "HEAD")))
	}
	found, err := clone.Run(ctx, "for-each-ref", "--count=1", "--contains="+ref.Commit, tracking)
	return err == nil && found != ""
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
	return p.source.evidenceFor(ctx, repo, git.Ref{Name: api.BranchPrefix + p.branchName, Commit: commit}, p.doubt != "")
}

// restate tells the server the evidence for a commit that it has already, where that matters. An inquiry does so by itself.
func (p *pusher) restate(ctx context.Context, repo *api.Repo) (pending bool, err error) {
	check := api.SourceCheck{Findings: []api.Finding{{Commit: repo.AcknowledgedCommit, Evidence: p.evidence}}}
	switch {
	case IsBlank(repo), p.source.inquiry != nil, p.unproved, repo.Evidence == "":
		return false, nil
	case p.evidence == api.EvidenceNone:
		// It may be unpushed work, which was named only to give the repository its name, or before the clone had a remote.
		mayBeUnpushed := slices.Contains([]api.Evidence{api.EvidencePath, api.EvidenceOwn, api.EvidenceNamed}, repo.Evidence)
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

// forgetOriginsID has the next inquiry store the id that the origin has then, since the user has named the repository.
func (p *pusher) forgetOriginsID(ctx context.Context) error {
	if !p.source.TakeOver || p.before == nil || p.before.CloneOrigin.ID == "" {
		return nil
	}
	known := p.before.CloneOrigin
	known.ID = ""
	_, err := sendCheck(ctx, p.client, p.source.Name, api.SourceCheck{CloneOrigin: &known})
	return err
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
func (s *Source) Review(ctx context.Context, c *client.Client, before *api.Repo, pushed Result, selection Selection) (reviewed Reviewed, err error) {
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
		if !isVoucher || before.IsWithheld() || !isReadable || isNarrow(ctx, clone) || clone.HasOnABranch(ctx, before.AcknowledgedCommit) {
			return nil, nil
		}
		return []api.Finding{{Commit: before.AcknowledgedCommit, Lost: true}}, ctx.Err()
	}
	if !pushed.IsVouched || selection.IsEmpty() && !before.IsWithheld() {
		return nil, nil
	}
	return s.vouchForRefs(ctx, c, pushed, selection)
}

// vouchForRefs covers the withheld refs that a folder has at their indexed commits. A push by name covers only those that it selects.
func (s *Source) vouchForRefs(ctx context.Context, c *client.Client, pushed Result, selection Selection) (found []api.Finding, _ error) {
	onServer, err := ListRefs(ctx, c, pushed.Repo)
	onServer = slices.DeleteFunc(onServer, func(ref api.Ref) bool { return !ref.IsWithheld() || s.TakeOver && !selection.Has(ref.Ref) })
	if len(onServer) == 0 {
		return nil, err
	}
	clone, _ := s.folderClone()
	local, err := clone.Refs(ctx, func(string) bool { return true })
	judge := RefPush{Client: c, Source: s, Default: pushed}
	for _, indexed := range onServer {
		ref := git.Ref{Name: indexed.Ref, Commit: indexed.AcknowledgedCommit}
		if slices.Contains(local, ref) && !judge.isGuess(ctx, RefUpdate{Ref: ref}) {
			found = append(found, api.Finding{Ref: ref.Name, Commit: ref.Commit, Evidence: s.evidenceFor(ctx, judge.repo(), ref, false)})
		}
	}
	return found, err
}
