package forgetest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	// teamsPerOwner and membersPerTeam are the same in each of an Enterprise's organisations.
	teamsPerOwner, membersPerTeam = 5, 4
	// collaboratorEvery is how many repositories there are for each that has a collaborator.
	collaboratorEvery = 10
)

// Enterprise is a GitHub Enterprise Server with any number of organisations, each of which has installed the App. Each
// installation has GitHub.com's limits. Its rows are computed from their ids, which begin at 1, so a million cost no memory.
//
// The organisation with id N is called oN. Each repository is private, and is read by one team, and by user 1, who owns all.
type Enterprise struct {
	Common
	Owners, ReposPerOwner int
	// Left has the users who have left a node, such as "Team:3" or "Repository:10".
	Left map[string][]int64
	// Pushed has the time of each repository's last push, if there has been one.
	Pushed map[int64]time.Time
}

// NewEnterprise returns one in which nothing has happened yet.
func NewEnterprise(owners, reposPerOwner int) *Enterprise {
	return &Enterprise{Owners: owners, ReposPerOwner: reposPerOwner, Left: map[string][]int64{}, Pushed: map[int64]time.Time{}}
}

// Users is how many accounts it has.
func (e *Enterprise) Users() int { return 1 + e.Owners*teamsPerOwner*membersPerTeam }

// OwnerOf returns the id of a repository's organisation.
func (e *Enterprise) OwnerOf(repo int64) int64 { return 1 + (repo-1)/int64(e.ReposPerOwner) }

// Path is a repository's.
func (e *Enterprise) Path(repo int64) string {
	return fmt.Sprintf("o%d/r%d", e.OwnerOf(repo), 1+(repo-1)%int64(e.ReposPerOwner))
}

// TeamOf returns the team that reads a repository.
func (e *Enterprise) TeamOf(repo int64) int64 {
	return (e.OwnerOf(repo)-1)*teamsPerOwner + 1 + (repo-1)%teamsPerOwner
}

// Members returns a team's.
func (e *Enterprise) Members(team int64) []int64 {
	return e.stillIn(fmt.Sprint("Team:", team), span(2+(team-1)*membersPerTeam, membersPerTeam))
}

// Collaborators returns a repository's.
func (e *Enterprise) Collaborators(repo int64) []int64 {
	if repo%collaboratorEvery != 0 {
		return nil
	}
	return e.stillIn(fmt.Sprint("Repository:", repo), []int64{2 + repo%int64(e.Users()-1)})
}

// CanRead says what GitHub's documentation does.
func (e *Enterprise) CanRead(user, repo int64) bool {
	return user == 1 || slices.Contains(e.Members(e.TeamOf(repo)), user) || slices.Contains(e.Collaborators(repo), user)
}

func (e *Enterprise) stillIn(node string, users []int64) []int64 {
	return slices.DeleteFunc(users, func(user int64) bool { return slices.Contains(e.Left[node], user) })
}

func span(first int64, count int) []int64 {
	ids := make([]int64, count)
	for i := range ids {
		ids[i] = first + int64(i)
	}
	return ids
}

func (e *Enterprise) reposOf(owner int64) []int64 {
	return span(1+(owner-1)*int64(e.ReposPerOwner), e.ReposPerOwner)
}

// OwnerAsked returns the organisation whose installation has sent a request, or "".
func OwnerAsked(r *http.Request) string {
	if owner, isInstallation := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "+Token+"-"); isInstallation {
		return owner
	}
	return ""
}

func (e *Enterprise) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	e.Lock()
	defer e.Unlock()
	parts, owner := strings.Split(strings.TrimPrefix(r.URL.Path, "/api/v3/"), "/"), OwnerAsked(r)
	switch {
	case e.Trouble != nil && e.Trouble(w, r):
	case strings.Contains(r.URL.Path, "installation"):
		e.serveApp(w, r, parts)
	case owner == "":
		refuse(w, http.StatusUnauthorized)
	case r.URL.Path == "/api/graphql":
		e.answerGraph(w, r, "graphql "+owner, e)
	case !e.charge(w, "rest "+owner, 1, 5000, time.Hour):
		refuse(w, http.StatusForbidden)
	default:
		e.serveREST(w, r, parts)
	}
}

func numberAfterLetter(name string) int64 { return number(name[1:]) }

func (e *Enterprise) serveApp(w http.ResponseWriter, r *http.Request, parts []string) {
	switch {
	case parts[0] == "orgs":
		reply(w, Object{"id": numberAfterLetter(parts[1])})
	case r.Method == http.MethodPost:
		permissions := Object{"contents": "read", "metadata": "read", "members": "read", "administration": "read"}
		reply(w, Object{"token": Token + "-o" + parts[2], "expires_at": time.Now().Add(time.Hour), "permissions": permissions})
	default:
		e.servePage(w, r, e.Owners, func(i int) Object {
			return Object{"id": i + 1, "account": Object{"login": fmt.Sprint("o", i+1), "type": "Organization"}}
		})
	}
}

func (e *Enterprise) serveREST(w http.ResponseWriter, r *http.Request, parts []string) {
	owner := numberAfterLetter(parts[1])
	first := 1 + (owner-1)*int64(e.ReposPerOwner)
	switch {
	case parts[0] == "repos":
		reply(w, e.DescribeRepo(first+numberAfterLetter(parts[2])-1))
	case len(parts) == 2:
		reply(w, Object{"id": owner, "node_id": fmt.Sprint("Organization:", owner), "default_repository_permission": "none"})
	case parts[2] == "repos":
		e.servePage(w, r, e.ReposPerOwner, func(i int) Object { return e.DescribeRepo(first + int64(i)) })
	default:
		refuse(w, http.StatusNotFound)
	}
}

// DescribeRepo returns a repository as the REST API and webhooks have it.
func (e *Enterprise) DescribeRepo(repo int64) Object {
	pushed, hasPush := e.Pushed[repo]
	if !hasPush {
		pushed = created
	}
	return Object{
		"id": repo, "node_id": fmt.Sprint("Repository:", repo), "full_name": e.Path(repo), "private": true, "visibility": "private",
		"created_at": created, "pushed_at": pushed.UTC().Truncate(time.Second), "default_branch": "main",
	}
}

func (e *Enterprise) isBroken(string) bool { return false }

func (e *Enterprise) connection(field string, id int64) (ids []int64, exists bool) {
	const perOwner = teamsPerOwner * membersPerTeam
	name, _, _ := strings.Cut(field, ",")
	switch name {
	case ".users":
		return span(1, e.Users()), true
	case "Organization.membersWithRole":
		return append([]int64{1}, span(2+(id-1)*perOwner, perOwner)...), true
	case "Organization.teams":
		return span(1+(id-1)*teamsPerOwner, teamsPerOwner), true
	case "Organization.repositories":
		return e.reposOf(id), true
	case "Repository.collaborators":
		return e.Collaborators(id), true
	case "Team.repositories":
		return slices.DeleteFunc(e.reposOf(1+(id-1)/teamsPerOwner), func(repo int64) bool { return e.TeamOf(repo) != id }), true
	case "Team.members":
		return e.Members(id), true
	}
	return nil, false
}

func (e *Enterprise) graphEdge(field string, id int64) Object {
	switch field {
	case "teams":
		return Object{"node": Object{"id": fmt.Sprint("Team:", id), "databaseId": id}}
	case "repositories":
		return Object{"node": Object{"id": fmt.Sprint("Repository:", id), "databaseId": id, "nameWithOwner": e.Path(id), "createdAt": created, "visibility": "PRIVATE"}}
	}
	role := "MEMBER"
	if id == 1 {
		role = "ADMIN"
	}
	return Object{"role": role, "node": Object{"databaseId": id, "login": fmt.Sprint("user", id), "suspendedAt": nil}}
}
