package forge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The groups that a Gitea has besides its teams and its organisations' members.
const (
	siteAdmins   = "site/admins"
	unrestricted = "site/unrestricted"
)

type giteaSurveyor struct{ *Host }

type giteaUser struct {
	ID            int64  `json:"id" need:"true"`
	Active        bool   `json:"active" need:"true"`
	ProhibitLogin bool   `json:"prohibit_login" need:"true"`
	IsAdmin       bool   `json:"is_admin" need:"true"`
	Restricted    bool   `json:"restricted" need:"true"`
	SourceID      int64  `json:"source_id"`
	LoginName     string `json:"login_name"`
}

func (u giteaUser) isAccount() bool { return u.Active && !u.ProhibitLogin }

func (u giteaUser) sign() string { return fmt.Sprint(u.ID, u.isAccount(), u.IsAdmin, u.Restricted) }

type giteaOwner struct {
	ID         int64  `json:"id" need:"true"`
	Name       string `json:"username" need:"true"`
	Visibility string `json:"visibility" need:"true"`
}

type giteaRepo struct {
	ID      int64      `json:"id" need:"true"`
	Path    string     `json:"full_name" need:"true"`
	Created time.Time  `json:"created_at" need:"true"`
	Owner   giteaOwner `json:"owner" need:"true"`
	Private bool       `json:"private" need:"true"`
	HasCode bool       `json:"has_code" need:"true"`
}

func (r giteaRepo) reach() Reach { return giteaReach(r.Private, r.Owner.Visibility) }

func (r giteaRepo) sign() string { return fmt.Sprint(r.ID, r.Owner.ID, r.reach(), r.HasCode) }

type giteaTeam struct {
	ID         int64  `json:"id" need:"true"`
	Permission string `json:"permission" need:"true"`
	// Gitea's other field, units, also lists those that are denied.
	Units       map[string]string `json:"units_map"`
	HasAllRepos bool              `json:"includes_all_repositories"`
	// org is its organisation's name.
	org string
}

func (t giteaTeam) sign() string { return fmt.Sprint(t.ID, t.readsCode(), t.HasAllRepos) }

func (o identified) sign() string { return strconv.FormatInt(o.ID, 10) }

// always returns a function that gives one change for any row.
func always[Row any](change Change) func(Row) Change { return func(Row) Change { return change } }

func giteaMembersPath(team int64) string { return fmt.Sprintf("teams/%d/members", team) }

func giteaCollaboratorsPath(repo string) string { return "repos/" + repo + "/collaborators" }

// teamsAPI is for the listings of a team.
func (g giteaSurveyor) teamsAPI() rest {
	api := g.rest("")
	api.totalsDrift = true
	return api
}

func (t giteaTeam) change() Change { return Change{Owner: t.org, Group: t.ID} }

func (t giteaTeam) readsCode() bool {
	return t.Permission == "admin" || t.Permission == "owner" || isGiteaAccess(t.Units["repo.code"])
}

func isGiteaAccess(level string) bool {
	return slices.Contains([]string{"read", "write", "admin", "owner"}, level)
}

func (g giteaSurveyor) rank(ctx context.Context) (Rank, error) {
	software, _, err := get[struct{ Version string }](ctx, g.rest(""), "version")
	if err != nil {
		return Rank{}, err
	}
	// Forgejo's version ends with that of the Gitea that it stands in for.
	if strings.Contains(software.Version, "+gitea-") {
		return Rank{}, errors.New("it is Forgejo, whose rules for reading code may differ from Gitea's, and haven't been checked")
	}
	self, _, err := get[giteaUser](ctx, g.rest(""), "user")
	if err != nil {
		return Rank{}, err
	}
	if !self.IsAdmin || self.Restricted {
		return Rank{}, ErrLowRank
	}
	// Releases after 1.25 refuse this to a token that is limited to public resources.
	_, _, err = get[struct{}](ctx, g.rest(""), "user/settings")
	return Rank{user: self.ID, isAdmin: true}, err
}

func (g giteaSurveyor) survey(ctx context.Context, rank Rank, found *findings) error {
	users, err := g.readAccounts(ctx, rank, found)
	if err != nil {
		return err
	}
	repos, err := g.listRepos(ctx, found)
	if err != nil {
		return err
	}
	for _, repo := range repos {
		found.Repos[repo.ID] = &Grant{Created: unixTime(&repo.Created), Path: repo.Path, Reach: repo.reach()}
	}
	for _, org := range g.orgs {
		own := slices.DeleteFunc(slices.Clone(repos), func(repo giteaRepo) bool {
			return !repo.HasCode || !org.isWholeHost() && !strings.EqualFold(repo.Owner.Name, org.name)
		})
		found.addProbe(OfRepos, newProbe(giteaReposPath(org.name), own, giteaRepo.sign, func(repo giteaRepo) Change { return Change{Repo: repo.ID} }))
	}
	teamsOf, err := g.readOrgs(ctx, found)
	if err != nil {
		return err
	}
	inactive := inactiveAmong(users)
	repos = slices.DeleteFunc(repos, func(repo giteaRepo) bool { return !repo.HasCode || inactive[repo.Owner.ID] })
	err = forEach(ctx, repos, func(ctx context.Context, repo giteaRepo) error {
		return found.notePart(RepoPart(repo.ID), g.readRepo(ctx, repo, teamsOf[repo.ID], found))
	})
	if err != nil {
		return err
	}
	if err := g.confirmGroupsGone(ctx, found); err != nil {
		return err
	}
	return g.confirmListing(ctx, teamsOf, found)
}

// inactiveAmong returns the ids of the users whose repositories Gitea lets no one clone, not even an admin.
func inactiveAmong(users []giteaUser) map[int64]bool {
	inactive := map[int64]bool{}
	for _, user := range users {
		inactive[user.ID] = !user.Active
	}
	return inactive
}

// readAccounts finds the accounts and the site's groups, and returns all users.
func (g giteaSurveyor) readAccounts(ctx context.Context, rank Rank, found *findings) ([]giteaUser, error) {
	const path = "admin/users"
	api := g.rest("")
	api.lastReadings = &g.orgs[0].lastReadings // Unless a user has been deleted, a recheck then reads the pages only once.
	users, err := list[giteaUser](ctx, api, path)
	if err != nil {
		return nil, err
	}
	accounts := slices.DeleteFunc(slices.Clone(users), func(user giteaUser) bool { return !user.isAccount() })
	g.noteAccounts(accounts, found)
	if _, isListed := found.Accounts[rank.user]; !isListed {
		return nil, ErrLowRank
	}
	found.addProbe(OfGroups, newProbe(path, accounts, giteaUser.sign, always[giteaUser](Change{OnlyAccounts: true})))
	return users, nil
}

func (g giteaSurveyor) noteAccounts(accounts []giteaUser, found *findings) {
	for _, user := range accounts {
		found.Accounts[user.ID] = ""
		if strconv.FormatInt(user.SourceID, 10) == g.link {
			found.Accounts[user.ID] = user.LoginName
		}
		if user.IsAdmin {
			found.Groups[siteAdmins] = append(found.Groups[siteAdmins], user.ID)
		}
		if !user.Restricted {
			found.Groups[unrestricted] = append(found.Groups[unrestricted], user.ID)
		}
	}
}

func (g giteaSurveyor) listRepos(ctx context.Context, found *findings) ([]giteaRepo, error) {
	return listOfEach(g.orgs, found, func(org *Org) ([]giteaRepo, error) { return list[giteaRepo](ctx, g.rest(""), giteaReposPath(org.name)) })
}

func (g giteaSurveyor) listOrgs(ctx context.Context, found *findings) ([]giteaOwner, error) {
	if g.orgs[0].isWholeHost() {
		return list[giteaOwner](ctx, g.rest(""), "admin/orgs")
	}
	// The teams of one that has failed may have repositories that aren't listed.
	readable := slices.DeleteFunc(slices.Clone(g.orgs), func(org *Org) bool { return found.Failed[OwnerPart(org.name)] != nil })
	return listOfEach(readable, found, func(org *Org) ([]giteaOwner, error) {
		owner, _, err := get[giteaOwner](ctx, g.rest(""), "orgs/"+url.PathEscape(org.name))
		if err != nil {
			return nil, err
		}
		return []giteaOwner{owner}, nil
	})
}

// confirmGroupsGone lists the organisations and their teams again, if the host has failed to find any.
func (g giteaSurveyor) confirmGroupsGone(ctx context.Context, found *findings) error {
	if !found.lacks("org") && !found.lacks("teams") && !found.lacks("team") {
		return nil
	}
	orgs, err := g.listOrgs(ctx, found)
	if err != nil {
		return err
	}
	var orgIDs, teamIDs []int64
	err = forEach(ctx, orgs, func(ctx context.Context, org giteaOwner) error {
		teams, err := list[identified](ctx, g.rest(""), "orgs/"+url.PathEscape(org.Name)+"/teams")
		found.update(func() {
			orgIDs = append(orgIDs, org.ID)
			teamIDs = append(teamIDs, idsOf(teams)...)
		})
		// If its teams weren't listed the first time, no one can say which to spare.
		return cmp.Or(err, found.absent[partName("teams", org.ID)])
	})
	found.confirmGone("org", orgIDs)
	found.confirmGone("teams", orgIDs)
	found.confirmGone("team", teamIDs)
	return err
}

// readOrgs finds the organisations' groups, and returns the teams that read each repository's code.
func (g giteaSurveyor) readOrgs(ctx context.Context, found *findings) (map[int64][]string, error) {
	orgs, err := g.listOrgs(ctx, found)
	if err != nil {
		return nil, err
	}
	var teams []giteaTeam
	isUnrestricted := map[int64]bool{}
	for _, id := range found.Groups[unrestricted] {
		isUnrestricted[id] = true
	}
	err = forEach(ctx, orgs, func(ctx context.Context, org giteaOwner) error {
		path := "orgs/" + url.PathEscape(org.Name)
		own, err := list[giteaTeam](ctx, g.rest(""), path+"/teams")
		if hasStatus(err, http.StatusNotFound) {
			return found.notePart(partName("teams", org.ID), err)
		}
		if err != nil {
			return found.noteOwner(org.Name, err)
		}
		own = slices.DeleteFunc(own, func(team giteaTeam) bool { return !team.readsCode() })
		for i := range own {
			own[i].org = org.Name
		}
		found.update(func() { teams = append(teams, own...) })
		found.addProbe(OfGroups, newProbe(path+"/teams", own, giteaTeam.sign, giteaTeam.change))
		if org.Visibility != "private" {
			return nil
		}
		members, err := list[identified](ctx, g.rest(""), path+"/members")
		found.addProbe(OfGroups, newProbe(path+"/members", members, identified.sign, always[identified](Change{Owner: org.Name})))
		found.update(func() {
			found.Groups[partName("org", org.ID)] = slices.DeleteFunc(idsOf(members), func(id int64) bool { return !isUnrestricted[id] })
		})
		return found.notePart(partName("org", org.ID), err)
	})
	if err != nil {
		return nil, err
	}
	if len(orgs) > 0 && !slices.ContainsFunc(orgs, func(org giteaOwner) bool { return found.Failed[OwnerPart(org.Name)] == nil }) {
		return nil, found.Failed[OwnerPart(orgs[0].Name)] // The token or the host is at fault.
	}
	teamsOf := map[int64][]string{}
	return teamsOf, forEach(ctx, teams, func(ctx context.Context, team giteaTeam) error {
		return found.notePart(partName("team", team.ID), g.readTeam(ctx, team, teamsOf, found))
	})
}

func (g giteaSurveyor) readTeam(ctx context.Context, team giteaTeam, teamsOf map[int64][]string, found *findings) error {
	repos, err := list[identified](ctx, g.teamsAPI(), fmt.Sprintf("teams/%d/repos", team.ID))
	if err != nil || len(repos) == 0 {
		return err
	}
	members, err := list[identified](ctx, g.teamsAPI(), giteaMembersPath(team.ID))
	if err != nil {
		return err
	}
	found.addProbe(OfGroups, newProbe(giteaMembersPath(team.ID), members, identified.sign, always[identified](team.change())))
	if !team.HasAllRepos {
		// A search costs Gitea a third less than the team's own listing.
		path := fmt.Sprint(giteaReposPath(""), "&team_id=", team.ID)
		found.addProbe(OfGroups, newProbe(path, repos, identified.sign, func(repo identified) Change { return Change{Repo: repo.ID} }))
	}
	name := partName("team", team.ID)
	found.update(func() {
		found.Groups[name] = idsOf(members)
		for _, repo := range repos {
			teamsOf[repo.ID] = append(teamsOf[repo.ID], name)
		}
	})
	return nil
}

func (g giteaSurveyor) readRepo(ctx context.Context, repo giteaRepo, teams []string, found *findings) error {
	collaborators, err := g.readCollaborators(ctx, repo, found.Accounts)
	if err != nil {
		return err
	}
	found.addProbe(OfDirectReaders, newProbe(giteaCollaboratorsPath(repo.Path), collaborators, identified.sign, always[identified](Change{Repo: repo.ID})))
	groups := append([]string{siteAdmins}, teams...)
	switch {
	case repo.Private:
	case repo.Owner.Visibility == "public" && len(found.Groups[unrestricted]) < len(found.Accounts):
		// Restricted accounts read what strangers can, and a Gitea may keep everything from strangers.
		access, err := TryAccess(ctx, g.PageURL(repo.Path)+".git")
		if err != nil {
			return err
		}
		groups = append(groups, unrestricted)
		if access == Anyone {
			groups = append(groups, Everyone)
		}
	case repo.Owner.Visibility == "public", repo.Owner.Visibility == "limited":
		groups = append(groups, unrestricted)
	default:
		if _, isOrg := found.Groups[partName("org", repo.Owner.ID)]; isOrg {
			groups = append(groups, partName("org", repo.Owner.ID))
		}
	}
	users := append(idsOf(collaborators), repo.Owner.ID)
	grant := found.Repos[repo.ID]
	found.update(func() { grant.Groups, grant.Users = groups, users })
	return nil
}

// readCollaborators asks about each one. Gitea lists some whom it refuses, such as those from before a person's repository turned private.
func (g giteaSurveyor) readCollaborators(ctx context.Context, repo giteaRepo, accounts map[int64]string) (allowed []identified, _ error) {
	path := giteaCollaboratorsPath(repo.Path)
	listed, err := list[struct {
		ID    int64  `json:"id" need:"true"`
		Login string `json:"login" need:"true"`
	}](ctx, g.rest(""), path)
	if err != nil {
		return nil, err
	}
	for _, user := range listed {
		if _, isActive := accounts[user.ID]; !isActive {
			continue
		}
		has, _, err := get[struct {
			Permission string     `json:"permission" need:"true"`
			User       identified `json:"user" need:"true"`
		}](ctx, g.rest(""), path+"/"+url.PathEscape(user.Login)+"/permission")
		if err != nil {
			return nil, err
		}
		if isGiteaAccess(has.Permission) && has.User.ID == user.ID {
			allowed = append(allowed, has.User)
		}
	}
	return allowed, nil
}

// confirmListing lists the repositories again. Gitea is asked by paths, so what it said of a repository that has moved meanwhile may be
// another's. And if a team has one that neither listing has, the token is limited to public ones.
func (g giteaSurveyor) confirmListing(ctx context.Context, teamsOf map[int64][]string, found *findings) error {
	again, err := g.listRepos(ctx, found)
	if err != nil {
		return err
	}
	paths := map[int64]string{}
	for _, repo := range again {
		paths[repo.ID] = repo.Path
	}
	found.confirmGone("repo", slices.Collect(maps.Keys(paths)))
	for id := range teamsOf {
		if found.Repos[id] == nil && paths[id] == "" {
			return fmt.Errorf("a team has a repository that isn't listed, so %w", ErrLowRank)
		}
	}
	maps.DeleteFunc(found.Repos, func(id int64, _ *Grant) bool { return paths[id] == "" })
	for id, grant := range found.Repos {
		if paths[id] == grant.Path {
			continue
		}
		if err := found.notePart(RepoPart(id), fmt.Errorf("%s has moved while it was read", grant.Path)); err != nil {
			return err
		}
	}
	return nil
}
