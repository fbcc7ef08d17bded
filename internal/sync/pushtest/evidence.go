package pushtest

import (
	"cmp"
	"maps"

	"github.com/spur-search/spur/api"
)

// Readable returns the files that the readers of a repository or a ref get. It is nil while that is withheld.
func (s *Server) Readable(name string) Files {
	s.mu.Lock()
	defer s.mu.Unlock()
	parent, _ := api.SplitLongName(name)
	r := s.find(name)
	if r == nil || r.IsWithheld() || s.repos[parent].IsWithheld() {
		return nil
	}
	return maps.Clone(r.files)
}

// ForgetEvidence leaves a repository and its refs as an upgrade finds them.
func (s *Server) ForgetEvidence(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.repos[name]
	standing := api.Standing{Evidence: api.EvidenceNone}
	if r.shown().Shared {
		standing.Evidence = api.EvidenceEarlier
	}
	r.CloneOrigin = api.CloneOrigin{}
	r.eachRow(func(_ string, row *repo) { row.Standing = standing })
}

func (r *repo) shown() api.Repo {
	shown := r.Repo
	shown.Shared = r.Public || len(r.Readers) > 0
	shown.ReadersWait = shown.Shared && r.IsWithheld()
	return shown
}

// eachRow visits a repository, which has no name here, and a copy of each of its refs that has a commit.
func (r *repo) eachRow(visit func(ref string, row *repo)) {
	if r.AcknowledgedCommit != "" {
		visit("", r)
	}
	r.refs = copyRepos(r.refs)
	for name, ref := range r.refs {
		visit(name, ref)
	}
}

// takeEvidence judges a push to a repository's own row, or to that of one of its refs.
func (r *repo) takeEvidence(row *repo, header api.PushHeader) *api.Error {
	evidence, isRepeat := header.Evidence, header.Commit == row.AcknowledgedCommit
	switch {
	case evidence == api.EvidenceTrust && !r.Origin.Trusted:
		evidence = api.EvidenceNone
	case evidence == "" && (header.Origin == nil || header.Origin.Place == ""):
		evidence = api.EvidenceNamed
	}
	isNone := evidence == "" || evidence == api.EvidenceNone
	if r.shown().Shared && (header.Guess || !isRepeat && (isNone || evidence == api.EvidencePath)) {
		return &api.Error{Code: api.CodeHasReaders, Message: "has readers"}
	}
	if !isRepeat || !isNone {
		row.Standing = api.Standing{Evidence: cmp.Or(evidence, api.EvidenceNone)}
	}
	return nil
}

// weigh follows a change of settings. was is the repository before that.
func (r *repo) weigh(was api.Repo, check *api.SourceCheck) {
	if r.Public && !was.Public {
		r.CloneOrigin.Unasked = true
	}
	if now := check.CloneOrigin; now != nil {
		r.Public = r.Public && (!now.Closed || r.CloneOrigin.Closed || now.Unasked)
		r.CloneOrigin = *now
	}
	r.eachRow(func(ref string, row *repo) {
		for _, finding := range check.Findings {
			if finding.Ref == ref && finding.Commit == row.AcknowledgedCommit {
				row.Standing = api.Standing{Evidence: cmp.Or(finding.Evidence, row.Evidence), Lost: finding.Lost}
			}
		}
		wasTrusted := row.Evidence == api.EvidenceTrust && !r.Origin.Trusted
		switch {
		case wasTrusted && was.Shared:
			row.Evidence = api.EvidenceEarlier
		case wasTrusted, r.Unconfirmed && !was.Shared:
			row.Evidence = api.EvidenceNone
		}
	})
	r.Unconfirmed = false
}
