package gitpush

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// ListRefs fills in what facts say of the source: AtSource, Unseen and Unlisted. repo is the server's.
func (s *Source) ListRefs(ctx context.Context, repo *api.Repo, facts *RefFacts) (local []git.Ref, err error) {
	local, err = s.refs(ctx, facts.Selection)
	if err != nil {
		return nil, err
	}
	facts.KeepsDefault = s.isAwayFromDefault(ctx, facts.Default)
	if s.inquiry != nil {
		return local, s.inquiry.listRefs(ctx, facts, local)
	}
	facts.AtSource = local
	unseen, listed := s.unseen(ctx, repo, *facts)
	// A ref that only the remote has any more moves with the remote, as far as the clone has fetched.
	// The user may never have seen that commit, so a push by name gives it to no reader.
	clone, _ := s.folderClone()
	mayMove := !s.TakeOver || !IsShared(repo) || s.isTrusted(repo)
	for _, name := range slices.Sorted(maps.Keys(unseen)) {
		if mayMove && unseen[name] && clone.Holds(ctx, listed[name]) {
			facts.AtSource = append(slices.Clip(facts.AtSource), git.Ref{Name: name, Commit: listed[name]})
			delete(unseen, name)
		}
	}
	facts.Unseen = unseen
	return local, ctx.Err()
}

// isAwayFromDefault reports a clone whose indexed branch isn't known to be its remote's default. The next clone at its path may lack that branch.
func (s *Source) isAwayFromDefault(ctx context.Context, branch string) bool {
	clone, isFolder := s.folderClone()
	if !isFolder || !s.isWorkTree() {
		return false
	}
	urls, _ := clone.Remotes(ctx) // If they can't be read, the push has failed already.
	tracked := "refs/remotes/" + remotes(urls).ownName() + "/"
	name := strings.TrimPrefix(branch, api.BranchPrefix)
	if theirs, err := clone.Run(ctx, "symbolic-ref", tracked+"HEAD"); err == nil {
		return theirs != tracked+name
	}
	return len(urls) > 0 && name != "main" && name != "master"
}

// unseen keeps a clone from deleting what it never had: an indexed ref may have come from an earlier clone at its path.
// So a clone that has a remote has lost a ref only if that remote answers that it lacks the ref too.
func (s *Source) unseen(ctx context.Context, repo *api.Repo, facts RefFacts) (unseen map[string]bool, listed map[string]string) {
	lacking := facts.lacking()
	if len(lacking) == 0 {
		return nil, nil
	}
	clone, _ := s.folderClone() // Only a clone has refs.
	hasOrigin, isWhole := hasRemote(ctx, clone), !isNarrow(ctx, clone)
	// A host's own repository may have remotes too, as backups.
	if isWhole && (!hasOrigin || (s.isTrusted(repo) && clone.IsBare(ctx))) {
		return nil, nil
	}
	unseen = map[string]bool{}
	if !hasOrigin {
		for _, ref := range lacking {
			unseen[ref.Ref] = false
		}
		return unseen, nil
	}
	fetched := fetchedBranches(ctx, clone)
	listed, err := s.listedByOrigin(ctx)
	for _, ref := range lacking {
		isAsFetched := fetched[ref.Ref] == ref.AcknowledgedCommit
		switch {
		case err != nil:
			unseen[ref.Ref] = !isAsFetched && (isWhole || fetched[ref.Ref] != "")
		case listed[ref.Ref] != "":
			unseen[ref.Ref] = !isAsFetched && listed[ref.Ref] != ref.AcknowledgedCommit
		}
	}
	return unseen, listed
}

// isNarrow reports a clone that was made to lack part of its remote.
func isNarrow(ctx context.Context, clone git.Repo) bool {
	refspecs := ownSetting(ctx, clone, "fetch")
	omitsBranches := len(refspecs) > 0 && !strings.Contains(strings.Join(refspecs, " "), "*")
	omitsTags := slices.Contains(ownSetting(ctx, clone, "tagopt"), "--no-tags") && !isMirror(ctx, clone)
	return omitsBranches || omitsTags || clone.IsShallow(ctx)
}

func isMirror(ctx context.Context, clone git.Repo) bool {
	return slices.Contains(ownSetting(ctx, clone, "fetch"), "+refs/*:refs/*")
}

func ownSetting(ctx context.Context, clone git.Repo, key string) []string {
	urls, _ := clone.Remotes(ctx) // If they can't be read, the push has failed already.
	return clone.RemoteSetting(ctx, remotes(urls).ownName(), key)
}
