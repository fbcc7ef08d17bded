package forgetest

import (
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// AppID is that of the App which acme has installed.
const AppID = 7

// GitHub has the organisation "acme". The ids of users, teams and repositories are their places in these lists, from 1. The token is user 1's.
type GitHub struct {
	Common
	// IsCloud says that it isn't Enterprise Server, and so lists no users.
	IsCloud        bool
	Users          []GitHubUser
	Teams          []GitHubTeam
	Repos          []GitHubRepo
	BasePermission string
	Scopes         string
	// NeedsSecondFactor shuts out the members who lack one.
	NeedsSecondFactor bool
	// AppKey checks the App's proofs, and AppPermissions are its installation's.
	AppKey         *rsa.PublicKey
	AppPermissions map[string]string
	// UnauthorizedOrg is a second organisation, for whose single sign-on the token isn't authorized.
	UnauthorizedOrg string
	// Broken has the nodes, such as "Team:3", for which GraphQL answers null and an error.
	Broken map[string]bool
}

// GitHubUser is an account. Its Role is "ADMIN", "MEMBER", or "" outside the organisation.
type GitHubUser struct {
	Role                         string
	IsSuspended, ManagesSecurity bool
	LacksSecondFactor            bool
	// IsGuest says that they are a guest collaborator of the enterprise, which the API doesn't show.
	IsGuest bool
}

// GitHubTeam has only its own members and repositories.
type GitHubTeam struct {
	Parent         int64
	Members, Repos []int64
}

// GitHubRepo is a repository of acme's.
type GitHubRepo struct {
	Visibility    string
	Collaborators []int64
	// IsAdvisoryFork says that it holds the fix for a security advisory.
	IsAdvisoryFork bool
}

// RandomGitHub has every kind of account, team and repository. Each user is in about five teams, and each team has a fiftieth of the repositories.
func RandomGitHub(rng *rand.Rand, size Size) *GitHub {
	g := &GitHub{Users: []GitHubUser{{Role: "ADMIN"}}, BasePermission: oneOf(rng, "none", "none", "read"), Scopes: "repo, admin:org", Broken: map[string]bool{}}
	for range size.Users - 1 {
		role := oneOf(rng, "", "", "ADMIN", "MEMBER", "MEMBER", "MEMBER", "MEMBER", "MEMBER", "MEMBER", "MEMBER")
		g.Users = append(g.Users, GitHubUser{Role: role, IsSuspended: rng.IntN(10) == 0, ManagesSecurity: role != "" && rng.IntN(15) == 0, IsGuest: len(g.Users)%7 == 0})
	}
	for i := range size.Groups {
		members := slices.DeleteFunc(some(rng, min(size.Users/4, 100), size.Users), func(id int64) bool { return g.Users[id-1].Role == "" })
		team := GitHubTeam{Members: members, Repos: some(rng, 3+size.Repos/25, size.Repos)}
		if i > 0 && rng.IntN(3) == 0 {
			team.Parent = 1 + rng.Int64N(int64(i))
		}
		g.Teams = append(g.Teams, team)
	}
	for range size.Repos {
		g.Repos = append(g.Repos, GitHubRepo{Visibility: oneOf(rng, "PRIVATE", "PRIVATE", "PRIVATE", "INTERNAL", "PUBLIC"), Collaborators: some(rng, 2, size.Users)})
	}
	return g
}

// CanRead leaves out what Spur withholds: on the cloud, a public repository from those who have nothing to do with acme,
// and an advisory's fork from security managers.
func (g *GitHub) CanRead(user, repo int64) bool {
	u, r := g.Users[user-1], g.Repos[repo-1]
	isCollaborator := func(r GitHubRepo) bool { return slices.Contains(r.Collaborators, user) }
	switch {
	case u.IsSuspended, g.NeedsSecondFactor && u.LacksSecondFactor && r.Visibility != "PUBLIC":
		return false
	case r.IsAdvisoryFork:
		return u.Role == "ADMIN" || isCollaborator(r)
	case r.Visibility == "PUBLIC":
		return !g.IsCloud || u.Role != "" || slices.ContainsFunc(g.Repos, isCollaborator)
	case u.Role == "ADMIN", u.ManagesSecurity, isCollaborator(r), u.Role != "" && (g.BasePermission != "none" || r.Visibility == "INTERNAL" && !u.IsGuest):
		return true
	}
	// A child team has its parents' repositories.
	for i, team := range g.Teams {
		for id := int64(i + 1); id != 0 && slices.Contains(team.Members, user); id = g.Teams[id-1].Parent {
			if slices.Contains(g.Teams[id-1].Repos, repo) {
				return true
			}
		}
	}
	return false
}

// Path is a repository's.
func (g *GitHub) Path(repo int64) string {
	if g.Repos[repo-1].IsAdvisoryFork {
		return fmt.Sprint("acme/r", repo, "-ghsa-2c3f-4g5h-6j7m")
	}
	return fmt.Sprint("acme/r", repo)
}

func (g *GitHub) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.Lock()
	defer g.Unlock()
	path := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/api/v3"), "/")
	token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	switch {
	case g.Trouble != nil && g.Trouble(w, r):
	case strings.Contains(path, "installation"):
		g.serveApp(w, r, path, token)
	case token != Token:
		refuse(w, http.StatusUnauthorized)
	case path == "graphql" && g.IsCloud, path == "api/graphql" && !g.IsCloud:
		g.answerGraph(w, r, "graphql", g)
	case !g.charge(w, "rest", 1, 5000, time.Hour):
		refuse(w, http.StatusForbidden)
	default:
		w.Header().Set("X-OAuth-Scopes", g.Scopes)
		g.serveREST(w, r, path)
	}
}

func (g *GitHub) serveApp(w http.ResponseWriter, r *http.Request, path, proof string) {
	_, err := jwt.Parse(proof, func(*jwt.Token) (any, error) { return g.AppKey, nil },
		jwt.WithValidMethods([]string{"RS256"}), jwt.WithIssuer(fmt.Sprint(AppID)), jwt.WithExpirationRequired(), jwt.WithIssuedAt())
	installation := Object{"id": 70, "account": Object{"login": "acme", "type": "Organization"}}
	switch {
	case err != nil:
		refuse(w, http.StatusUnauthorized)
	case path == "app/installations":
		reply(w, []Object{installation, {"id": 71, "account": Object{"login": "someone", "type": "User"}}})
	case path == "orgs/acme/installation":
		reply(w, installation)
	case path == "app/installations/70/access_tokens" && r.Method == http.MethodPost:
		w.WriteHeader(http.StatusCreated)
		reply(w, Object{"token": Token, "expires_at": time.Now().Add(time.Hour), "permissions": g.AppPermissions})
	default:
		refuse(w, http.StatusNotFound)
	}
}

func (g *GitHub) serveREST(w http.ResponseWriter, r *http.Request, path string) {
	switch path {
	case "orgs/" + g.UnauthorizedOrg:
		refuse(w, http.StatusForbidden)
	case "user/orgs":
		if g.UnauthorizedOrg != "" {
			w.Header().Set("X-GitHub-SSO", "partial-results; organizations=2")
		}
		reply(w, []Object{{"id": 1, "login": "acme"}})
	case "user/memberships/orgs/acme":
		reply(w, Object{"state": "active", "role": strings.ToLower(g.Users[0].Role)})
	case "orgs/acme":
		reply(w, Object{
			"id": 1, "node_id": "Organization:1", "default_repository_permission": nullable(g.BasePermission),
			"two_factor_requirement_enabled": g.NeedsSecondFactor,
		})
	case "orgs/acme/members":
		members := g.usersWho(func(u GitHubUser) bool {
			return u.Role != "" && (u.LacksSecondFactor || r.FormValue("filter") != "2fa_disabled")
		})
		g.servePage(w, r, len(members), func(i int) Object { return Object{"id": members[i]} })
	case "orgs/acme/organization-roles":
		reply(w, Object{"total_count": 2, "roles": []Object{{"id": 138, "name": "security_manager", "base_role": "read"}, {"id": 139, "name": "auditor", "base_role": nil}}})
	case "orgs/acme/organization-roles/138/users":
		holders := g.usersWho(func(u GitHubUser) bool { return u.ManagesSecurity })
		g.servePage(w, r, len(holders), func(i int) Object { return Object{"id": holders[i], "login": g.login(holders[i])} })
	case "orgs/acme/repos":
		g.servePage(w, r, len(g.Repos), g.describeRepo)
	default:
		if id, isRepo := strings.CutPrefix(path, "repos/acme/r"); isRepo {
			reply(w, g.describeRepo(int(number(id))-1))
			return
		}
		refuse(w, http.StatusNotFound)
	}
}

func (g *GitHub) describeRepo(i int) Object {
	visibility := strings.ToLower(g.Repos[i].Visibility)
	return Object{"id": i + 1, "full_name": g.Path(int64(i + 1)), "created_at": created, "private": visibility != "public", "visibility": visibility}
}

func (g *GitHub) usersWho(fits func(GitHubUser) bool) (ids []int64) {
	for i, user := range g.Users {
		if fits(user) {
			ids = append(ids, int64(i+1))
		}
	}
	return ids
}

// pageLine is a line of a query that asks for a page, of a node's connection or of a top one.
var pageLine = regexp.MustCompile(`(?m)^(?:(\w+): node\(id: \$(\w+)\) \{ \.\.\. on (\w+) \{ )?page: (\w+)\(first: (\d+), after: \$(\w+)(.*?)\) (.*)$`)

// graph is what a mock's GraphQL API has.
type graph interface {
	connection(field string, id int64) (ids []int64, exists bool)
	graphEdge(field string, id int64) Object
	isBroken(node string) bool
}

func (g *GitHub) isBroken(node string) bool { return g.Broken[node] }

// answerGraph counts a query against a limit, and answers it.
func (c *Common) answerGraph(w http.ResponseWriter, r *http.Request, limit string, g graph) {
	var request struct {
		Query     string
		Variables map[string]string
	}
	if json.NewDecoder(r.Body).Decode(&request) != nil {
		refuse(w, http.StatusBadRequest)
		return
	}
	lines := pageLine.FindAllStringSubmatch(request.Query, -1)
	if !c.charge(w, limit, max(1, int(math.Round(float64(len(lines))/100))), 5000, time.Hour) {
		reply(w, Object{"errors": []Object{{"type": "RATE_LIMITED", "message": "API rate limit exceeded"}}})
		return
	}
	data, failures := Object{}, []Object{}
	if strings.Contains(request.Query, "samlIdentityProvider") {
		data["organization"] = Object{"samlIdentityProvider": Object{"id": "OrganizationIdentityProvider:1"}}
	}
	for _, line := range lines {
		alias, node, field := line[1], request.Variables[line[2]], line[4]
		kind, id, _ := strings.Cut(node, ":")
		ids, exists := g.connection(kind+"."+field+line[7], number(id))
		if !exists || kind != line[3] || number(line[5]) > 100 {
			reply(w, Object{"errors": []Object{{"message": "the query isn't valid: " + line[0]}}})
			return
		}
		page := Object{"page": c.graphPage(g, field, line[8], ids, int(number(line[5])), int(number(request.Variables[line[6]])))}
		switch {
		case g.isBroken(node):
			data[alias], failures = nil, append(failures, Object{"type": "FORBIDDEN", "message": "Something went wrong", "path": []any{alias, "page"}})
		case alias == "":
			data = page
		default:
			data[alias] = page
		}
	}
	answer := Object{"data": data}
	if len(failures) > 0 {
		answer["errors"] = failures
	}
	reply(w, answer)
}

// connection returns the ids in a node's field, which is given with its type and its arguments.
func (g *GitHub) connection(field string, id int64) (ids []int64, exists bool) {
	upTo := func(top int) []int64 {
		for i := range top {
			ids = append(ids, int64(i+1))
		}
		return ids
	}
	switch field {
	case ".users":
		return upTo(len(g.Users)), !g.IsCloud
	case "Organization.membersWithRole", "OrganizationIdentityProvider.externalIdentities":
		return g.usersWho(func(u GitHubUser) bool { return u.Role != "" }), true
	case "Organization.teams":
		return upTo(len(g.Teams)), true
	case "Organization.repositories, ownerAffiliations: [OWNER], orderBy: {field: CREATED_AT, direction: ASC}":
		return upTo(len(g.Repos)), true
	case "Repository.collaborators, affiliation: DIRECT":
		return g.Repos[id-1].Collaborators, true
	case "Repository.collaborators, affiliation: ALL":
		return slices.DeleteFunc(upTo(len(g.Users)), func(user int64) bool { return !g.CanRead(user, id) }), true
	case "Team.repositories":
		return g.Teams[id-1].Repos, true
	case "Team.members, membership: ALL":
		for i, team := range g.Teams {
			for above := int64(i + 1); above != 0; above = g.Teams[above-1].Parent {
				if above == id {
					ids = append(ids, team.Members...)
				}
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(ids))), true
	}
	return nil, false
}

func (c *Common) graphPage(g graph, field, selection string, ids []int64, first, after int) Object {
	end := min(len(ids), after+c.pageSize(first, 0))
	selected, edges := strings.Fields(selection), []Object{}
	for _, id := range ids[min(after, end):end] {
		edge := g.graphEdge(field, id)
		for name := range edge["node"].(Object) {
			if !slices.Contains(selected, name) {
				delete(edge["node"].(Object), name)
			}
		}
		edges = append(edges, edge)
	}
	return Object{"totalCount": len(ids), "pageInfo": Object{"hasNextPage": end < len(ids), "endCursor": fmt.Sprint(end)}, "edges": edges}
}

func (g *GitHub) graphEdge(field string, id int64) Object {
	switch field {
	case "teams":
		return Object{"node": Object{"id": fmt.Sprint("Team:", id), "databaseId": id}}
	case "repositories":
		return Object{"node": Object{
			"id": fmt.Sprint("Repository:", id), "databaseId": id, "nameWithOwner": g.Path(id), "createdAt": created, "visibility": g.Repos[id-1].Visibility,
		}}
	case "externalIdentities":
		return Object{"node": Object{"user": Object{"databaseId": id}, "samlIdentity": Object{"nameId": fmt.Sprint("sub-", id)}, "scimIdentity": nil}}
	}
	user := Object{"databaseId": id, "login": g.login(id), "suspendedAt": nil}
	if g.Users[id-1].IsSuspended {
		user["suspendedAt"] = created
	}
	return Object{"role": g.Users[id-1].Role, "node": user}
}

// login is a hash for a managed user who is suspended.
func (g *GitHub) login(id int64) string {
	if g.Users[id-1].IsSuspended && g.IsCloud {
		return fmt.Sprintf("%032x_acme", id)
	}
	return fmt.Sprint("user", id)
}
