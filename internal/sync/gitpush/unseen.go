package gitpush

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// Unseen returns RefFacts.Unseen.
//
// That a clone lacks an indexed ref doesn't show that it has lost it: the ref may have come from an earlier clone at
// its path. So the ref goes only if the clone is proved to have had it, or its own remote answers that it has none.
func (s *Source) Unseen(ctx context.Context, facts RefFacts) (map[string]bool, error) {
	lacking := facts.lacking()
	clone, _ := s.folderClone() // Only a clone has refs.
	if len(lacking) == 0 || isProjectItself(ctx, clone) {
		return nil, nil
	}
	url, fetched, remoteErr := readOwnRemote(ctx, clone)
	moves, movesErr := clone.Moves(ctx)
	if err := errors.Join(remoteErr, movesErr); err != nil {
		return nil, err
	}
	getsAll, isWhole := isMirror(ctx, clone), !isNarrow(ctx, clone)
	unseen := map[string]bool{}
	for _, ref := range lacking {
		if isInReflog(moves, ref) || (getsAll && isLeftOver(ctx, clone, ref.AcknowledgedCommit)) {
			continue
		}
		if url == "" {
			unseen[ref.Ref] = false
			continue
		}
		listed, err := s.askRemote(ctx)
		isAsFetched := fetched[ref.Ref] == ref.AcknowledgedCommit
		switch {
		case err != nil:
			unseen[ref.Ref] = !isAsFetched && (isWhole || fetched[ref.Ref] != "")
		case listed.Refs[ref.Ref] != "":
			unseen[ref.Ref] = !isAsFetched && listed.Refs[ref.Ref] != ref.AcknowledgedCommit
		}
	}
	return unseen, nil
}

// isProjectItself reports a whole repository that has no remote, or that is bare, as a host keeps them. Its remotes are then backups.
func isProjectItself(ctx context.Context, clone git.Repo) bool {
	return (clone.IsBare(ctx) || !hasRemote(ctx, clone)) && !isNarrow(ctx, clone)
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

// isInReflog reports a branch that was checked out in the clone, or a ref whose commit was made there.
func isInReflog(moves []git.Move, ref api.Ref) bool {
	return slices.ContainsFunc(moves, func(move git.Move) bool {
		return move.Visits(strings.TrimPrefix(ref.Ref, api.BranchPrefix)) || (move.Commit == ref.AcknowledgedCommit && move.Way() != 0)
	})
}

// isLeftOver reports a commit that a repository holds, and that none of its refs reaches. That stands in for a mirror's reflog.
func isLeftOver(ctx context.Context, clone git.Repo, commit string) bool {
	if !git.IsID(commit) {
		return false
	}
	unreached, err := clone.Run(ctx, "rev-list", "--max-count=1", commit, "--not", "--all", "--")
	return err == nil && unreached != ""
}
