package forgetest

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"time"
)

// GitLab has users, groups and projects, whose ids are their places in these lists, from 1. The token is user 1's, and group 1 is "acme".
type GitLab struct {
	Common
	// IsAdmin says that the token's user is an admin. Otherwise it is GitLab.com, with its rate limits.
	IsAdmin bool
	// HourlyLimit, if set, takes the place of the limits by the minute, as GitLab.com has announced.
	HourlyLimit int
	// LacksGraphQL has it refuse that API.
	LacksGraphQL bool
	// LacksAdminMode says that Admin Mode is on, and that the token lacks its scope.
	LacksAdminMode bool
	// Confirmation is its setting for new addresses: "hard", "soft" or "off".
	Confirmation string
	Users        []GitLabUser
	Groups       []GitLabGroup
	Projects     []GitLabProject
}

// GitLabUser is an account.
type GitLabUser struct {
	State                   string
	External                bool
	IsLocked, IsUnconfirmed bool
	// IsBanned says that acme has banned them, which changes none of their rows.
	IsBanned bool
}

// Role is a user's in a group or a project, or that of a group that is invited there.
type Role struct {
	Level    int
	Expires  string
	Awaiting bool
}

// GitLabGroup is a group or a subgroup.
type GitLabGroup struct {
	Parent           int64
	ShareLock        bool
	Members, Invited map[int64]Role
}

// GitLabProject is a project in a group.
type GitLabProject struct {
	Group                  int64
	Visibility, CodeAccess string
	Members, Invited       map[int64]Role
}

// RandomGitLab has every kind of account, role and project. Its last group is outside acme, and has no project.
func RandomGitLab(rng *rand.Rand, size Size) *GitLab {
	g := &GitLab{Users: []GitLabUser{{State: "active"}}}
	for range size.Users - 1 {
		state := oneOf(rng, "active", "active", "active", "active", "active", "active", "blocked", "banned", "deactivated")
		g.Users = append(g.Users, GitLabUser{State: state, External: rng.IntN(5) == 0})
	}
	roles := func(most, top int, mayAwait bool) map[int64]Role {
		all := map[int64]Role{}
		for _, id := range some(rng, most, top) {
			all[id] = Role{oneOf(rng, 5, 10, 15, 20, 20, 30, 40, 50), oneOf(rng, "", "", "", "2999-01-01", "1999-01-01"), mayAwait && rng.IntN(10) == 0}
		}
		return all
	}
	for i := range size.Groups {
		group := GitLabGroup{ShareLock: rng.IntN(5) == 0, Members: roles(3+10*size.Users/size.Groups/3, size.Users, true), Invited: roles(1, size.Groups, false)}
		if i > 0 && i < size.Groups-1 {
			group.Parent = 1 + rng.Int64N(int64(i))
		}
		g.Groups = append(g.Groups, group)
	}
	g.Groups[0].Members[1] = Role{Level: 50}
	for range size.Repos {
		g.Projects = append(g.Projects, GitLabProject{
			Group: 1 + rng.Int64N(int64(size.Groups-1)), Members: roles(2, size.Users, true), Invited: roles(1, size.Groups, false),
			Visibility: oneOf(rng, "private", "private", "private", "internal", "public"), CodeAccess: oneOf(rng, "enabled", "enabled", "enabled", "private", "disabled"),
		})
	}
	return g
}

func (r Role) level() int {
	if r.Awaiting || r.Expires != "" && r.Expires <= time.Now().UTC().Format(time.DateOnly) {
		return 0
	}
	return r.Level
}

// CanRead leaves out what Spur withholds: a public project from external users, and on GitLab.com from all but members.
func (g *GitLab) CanRead(user, project int64) bool {
	u, p := g.Users[user-1], g.Projects[project-1]
	if u.State != "active" || u.IsBanned || u.IsLocked || u.IsUnconfirmed && g.Confirmation != "off" || p.CodeAccess == "disabled" {
		return false
	}
	level := p.Members[user].level()
	for id := p.Group; id != 0; id = g.Groups[id-1].Parent {
		level = max(level, g.Groups[id-1].Members[user].level())
		for invited, role := range g.Groups[id-1].Invited {
			level = max(level, min(role.level(), g.Groups[invited-1].Members[user].level()))
		}
	}
	for invited, role := range p.Invited {
		for id := invited; id != 0 && !g.Groups[p.Group-1].ShareLock; id = g.Groups[id-1].Parent {
			level = max(level, min(role.level(), g.Groups[id-1].Members[user].level()))
		}
	}
	return level >= 20 || g.IsAdmin && p.Visibility != "private" && p.CodeAccess == "enabled" && !u.External
}

// Path is a project's.
func (g *GitLab) Path(project int64) string {
	path := fmt.Sprint("r", project)
	for id := g.Projects[project-1].Group; id != 1; id = g.Groups[id-1].Parent {
		path = fmt.Sprint("g", id, "/", path)
	}
	return "acme/" + path
}

func (g *GitLab) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.Lock()
	defer g.Unlock()
	parts := strings.Split(strings.TrimPrefix(r.URL.EscapedPath(), "/api/v4/"), "/")
	isDetail := len(parts) == 2 && parts[0] == "groups"
	switch {
	case g.Trouble != nil && g.Trouble(w, r):
	case r.Header.Get("Authorization") != "Bearer "+Token:
		refuse(w, http.StatusUnauthorized)
	case g.HourlyLimit > 0:
		g.serveHourly(w, r, parts)
	case !g.IsAdmin && !g.charge(w, "all", 1, 2000, time.Minute), isDetail && !g.charge(unseen(), "details", 1, 400, time.Minute):
		w.Header().Set("Retry-After", "60")
		refuse(w, http.StatusTooManyRequests)
	default:
		g.serveAPI(w, r, parts)
	}
}

// unseen takes the headers of a limit that GitLab's answers don't describe.
func unseen() http.ResponseWriter { return httptest.NewRecorder() }

// CountGitRequest counts one against HourlyLimit.
func (g *GitLab) CountGitRequest() {
	g.Lock()
	defer g.Unlock()
	g.charge(unseen(), "all", 1, g.HourlyLimit, time.Hour)
}

func (g *GitLab) serveHourly(w http.ResponseWriter, r *http.Request, parts []string) {
	if !g.charge(w, "all", 1, g.HourlyLimit, time.Hour) {
		refuse(w, http.StatusTooManyRequests)
		return
	}
	g.serveAPI(w, r, parts)
}

func (g *GitLab) serveAPI(w http.ResponseWriter, r *http.Request, parts []string) {
	switch {
	case r.URL.Path == "/api/graphql":
		g.serveGraph(w, r)
	case len(parts) == 1:
		g.serveTop(w, r, parts[0])
	case parts[0] == "application" && (!g.IsAdmin || g.LacksAdminMode):
		refuse(w, http.StatusForbidden)
	case parts[0] == "application":
		reply(w, Object{"email_confirmation_setting": g.Confirmation})
	case parts[0] == "groups":
		g.serveGroup(w, r, number(strings.Replace(parts[1], "acme", "1", 1)), strings.Join(parts[2:], "/"))
	case len(parts) == 3:
		g.serveMembers(w, r, g.Projects[number(parts[1])-1].Members, g.describeMember)
	default:
		_, id, _ := strings.Cut(parts[1], "%2Fr")
		reply(w, g.describeProject(int(number(id))-1))
	}
}

func (g *GitLab) serveTop(w http.ResponseWriter, r *http.Request, name string) {
	switch {
	case name == "user" && g.IsAdmin:
		reply(w, Object{"id": 1, "is_admin": true})
	case name == "user":
		reply(w, Object{"id": 1})
	case name == "projects":
		g.serveKeyset(w, r, len(g.Projects), g.describeProject)
	case name == "users":
		g.serveKeyset(w, r, len(g.Users), func(i int) Object {
			user := Object{"id": i + 1, "state": g.Users[i].State, "locked": g.Users[i].IsLocked, "created_at": created}
			if g.IsAdmin && !g.Users[i].IsUnconfirmed {
				user["confirmed_at"] = created
			}
			if g.IsAdmin {
				user["external"], user["identities"] = g.Users[i].External, []Object{{"provider": "openid_connect", "extern_uid": fmt.Sprint("sub-", i+1)}}
			}
			return user
		})
	}
}

// serveKeyset gives no total, as GitLab doesn't.
func (g *GitLab) serveKeyset(w http.ResponseWriter, r *http.Request, count int, item func(int) Object) {
	from := int(number(r.FormValue("id_after")))
	to := min(count, from+g.pageSize(int(number(r.FormValue("per_page"))), 20))
	items := []Object{}
	for i := from; i < to; i++ {
		items = append(items, item(i))
	}
	if to < count {
		linkTo(w, r, "id_after", to)
	}
	reply(w, items)
}

func (g *GitLab) serveCounted(w http.ResponseWriter, r *http.Request, count int, item func(int) Object) {
	if count <= 10_000 {
		w.Header().Set("X-Total", strconv.Itoa(count))
	}
	g.servePage(w, r, count, item)
}

func (g *GitLab) serveGroup(w http.ResponseWriter, r *http.Request, id int64, rest string) {
	group := g.Groups[id-1]
	switch rest {
	case "":
		detail := Object{"id": id, "parent_id": nil, "share_with_group_lock": group.ShareLock, "shared_with_groups": describeShares(group.Invited)}
		if group.Parent != 0 {
			detail["parent_id"] = group.Parent
		}
		reply(w, detail)
	case "projects":
		g.serveCounted(w, r, len(g.Projects), g.describeProject)
	case "members":
		describe := g.describeMember
		if id == 1 {
			describe = g.describeWithIdentity
		}
		g.serveMembers(w, r, group.Members, describe)
	case "billable_members":
		seats := map[int64]Role{}
		for i, user := range g.Users {
			if !user.IsBanned {
				seats[int64(i+1)] = Role{}
			}
		}
		g.serveMembers(w, r, seats, func(id int64, _ Role) Object { return Object{"id": id, "locked": g.Users[id-1].IsLocked} })
	case "pending_members":
		// Its ids are those of memberships.
		g.serveMembers(w, r, g.awaiting(), func(id int64, _ Role) Object {
			return Object{"id": 1<<32 + id, "username": userName(id), "approved": false}
		})
	case "members/all/1":
		reply(w, g.describeMember(1, group.Members[1]))
	}
}

// awaiting returns a role of each user who has one that awaits approval.
func (g *GitLab) awaiting() map[int64]Role {
	found := map[int64]Role{}
	for members := range g.allMembers {
		for id, role := range members {
			if role.Awaiting {
				found[id] = role
			}
		}
	}
	return found
}

// ApproveAllBut leaves memberships that await approval only to the first few users. A random host has them for nearly everyone.
func (g *GitLab) ApproveAllBut(users int64) {
	for members := range g.allMembers {
		for id, role := range members {
			role.Awaiting = role.Awaiting && id <= users
			members[id] = role
		}
	}
}

// allMembers yields the members of each group and project.
func (g *GitLab) allMembers(yield func(map[int64]Role) bool) {
	for _, group := range g.Groups {
		if !yield(group.Members) {
			return
		}
	}
	for _, project := range g.Projects {
		if !yield(project.Members) {
			return
		}
	}
}

func userName(id int64) string { return fmt.Sprint("user", id) }

// serveGraph answers a query for some projects' direct members.
func (g *GitLab) serveGraph(w http.ResponseWriter, r *http.Request) {
	var request struct{ Variables struct{ IDs []string } }
	if g.LacksGraphQL || json.NewDecoder(r.Body).Decode(&request) != nil {
		refuse(w, http.StatusBadRequest)
		return
	}
	nodes := []Object{}
	for _, global := range request.Variables.IDs[:min(len(request.Variables.IDs), 100)] {
		members := g.Projects[number(strings.TrimPrefix(global, "gid://gitlab/Project/"))-1].Members
		ids, rows := slices.Sorted(maps.Keys(members)), []Object{}
		for _, id := range ids[:min(len(ids), g.pageSize(100, 100))] {
			row := Object{
				"accessLevel": Object{"integerValue": members[id].Level}, "expiresAt": nil,
				"user": Object{"id": fmt.Sprint("gid://gitlab/User/", id), "username": userName(id), "state": g.Users[id-1].State},
			}
			if day := members[id].Expires; day != "" {
				row["expiresAt"] = day + "T00:00:00Z"
			}
			rows = append(rows, row)
		}
		nodes = append(nodes, Object{"id": global, "projectMembers": Object{"pageInfo": Object{"hasNextPage": len(rows) < len(ids)}, "nodes": rows}})
	}
	reply(w, Object{"data": Object{"projects": Object{"nodes": nodes}}})
}

func (g *GitLab) serveMembers(w http.ResponseWriter, r *http.Request, members map[int64]Role, describe func(int64, Role) Object) {
	ids := slices.Sorted(maps.Keys(members))
	g.serveCounted(w, r, len(ids), func(i int) Object { return describe(ids[i], members[ids[i]]) })
}

func (g *GitLab) describeMember(id int64, role Role) Object {
	member := Object{
		"id": id, "state": g.Users[id-1].State, "access_level": role.Level, "expires_at": nullable(role.Expires), "membership_state": "active",
		"locked": g.Users[id-1].IsLocked,
	}
	if role.Awaiting {
		member["membership_state"] = "awaiting"
	}
	return member
}

// describeWithIdentity is for the rows of the top-level group, which alone have one.
func (g *GitLab) describeWithIdentity(id int64, role Role) Object {
	member := g.describeMember(id, role)
	member["group_saml_identity"] = Object{"provider": "group_saml", "extern_uid": fmt.Sprint("sub-", id)}
	return member
}

func (g *GitLab) describeProject(i int) Object {
	p := g.Projects[i]
	return Object{
		"id": i + 1, "path_with_namespace": g.Path(int64(i + 1)), "created_at": created, "visibility": p.Visibility, "repository_access_level": p.CodeAccess,
		"namespace": Object{"id": p.Group, "kind": "group"}, "shared_with_groups": describeShares(p.Invited),
	}
}

func describeShares(invited map[int64]Role) []Object {
	shares := []Object{}
	for id, role := range invited {
		shares = append(shares, Object{"group_id": id, "group_access_level": role.Level, "expires_at": nullable(role.Expires)})
	}
	return shares
}

func nullable(text string) any {
	if text == "" {
		return nil
	}
	return text
}
