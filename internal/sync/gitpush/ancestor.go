package gitpush

import (
	"context"
	"slices"

	"github.com/spur-search/spur/api"
)

// A shared repository takes only a commit that shares history with its indexed one. But a source often lacks the indexed
// commit: a force-push or a squash has replaced it, and git has pruned it, or the clone is fresh. So the server also keeps
// the oldest known ancestor of that commit, as Notes.Held. To share history with the ancestor proves just as much.

// earlierCommits returns the indexed commit and its ancestor, as far as the repository has those.
func earlierCommits(repo *api.Repo) []string {
	commits := []string{LastCommit(repo), repo.Origin.Held}
	return slices.DeleteFunc(slices.Compact(commits), func(commit string) bool { return commit == "" })
}

// ancestorAfter returns Notes.Held for a repository that gets a commit from a folder. It returns "" if no one else can read the repository.
func (p *pusher) ancestorAfter(ctx context.Context, repo *api.Repo, commit string) string {
	_, isFolder := p.source.folderClone()
	hasReaders := IsShared(repo) || p.hasMetReaders || p.options.publishes() || p.options.CreatePublic
	if !isFolder || !hasReaders || commit == "" {
		return ""
	}
	history := p.source.content().(gitTree).repo
	if repo != nil && !IsBlank(repo) && repo.Origin.Held != "" {
		isDescendant := commit == repo.AcknowledgedCommit || history.IsAncestor(ctx, repo.AcknowledgedCommit, commit)
		if isDescendant || (!p.source.TakeOver && history.IsShallow(ctx)) {
			return repo.Origin.Held
		}
	}
	oldest, _ := history.Oldest(ctx, commit) // Without it, a force-push has one proof less.
	return oldest
}
