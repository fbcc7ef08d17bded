package forge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
)

// Change names the part of a host's permissions that an event says has changed. It is comparable.
type Change struct {
	// OnlyAccounts says that a Gitea's accounts have.
	OnlyAccounts bool
	// Owner is an organisation. If nothing else is set, any of its permissions may have changed at GitHub, and its members at Gitea.
	Owner string
	// OnlyTeams says that only the members of its teams have.
	OnlyTeams bool
	// Repo is a repository whose direct members have, and Node its id in GitHub's GraphQL API.
	Repo int64
	Node string
	// Group is one of GitLab's, or a team of the Owner's at Gitea, whose members have.
	Group int64
}

// Recheck is a new reading of some permissions. Unlike a Survey, it may have someone who can't read, and leaves out no one who can.
// So it is good for removals, and for nothing else. It says nothing of what it has no key for.
type Recheck struct {
	// Members has those of groups, by their names in a Survey. Those of Everyone are the accounts.
	Members map[string][]int64
	// Users has the direct readers of repositories, and Groups the groups that read them.
	Users  map[int64][]int64
	Groups map[int64][]string
}

// Recheck reads what an event says has changed. It is empty for what isn't among the host's organisations.
func (h *Host) Recheck(ctx context.Context, change Change) (*Recheck, error) {
	read := &Recheck{Members: map[string][]int64{}, Users: map[int64][]int64{}, Groups: map[int64][]string{}}
	covers := func(o *Org) bool { return o.isWholeHost() || strings.EqualFold(o.name, change.Owner) }
	var err error
	switch kind := h.orgs[0].Kind; {
	case kind == GitHub && change.Owner != "" && slices.ContainsFunc(h.orgs, covers):
		err = gitHubSurveyor{h}.recheck(ctx, change, read)
	case kind == GitLab && change.Owner == "":
		err = gitLabSurveyor{h}.recheck(ctx, change, read)
	case kind == Gitea:
		err = giteaSurveyor{h}.recheck(ctx, change, read)
	}
	if err != nil {
		return nil, h.Explain(err)
	}
	return read, nil
}

func (g gitLabSurveyor) recheck(ctx context.Context, change Change, into *Recheck) (err error) {
	// A list of members is whole for anyone who is shown it. Only an admin's reading leaves the accounts alone.
	r := &gitLabReading{gitLabSurveyor: g, isAdmin: true, api: g.rest(""), found: newFindings(), isLocked: map[int64]bool{}}
	switch {
	case change.Repo != 0:
		into.Users[change.Repo], err = r.readMembers(ctx, fmt.Sprintf("projects/%d/members", change.Repo))
	case change.Group != 0:
		into.Members[partName("group", change.Group)], err = r.readMembers(ctx, fmt.Sprintf("groups/%d/members", change.Group))
	}
	return err
}

func (g gitHubSurveyor) recheck(ctx context.Context, change Change, into *Recheck) error {
	if err := g.checkOwner(ctx, change.Owner); err != nil {
		return err
	}
	switch {
	case change.Repo != 0:
		direct, err := readOne[gitHubEdge](ctx, g.graph(change.Owner), collaborators, change.Node)
		into.Users[change.Repo] = idsAt(direct)
		return err
	case change.OnlyTeams:
		return g.recheckTeams(ctx, change.Owner, into)
	}
	reading := g.readOwner(ctx, change.Owner)
	found := reading.found
	if err := errors.Join(reading.err, found.failAbsent(), found.Failed[OwnerPart(change.Owner)]); err != nil {
		return err
	}
	maps.Copy(into.Members, found.Groups)
	for part := range found.Failed {
		delete(into.Members, part)
	}
	for id, grant := range found.Repos {
		if found.Failed[RepoPart(id)] == nil {
			into.Users[id] = grant.Users
		}
		// A part that has failed may be a group that reads any of them.
		if len(found.Failed) == 0 {
			into.Groups[id] = grant.Groups
		}
	}
	return nil
}

// recheckTeams reads every team, since those above a team have its members too. So does a role that a team holds.
func (g gitHubSurveyor) recheckTeams(ctx context.Context, owner string, into *Recheck) error {
	org, _, err := get[struct {
		ID     int64  `json:"id" need:"true"`
		NodeID string `json:"node_id" need:"true"`
	}](ctx, g.rest(owner), "orgs/"+url.PathEscape(owner))
	if err != nil {
		return err
	}
	teams, err := readOne[gitHubEdge](ctx, g.graph(owner), orgTeams, org.NodeID)
	if err != nil {
		return err
	}
	members, err := readEach[gitHubEdge](ctx, g.graph(owner), teamMembers, nodesAt(teams))
	if err != nil {
		return err
	}
	for _, team := range teams {
		if read := members[team.Node.NodeID]; read.err == nil {
			into.Members[partName("team", team.Node.ID)] = idsAt(read.edges)
		}
	}
	if holders, err := g.listRoleHolders(ctx, owner); err == nil {
		into.Members[partName("roles", org.ID)] = holders
	}
	return nil
}
