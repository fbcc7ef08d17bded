package gitpush

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/git"
)

// remotes has the URLs of a folder's remotes, by name. They tell a project from its fork, which history can't.
//
// A clone belongs to the project at its own remote. The server keeps a hash of that as Notes.Remote, and
// changes it only along with the files, or when the repository is named. So a fork that is cloned in the
// project's place has another note, even if it first came at the very commit that is indexed.
// A fork can also be fetched into the project's own clone. Its commits then show as those of another remote.
type remotes map[string]string

// own returns the place of the remote named origin, or else of the first by name. It is "" if there is none.
func (r remotes) own() string {
	if origin, exists := r["origin"]; exists || len(r) == 0 {
		return placeOfURL(origin)
	}
	return placeOfURL(r[slices.Min(slices.Collect(maps.Keys(r)))])
}

// note is never "", which stands for a repository that has no note yet.
func (r remotes) note() string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(r.own()))) }

// hostAndPath is git's short form for ssh. Git drops its account when it notes a fetch.
var hostAndPath = regexp.MustCompile(`^([\w.@-]+):([^/].*)$`)

// placeOfURL is the same for a remote by any protocol and login. It keeps an ssh account other than
// a code host's, since the path may lie in that account's home. What it can't read stands for itself.
func placeOfURL(remote string) string {
	place := remote
	if u, err := url.Parse(hostAndPath.ReplaceAllString(remote, "ssh://$1/$2")); err == nil && u.Opaque == "" {
		place = strings.ToLower(u.Host) + u.Path
		if account := u.User.Username(); u.Scheme == "ssh" && account != "" && account != "git" {
			place = account + "@" + place
		}
	}
	return strings.TrimRight(strings.TrimSuffix(strings.TrimRight(place, "/"), ".git"), "/")
}

// folderClone returns the git repository of a source that is a folder. A mirror's clone of a URL isn't one.
func (s *Source) folderClone() (clone git.Repo, ok bool) {
	tree, isGit := s.tree.(gitTree)
	return tree.repo, isGit && FolderOf(s.Origin.Place) != ""
}

// remoteNote returns a source's Notes.Remote, which is "" for a mirror.
func (s *Source) remoteNote(ctx context.Context) (string, error) {
	if plain, isPlain := s.tree.(*folder); isPlain {
		return plain.note(), nil
	}
	clone, ok := s.folderClone()
	if !ok {
		return "", nil
	}
	urls, err := clone.Remotes(ctx)
	return remotes(urls).note(), err
}

// remoteNoteAfter returns the note that repo should have once it holds the commit.
func (p *pusher) remoteNoteAfter(ctx context.Context, repo *api.Repo, commit string) (string, error) {
	keepsFiles := commit == repo.AcknowledgedCommit || (commit == "" && IsBlank(repo))
	isNamed := p.source.TakeOver || repo.Origin.Place == p.source.Replaces
	if keepsFiles && !isNamed && repo.Origin.Remote != "" {
		return repo.Origin.Remote, nil
	}
	return p.source.remoteNote(ctx)
}

// WhyFork says why a commit that shares history with repo's may belong to a fork of it. It returns "" if nothing suggests that.
func (s *Source) WhyFork(ctx context.Context, repo *api.Repo, commit string) string {
	clone, ok := s.folderClone()
	if !ok {
		return ""
	}
	urls, err := clone.Remotes(ctx)
	if err != nil {
		return "has remotes that can't be read"
	}
	if noted := repo.Origin.Remote; noted != "" && noted != remotes(urls).note() {
		return "has another remote than it had, so it may be a fork"
	}
	// A bare repository is the project itself, and a host fetches forks into it to merge them.
	if commit == "" || commit == LastCommit(repo) || clone.Dir == s.Path {
		return ""
	}
	switch isForeign, err := hasForeignCommits(ctx, clone, urls, commit, LastCommit(repo)); {
	case err != nil:
		return "has fetched branches that can't be read"
	case isForeign:
		return "has commits that came from another remote than its own, which may be a fork"
	}
	return ""
}

// hasForeignCommits reports whether head adds a commit to the indexed one that another remote has, and the clone's own lacks.
func hasForeignCommits(ctx context.Context, clone git.Repo, urls remotes, head, indexed string) (bool, error) {
	fetched, err := clone.LastFetched(ctx)
	if err != nil {
		return false, err
	}
	own, all := git.Tips{Commits: []string{indexed}}, git.Tips{Commits: []string{indexed}}
	for name, remote := range urls {
		all.Remotes = append(all.Remotes, name)
		if placeOfURL(remote) == urls.own() {
			own.Remotes = append(own.Remotes, name)
		}
	}
	for remote, commits := range fetched {
		all.Commits = append(all.Commits, commits...)
		if placeOfURL(remote) == urls.own() {
			own.Commits = append(own.Commits, commits...)
		}
	}
	if len(own.Remotes) == len(all.Remotes) && len(own.Commits) == len(all.Commits) {
		return false, nil
	}
	notOwn, err := clone.CountBeyond(ctx, head, own)
	if err != nil {
		return false, err
	}
	madeHere, err := clone.CountBeyond(ctx, head, all)
	return notOwn > madeHere, err
}
