package gateway

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

// checkKeepsEvidence refuses a source's check until the upgrade is finished, since the catalogs would pass over it in silence.
func (s *Server) checkKeepsEvidence(c *call, name string) error {
	ctx, cancel := c.briefly()
	defer cancel()
	found, err := s.cfg.Catalog.GetRepo(ctx, &wire.GetRepoRequest{Credentials: &wire.Credentials{Admin: true}, Name: name})
	if err != nil || found.Format >= repos.EvidenceFormat {
		return err
	}
	return api.Errorf(api.CodeInvalidRequest, "Run 'spur upgrade finish'.", "until its upgrade is finished, this cluster can't record what vouches for a commit")
}

// encodeCheck adds a check, which may be nil, to a command.
func encodeCheck(check *api.SourceCheck, set *wire.SetRepo) error {
	if check == nil {
		return nil
	}
	if len(check.Findings) > api.MaxRefs+1 {
		return api.Errorf(api.CodeTooLarge, "Give at most one for each ref.", "a check may have at most %d findings", api.MaxRefs+1)
	}
	for _, finding := range check.Findings {
		evidence, err := origins.EncodeEvidence(finding.Evidence)
		if err := cmp.Or(err, limits.CheckName("a finding's commit", finding.Commit)); err != nil {
			return err
		}
		if finding.Lost == (finding.Evidence != "") || finding.Evidence == api.EvidenceNone {
			return api.Errorf(api.CodeInvalidRequest, `Give it "lost": true, or "evidence" other than "none".`, "a finding must either vouch for its commit or say that it is lost")
		}
		if finding.Ref != "" {
			if err := api.CheckRef(finding.Ref); err != nil {
				return err
			}
		}
		set.Findings = append(set.Findings, &wire.Finding{Ref: finding.Ref, Commit: finding.Commit, Evidence: evidence, Lost: finding.Lost})
	}
	origin := check.CloneOrigin
	if origin == nil {
		return nil
	}
	set.CloneOrigin = &wire.CloneOrigin{Id: origin.ID, Closed: origin.Closed, Unasked: origin.Unasked}
	if origin.ID == "" {
		return nil
	}
	return limits.CheckName("the id of a clone's origin", origin.ID)
}
