package gateway

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/ingest"
	"github.com/spur-search/spur/internal/wire"
)

func (b *browser) listRefs(c *call) error {
	p := c.params()
	name := p.Get("repo")
	c.trail.Repo = name
	if err := checkPlainName(name, "Give the repository's own name, to list all its refs."); err != nil {
		return err
	}
	_, reader, err := b.readerOf(c, name)
	if err != nil {
		return err
	}
	found, err := b.readRepoAs(c, &wire.GetRepoRequest{Credentials: reader, Name: name, WithRefs: true}, p)
	if err != nil {
		return err
	}
	list := api.RefList{Branch: cmp.Or(found.Repo.Indexed, found.Repo.Acknowledged).GetBranch()}
	for _, row := range found.Refs.GetRepos() {
		_, ref := api.SplitLongName(row.Name)
		var standing api.Standing
		if reader.Admin {
			standing = origins.StandingOf(found.Repo, row)
		}
		list.Refs = append(list.Refs, api.Ref{
			Standing: standing,
			Name:     row.Name, Ref: ref, AcknowledgedCommit: row.Acknowledged.GetId(), IndexedCommit: row.Indexed.GetId(),
			LagSeconds: found.Refs.LagSeconds[row.Id], Damaged: slices.Contains(found.Refs.Damaged, row.Id),
			NeedsDates: reader.Admin && ingest.NeedsDates(row.Acknowledged),
		})
	}
	return c.answer(list)
}

// checkPlainName refuses any name but a repository's. The hint is for that of a ref.
func checkPlainName(name, hint string) error {
	if err := limits.CheckRepoOrRef(name); err != nil {
		return err
	}
	if parent, ref := api.SplitLongName(name); ref != "" {
		return api.Errorf(api.CodeInvalidRequest, hint, "%s is a branch or tag of %s, and not a repository", ref, parent)
	}
	return nil
}
