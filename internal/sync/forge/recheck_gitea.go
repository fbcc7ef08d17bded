package forge

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
)

func (g giteaSurveyor) recheck(ctx context.Context, change Change, into *Recheck) error {
	// A lesser token's short lists would remove readers.
	rank, err := g.rank(ctx)
	switch {
	case err != nil:
		return err
	case change.OnlyAccounts:
		return g.recheckAccounts(ctx, rank, into)
	case change.Repo != 0:
		return g.recheckRepo(ctx, change.Repo, into)
	case change.Group != 0:
		return g.recheckTeam(ctx, change.Owner, change.Group, into)
	}
	return g.recheckMembers(ctx, change.Owner, into)
}

func (g giteaSurveyor) recheckAccounts(ctx context.Context, rank Rank, into *Recheck) error {
	found := newFindings()
	if _, err := g.readAccounts(ctx, rank, found); err != nil {
		return err
	}
	into.Members[Everyone] = slices.Collect(maps.Keys(found.Accounts))
	into.Members[siteAdmins], into.Members[unrestricted] = found.Groups[siteAdmins], found.Groups[unrestricted]
	return nil
}

func (g giteaSurveyor) recheckMembers(ctx context.Context, owner string, into *Recheck) error {
	path := "orgs/" + url.PathEscape(owner)
	org, _, err := get[identified](ctx, g.rest(""), path)
	if err != nil {
		return err
	}
	members, err := list[identified](ctx, g.rest(""), path+"/members")
	into.Members[partName("org", org.ID)] = idsOf(members)
	return err
}

// recheckTeam begins with its organisation's list, since a 404 doesn't prove that a team has gone.
func (g giteaSurveyor) recheckTeam(ctx context.Context, owner string, id int64, into *Recheck) error {
	teams, err := list[giteaTeam](ctx, g.rest(""), "orgs/"+url.PathEscape(owner)+"/teams")
	if err != nil {
		return err
	}
	var members []identified
	if slices.ContainsFunc(teams, func(team giteaTeam) bool { return team.ID == id && team.readsCode() }) {
		members, err = list[identified](ctx, g.teamsAPI(), giteaMembersPath(id))
	}
	into.Members[partName("team", id)] = idsOf(members)
	return err
}

func (g giteaSurveyor) recheckRepo(ctx context.Context, id int64, into *Recheck) error {
	byID := fmt.Sprint("repositories/", id)
	repo, _, err := get[giteaRepo](ctx, g.rest(""), byID)
	if hasStatus(err, http.StatusNotFound) {
		return nil // Only listings prove that it has gone.
	}
	if err != nil {
		return err
	}
	if !repo.HasCode {
		into.Users[id], into.Groups[id] = nil, nil
		return nil
	}
	collaborators, err := list[identified](ctx, g.rest(""), giteaCollaboratorsPath(repo.Path))
	if err != nil {
		return err
	}
	// A person's repository has no teams, and is refused so.
	teams, _, err := get[[]giteaTeam](ctx, g.rest(""), "repos/"+repo.Path+"/teams")
	if err != nil && !hasStatus(err, http.StatusMethodNotAllowed) {
		return err
	}
	after, _, err := get[giteaRepo](ctx, g.rest(""), byID)
	if err != nil {
		return err
	}
	if after.Path != repo.Path {
		return fmt.Errorf("%s has moved while it was read", repo.Path)
	}
	groups := []string{siteAdmins}
	for _, team := range teams {
		groups = append(groups, partName("team", team.ID))
	}
	// Each reach admits one more group.
	groups = append(groups, []string{partName("org", repo.Owner.ID), unrestricted, Everyone}[:repo.reach()]...)
	into.Users[id], into.Groups[id] = append(idsOf(collaborators), repo.Owner.ID), groups
	return nil
}
