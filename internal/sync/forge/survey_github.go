package forge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// The values of --link-provider at GitHub.
const (
	linkBySAML = "saml"
	linkBySCIM = "scim"
)

// A query has 20 teams, whose pages are often full, or 50 repositories, of which few have many collaborators.
var (
	orgMembers = connection{on: "Organization", field: "membersWithRole", edge: "role node { databaseId login }"}
	orgTeams   = connection{on: "Organization", field: "teams", edge: "node { id databaseId }"}
	orgRepos   = connection{
		on: "Organization", field: "repositories", arguments: ", ownerAffiliations: [OWNER], orderBy: {field: CREATED_AT, direction: ASC}",
		edge: "node { id databaseId nameWithOwner createdAt visibility }",
	}
	teamMembers   = connection{on: "Team", field: "members", arguments: ", membership: ALL", edge: "node { databaseId login }", batch: 20}
	teamRepos     = connection{on: "Team", field: "repositories", edge: "node { databaseId }", batch: 20}
	collaborators = connection{on: "Repository", field: "collaborators", arguments: ", affiliation: DIRECT", edge: "node { databaseId login }", batch: 50}
	allReaders    = connection{on: "Repository", field: "collaborators", arguments: ", affiliation: ALL", edge: "node { databaseId }"}
	identities    = connection{
		on: "OrganizationIdentityProvider", field: "externalIdentities",
		edge: "node { user { databaseId } samlIdentity { nameId } scimIdentity { username } }",
	}
	// serverUsers is only on Enterprise Server.
	serverUsers = connection{field: "users", edge: "node { databaseId suspendedAt }"}
)

// advisoryFork matches the name of the temporary fork in which a vulnerability is fixed. The API lists it as the organisation's, with no
// other mark. But only its advisory's people can read it, whatever the base permission says.
var advisoryFork = regexp.MustCompile(`(?i)-ghsa(-[0-9a-z]{4}){3}(-\d+)?$`)

// suspendedLogin matches the name that GitHub gives a managed user on suspending them: a hash, and on github.com the enterprise's code.
// They stay in their organisations and teams, without access, and the cloud's API has no other mark.
var suspendedLogin = regexp.MustCompile(`^[0-9a-f]{24,}(_[0-9A-Za-z]+)?$`)

type gitHubSurveyor struct{ *Host }

// gitHubEdge leads to a user, a team or a repository. Each connection selects some of its fields.
type gitHubEdge struct {
	Role string `json:"role"`
	Node struct {
		ID         int64      `json:"databaseId" need:"true"`
		NodeID     string     `json:"id"`
		Login      string     `json:"login"`
		Path       string     `json:"nameWithOwner"`
		Created    *time.Time `json:"createdAt"`
		Visibility string     `json:"visibility"`
		Suspended  *time.Time `json:"suspendedAt"`
	} `json:"node" need:"true"`
}

// idsAt leaves out managed users who are suspended.
func idsAt(edges []gitHubEdge) (ids []int64) {
	for _, edge := range edges {
		if !suspendedLogin.MatchString(edge.Node.Login) {
			ids = append(ids, edge.Node.ID)
		}
	}
	return ids
}

func nodesAt(edges []gitHubEdge) (nodes []string) {
	for _, edge := range edges {
		nodes = append(nodes, edge.Node.NodeID)
	}
	return nodes
}

func (g gitHubSurveyor) graph(owner string) rest { return g.orgs[0].graph(owner, &g.requests) }

func (g gitHubSurveyor) rank(ctx context.Context) (rank Rank, _ error) {
	for _, org := range g.orgs {
		owners, isPartial, err := org.gitHubOwners(ctx)
		if err != nil {
			return rank, err
		}
		if isPartial {
			return rank, fmt.Errorf("%w; authorize it for each organisation's single sign-on, or give each organisation's URL", ErrLowRank)
		}
		rank.owners = append(rank.owners, owners...)
	}
	rank.unreadable = map[string]error{}
	isApp, isAmongOthers := g.orgs[0].account.app != nil, len(rank.owners) > 1
	var mu sync.Mutex
	err := g.orgs[0].forEachOwner(ctx, rank.owners, func(ctx context.Context, i int) error {
		owner := rank.owners[i]
		err := g.checkOwner(ctx, owner)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errNotInstalled), isAmongOthers && (concernsOnePart(err) || isApp && errors.Is(err, ErrLowRank)):
			mu.Lock()
			defer mu.Unlock()
			rank.unreadable[owner] = err
			return nil
		case isAbsent(ctx, g.rest(owner), "orgs/"+url.PathEscape(owner)):
			return nil // The survey makes one that has been deleted a part that has failed.
		}
		return err
	})
	return rank, err
}

func (g gitHubSurveyor) checkOwner(ctx context.Context, owner string) error {
	if first := g.orgs[0]; first.account.app != nil {
		// A token keeps the permissions that it was made with, so this makes a new one.
		token, err := first.renewInstallation(ctx, owner)
		for _, needed := range []string{"contents", "metadata", "members", "administration"} {
			if err == nil && token.Permissions[needed] == "" {
				err = fmt.Errorf("%w in %s, where the App can't read %s", ErrLowRank, owner, needed)
			}
		}
		return err
	}
	membership, header, err := get[struct{ State, Role string }](ctx, g.rest(owner), "user/memberships/orgs/"+url.PathEscape(owner))
	if err != nil && !hasStatus(err, http.StatusNotFound) {
		return err
	}
	// Only a classic token has scopes.
	scopes := strings.Fields(strings.ReplaceAll(header.Get("X-OAuth-Scopes"), ",", " "))
	readsOrg := slices.ContainsFunc(scopes, func(scope string) bool { return strings.HasSuffix(scope, ":org") })
	lacksScope := len(header.Values("X-OAuth-Scopes")) > 0 && (!readsOrg || !slices.Contains(scopes, "repo"))
	if membership.State != "active" || membership.Role != "admin" || lacksScope {
		return fmt.Errorf("%w in %s", ErrLowRank, owner)
	}
	return nil
}

func (g gitHubSurveyor) survey(ctx context.Context, rank Rank, found *findings) error {
	subjects, err := g.readOwners(ctx, rank, found)
	if err != nil {
		return err
	}
	reachable := slices.IndexFunc(rank.owners, func(owner string) bool { return found.Failed[OwnerPart(owner)] == nil })
	if reachable < 0 {
		return found.Failed[OwnerPart(rank.owners[0])]
	}
	accounts, err := g.listAccounts(ctx, rank.owners[reachable], found)
	for _, id := range accounts {
		found.Accounts[id] = subjects[id]
	}
	return err
}

// listAccounts returns a server's users who aren't suspended. On GitHub's cloud, which anyone can join, it returns the members and collaborators.
func (g gitHubSurveyor) listAccounts(ctx context.Context, anyOwner string, found *findings) (ids []int64, _ error) {
	if !isGitHubCloud(g.orgs[0].root) {
		users, err := readTop[gitHubEdge](ctx, g.graph(anyOwner), serverUsers)
		return idsAt(slices.DeleteFunc(users, func(user gitHubEdge) bool { return user.Node.Suspended != nil })), err
	}
	found.AccountsAreGrantees = true
	for _, members := range found.Groups {
		ids = append(ids, members...)
	}
	for _, grant := range found.Repos {
		ids = append(ids, grant.Users...)
	}
	return ids, nil
}

func (g gitHubSurveyor) readOrg(ctx context.Context, owner string, subjects map[int64]string, found *findings) error {
	org, _, err := get[struct {
		ID                int64  `json:"id" need:"true"`
		NodeID            string `json:"node_id" need:"true"`
		BasePermission    string `json:"default_repository_permission" need:"true"`
		NeedsSecondFactor bool   `json:"two_factor_requirement_enabled"`
	}](ctx, g.rest(owner), "orgs/"+url.PathEscape(owner))
	if hasStatus(err, http.StatusNotFound) {
		return found.fail(OwnerPart(owner), err)
	}
	if err != nil {
		return err
	}
	edges, err := readOne[gitHubEdge](ctx, g.graph(owner), orgMembers, org.NodeID)
	if err != nil {
		return err
	}
	members, owners, roleHolders := partName("org", org.ID), partName("owners", org.ID), partName("roles", org.ID)
	found.Groups[members] = idsAt(edges)
	found.Groups[owners] = idsAt(slices.DeleteFunc(edges, func(member gitHubEdge) bool { return member.Role != "ADMIN" }))
	var readAll []string
	membersReadAll := slices.Contains([]string{"read", "write", "admin"}, org.BasePermission)
	if membersReadAll {
		readAll = append(readAll, members)
	}
	found.Groups[roleHolders], err = g.listRoleHolders(ctx, owner)
	if err := found.notePart(roleHolders, err); err != nil {
		return err
	}
	if len(found.Groups[roleHolders]) > 0 {
		readAll = append(readAll, roleHolders)
	}
	internal, err := g.readRepos(ctx, owner, org.NodeID, orgGroups{owners, readAll}, found)
	if err != nil {
		return err
	}
	if err := g.readTeams(ctx, owner, org.NodeID, found); err != nil {
		return err
	}
	// Members of the enterprise's other organisations read internal repositories too, and are left out.
	if !membersReadAll && len(internal) > 0 {
		name := partName("internal", org.ID)
		found.Groups[name], err = g.readInternalReaders(ctx, owner, found.Groups[members], internal, found)
		if err := found.notePart(name, err); err != nil {
			return err
		}
		for _, repo := range internal {
			grant := found.Repos[repo.Node.ID]
			grant.Groups = append(grant.Groups, name)
		}
	}
	if org.NeedsSecondFactor {
		// They stay members, with no access. Outside collaborators are removed.
		lacking, err := list[identified](ctx, g.rest(owner), "orgs/"+url.PathEscape(owner)+"/members?filter=2fa_disabled")
		if err != nil {
			return err
		}
		lacks := setOf(idsOf(lacking))
		found.shutOut(owner, func(user int64) bool { return lacks[user] })
	}
	// These were asked for by GraphQL, whose word that a node has gone can't be a proxy's.
	found.confirmGone("repo", nil)
	found.confirmGone("team", nil)
	return g.readSubjects(ctx, owner, subjects)
}

// listRoleHolders returns those who have a role on all repositories, as security managers do, by themselves or through a team.
func (g gitHubSurveyor) listRoleHolders(ctx context.Context, owner string) (ids []int64, _ error) {
	path := "orgs/" + url.PathEscape(owner) + "/organization-roles"
	answer, _, err := get[struct {
		Roles []struct {
			ID       int64  `json:"id" need:"true"`
			BaseRole string `json:"base_role"`
		} `json:"roles" need:"true"`
	}](ctx, g.rest(owner), path)
	if hasStatus(err, http.StatusNotFound) {
		return nil, nil // An older Enterprise Server has no roles.
	}
	if err != nil {
		return nil, err
	}
	for _, role := range answer.Roles {
		if role.BaseRole == "" || role.BaseRole == "none" {
			continue
		}
		users, err := list[struct {
			ID    int64
			Login string
		}](ctx, g.rest(owner), fmt.Sprintf("%s/%d/users", path, role.ID))
		if err != nil {
			return nil, err
		}
		for _, user := range users {
			if !suspendedLogin.MatchString(user.Login) {
				ids = append(ids, user.ID)
			}
		}
	}
	return ids, nil
}

// orgGroups names an organisation's groups. readAll has those that read its ordinary repositories, besides the owners.
type orgGroups struct {
	owners  string
	readAll []string
}

// readRepos gives each repository the groups that read all, everyone if it is public, and its collaborators. It returns the internal ones.
func (g gitHubSurveyor) readRepos(ctx context.Context, owner, orgNode string, groups orgGroups, found *findings) (internal []gitHubEdge, _ error) {
	repos, err := readOne[gitHubEdge](ctx, g.graph(owner), orgRepos, orgNode)
	if err != nil {
		return nil, err
	}
	direct, err := readEach[gitHubEdge](ctx, g.graph(owner), collaborators, nodesAt(repos))
	if err != nil {
		return nil, err
	}
	for _, edge := range repos {
		repo := edge.Node
		grant := &Grant{Created: unixTime(repo.Created), Path: repo.Path, Groups: []string{groups.owners}, Users: idsAt(direct[repo.NodeID].edges)}
		grant.Reach = reachOf(repo.Visibility)
		if !advisoryFork.MatchString(repo.Path) {
			grant.Groups = append(grant.Groups, groups.readAll...)
		}
		switch repo.Visibility {
		case "PUBLIC":
			grant.Groups = append(grant.Groups, Everyone)
		case "INTERNAL":
			internal = append(internal, edge)
		}
		found.Repos[repo.ID] = grant
		if err := found.notePart(RepoPart(repo.ID), atPath(repo.Path, direct[repo.NodeID].err)); err != nil {
			return nil, err
		}
	}
	return internal, nil
}

// readTeams needs no tree of teams, since a team's members include those of its child teams.
func (g gitHubSurveyor) readTeams(ctx context.Context, owner, orgNode string, found *findings) error {
	teams, err := readOne[gitHubEdge](ctx, g.graph(owner), orgTeams, orgNode)
	if err != nil {
		return err
	}
	members, err := readEach[gitHubEdge](ctx, g.graph(owner), teamMembers, nodesAt(teams))
	if err != nil {
		return err
	}
	repos, err := readEach[gitHubEdge](ctx, g.graph(owner), teamRepos, nodesAt(teams))
	if err != nil {
		return err
	}
	for _, team := range teams {
		name, node := partName("team", team.Node.ID), team.Node.NodeID
		if err := found.notePart(name, errors.Join(members[node].err, repos[node].err)); err != nil {
			return err
		}
		found.Groups[name] = idsAt(members[node].edges)
		for _, id := range idsAt(repos[node].edges) {
			if grant := found.Repos[id]; grant != nil {
				grant.Groups = append(grant.Groups, name)
			}
		}
	}
	return nil
}

// readSubjects reads the identities that the organisation's single sign-on has linked, if they are wanted.
func (g gitHubSurveyor) readSubjects(ctx context.Context, owner string, subjects map[int64]string) error {
	if g.link == "" {
		return nil
	}
	const text = "query($login: String!) {\norganization(login: $login) { samlIdentityProvider { id } }\n}"
	answers, failed, err := query(ctx, g.graph(owner), text, map[string]any{"login": owner})
	if err := errors.Join(err, failed["organization"]); err != nil {
		return err
	}
	var org struct{ SAMLIdentityProvider struct{ ID string } }
	if json.Unmarshal(answers["organization"], &org) != nil || org.SAMLIdentityProvider.ID == "" {
		return errors.New("the organisation has no single sign-on of its own, so --link-provider can't link its accounts")
	}
	linked, err := readOne[struct {
		Node struct {
			User         struct{ DatabaseID int64 }
			SAMLIdentity struct{ NameID string }
			SCIMIdentity struct{ Username string }
		} `json:"node" need:"true"`
	}](ctx, g.graph(owner), identities, org.SAMLIdentityProvider.ID)
	for _, edge := range linked {
		subject := edge.Node.SAMLIdentity.NameID
		if g.link == linkBySCIM {
			subject = edge.Node.SCIMIdentity.Username
		}
		if subject != "" {
			subjects[edge.Node.User.DatabaseID] = subject
		}
	}
	return err
}
