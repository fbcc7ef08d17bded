package origins

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

// evidenceNames is by wire.Evidence.
var evidenceNames = []api.Evidence{
	"", api.EvidenceNone, api.EvidencePath, api.EvidenceOwn, api.EvidenceOrigin, api.EvidenceHost, api.EvidenceHook, api.EvidenceTrust,
	api.EvidenceNamed, api.EvidenceEarlier, api.EvidenceUnchecked,
}

// EncodeEvidence checks what a client has stated, which may be nothing.
func EncodeEvidence(stated api.Evidence) (wire.Evidence, error) {
	i := slices.Index(evidenceNames, stated)
	if i < 0 || stated == api.EvidenceEarlier {
		return 0, api.Errorf(api.CodeInvalidRequest, `Give "named" if readers should get these files, or else "none".`, "%.80q is no evidence that a client can give", stated)
	}
	return wire.Evidence(i), nil
}

// StandingOf describes the commit of a repository's own row, or of one of its refs.
func StandingOf(repo, row *wire.Repo) api.Standing {
	if row.Acknowledged == nil {
		return api.Standing{}
	}
	return api.Standing{Evidence: evidenceNames[repos.EvidenceOf(repo, row)], Lost: row.Withdrawn}
}

// EvidenceOfPush returns what vouches for a push to a repository, which may be nil, or to one of its refs.
// It is unrecorded for a push that names a source and says nothing, as those of earlier releases do.
func EvidenceOfPush(repo *wire.Repo, c *wire.Accept) wire.Evidence {
	isTrusted := repo.GetOrigin().GetTrusted() && !MovesSource(repo, c)
	switch {
	case c.Evidence == wire.Evidence_EVIDENCE_TRUST && !isTrusted:
		return wire.Evidence_EVIDENCE_NONE
	case c.Evidence != wire.Evidence_EVIDENCE_UNRECORDED:
		return c.Evidence
	case c.Unconfirmed && (c.Source != "" || !repos.IsShared(repo)):
		return wire.Evidence_EVIDENCE_NONE
	case c.Guess && c.Source == "":
		return wire.Evidence_EVIDENCE_PATH
	case c.Guess:
		return wire.Evidence_EVIDENCE_NONE
	case c.Source == "":
		return wire.Evidence_EVIDENCE_NAMED
	case c.TakeOver && !c.DropRefs: // Earlier releases also take a repository over just to drop its refs.
		return wire.Evidence_EVIDENCE_UNCHECKED
	case isTrusted:
		return wire.Evidence_EVIDENCE_TRUST
	}
	return wire.Evidence_EVIDENCE_UNRECORDED
}

// CheckEvidence refuses a push that would give readers a commit for which nothing vouches. They keep what they have.
// row is the repository's own or its ref's, and either may be nil.
func CheckEvidence(repo, row *wire.Repo, c *wire.Accept) *api.Error {
	_, ref := api.SplitLongName(c.Name)
	isRepeat := c.Commit.GetId() == row.GetAcknowledged().GetId() && !ChangesSource(repo, c)
	if !isSharedAfter(repo, c) || isRepeat || ref == api.HistoryRef { // A history is a function of its branch's commit.
		return nil
	}
	name := cmp.Or(repo.GetName(), c.Name)
	switch EvidenceOfPush(repo, c) {
	case wire.Evidence_EVIDENCE_UNRECORDED:
		return api.Errorf(api.CodeForbidden, `Upgrade this copy of spur. A program of your own may send "evidence": "named".`,
			"others can read %s, so a push that names a source must say what vouches for its commit", name)
	case wire.Evidence_EVIDENCE_NONE, wire.Evidence_EVIDENCE_PATH:
		return api.Errorf(api.CodeHasReaders, `If its readers should see these files, push them with "evidence": "named".`,
			"others can read %s, so it takes no commit that only a path vouches for", name)
	}
	return nil
}

func isSharedAfter(repo *wire.Repo, c *wire.Accept) bool {
	return repos.IsShared(repo) || c.Settings.GetPublic() || len(c.Settings.GetReaders().GetPrincipals()) > 0
}

// TakeEvidence gives a row the evidence of a push to it, before the push changes that row. The caller saves it.
func TakeEvidence(repo, row *wire.Repo, c *wire.Accept) {
	evidence := EvidenceOfPush(repo, c)
	isRepeat := c.Commit.Id == row.Acknowledged.GetId()
	isSilent := c.Evidence == wire.Evidence_EVIDENCE_UNRECORDED
	switch {
	case isRepeat && isSilent && c.Source == "": // It is a refill, or it brings dates.
	case isRepeat && (evidence == wire.Evidence_EVIDENCE_UNRECORDED || evidence == wire.Evidence_EVIDENCE_NONE):
	case isSilent && c.Source == "" && row.Acknowledged != nil && repos.EvidenceOf(repo, row) == wire.Evidence_EVIDENCE_NONE:
		// It may have changed only some of the files.
	default:
		row.Evidence, row.Withdrawn = cmp.Or(evidence, wire.Evidence_EVIDENCE_NONE), false
	}
}

// KeepTrust completes an origin that leaves trust out, as a client does that knows nothing of it. So trust ends only with
// another place, or by a write of settings that changes nothing else in the origin. repo may be nil.
func KeepTrust(repo *wire.Repo, c sourced, isPush bool) {
	stored, claimed := Of(repo), Of(c)
	if c.GetOrigin() == nil || !stored.Trusted || stored.Former || stored.Place != claimed.Place {
		return
	}
	claimed.Trusted = true
	if isPush || claimed != stored {
		c.GetOrigin().Trusted = true
	}
}

// Weigh applies to a repository and its refs what a change of settings says of their commits. It comes before the change
// itself, whose visibility it may overrule. It returns the refs whose evidence has changed. The caller saves the rows.
func Weigh(repo *wire.Repo, refs []*wire.Repo, c *wire.SetRepo) (changed []*wire.Repo) {
	repos.RecordEvidence(repo)
	noteCloneOrigin(repo, c)
	findings := map[string]*wire.Finding{}
	for _, finding := range c.Findings {
		findings[finding.Ref] = finding
	}
	weighRow(repo, repo, c, findings[""])
	for _, ref := range refs {
		_, name := api.SplitLongName(ref.Name)
		if weighRow(repo, ref, c, findings[name]) {
			changed = append(changed, ref)
		}
	}
	return changed
}

func weighRow(repo, row *wire.Repo, c *wire.SetRepo, finding *wire.Finding) (hasChanged bool) {
	evidence, isWithdrawn := repos.EvidenceOf(repo, row), row.Withdrawn
	switch {
	case finding == nil || finding.Commit != row.Acknowledged.GetId():
	case finding.Lost:
		isWithdrawn = evidence != wire.Evidence_EVIDENCE_NONE // Otherwise no reader may learn of it.
	default:
		evidence, isWithdrawn = finding.Evidence, false
	}
	// Trust is for the source, and vouches for no commit until that is seen with it. What is indexed may have come from elsewhere.
	switch isTrusted := isTrustedAfter(repo, c); {
	case evidence == wire.Evidence_EVIDENCE_NONE && c.Confirm != "":
		evidence = wire.Evidence_EVIDENCE_EARLIER
	case evidence == wire.Evidence_EVIDENCE_TRUST && !isTrusted && repos.IsShared(repo):
		evidence = wire.Evidence_EVIDENCE_EARLIER
	case evidence == wire.Evidence_EVIDENCE_TRUST && !isTrusted, c.Unconfirmed && !isTrusted && !repos.IsShared(repo):
		evidence = wire.Evidence_EVIDENCE_NONE
	}
	if evidence == repos.EvidenceOf(repo, row) && isWithdrawn == row.Withdrawn {
		return false
	}
	row.Evidence, row.Withdrawn = evidence, isWithdrawn
	return true
}

func isTrustedAfter(repo *wire.Repo, c *wire.SetRepo) bool {
	if c.Source != nil && (c.Origin != nil || *c.Source != repo.Source) {
		return c.Origin.GetTrusted()
	}
	return repo.Origin.GetTrusted()
}

// noteCloneOrigin has a change turn a public repository private if its clone's origin has closed since it was published.
func noteCloneOrigin(repo *wire.Repo, c *wire.SetRepo) {
	if c.GetPublic() && !repo.Public {
		NotePublished(repo)
	}
	if c.CloneOrigin == nil {
		return
	}
	if repo.Public && !repo.CloneOrigin.GetClosed() && c.CloneOrigin.Closed && !c.CloneOrigin.Unasked {
		c.Public = new(false)
	}
	repo.CloneOrigin = &wire.CloneOrigin{Id: c.CloneOrigin.Id, Closed: c.CloneOrigin.Closed, Unasked: c.CloneOrigin.Unasked}
}

// NotePublished has a clone's origin asked again, even if it is recorded as closed.
func NotePublished(repo *wire.Repo) {
	repo.CloneOrigin = &wire.CloneOrigin{Id: repo.CloneOrigin.GetId(), Closed: repo.CloneOrigin.GetClosed(), Unasked: true}
}

// CheckReopening refuses a job's standing --public for a repository whose clone's origin is closed. A job names the version that it has
// read, which a person's command doesn't. One that knows of closed origins also says what it has found. repo may be nil.
func CheckReopening(repo *wire.Repo, c *wire.SetRepo, required *wire.Precondition) *api.Error {
	if !c.GetPublic() || repo.GetPublic() || !repo.GetCloneOrigin().GetClosed() || len(required.GetVersions()) == 0 || c.CloneOrigin != nil {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "Upgrade this copy of spur. To make it public all the same, run 'spur repo set --public', or send no If-Match.",
		"%s stays private, since its clone's origin refuses strangers", repo.Name)
}
