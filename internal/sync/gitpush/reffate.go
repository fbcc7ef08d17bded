package gitpush

import (
	"context"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// kinship is what a source is to the project that a repository's refs came from.
//
// The refs stay beside the same project's code, and go with the very write that brings another's. Each
// needs proof, since one mistake is a leak and the other a loss. Without it the push changes nothing.
type kinship int

const (
	unknownProject kinship = iota
	sameProject
	otherProject
)

// decideRefs sets dropped and keepsRefs, for a repository that is to get a commit, which is "" for none.
func (p *pusher) decideRefs(ctx context.Context, repo *api.Repo, commit string) error {
	if !IsShared(repo) && p.source.inquiry == nil {
		repo = withoutAncestor(repo) // Every fork has the ancestor, and a private repository takes a fork's commits too.
	}
	if !p.options.DropRefs && p.isOrdinary(ctx, repo, commit) {
		return nil
	}
	refs, err := ListRefs(ctx, p.client, repo.Name)
	if err != nil || len(refs) == 0 {
		return err
	}
	kin, err := p.kinship(ctx, repo, commit, refs)
	switch {
	case err != nil:
		return err
	case kin == sameProject:
		p.keepsRefs = true
		return nil
	case kin == otherProject:
		p.dropped = refs
		return nil
	}
	return api.Errorf(api.CodeOtherSource, "Push that path once with --keep-refs if it is the same project, or with --drop-refs if it is another. "+
		"For a mirror, remove the refs with 'spur repo delete'.",
		"%s stays as it is, since nothing shows whether %s still has the project that its branches and tags came from", repo.Name, p.source.Path)
}

// isOrdinary spares the usual push a request for the refs.
func (p *pusher) isOrdinary(ctx context.Context, repo *api.Repo, commit string) bool {
	if repo.Origin.Place != p.source.Origin.Place || ProjectNote(repo.Origin) != p.remoteNote || p.displaces(ctx, repo) {
		return false
	}
	local, isGit := p.source.tree.(gitTree)
	if !isGit {
		return LastCommit(repo) == ""
	}
	return commit == repo.AcknowledgedCommit || (commit != "" && sharesHistory(ctx, local.repo, commit, repo))
}

// displaces reports a source that gets the repository only because the user has said so.
func (p *pusher) displaces(ctx context.Context, repo *api.Repo) bool {
	if !p.source.TakeOver && p.source.Replaces == "" {
		return false
	}
	unnamed := p.source.Identity
	unnamed.TakeOver, unnamed.Replaces = false, ""
	return unnamed.Check(ctx, p.client, repo) != nil
}

func (p *pusher) kinship(ctx context.Context, repo *api.Repo, commit string, refs []api.Ref) (kinship, error) {
	switch {
	case p.options.KeepRefs:
		return sameProject, nil
	case p.options.DropRefs:
		return otherProject, nil
	case p.source.inquiry != nil && commit != "":
		return sameProject, nil
	}
	indexed := earlierCommits(repo)
	var names []string
	for _, ref := range refs {
		indexed, names = append(indexed, ref.AcknowledgedCommit), append(names, ref.Ref)
	}
	indexed = slices.DeleteFunc(indexed, func(commit string) bool { return !git.IsID(commit) })
	if clone, isFolder := p.source.folderClone(); isFolder {
		return p.kinshipOfClone(ctx, clone, repo, commit, indexed, names)
	}
	switch {
	case p.displaces(ctx, repo), !p.source.IsGit() && LastCommit(repo) != "":
		return otherProject, nil
	case p.options.ContinuesAny == nil:
		return sameProject, nil
	}
	isContinued, err := p.options.ContinuesAny(indexed)
	switch {
	case !isContinued:
		return otherProject, err
	case commit == "":
		return unknownProject, err // It has lost every branch, but not its tags.
	}
	return sameProject, err
}

// kinshipOfClone weighs two signs: whether the clone has the remote that the server has noted, and what it has of the indexed commits and refs.
func (p *pusher) kinshipOfClone(ctx context.Context, clone git.Repo, repo *api.Repo, commit string, indexed, names []string) (kinship, error) {
	held, err := heldAmong(ctx, clone, indexed)
	if err != nil {
		return unknownProject, err
	}
	noted := ProjectNote(repo.Origin)
	isNoted := !namesNoProject(noted) && (noted == p.remoteNote || noted == noteOfClone(ctx, clone))
	isRelated := slices.ContainsFunc(held, func(earlier string) bool { return clone.Continues(ctx, commit, earlier) })
	switch {
	case !isNoted && p.displaces(ctx, repo):
		return otherProject, nil
	case commit == "" && (mayHaveAny(ctx, clone, names) || hasRemote(ctx, clone)):
		return unknownProject, nil // It has lost its branches only, or is still being cloned.
	case commit == "":
		return otherProject, nil
	case isRelated && (isNoted || noted == p.remoteNote || len(held) == len(indexed)):
		return sameProject, nil
	case isRelated:
		return unknownProject, nil // It is a fork, or its remote has moved.
	case len(held) > 0 && p.source.WhyOtherClone(ctx, repo) == "":
		return sameProject, nil // It is on an orphan branch.
	case len(held) > 0:
		return unknownProject, nil // It has fetched two projects.
	case isNarrow(ctx, clone) && isNoted:
		return sameProject, nil
	case isNarrow(ctx, clone):
		return unknownProject, nil
	case isNoted:
		return p.source.kinshipByRemote(ctx, clone, indexed, names), nil
	}
	return otherProject, nil // It is whole, and has nothing of what is indexed.
}

// kinshipByRemote is for a whole clone that has the server's note, and none of the indexed commits. It may only be older than those.
func (s *Source) kinshipByRemote(ctx context.Context, clone git.Repo, indexed, names []string) kinship {
	var listed map[string]string
	var err error
	if hasRemote(ctx, clone) {
		listed, err = s.listedByOrigin(ctx)
	}
	for _, commit := range listed {
		if slices.Contains(indexed, commit) {
			return sameProject
		}
	}
	isListed := func(name string) bool { return listed[name] != "" }
	if err != nil || slices.ContainsFunc(names, isListed) || mayHaveAny(ctx, clone, names) {
		return unknownProject // All that is indexed may have been rewritten, to remove a secret.
	}
	return otherProject
}

// heldAmong returns those of the commits that a clone has.
func heldAmong(ctx context.Context, clone git.Repo, commits []string) (held []string, _ error) {
	var refs []git.Ref
	for _, commit := range commits {
		refs = append(refs, git.Ref{Commit: commit})
	}
	objects, err := clone.ObjectsOf(ctx, refs)
	for _, object := range objects {
		if object.IsCommit {
			held = append(held, object.ID)
		}
	}
	return held, err
}

// mayHaveAny reports whether a clone has one of the refs, as its own or as a branch of origin, or can't tell.
func mayHaveAny(ctx context.Context, clone git.Repo, names []string) bool {
	listing, err := clone.Run(ctx, "for-each-ref", "--format=%(refname)")
	own := git.Words(strings.ReplaceAll(listing, "refs/remotes/origin/", api.BranchPrefix))
	return err != nil || slices.ContainsFunc(names, func(name string) bool { return slices.Contains(own, name) })
}
