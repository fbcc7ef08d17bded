package gitpush

import (
	"context"
	"errors"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// A repository that had no remote when it was shared is its own origin, so its readers get its HEAD. One that had a remote
// gives them what that lists. A remote is late if it was added after the last private push, and then nothing shows which of
// the two holds. So readers get a commit only where both rules agree: the clone and its remote are both at it.

var errDisagrees = errors.New("it has gained its first remote, so it waits for 'git push' or 'git pull' to bring the two in step")

// hasLateRemote reports the very folder that was pushed with no remote, and that has had only one since. note is the source's own.
func (s *Source) hasLateRemote(ctx context.Context, repo *api.Repo, note string) bool {
	clone, isFolder := s.folderClone()
	noted := ProjectNote(repo.Origin)
	if !isFolder || noted == "" || noted == note {
		return false
	}
	return noted == noteOfClone(ctx, clone) || noted == s.lateNote(ctx, note)
}

// lateNote is the ProjectNote of a folder together with its late remote. Neither a copy nor another remote passes for those.
func (s *Source) lateNote(ctx context.Context, remoteNote string) string {
	clone, _ := s.folderClone()
	return hashOf(noteOfClone(ctx, clone) + remoteNote)
}

// keepAgreedRefs leaves in facts only the refs that the clone and its late remote have at the same commit. An indexed ref stays while either has it.
func (o *Offer) keepAgreedRefs(ctx context.Context, facts *RefFacts, local []git.Ref) {
	clone, _ := o.source.folderClone()
	facts.AtSource = slices.DeleteFunc(facts.AtSource, func(ref git.Ref) bool {
		return !slices.Contains(local, ref) || !clone.SharesHistory(ctx, ref.Commit, o.Commit)
	})
	facts.Unseen, facts.Unlisted, o.disputed = map[string]bool{}, nil, ""
	own := map[string]string{}
	for _, ref := range local {
		own[ref.Name] = ref.Commit
		if !slices.Contains(facts.AtSource, ref) {
			facts.Unlisted = append(facts.Unlisted, ref.Name)
		}
	}
	for _, ref := range facts.lacking() {
		commits := []string{own[ref.Ref], o.listing.Commits[ref.Ref]}
		if ref.Ref == facts.Default || commits[0]+commits[1] == "" {
			continue
		}
		facts.Unseen[ref.Ref] = false
		if commits[0] != ref.AcknowledgedCommit || commits[1] != ref.AcknowledgedCommit {
			o.disputed = ref.Ref
		}
	}
}
