package forge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	// gitLabReporter is the lowest role that reads private code.
	gitLabReporter, gitLabOwner = 20, 50
	// notExternal is the group that reads internal and public projects.
	notExternal = "site/internal"

	// GitLab.com allows 2,000 requests a minute, and 400 for groups' details. These are a second's worth, and leave a tenth for fetching.
	gitLabRate, gitLabGroupRate = 30, 6
)

// confirmationGraces says for how long an account works before its address is confirmed, by the setting. Any other asks for none.
var confirmationGraces = map[string]time.Duration{"hard": 0, "soft": 3 * 24 * time.Hour}

type gitLabSurveyor struct{ *Host }

type gitLabIdentity struct {
	Provider string `json:"provider"`
	Subject  string `json:"extern_uid"`
}

// gitLabDate is a day at whose start, in UTC, a right ends. It is empty if that never does.
type gitLabDate string

func (d gitLabDate) hasCome() bool {
	return d != "" && string(d) <= time.Now().UTC().Format(time.RFC3339)
}

type gitLabMember struct {
	ID              int64          `json:"id" need:"true"`
	State           string         `json:"state" need:"true"`
	Locked          bool           `json:"locked"`
	Level           int            `json:"access_level" need:"true"`
	MembershipState string         `json:"membership_state"`
	Expires         gitLabDate     `json:"expires_at"`
	Identity        gitLabIdentity `json:"group_saml_identity"`
}

func (m gitLabMember) hasRole(level int) bool {
	return m.Level >= level && m.State == "active" && m.MembershipState != "awaiting" && !m.Expires.hasCome()
}

// gitLabShare invites a group, whose members then have the lower of its role and their own.
type gitLabShare struct {
	Group   int64      `json:"group_id" need:"true"`
	Level   int        `json:"group_access_level" need:"true"`
	Expires gitLabDate `json:"expires_at"`
}

// invitedToCode returns the groups whose members keep their right to read code.
func invitedToCode(shares []gitLabShare) (groups []int64) {
	for _, share := range shares {
		if share.Level >= gitLabReporter && !share.Expires.hasCome() {
			groups = append(groups, share.Group)
		}
	}
	return groups
}

type gitLabProject struct {
	ID         int64     `json:"id" need:"true"`
	Path       string    `json:"path_with_namespace" need:"true"`
	Created    time.Time `json:"created_at" need:"true"`
	Visibility string    `json:"visibility" need:"true"`
	CodeAccess string    `json:"repository_access_level" need:"true"`
	Namespace  struct {
		ID   int64  `json:"id" need:"true"`
		Kind string `json:"kind" need:"true"`
	} `json:"namespace" need:"true"`
	Shares []gitLabShare `json:"shared_with_groups" need:"true"`
}

type gitLabGroup struct {
	Parent    int64         `json:"parent_id"`
	ShareLock bool          `json:"share_with_group_lock" need:"true"`
	Shares    []gitLabShare `json:"shared_with_groups" need:"true"`
}

func (g gitLabSurveyor) rank(ctx context.Context) (Rank, error) {
	self, _, err := get[struct {
		ID      int64 `json:"id" need:"true"`
		IsAdmin bool  `json:"is_admin"`
	}](ctx, g.rest(""), "user")
	rank := Rank{user: self.ID, isAdmin: self.IsAdmin, unreadable: map[string]error{}}
	if err != nil {
		return rank, err
	}
	if self.IsAdmin {
		return rank, requireAdminMode(ctx, g.rest(""))
	}
	for _, org := range g.orgs {
		if org.isWholeHost() {
			return rank, fmt.Errorf("%w, since it is no admin's; give each group's URL", ErrLowRank)
		}
		top, _, _ := strings.Cut(org.name, "/")
		member, _, err := get[gitLabMember](ctx, g.rest(""), fmt.Sprintf("groups/%s/members/all/%d", url.PathEscape(top), self.ID))
		if err != nil && !hasStatus(err, http.StatusNotFound) {
			if len(g.orgs) == 1 || !concernsOnePart(err) {
				return rank, err
			}
			rank.unreadable[org.name] = err
			continue
		}
		// The survey makes one that has been deleted a part that has failed.
		if err != nil && len(g.orgs) > 1 && isAbsent(ctx, g.rest(""), "groups/"+url.PathEscape(top)) {
			continue
		}
		if !member.hasRole(gitLabOwner) {
			return rank, fmt.Errorf("%w in %s", ErrLowRank, top)
		}
		// Only the Enterprise Edition has that field, and bans.
		if member.MembershipState != "" && !slices.Contains(rank.owners, top) {
			rank.owners = append(rank.owners, top)
		}
	}
	return rank, nil
}

// gitLabReading is one survey of a GitLab.
type gitLabReading struct {
	gitLabSurveyor
	found   *findings
	isAdmin bool
	// api is for all requests but those of details.
	api, details rest
	// groups has those whose details were asked for. The value is nil if they weren't given.
	groups map[int64]*gitLabGroup
	// subjects has those of all members so far, if the token is no admin's.
	subjects map[int64]string
	// isLocked has each user of whom some listing has said it.
	isLocked map[int64]bool
	// Only the Enterprise Edition's rows have a state, and can await approval.
	hasSeenRow, hasSeenState bool
}

func (g gitLabSurveyor) survey(ctx context.Context, rank Rank, found *findings) error {
	r := &gitLabReading{gitLabSurveyor: g, found: found, isAdmin: rank.isAdmin, api: g.rest(""), details: g.rest(""), groups: map[int64]*gitLabGroup{}}
	r.isLocked = map[int64]bool{}
	for group, why := range rank.unreadable {
		if err := found.noteOwner(group, why); err != nil {
			return err
		}
	}
	// An admin's own GitLab has no such limits by default, and is obeyed if it names any.
	if !rank.isAdmin {
		found.AccountsAreGrantees = true
		r.subjects = map[int64]string{}
		r.api.pace, r.details.pace = rate.NewLimiter(gitLabRate, 3*gitLabRate), rate.NewLimiter(gitLabGroupRate, 3*gitLabGroupRate)
	} else if err := r.readAccounts(ctx, rank.user); err != nil {
		return err
	}
	projects, err := r.listProjects(ctx)
	if err != nil {
		return err
	}
	if err := r.readAncestry(ctx, projects); err != nil {
		return err
	}
	granted := map[int64]bool{}
	for _, p := range projects {
		found.Repos[p.ID] = r.grantOf(p, granted)
	}
	err = forEach(ctx, slices.Sorted(maps.Keys(granted)), func(ctx context.Context, id int64) error {
		members, err := r.readMembers(ctx, fmt.Sprintf("groups/%d/members", id))
		found.update(func() { found.Groups[partName("group", id)] = members })
		return r.noteGroup(id, r.groups[id] != nil, err)
	})
	if err != nil {
		return err
	}
	seats, err := r.readSeats(ctx, rank.owners)
	if err != nil {
		return err
	}
	if err := r.readProjectMembers(ctx, slices.DeleteFunc(projects, gitLabProject.hasNoCode)); err != nil {
		return err
	}
	// A ban leaves every membership as it was. But it frees the member's seat, and everyone else who reads code has one.
	for top, hasSeat := range seats {
		found.shutOut(top, func(user int64) bool { return !hasSeat[user] })
	}
	return r.confirmProjectsGone(ctx)
}

func (r *gitLabReading) listProjects(ctx context.Context) ([]gitLabProject, error) {
	return listOfEach(r.orgs, r.found, func(org *Org) ([]gitLabProject, error) {
		return list[gitLabProject](ctx, r.api, gitLabProjectsPath(org.name))
	})
}

// confirmProjectsGone lists the projects again, if the host has failed to find any.
func (r *gitLabReading) confirmProjectsGone(ctx context.Context) error {
	if !r.found.lacks("repo") {
		return nil
	}
	projects, err := r.listProjects(ctx)
	var ids []int64
	for _, p := range projects {
		ids = append(ids, p.ID)
	}
	r.found.confirmGone("repo", ids)
	return err
}

// readSeats returns the users who have a seat in each of some top-level groups.
func (r *gitLabReading) readSeats(ctx context.Context, tops []string) (map[string]map[int64]bool, error) {
	seats := map[string]map[int64]bool{}
	for _, top := range tops {
		billable, err := list[struct {
			ID     int64 `json:"id" need:"true"`
			Locked *bool `json:"locked"`
		}](ctx, r.api, "groups/"+url.PathEscape(top)+"/billable_members")
		if err != nil {
			if err := r.found.noteOwner(top, err); err != nil {
				return nil, err
			}
			continue // Its projects are dropped, and the groups that are invited to them keep their members.
		}
		seats[top] = map[int64]bool{}
		for _, user := range billable {
			seats[top][user.ID] = true
			if user.Locked != nil {
				r.isLocked[user.ID] = *user.Locked
			}
		}
	}
	return seats, nil
}

func (p gitLabProject) hasNoCode() bool {
	return p.CodeAccess != "enabled" && p.CodeAccess != "private"
}

func (r *gitLabReading) readAccounts(ctx context.Context, self int64) error {
	settings, _, err := get[struct {
		Confirmation string `json:"email_confirmation_setting"`
	}](ctx, r.api, "application/settings")
	if err != nil {
		return err
	}
	grace, needsConfirmation := confirmationGraces[settings.Confirmation]
	users, err := list[struct {
		ID         int64            `json:"id" need:"true"`
		State      string           `json:"state" need:"true"`
		External   bool             `json:"external" need:"or null"`
		Locked     bool             `json:"locked"`
		Created    time.Time        `json:"created_at"`
		Confirmed  *time.Time       `json:"confirmed_at"`
		Identities []gitLabIdentity `json:"identities"`
	}](ctx, r.api, "users?active=true&"+gitLabKeyset)
	if err != nil {
		return err
	}
	for _, user := range users {
		r.isLocked[user.ID] = user.Locked
		isOverdue := needsConfirmation && user.Confirmed == nil && time.Since(user.Created) > grace
		if user.State != "active" || isOverdue {
			continue
		}
		// Any stranger's wrong passwords can lock an account for a while. So it loses its rights, but not its place or its tokens.
		r.found.Accounts[user.ID] = r.subjectOf(user.Identities...)
		if !user.External && !user.Locked {
			r.found.Groups[notExternal] = append(r.found.Groups[notExternal], user.ID)
		}
	}
	if _, isListed := r.found.Accounts[self]; !isListed {
		return ErrLowRank
	}
	return nil
}

func (r *gitLabReading) subjectOf(identities ...gitLabIdentity) string {
	for _, identity := range identities {
		if identity.Provider == r.link {
			return identity.Subject
		}
	}
	return ""
}

// readMembers returns the direct members who read code.
func (r *gitLabReading) readMembers(ctx context.Context, path string) ([]int64, error) {
	members, err := r.listMembers(ctx, path)
	return r.readersAmong(members), err
}

// listMembers also notes what its rows say of their users, and of the host.
func (r *gitLabReading) listMembers(ctx context.Context, path string) ([]gitLabMember, error) {
	members, err := list[gitLabMember](ctx, r.api, path)
	r.found.update(func() {
		for _, member := range members {
			r.isLocked[member.ID] = member.Locked
			r.hasSeenRow, r.hasSeenState = true, r.hasSeenState || member.MembershipState != ""
		}
	})
	return members, err
}

// readersAmong returns the members who read code. Without an admin's list of accounts, those are the accounts.
func (r *gitLabReading) readersAmong(members []gitLabMember) (ids []int64) {
	for _, member := range members {
		readsCode := member.hasRole(gitLabReporter)
		if readsCode && !member.Locked {
			ids = append(ids, member.ID)
		}
		if !r.isAdmin {
			r.found.update(func() { r.noteAccount(member, readsCode) })
		}
	}
	return ids
}

// noteAccount takes any of a user's rows. Only that of the top-level group has their identity, and there they may be a mere Guest.
func (r *gitLabReading) noteAccount(member gitLabMember, readsCode bool) {
	r.subjects[member.ID] = cmp.Or(r.subjects[member.ID], r.subjectOf(member.Identity))
	if _, isAccount := r.found.Accounts[member.ID]; isAccount || readsCode {
		r.found.Accounts[member.ID] = r.subjects[member.ID]
	}
}

// noteGroup allows for an invited group that is closed to an Owner's token. It admits no one. isOpen says that the group is known not to be closed.
func (r *gitLabReading) noteGroup(id int64, isOpen bool, err error) error {
	isHidden := hasStatus(err, http.StatusNotFound)
	switch {
	case !r.isAdmin && (hasStatus(err, http.StatusForbidden) || isHidden && !isOpen):
		return nil
	case isHidden:
		return r.found.fail(partName("group", id), err) // A listed project leads to it.
	}
	return r.found.notePart(partName("group", id), err)
}

// readAncestry reads the details of the groups that hold the projects or are invited to them, and of their ancestors.
func (r *gitLabReading) readAncestry(ctx context.Context, projects []gitLabProject) error {
	var next []int64
	holdsProjects := map[int64]bool{}
	want := func(id int64) {
		if _, isKnown := r.groups[id]; !isKnown && id != 0 {
			r.groups[id], next = nil, append(next, id)
		}
	}
	for _, p := range projects {
		if p.Namespace.Kind == "group" {
			want(p.Namespace.ID)
			holdsProjects[p.Namespace.ID] = true
		}
		for _, id := range invitedToCode(p.Shares) {
			want(id)
		}
	}
	for len(next) > 0 {
		generation := next
		next = nil
		err := forEach(ctx, generation, func(ctx context.Context, id int64) error {
			group, _, err := get[gitLabGroup](ctx, r.details, fmt.Sprintf("groups/%d?with_projects=false", id))
			if err != nil {
				return r.noteGroup(id, holdsProjects[id], err)
			}
			r.found.update(func() {
				r.groups[id] = &group
				want(group.Parent)
			})
			return nil
		})
		if err != nil {
			return err
		}
		for _, id := range generation {
			if holdsProjects[id] && r.groups[id] != nil {
				holdsProjects[r.groups[id].Parent] = true
			}
		}
	}
	return nil
}

// lineage returns a group and its ancestors, as far as they are known, and whether a failure has cut that short.
func (r *gitLabReading) lineage(id int64) (ids []int64, isCut bool) {
	for r.groups[id] != nil && !slices.Contains(ids, id) {
		ids = append(ids, id)
		id = r.groups[id].Parent
	}
	return ids, r.found.Failed[partName("group", id)] != nil
}

// grantOf returns the groups that read a project, and adds their ids to granted.
func (r *gitLabReading) grantOf(p gitLabProject, granted map[int64]bool) *Grant {
	grant := &Grant{Created: unixTime(&p.Created), Path: p.Path, Reach: gitLabReach(p.Visibility, p.CodeAccess)}
	if p.hasNoCode() {
		return grant
	}
	if r.isAdmin && p.CodeAccess == "enabled" && (p.Visibility == "internal" || p.Visibility == "public") {
		grant.Groups = append(grant.Groups, notExternal)
	}
	var readers []int64
	mayShare := true
	if p.Namespace.Kind == "group" {
		var holders []int64
		holders, grant.IsPartial = r.lineage(p.Namespace.ID)
		mayShare = len(holders) > 0 && !r.groups[p.Namespace.ID].ShareLock
		// A group that is invited to a group brings only its direct members.
		for _, id := range holders {
			readers = append(append(readers, id), invitedToCode(r.groups[id].Shares)...)
		}
	}
	if mayShare {
		// One that is invited to a project brings those that it inherits too.
		for _, id := range invitedToCode(p.Shares) {
			invited, isCut := r.lineage(id)
			readers, grant.IsPartial = append(readers, invited...), grant.IsPartial || isCut
		}
	}
	for _, id := range readers {
		granted[id], grant.Groups = true, append(grant.Groups, partName("group", id))
	}
	return grant
}
