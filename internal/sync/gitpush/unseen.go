package gitpush

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// Unseen returns RefFacts.Unseen. A clone can have lost only a ref that it once had, or that it would have been given.
func (s *Source) Unseen(ctx context.Context, facts RefFacts) (map[string]bool, error) {
	lacking := facts.lacking()
	if len(lacking) == 0 {
		return nil, nil
	}
	clone, _ := s.folderClone() // Only a clone has refs.
	given, err := readSupply(ctx, clone)
	if err != nil {
		return nil, err
	}
	unseen := map[string]bool{}
	for _, ref := range lacking {
		if given.mayOmit(ctx, ref) && !given.hasHad(ctx, ref) {
			unseen[ref.Ref] = s.isOutdated(ctx, given, ref)
		}
	}
	return unseen, nil
}

// isOutdated reports an indexed ref that the clone's own remote is seen to have moved or lost.
func (s *Source) isOutdated(ctx context.Context, given supply, ref api.Ref) bool {
	fetched := given.fetched(ref)
	if fetched == ref.AcknowledgedCommit || len(given.urls) == 0 {
		return false
	}
	listed, err := s.askRemote(ctx, given.urls, given.tracked)
	if err != nil {
		return fetched != ""
	}
	return listed.Refs[ref.Ref] != ref.AcknowledgedCommit
}

// isNarrow reports a clone that was made to lack part of its remote, or that isn't known to be whole.
func isNarrow(ctx context.Context, clone git.Repo) bool {
	given, err := readSupply(ctx, clone)
	return err != nil || given.isShallow || given.omitsBranches || given.omitsTags
}

// supply is what a clone's settings and reflogs say about the refs that its own remote has given it.
type supply struct {
	clone   git.Repo
	urls    remotes
	remote  string
	tracked []git.Ref
	moves   []git.Move

	isBare, isShallow        bool
	omitsBranches, omitsTags bool
}

func readSupply(ctx context.Context, clone git.Repo) (supply, error) {
	urls, urlsErr := clone.Remotes(ctx)
	tracked, trackedErr := clone.Tracked(ctx)
	moves, movesErr := clone.Moves(ctx)
	fetched, fetchedErr := clone.LastFetched(ctx)
	s := supply{
		clone: clone, urls: urls, remote: remotes(urls).ownName(), tracked: tracked, moves: moves,
		isBare: clone.IsBare(ctx), isShallow: clone.IsShallow(ctx),
	}
	refspecs := clone.RemoteSetting(ctx, s.remote, "fetch")
	switch {
	case slices.Contains(refspecs, "+refs/*:refs/*") && (!s.isShallow || fetched != nil):
		// A mirror gets every ref, though a shallow one may start with one branch.
	case s.isShallow, s.hasOnlyNamedRefs():
		s.omitsBranches, s.omitsTags = true, true
	default:
		s.omitsBranches = len(refspecs) > 0 && !strings.Contains(strings.Join(refspecs, " "), "*")
		s.omitsTags = slices.Contains(clone.RemoteSetting(ctx, s.remote, "tagopt"), "--no-tags")
	}
	return s, errors.Join(urlsErr, trackedErr, movesErr, fetchedErr)
}

// hasOnlyNamedRefs reports a repository that began empty, and whose every fetch has named the refs that it wanted.
func (s supply) hasOnlyNamedRefs() bool {
	hasBegun := false
	for _, move := range s.moves {
		operands, isFetch := move.Fetch()
		switch {
		case move.Action == "clone", move.Action == "commit (initial)":
			return false
		case !isFetch || !strings.HasPrefix(move.Ref, s.remote+"/"):
		case len(operands) == 0 || operands[len(operands)-1] == s.remote:
			return false
		case strings.HasPrefix(move.Detail, "storing "):
			hasBegun = true
		}
	}
	return hasBegun
}

// mayOmit reports a ref that the clone may lack though its remote has it.
func (s supply) mayOmit(ctx context.Context, ref api.Ref) bool {
	if !strings.HasPrefix(ref.Ref, api.BranchPrefix) {
		// A clone of one branch is given only the tags in that branch's history.
		return s.omitsTags || (s.omitsBranches && !s.clone.Holds(ctx, ref.AcknowledgedCommit))
	}
	// A work tree gets a fetched branch only by checking it out. A bare repository is the project itself, and tracks its backups.
	return s.omitsBranches || (s.fetched(ref) != "" && !s.isBare)
}

// fetched returns the commit at which the clone last saw a branch of its own remote, or "".
func (s supply) fetched(ref api.Ref) string {
	for _, tracked := range s.tracked {
		if branch, isOwn := strings.CutPrefix(tracked.Name, s.remote+"/"); isOwn && api.BranchPrefix+branch == ref.Ref {
			return tracked.Commit
		}
	}
	return ""
}

func (s supply) hasHad(ctx context.Context, ref api.Ref) bool {
	if s.isBare && s.isShallow && git.IsID(ref.AcknowledgedCommit) {
		// It has no reflog, but only a ref can have brought it a commit outside HEAD's history.
		head, headErr := s.clone.Head(ctx)
		added, err := s.clone.Beyond(ctx, ref.AcknowledgedCommit, []string{head})
		return headErr == nil && err == nil && len(added) > 0
	}
	return slices.ContainsFunc(s.moves, func(move git.Move) bool {
		return move.Visits(strings.TrimPrefix(ref.Ref, api.BranchPrefix)) || (move.Commit == ref.AcknowledgedCommit && move.Way() != 0)
	})
}
