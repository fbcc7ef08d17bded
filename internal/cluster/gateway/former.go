package gateway

import (
	"cmp"
	"encoding/base64"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/wire"
)

// listFormerNames lets a token that can only push ask about one name of its owners, and shows it no other owner's.
func (s *Server) listFormerNames(c *call) error {
	p := c.params()
	if p.err != nil {
		return p.err
	}
	name := p.Get("name")
	if name != "" {
		if err := cmp.Or(limits.CheckRepoName(name), c.pushOwners().Check(name)); err != nil {
			return err
		}
	} else if c.who.Role == auth.Pusher {
		return identity.ErrPushOnly()
	}
	after, err := base64.RawURLEncoding.DecodeString(p.Get("cursor"))
	if err != nil {
		return api.Errorf(api.CodeInvalidRequest, "Leave it out for the first page.", "cursor must be that of the page before")
	}
	ctx, cancel := c.briefly()
	defer cancel()
	page, err := s.cfg.Catalog.ListFormerNames(ctx, &wire.ListFormerNamesRequest{Name: name, After: after})
	if err != nil {
		return err
	}
	list := api.FormerNameList{Cursor: base64.RawURLEncoding.EncodeToString(page.Last)}
	for _, row := range page.Names {
		former := api.FormerName{Name: row.Name, Source: row.Source, Origin: origins.Of(row), Commit: row.Commit, Deleted: row.Deleted}
		if c.pushOwners().Check(row.CurrentName) == nil {
			former.CurrentName = row.CurrentName
		}
		list.Names = append(list.Names, former)
	}
	return c.answer(list)
}
