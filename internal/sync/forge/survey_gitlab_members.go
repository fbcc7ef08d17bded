package forge

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// GitLab's REST API takes a request for each project's direct members, which a limit by the hour can't hold within a lease.
// Its GraphQL API gives those of a hundred projects at once, but doesn't say whether a user is locked, or a membership awaits
// approval. Other listings say that of nearly everyone. So a project is read by REST only if GraphQL has failed to give all
// its rows, or if one of those is in doubt.

const projectMembersQuery = `query($ids: [ID!]) { projects(ids: $ids, first: 100) { nodes { id projectMembers(relations: [DIRECT], first: 100) {
	pageInfo { hasNextPage } nodes { accessLevel { integerValue } expiresAt user { id username state } } } } } }`

// gitLabRow is a membership as GraphQL gives it.
type gitLabRow struct {
	Level struct {
		Value int `json:"integerValue" need:"true"`
	} `json:"accessLevel" need:"true"`
	Expires string `json:"expiresAt" need:"or null"`
	// User is zero for an invitation by mail.
	User struct{ ID, Username, State string }
}

// member lacks what GraphQL doesn't say.
func (row gitLabRow) member() gitLabMember {
	day := row.Expires[:min(len(row.Expires), len(time.DateOnly))]
	return gitLabMember{ID: idOfGlobal(row.User.ID), State: row.User.State, Level: row.Level.Value, Expires: gitLabDate(day)}
}

// idOfGlobal takes an id such as gid://gitlab/User/7, and returns 0 for anything else.
func idOfGlobal(global string) int64 {
	id, _ := strconv.ParseInt(path.Base(global), 10, 64)
	return id
}

// readProjectMembers finds each project's direct readers.
func (r *gitLabReading) readProjectMembers(ctx context.Context, projects []gitLabProject) error {
	rowsOf, waiting := map[int64][]gitLabRow{}, map[string]bool{}
	// Up to a page of projects costs little by REST.
	if len(projects) > pageSize {
		rowsOf = r.queryBetweenLists(ctx, projects, waiting)
	}
	return forEach(ctx, projects, func(ctx context.Context, p gitLabProject) (err error) {
		rows, isQueried := rowsOf[p.ID]
		members, isSettled := r.settle(rows, waiting)
		if !isQueried || !isSettled {
			members, err = r.listMembers(ctx, fmt.Sprintf("projects/%d/members", p.ID))
		}
		readers := r.readersAmong(members)
		r.found.update(func() { r.found.Repos[p.ID].Users = readers })
		return r.found.notePart(RepoPart(p.ID), err)
	})
}

// queryBetweenLists is queryRows, and fills in the waiting lists' names. Those lists give no ids, and a user may be renamed at any time.
// So rows count only if the lists have gained no name while they were read.
func (r *gitLabReading) queryBetweenLists(ctx context.Context, projects []gitLabProject, waiting map[string]bool) map[int64][]gitLabRow {
	const tries = 3
	unread := r.readWaitingLists(ctx, projects, waiting)
	for range tries {
		names, rowsOf := len(waiting), r.queryRows(ctx, projects)
		unread = append(unread, r.readWaitingLists(ctx, projects, waiting)...)
		if len(waiting) > names {
			continue
		}
		for _, id := range unread {
			delete(rowsOf, id)
		}
		return rowsOf
	}
	return nil
}

// queryRows returns the rows of the projects that GraphQL gives whole. REST then meets, and reports, whatever has made it fail.
func (r *gitLabReading) queryRows(ctx context.Context, projects []gitLabProject) map[int64][]gitLabRow {
	graph := r.api
	graph.base = strings.TrimSuffix(graph.base, "v4/")
	rowsOf := map[int64][]gitLabRow{}
	_ = forEach(ctx, slices.Collect(slices.Chunk(projects, pageSize)), func(ctx context.Context, batch []gitLabProject) error {
		if read, err := queryRowsOf(ctx, graph, batch); err == nil {
			r.found.update(func() { maps.Copy(rowsOf, read) })
		}
		return nil
	})
	return rowsOf
}

func queryRowsOf(ctx context.Context, graph rest, projects []gitLabProject) (map[int64][]gitLabRow, error) {
	var ids []string
	for _, p := range projects {
		ids = append(ids, fmt.Sprint("gid://gitlab/Project/", p.ID))
	}
	answers, failed, err := query(ctx, graph, projectMembersQuery, map[string]any{"ids": ids})
	if err != nil {
		return nil, err
	}
	if err := failed["projects"]; err != nil {
		return nil, err
	}
	var answer struct {
		Nodes []struct {
			ID      string `json:"id" need:"true"`
			Members struct {
				Info struct {
					HasNext bool `json:"hasNextPage" need:"true"`
				} `json:"pageInfo" need:"true"`
				Rows []gitLabRow `json:"nodes" need:"true"`
			} `json:"projectMembers" need:"true"`
		} `json:"nodes" need:"true"`
	}
	if err := decodeWhole(answers["projects"], &answer); err != nil {
		return nil, err
	}
	rowsOf := map[int64][]gitLabRow{}
	for _, node := range answer.Nodes {
		if !node.Members.Info.HasNext {
			rowsOf[idOfGlobal(node.ID)] = node.Members.Rows
		}
	}
	return rowsOf, nil
}

// readWaitingLists adds the names of the users with a membership that awaits approval.
// It returns the projects whose top-level group's list can't be read.
func (r *gitLabReading) readWaitingLists(ctx context.Context, projects []gitLabProject, waiting map[string]bool) (unread []int64) {
	if r.hasSeenRow && !r.hasSeenState {
		return nil
	}
	byTop := map[string][]int64{}
	for _, p := range projects {
		if p.Namespace.Kind == "group" {
			top, _, _ := strings.Cut(p.Path, "/")
			byTop[top] = append(byTop[top], p.ID)
		}
	}
	_ = forEach(ctx, slices.Collect(maps.Keys(byTop)), func(ctx context.Context, top string) error {
		pending, err := list[struct{ Username string }](ctx, r.api, "groups/"+url.PathEscape(top)+"/pending_members")
		r.found.update(func() {
			for _, member := range pending {
				waiting[member.Username] = true
			}
			if err != nil {
				unread = append(unread, byTop[top]...)
			}
		})
		return nil
	})
	return unread
}

// settle completes a project's rows, unless one that would give a right is in doubt.
func (r *gitLabReading) settle(rows []gitLabRow, waiting map[string]bool) (members []gitLabMember, isSettled bool) {
	r.found.mu.Lock()
	defer r.found.mu.Unlock()
	for _, row := range rows {
		member := row.member()
		if !member.hasRole(gitLabReporter) {
			continue
		}
		isLocked, isKnown := r.isLocked[member.ID]
		if !isKnown || waiting[row.User.Username] {
			return nil, false
		}
		member.Locked = isLocked
		members = append(members, member)
	}
	return members, true
}
