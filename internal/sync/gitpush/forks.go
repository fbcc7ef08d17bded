package gitpush

import (
	"context"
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
// A fork can also be fetched into the project's own clone. See Inquiry for that.
type remotes map[string]string

// ownName returns origin, or else the first remote by name.
func (r remotes) ownName() string {
	if _, exists := r["origin"]; exists || len(r) == 0 {
		return "origin"
	}
	return slices.Min(slices.Collect(maps.Keys(r)))
}

// own returns the place of that remote. It is "" if there is none.
func (r remotes) own() string { return placeOfURL(r[r.ownName()]) }

// note is never "", which stands for a repository that has no note yet.
func (r remotes) note() string { return hashOf(r.own()) }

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
	return tree.repo, isGit && s.Branch == nil
}

// remoteNote returns a source's ProjectNote, which is "" for a mirror.
func (s *Source) remoteNote(ctx context.Context) (string, error) {
	if s.inquiry != nil {
		return s.inquiry.note, nil
	}
	if plain, isPlain := s.tree.(*folder); isPlain {
		return noteOfFolder(plain.root), nil
	}
	clone, ok := s.folderClone()
	if !ok {
		return "", nil
	}
	urls, err := clone.Remotes(ctx)
	if err != nil || len(urls) > 0 {
		return remotes(urls).note(), err
	}
	// To have no remote is no sign of a project. Such a repository is only itself, and no copy passes for it.
	return noteOfClone(ctx, clone), nil
}

// noteOfFolder tells a folder from any other that takes its path. It is "" if the file system can't, since inodes alone are reused.
func noteOfFolder(dir string) string {
	inode, made, err := birthOf(dir)
	if err != nil || made.Unix() <= 0 {
		return ""
	}
	return hashOf(fmt.Sprint(inode, made.UnixNano()))
}

// noteOfClone is the same for all of a clone's work trees, wherever it is moved on its disk.
func noteOfClone(ctx context.Context, clone git.Repo) string {
	common, _ := clone.CommonDir(ctx) // Without it there is no note, which proves nothing.
	return noteOfFolder(common)
}

// NotesOfClone returns what tells a git repository from a fork in its place: its folder's birth, and its own remote. Each is "" if it has none.
func NotesOfClone(ctx context.Context, clone git.Repo) (birth, remote string) {
	urls, _ := clone.Remotes(ctx) // What can't be read proves nothing.
	if len(urls) > 0 {
		remote = remotes(urls).note()
	}
	return noteOfClone(ctx, clone), remote
}

// namesNoProject reports the notes that tell nothing: none at all, or that there was no remote.
func namesNoProject(note string) bool { return note == "" || note == remotes{}.note() }

// remoteNoteAfter returns the note that repo should have once it holds the commit.
func (p *pusher) remoteNoteAfter(ctx context.Context, repo *api.Repo, commit string) (string, error) {
	noted := ProjectNote(repo.Origin)
	if p.source.Branch != nil && repo.Origin.Place == p.source.Origin.Place {
		return noted, nil // A mirror's clone knows nothing of the folder, from which a hook may push too.
	}
	isNamed := p.source.TakeOver || repo.Origin.Place == p.source.Replaces
	switch q := p.source.inquiry; {
	case isNamed:
	case q != nil && q.isLate && !p.isPrivateOriginal(ctx, repo):
		return p.source.lateNote(ctx, q.note), nil
	case p.source.isTrusted(repo) && p.source.hasNoteOf(ctx, repo):
		return noted, nil
	}
	keepsFiles := commit == repo.AcknowledgedCommit || (commit == "" && IsBlank(repo))
	if !keepsFiles || isNamed || !p.source.IsGit() {
		return p.source.remoteNote(ctx)
	}
	if p.isMovedHost(ctx) || p.isPrivateOriginal(ctx, repo) || (namesNoProject(noted) && p.source.WhyOtherClone(ctx, repo) == "") {
		return p.source.remoteNote(ctx)
	}
	return noted, nil
}

// isPrivateOriginal reports the very folder that was pushed with no remote, while only the admin can read its repository.
// If it has gained a remote since, that is the origin with which it will be shared.
func (p *pusher) isPrivateOriginal(ctx context.Context, repo *api.Repo) bool {
	clone, isFolder := p.source.folderClone()
	noted := ProjectNote(repo.Origin)
	if !isFolder || IsShared(repo) || noted == "" || noted != noteOfClone(ctx, clone) || !hasRemote(ctx, clone) {
		return false
	}
	mayHaveReaders, err := p.mayHaveReaders(ctx, repo)
	return err == nil && !mayHaveReaders
}

// isMovedHost reports a host's repository that the user says is the same project. They all get new folders
// when the host moves to another disk, and nothing else tells one of those from a fork in its place.
func (p *pusher) isMovedHost(ctx context.Context) bool {
	return p.options.KeepRefs && p.source.isHosted(ctx)
}

// WhyOtherClone says why the source may be no clone of the project that repo came from. It returns "" if it is proved to be one.
func (s *Source) WhyOtherClone(ctx context.Context, repo *api.Repo) string {
	clone, isFolder := s.folderClone()
	if !isFolder {
		return ""
	}
	noted := ProjectNote(repo.Origin)
	note, err := s.remoteNote(ctx)
	switch {
	case err != nil:
		return "has remotes that can't be read"
	case noted != "" && noted == note, s.hasLateRemote(ctx, repo, note):
		return ""
	case !namesNoProject(noted), noted != "" && hasRemote(ctx, clone):
		return "is a copy, or has another remote than it had, so it may be a fork"
	case LastCommit(repo) == "", !hasRemote(ctx, clone):
		return ""
	}
	// An early release has recorded no origin. Only a clone that is at the indexed commit may give one, and not if readers would rely on it.
	isReliedOn := IsShared(repo) && repo.Source != "" && !s.isTrusted(repo)
	if head, err := clone.Head(ctx); err == nil && head == LastCommit(repo) && !isReliedOn {
		return ""
	}
	return "isn't known to be the clone that was pushed, so it may be a fork"
}

// hasNoteOf reports a source with the very origin, or the very folder, that the server has recorded.
func (s *Source) hasNoteOf(ctx context.Context, repo *api.Repo) bool {
	note, err := s.remoteNote(ctx)
	return err == nil && note != "" && (note == ProjectNote(repo.Origin) || s.hasLateRemote(ctx, repo, note))
}

// hasLateRemote reports the very folder that was pushed with no remote, and that has had only one since. note is the source's own.
// Its readers need no new word from the user: a commit that both it and that remote have is one that they would have got anyway.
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

// isHosted reports a bare repository with no remote, as a host keeps them.
func (s *Source) isHosted(ctx context.Context) bool {
	clone, isFolder := s.folderClone()
	return isFolder && !s.isWorkTree() && !hasRemote(ctx, clone)
}

func hasRemote(ctx context.Context, clone git.Repo) bool {
	urls, err := clone.Remotes(ctx)
	return err != nil || len(urls) > 0
}
