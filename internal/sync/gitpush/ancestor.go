package gitpush

import (
	"context"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// A shared repository takes only a commit that shares history with its indexed one. But a source often lacks the indexed
// commit: a force-push or a squash has replaced it, and git has pruned it, or the clone is fresh. So the server also keeps
// the oldest known ancestor of that commit, as Notes.Held. To share history with the ancestor proves just as much.
// A private repository has the note too, since it may be shared before its next push.

// earlierCommits returns the indexed commit and its ancestor, as far as the repository has those.
func earlierCommits(repo *api.Repo) []string {
	commits := []string{LastCommit(repo), repo.Origin.Held}
	return slices.DeleteFunc(slices.Compact(commits), func(commit string) bool { return commit == "" })
}

// sharesHistory reports whether a commit shares history with a repository's indexed one. The ancestor counts only where
// the clone lacks the history to tell. A push through the API, or one that was cut short, may have left another project's.
func sharesHistory(ctx context.Context, clone git.Repo, commit string, repo *api.Repo) bool {
	indexed, ancestor := LastCommit(repo), repo.Origin.Held
	switch {
	case clone.Continues(ctx, commit, indexed):
		return true
	case ancestor == "", clone.Holds(ctx, indexed) && !clone.IsShallow(ctx):
		return false
	}
	return clone.Continues(ctx, commit, ancestor)
}

// withoutAncestor returns a repository as if only its indexed commit were known.
func withoutAncestor(repo *api.Repo) *api.Repo {
	bare := *repo
	if !IsBlank(repo) {
		bare.Origin.Held = ""
	}
	return &bare
}

// ancestorAfter returns Notes.Held for a repository that gets a commit from a folder, or "" if no ancestor is known. p.doubt must be set.
func (p *pusher) ancestorAfter(ctx context.Context, repo *api.Repo, commit string) string {
	if _, isFolder := p.source.folderClone(); !isFolder || commit == "" {
		return ""
	}
	history, noted := p.source.tree.(gitTree).repo, repo.Origin.Held
	if q := p.source.inquiry; q != nil && !q.isHead {
		return noted
	} else if q != nil && (noted == "" || repo.Evidence != api.EvidenceOrigin) && history.IsShallow(ctx) {
		return q.oldest(ctx) // The clone's own oldest commit may be the very one that a force-push drops.
	}
	if !IsBlank(repo) && noted != "" && (commit == repo.AcknowledgedCommit || history.IsAncestor(ctx, repo.AcknowledgedCommit, commit)) {
		return noted
	}
	if !IsBlank(repo) && history.IsShallow(ctx) {
		hasReaders := IsShared(repo) || p.options.publishes() || p.options.CreatePublic
		switch {
		case noted != "" && p.doubt == "" && !p.source.TakeOver:
			return noted
		case !hasReaders:
			return "" // CI's clones would each give another, at the cost of a write for every push.
		}
	}
	oldest, _ := history.Oldest(ctx, commit) // Without it, a force-push has one proof less.
	return oldest
}
