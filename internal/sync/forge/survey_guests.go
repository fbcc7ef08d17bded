package forge

import (
	"context"
	"slices"
)

// readInternalReaders finds the members who read an organisation's internal repositories when its base permission is none.
//
// The enterprise's guests don't, and look like any member. But a repository lists all who can read it. So one on which a
// member has no right of their own tells what they are. All other rights must have been found.
func (g gitHubSurveyor) readInternalReaders(ctx context.Context, owner string, members []int64, internal []gitHubEdge, found *findings) (readers []int64, _ error) {
	// The one with the fewest grants usually tells of all.
	grants := func(repo gitHubEdge) (count int) {
		grant := found.Repos[repo.Node.ID]
		for _, group := range grant.Groups {
			count += len(found.Groups[group])
		}
		return count + len(grant.Users)
	}
	slices.SortStableFunc(internal, func(a, b gitHubEdge) int { return grants(a) - grants(b) })
	undecided := slices.Clone(members)
	for _, repo := range internal {
		grant := found.Repos[repo.Node.ID]
		isGranted := setOf(grant.Users)
		for _, group := range grant.Groups {
			for _, id := range found.Groups[group] {
				isGranted[id] = true
			}
		}
		tells := func(member int64) bool { return !isGranted[member] }
		if !slices.ContainsFunc(undecided, tells) {
			continue
		}
		all, err := readOne[gitHubEdge](ctx, g.graph(owner), allReaders, repo.Node.NodeID)
		if err != nil {
			return nil, err
		}
		canRead := setOf(idsAt(all))
		for _, member := range undecided {
			if tells(member) && canRead[member] {
				readers = append(readers, member)
			}
		}
		undecided = slices.DeleteFunc(undecided, tells)
	}
	return readers, nil
}
