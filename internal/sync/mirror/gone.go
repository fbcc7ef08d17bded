package mirror

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"path"
	"strconv"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
)

// withdrawIfGone takes out of the index a repository that its source no longer lists. Unless its host confirms that, it is only held.
func (m *Mirror) withdrawIfGone(ctx context.Context, f facts) error {
	if !f.hasPushed() {
		return m.follow(ctx, f.target, withdrawing)
	}
	moved, unconfirmed := f.target.from.confirmGone(ctx, f.repo.Origin)
	waiting, movedTo := holding, ""
	if moved != nil {
		movedTo = placeOf(f.target.from.org.PageURL(moved.Path))
		if !moved.Private {
			waiting = watching // Its host has shown it, so being unlisted is no sign of having closed.
		}
	}
	doubt := errors.Join(unconfirmed, m.confirmNoOtherMirrors(ctx, f, movedTo))
	switch {
	case errors.Is(doubt, errMirroredElsewhere):
		return m.follow(ctx, f.target, waiting)
	case doubt != nil:
		return errors.Join(doubt, m.follow(ctx, f.target, waiting))
	}
	return m.follow(ctx, f.target, withdrawing)
}

// confirmGone is forge.Org.ConfirmGone. It has nothing to ask about an origin that the source's host didn't give.
func (s *source) confirmGone(ctx context.Context, origin api.Origin) (moved *forge.Repo, _ error) {
	if !s.covers(origin.Place) || origin.HostID == "" {
		return nil, nil
	}
	root, _ := path.Split(placeOf(s.org.PageURL("any")))
	onHost, badPath := url.PathUnescape(origin.Place[len(root):])
	id, badID := strconv.ParseInt(origin.HostID, 10, 64)
	if err := errors.Join(badPath, badID); err != nil {
		return nil, err
	}
	return s.org.ConfirmGone(ctx, forge.Repo{ID: id, Created: origin.Created, Path: onHost})
}

// doubtToken says why a listing may lack repositories that the host still has, if --permissions can tell.
func (m *Mirror) doubtToken(ctx context.Context) error {
	host := m.config.Permissions.Host
	if host == nil {
		return nil
	}
	rank, err := host.Check(ctx)
	return cmp.Or(err, host.Explain(rank.Doubt()))
}
