package gitpush

import (
	"context"

	"github.com/spur-search/spur/api"
)

// The checks in this file keep a repository's readers from being shown other code than they were given.

// checkKind refuses a plain folder in place of a git repository. That is one that has lost its .git,
// or most of its parts, and its files would include what git never tracked.
func (p *pusher) checkKind(repo *api.Repo) error {
	if p.source.IsGit() || p.source.TakeOver || LastCommit(repo) == "" {
		return nil
	}
	return api.Errorf(api.CodeOtherSource, "Mend the repository. To index all the folder's files in its place, give its name with --repo.",
		"%s came from git, and %s is no longer a git repository", repo.Name, p.source.Path)
}

// mayAdopt reports whether a repository that has files but no source may become this source's. A fork holds its
// commit too, so if anyone can read it, the user must say so.
func (p *pusher) mayAdopt(ctx context.Context, repo *api.Repo) (bool, error) {
	switch {
	case p.source.TakeOver, p.source.Adopt, p.options.publishes():
		return true, nil
	case repo.Public:
		return p.options.CreatePublic, nil
	case p.source.NoFork:
		return true, nil
	}
	hasReaders, err := p.mayHaveReaders(ctx, repo)
	return !hasReaders, err
}

func (p *pusher) errNotAdopted(repo *api.Repo) error {
	const ifFork = " If this is a fork, give it another name with --repo."
	if repo.Public {
		return api.Errorf(api.CodeOtherSource, "If this is its source, add --public once, or give its name with --repo."+ifFork,
			"%s is public, and Spur has no record that it came from %s", repo.Name, p.source.Origin.Place)
	}
	return api.Errorf(api.CodeOtherSource, "If this is its source, give its name with --repo once."+ifFork,
		"%s may have readers, and Spur has no record that it came from %s", repo.Name, p.source.Origin.Place)
}

// checkHistory refuses a git repository that has taken the folder of one that anyone can read. A force-push
// leaves the replaced commit behind, and a new repository lacks it. So does a shallow clone, which can't be judged.
func (p *pusher) checkHistory(ctx context.Context, repo *api.Repo) error {
	local, isGit := p.source.tree.(gitTree)
	last := LastCommit(repo)
	if !isGit || (last == "" && !HasLostItsCommit(repo)) || p.source.TakeOver || p.options.Base != nil {
		return nil
	}
	if local.repo.HasCommit(ctx, last) || local.repo.IsShallow(ctx) {
		return nil
	}
	return p.refuseIfRead(ctx, repo, p.source.errReplaced())
}

// checkFormerFolder refuses a git repository that has taken the path of a plain folder that anyone
// can read. After `git init` in the folder itself, the files are still there.
// They stay indexed until the first commit, or nothing would be left to compare that with.
func (p *pusher) checkFormerFolder(ctx context.Context, repo *api.Repo, commit string) error {
	switch {
	case !isOfFolder(repo), !p.source.IsGit(), p.source.TakeOver:
		return nil
	case !p.source.Holds(ctx, p.client, repo):
		return p.refuseIfRead(ctx, repo, p.source.errReplaced())
	case commit == "":
		return p.refuseIfRead(ctx, repo, api.Errorf(api.CodeOtherSource, "Make its first commit.",
			"%s keeps the folder's last files, since %s is now a git repository with no commit", repo.Name, p.source.Path))
	}
	return nil
}

// refuseIfRead is for a source that may be another repository. It lets that pass if no one would gain.
func (p *pusher) refuseIfRead(ctx context.Context, repo *api.Repo, refusal error) error {
	hasReaders, err := p.mayHaveReaders(ctx, repo)
	if err != nil {
		return err
	}
	if hasReaders || (repo.Public && !p.options.publishes()) {
		return refusal
	}
	return nil
}

// mayHaveReaders allows for a token that can only push, which isn't shown them.
func (p *pusher) mayHaveReaders(ctx context.Context, repo *api.Repo) (bool, error) {
	if len(repo.Readers) > 0 {
		return true, nil
	}
	session, err := p.client.Session(ctx)
	if err != nil {
		return false, err
	}
	return !session.Admin, nil
}
