package gitpush

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spur-search/spur/api"
)

// The checks in this file keep a repository's readers from being shown other code than they were given.

// IsShared reports a repository that others than the admin have been given.
func IsShared(repo *api.Repo) bool {
	return repo != nil && (repo.Shared || repo.Public || len(repo.Readers) > 0)
}

const whyUnlistedCommit = "has a commit that its origin isn't known to list"

// whyGuess says why only its path suggests that a commit belongs in repo. It returns "" if the push is sure of that.
//
// A path says little: CI reuses its folders, clones are moved, and a folder may have lost its .git or its .gitignore.
// No memory of earlier pushes tells those from honest changes. So a push is sure of its repository only if:
//
//   - the user has named that repository;
//   - an Inquiry has chosen the commit, with the origin that the server has recorded; or
//   - the source is trusted or has no remote, is the one that the server has recorded, and shares history with the indexed commit.
//
// A plain folder that has changed is never sure.
//
// A guess may replace what only the admin can read, so that a private folder or a rewritten clone needs no flag.
// The push says that it is one, and the catalog refuses it if the repository is public or has readers as it lands.
// That covers a grant during the upload. A proof can't go stale either,
// since the push lands only on the commit that it was proved against.
func (p *pusher) whyGuess(ctx context.Context, repo *api.Repo, commit string) string {
	source := p.source
	clone, isGit := source.tree.(gitTree)
	switch {
	case source.TakeOver, commit == repo.AcknowledgedCommit, commit == beforeWithdrawals(repo.AcknowledgedCommit):
		return ""
	case source.hasHooksName && isUnused(repo):
		// A hook's name was given once, for what was there then.
		return ""
	case source.inquiry != nil && !isUnused(repo):
		return cmp.Or(source.WhyOtherClone(ctx, repo), source.inquiry.doubt)
	case p.options.Vouches != nil && p.options.Vouches(commit):
		return ""
	case isUnused(repo) && (p.options.publishes() || p.options.CreatePublic):
		// The user has asked to publish what is at this path, and no one has been given anything else under this name.
		return ""
	case p.options.Vouches != nil && source.Branch != nil:
		return "is a mirror whose host hasn't confirmed it"
	case !isGit:
		return "is a plain folder, which has no history to prove that it is the same"
	case source.inquiry == nil && source.NeedsOrigin(ctx, repo):
		return cmp.Or(source.WhyOtherClone(ctx, repo), whyUnlistedCommit)
	case p.before != nil && isUnused(repo) && source.hasNoteOf(ctx, repo):
		return "" // It was shared before its first commit.
	case !sharesHistory(ctx, clone.repo, commit, repo):
		return "has a HEAD that shares no history with its indexed commit"
	case p.isMovedHost(ctx):
		return ""
	}
	return source.WhyOtherClone(ctx, repo)
}

// askOriginIfShared gives the source an inquiry, if it needs one for a repository that has readers or is about to. repo may be nil.
func (p *pusher) askOriginIfShared(ctx context.Context, repo *api.Repo) error {
	if p.options.Base != nil {
		return nil // The caller has done so.
	}
	source, opens := p.source, p.options.publishes() && (repo == nil || !repo.Public)
	source.inquiry.Close()
	if !IsShared(repo) && !opens || !source.NeedsOrigin(ctx, repo) {
		return nil
	}
	switch {
	case repo == nil, isUnused(repo) && p.options.publishes(), source.hasNoteOf(ctx, repo):
	case LastCommit(repo) == "":
		return nil // It is a guess.
	default:
		why := source.WhyOtherClone(ctx, repo)
		if why != "" && opens {
			return p.source.errStaysPrivate(why)
		}
		if why != "" {
			return nil
		}
	}
	p.cue = source.cueToAsk(ctx)
	q, err := source.AskOrigin(ctx, p.client, repo, opens)
	if err == nil && !q.isHead && (opens || IsBlank(repo)) {
		err = cmp.Or(q.Wait, errElsewhere)
	}
	if IsWaiting(err) && opens {
		return api.Errorf(api.CodeOtherSource, "To publish its HEAD as it is, add --repo "+source.Name+".", "%s isn't made public, since %v", source.Name, err)
	}
	return err
}

func (s *Source) errStaysPrivate(why string) error {
	name := s.Name
	return api.Errorf(api.CodeOtherSource, "To publish what is there now, add --repo "+name+".", "%s stays private, since %s %s", name, s.Path, why)
}

func (p *pusher) mayBeShared(ctx context.Context, name string) (bool, error) {
	repo, err := p.client.Repo(ctx, name)
	if err != nil {
		return false, err
	}
	if repo.Public {
		return true, nil
	}
	return p.mayHaveReaders(ctx, repo)
}

// errGuess is the refusal of a guess, in the words of the command line.
func (p *pusher) errGuess() error {
	return api.Errorf(api.CodeHasReaders, fmt.Sprintf("If its readers should see what is there now, push that path with --repo %s.", p.source.Name),
		"%s keeps its files, since others can read it, and %s %s", p.source.Name, p.source.Path, p.doubt)
}

// checkKind refuses a plain folder in place of a git repository. That is one that has lost its .git,
// or most of its parts, and its files would include what git never tracked.
func (s *Source) checkKind(repo *api.Repo) error {
	if s.IsGit() || s.TakeOver || LastCommit(repo) == "" {
		return nil
	}
	return api.Errorf(api.CodeOtherSource, "Mend the repository. To index all the folder's files in its place, give its name with --repo.",
		"%s came from git, and %s is no longer a git repository", repo.Name, s.Path)
}

// mayAdopt reports whether a repository that has files but no source may become this source's. A fork holds its
// commit too, so if anyone can read it, the user must say so.
func (p *pusher) mayAdopt(ctx context.Context, repo *api.Repo) (bool, error) {
	switch {
	case p.source.TakeOver, p.source.Adopt, p.options.publishes():
		return true, nil
	case repo.Public:
		return p.options.CreatePublic, nil
	case strings.EqualFold(p.source.GivenName, repo.Name):
		return true, nil
	}
	hasReaders, err := p.mayHaveReaders(ctx, repo)
	return !hasReaders, err
}

func (s *Source) errNotAdopted(repo *api.Repo) error {
	const ifFork = " If this is a fork, give it another name with --repo."
	if repo.Public {
		return api.Errorf(api.CodeOtherSource, "If this is its source, add --public once, or give its name with --repo."+ifFork,
			"%s is public, and Spur has no record that it came from %s", repo.Name, s.Origin.Place)
	}
	return api.Errorf(api.CodeOtherSource, "If this is its source, give its name with --repo once."+ifFork,
		"%s may have readers, and Spur has no record that it came from %s", repo.Name, s.Origin.Place)
}

// mayHaveReaders allows for a gateway of the last release, which doesn't tell a token that can only push.
func (p *pusher) mayHaveReaders(ctx context.Context, repo *api.Repo) (bool, error) {
	if len(repo.Readers) > 0 || repo.Shared && !repo.Public {
		return true, nil
	}
	session, err := p.client.Session(ctx)
	if err != nil {
		return false, err
	}
	return !session.Admin, nil
}
