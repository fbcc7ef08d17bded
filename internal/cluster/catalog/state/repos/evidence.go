package repos

import (
	"github.com/spur-search/spur/internal/wire"
)

// While only the admin can read a repository, it takes whatever is at its source, such as a clone's unpushed commits. So
// its settings say who may read it, and the evidence that is stored with its commit says whether they do: see Admits.
//
// A row that Admits refuses is withheld. It keeps its data and its settings, but its Word has none of its readers. They
// are added once the evidence allows, with the usual embargo, so they see no commit that the vouched one has replaced.

// EvidenceFormat is the first in which rows have evidence.
const EvidenceFormat = 8

// Admits reports whether readers get the commit of a repository's own row, or of one of its refs. Nothing else decides that.
func Admits(repo, row *wire.Repo) bool {
	return row.Acknowledged == nil || !row.Withdrawn && EvidenceOf(repo, row) != wire.Evidence_EVIDENCE_NONE
}

// EvidenceOf returns what vouches for the commit of a repository's own row, or of one of its refs.
//
// The upgrade converts no row. So one that has no evidence recorded gets it here, from the settings that it had then.
func EvidenceOf(repo, row *wire.Repo) wire.Evidence {
	switch {
	case row.Evidence != wire.Evidence_EVIDENCE_UNRECORDED:
		return row.Evidence
	case repo.EarlierRefs != wire.Evidence_EVIDENCE_UNRECORDED:
		return repo.EarlierRefs
	case repo.Unconfirmed:
		return wire.Evidence_EVIDENCE_NONE
	case repo.Source == "":
		return wire.Evidence_EVIDENCE_NAMED
	case repo.Origin.GetTrusted():
		return wire.Evidence_EVIDENCE_TRUST
	case IsShared(repo):
		return wire.Evidence_EVIDENCE_EARLIER
	}
	return wire.Evidence_EVIDENCE_NONE
}

// RecordEvidence comes before any change of a repository's row, which may alter what EvidenceOf goes by. The caller saves the row.
func RecordEvidence(repo *wire.Repo) {
	if repo.Evidence == wire.Evidence_EVIDENCE_UNRECORDED {
		repo.Evidence = EvidenceOf(repo, repo)
		repo.EarlierRefs = repo.Evidence
	}
}

// IsShared reports a repository whose settings let anyone but the admin read it. It may be nil.
func IsShared(repo *wire.Repo) bool { return repo.GetPublic() || len(repo.GetReaders()) > 0 }

// ReadersWait reports a repository whose settings have readers that its Word lacks.
func ReadersWait(repo *wire.Repo) bool { return repo.Unconfirmed && IsShared(repo) }

// WithholdsRef reports a ref that its repository's readers don't get, though they get the default branch.
func WithholdsRef(repo, ref *wire.Repo) bool {
	return IsShared(repo) && !repo.Unconfirmed && !Admits(repo, ref)
}

// Confirms reports a change that ends Repo.Unconfirmed. repo may be nil.
func Confirms(repo *wire.Repo, c *wire.SetRepo) bool { return repo.GetUnconfirmed() && c.Confirm != "" }

// MarkUnconfirmed is all that format 7 has of evidence. It reports whether the row has changed. The caller saves it.
func (t *Txn) MarkUnconfirmed(repo *wire.Repo) bool {
	if repo.Unconfirmed || IsShared(repo) || !t.meta.HasFormat(7) {
		return false
	}
	repo.Unconfirmed = true
	return true
}
