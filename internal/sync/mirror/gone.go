package mirror

import (
	"context"
	"errors"
	"net/url"
	"path"
	"strconv"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
)

// maxRankProbes bounds the questions that a pass of permissions asks about repositories which its survey lacks.
const maxRankProbes = 10

// withdrawIfGone takes out of the index a repository that its source no longer lists. Unless its host confirms that, it is only held.
func (m *Mirror) withdrawIfGone(ctx context.Context, f facts) error {
	if !f.hasPushed() {
		return m.follow(ctx, f.target, withdrawing)
	}
	doubt := errors.Join(f.target.from.confirmGone(ctx, f.repo.Origin), m.confirmNoOtherMirrors(ctx, f))
	switch {
	case errors.Is(doubt, errMirroredElsewhere):
		return m.follow(ctx, f.target, holding)
	case doubt != nil:
		return errors.Join(doubt, m.follow(ctx, f.target, holding))
	}
	return m.follow(ctx, f.target, withdrawing)
}

// confirmGone is forge.Org.ConfirmGone. It has nothing to ask about an origin that the source's host didn't give.
func (s *source) confirmGone(ctx context.Context, origin api.Origin) error {
	if !s.covers(origin.Place) || origin.HostID == "" {
		return nil
	}
	root, _ := path.Split(placeOf(s.org.PageURL("any")))
	onHost, badPath := url.PathUnescape(origin.Place[len(root):])
	id, badID := strconv.ParseInt(origin.HostID, 10, 64)
	if err := errors.Join(badPath, badID); err != nil {
		return err
	}
	return s.org.ConfirmGone(ctx, forge.Repo{ID: id, Created: origin.Created, Path: onHost})
}

// probeRank fails if a Gitea refuses the token a repository that the mirror has, and a survey lacks.
// Nothing else shows that a token of Gitea 1.25 is limited to public repositories.
// Other hosts aren't asked: there a whole token is refused a repository that has moved to a stranger's organisation.
func (m *Mirror) probeRank(ctx context.Context, survey *forge.Survey) error {
	asked := 0
	for _, r := range m.records.snapshot() {
		origin := r.known.Origin
		id, _ := strconv.ParseInt(origin.HostID, 10, 64) // One that no host has listed has none.
		from := find(m.sources, func(s *source) bool { return s.covers(origin.Place) })
		if id == 0 || from == nil || from.org.Kind != forge.Gitea || r.known.Standing == left || survey.Repos[id] != nil {
			continue
		}
		if err := from.confirmGone(ctx, origin); errors.Is(err, forge.ErrLowRank) {
			return m.config.Permissions.Host.Explain(err)
		}
		asked++
		if asked == maxRankProbes {
			break
		}
	}
	return nil
}
