package gitpush

import (
	"context"
	"strings"

	"github.com/spur-search/spur/api"
)

// layout ends the commit of a plain folder, and says how its repository stands to the folder. Being part of the commit,
// it is the same for every pusher, and a push that races with a change of it fails on its base.
type layout string

const (
	// unrecorded is that of an earlier release, which left a repository as it was when it divided its folder.
	unrecorded layout = ""
	// whole has the folder's files.
	whole layout = "whole"
	// beside has them without the git repositories that appeared under the folder while it was followed.
	beside layout = "beside"
	// divided has the files from before the folder was divided. What was added since was left out, or became
	// repositories with other readers. So it gets no more files, whatever becomes of the folder, until the user names it.
	// Only a follower that has pushed the folder in one piece knows better: the push that made the mark couldn't know of it.
	divided layout = "divided"
)

// folderPrefix begins the commit of a plain folder.
const folderPrefix = "folder-"

func isOfFolder(repo *api.Repo) bool {
	return repo != nil && strings.HasPrefix(repo.AcknowledgedCommit, folderPrefix)
}

func layoutOf(commit string) layout {
	_, suffix, _ := strings.Cut(commit, "+")
	return layout(suffix)
}

// withLayout returns the commit that has the same files as a folder's, and that layout.
func withLayout(commit string, l layout) string {
	files, _, _ := strings.Cut(commit, "+")
	return files + "+" + string(l)
}

func isMarkedDivided(repo *api.Repo) bool {
	return isOfFolder(repo) && layoutOf(repo.AcknowledgedCommit) == divided
}

// dividedHint is for any refusal of a divided folder, where a bare "use --repo" would show more than the user expects.
const dividedHint = "To close that repository, use 'spur repo set' or 'spur repo delete'. To have it follow the folder again, move the git repositories out, " +
	"and give its name with --repo once. Its readers then get all of the folder's files, hidden ones too."

// checkDivided refuses the push of a folder that is or was divided, and first has the server keep that. The repository may be nil.
func (p *pusher) checkDivided(ctx context.Context, repo *api.Repo) error {
	if p.source.TakeOver || p.source.isFollowed || (!p.source.isDivided && !isMarkedDivided(repo)) {
		return nil
	}
	return p.refuseAsDivided(ctx, repo)
}

// evidence says whether the server has a git repository from under a folder.
type evidence int

const (
	absent evidence = iota
	present
	// unseen is all that a token that can only push knows, as it can't read the server's list.
	unseen
)

// checkEarlierDivision is for a folder that an earlier release pushed, and that holds no git repository now. If one has come from under it,
// nothing tells whether that divided it or had left before. So it may go on as a whole only if that shows no one anything new.
func (p *pusher) checkEarlierDivision(ctx context.Context, repo *api.Repo, commit string) error {
	if p.source.earlierDivision == absent || p.source.isFollowed || !isOfFolder(repo) || layoutOf(repo.AcknowledgedCommit) != unrecorded {
		return nil
	}
	if commit == withLayout(repo.AcknowledgedCommit, layoutOf(commit)) {
		return nil
	}
	if p.source.earlierDivision == unseen {
		return api.Errorf(api.CodeOtherSource, "Push it once with the admin token. Or give its name with --repo once, which shows its readers all of the folder's files.",
			"%s keeps its old files, since an earlier release pushed it, and this token can't see whether files have been kept out of it since", p.source.Name)
	}
	if repo.Public || len(repo.Readers) > 0 || p.options.publishes() {
		return p.refuseAsDivided(ctx, repo)
	}
	return nil
}

func (p *pusher) refuseAsDivided(ctx context.Context, repo *api.Repo) error {
	if repo != nil {
		if err := p.source.Check(ctx, p.client, repo); err != nil {
			return err
		}
	}
	if isOfFolder(repo) && !isMarkedDivided(repo) {
		p.unproved = repo.Source == ""
		if _, err := p.replace(ctx, repo, change{commit: withLayout(repo.AcknowledgedCommit, divided), files: each(nil)}); err != nil {
			return err
		}
	}
	const ifFollowed = " They also do if a running 'spur up' was following the folder when the first git repository appeared."
	return api.Errorf(api.CodeOtherSource, dividedHint+ifFollowed,
		"%s keeps its old files, since git repositories have been found in %s, and what lies in it is pushed part by part", p.source.Name, p.source.Path)
}
