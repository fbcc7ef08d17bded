package mirror

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/wire"
)

// A repository is closed if its remote needs a login, or if its host calls it private. For each of the two,
// the mirror makes it private and notes that in its source, in one write, and takes the note off when it
// opens. So a closed repository that is public with a note was opened by the admin since it closed. One
// without a note wasn't, whatever the records say: they may be new, or the cluster may have been restored.

// closing is what a record knows of the last time that its repository closed.
type closing struct {
	// Since is in Unix milliseconds. A note from before then is of an earlier closing, and has come back with a backup.
	Since int64 `json:"since,omitzero"`
	// Unnoted says that an earlier release has acted on it, and left no note.
	Unnoted bool `json:"unnoted,omitzero"`
}

// next is the closing that has just been seen. It is later than the last, whatever the clock says.
func (c closing) next() closing { return closing{Since: max(time.Now().UnixMilli(), c.Since+1)} }

// note returns the note that a closed repository should have, and whether it has yet to be made private.
func (c closing) note(has int64) (note int64, isNews bool) {
	if has != 0 && has >= c.Since {
		return has, false
	}
	return max(time.Now().UnixMilli(), c.Since), !c.Unnoted
}

func (s state) isClosed() bool { return s.Access != "" && s.Access != forge.Anyone }

func (s *state) noteAccess(gitURL string, now forge.Access) {
	if s.Access == forge.Anyone && now != forge.Anyone {
		s.Closed = s.Closed.next()
	}
	s.URL, s.Access = gitURL, now
}

func (n *hostNews) noteVisibility(private bool) {
	if n.Public && private {
		n.Closed, n.MakePrivate = n.Closed.next(), true
	}
	n.Private, n.Public = private, !private
}

// notes returns what the server's notes should become at an epoch, and whether the repository must be private with them.
func (s state) notes(has api.Notes, epoch int64) (notes api.Notes, private bool) {
	// The backup may be from before the repository opened and closed again. Only a record that knows of a closing can tell.
	if epoch-has.Epoch >= wire.GenerationGap {
		has.Epoch = 0
		if s.Closed.Since == 0 {
			has.Closed = 0
		}
		if s.Host.Closed.Since == 0 {
			has.Private = 0
		}
	}
	notes = has
	var remoteClosed, hostClosed bool
	switch {
	case s.isClosed():
		notes.Closed, remoteClosed = s.Closed.note(has.Closed)
	case s.Access == forge.Anyone:
		notes.Closed = 0
	}
	switch {
	case s.Host.Private:
		notes.Private, hostClosed = s.Host.Closed.note(has.Private)
	case s.Host.Public:
		notes.Private = 0
	}
	notes.Epoch = cmp.Or(notes.Epoch, epoch)
	if notes.Closed == 0 && notes.Private == 0 {
		notes.Epoch = 0
	}
	return notes, remoteClosed || hostClosed || s.Host.MakePrivate
}

// followVisibility puts the server right by the record's last word from the remote and
// from the host. It returns the repository as it then is, or nil if there is none.
func (m *Mirror) followVisibility(ctx context.Context, r *record, id gitpush.Identity) (repo *api.Repo, err error) {
	for range maxSteps {
		repo, err = gitpush.Lookup(ctx, m.config.Client, id.Name)
		if err != nil || repo == nil {
			return nil, err
		}
		err = m.putRight(ctx, r, id, repo)
		if !api.HasCode(err, api.CodeChanged) {
			break
		}
	}
	return repo, err
}

// putRight changes repo, here and on the server.
func (m *Mirror) putRight(ctx context.Context, r *record, id gitpush.Identity, repo *api.Repo) error {
	known, origin := r.get(), repo.Origin
	if !origin.IsSame(id.Origin) || origin.Former {
		// The notes are of another source. If the push is going to take the repository, it can only be made private.
		isClosed := known.isClosed() || known.Host.Private || known.Host.MakePrivate
		if isClosed && repo.Public && id.Check(ctx, m.config.Client, repo) == nil {
			return m.change(ctx, repo, false, repo.Origin)
		}
		return nil
	}
	isUnvouched := (origin.Closed != 0 && known.Closed.Since == 0) || (origin.Private != 0 && known.Host.Closed.Since == 0)
	if isUnvouched && m.epoch.Load() == 0 {
		if err := m.noteCluster(ctx); err != nil {
			return err
		}
	}
	var private bool
	origin.Notes, private = known.notes(origin.Notes, m.epoch.Load())
	if repo.Public && !private && origin != repo.Origin && (known.Closed.Unnoted || known.Host.Closed.Unnoted) {
		m.config.Log.Warn("stays public, as an earlier release left it, though it is closed on its host", "repo", repo.Name)
	}
	// An earlier release hid it for an outage. The note that it now gets is no change of its settings.
	notesOutage := known.Closed.Since == 0 && known.HiddenVersion == repo.Version && origin.Private == 0
	if err := m.change(ctx, repo, repo.Public && !private, origin); err != nil {
		return err
	}
	return r.update(func(s *state) {
		if notesOutage {
			s.HiddenVersion = repo.Version
		}
		s.Host.MakePrivate = s.Host.MakePrivate && s.Host.Closed != known.Host.Closed // It may have closed again meanwhile.
		s.Closed = closing{Since: max(s.Closed.Since, origin.Closed)}
		s.Host.Closed = closing{Since: max(s.Host.Closed.Since, origin.Private)}
	})
}

// change gives repo these settings, unless it has them.
func (m *Mirror) change(ctx context.Context, repo *api.Repo, public bool, origin api.Origin) error {
	if public == repo.Public && origin == repo.Origin {
		return nil
	}
	change, err := m.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{Public: &public, Origin: &origin})
	if err != nil {
		return err
	}
	if repo.Public && !public {
		m.config.Log.Warn("private, as it is closed on its host; 'spur repo set --public' opens it all the same", "repo", repo.Name)
	}
	repo.Public, repo.Version = public, change.Version
	repo.Source, repo.Origin = origin.Place, origin
	return nil
}

// followAccess tries the remote with no login, and puts the server right. It must come between a fetch and its push,
// so that it covers the commit that was fetched. If the fetch failed, fetched is "". undecided is why the host gave no verdict.
func (m *Mirror) followAccess(ctx context.Context, r *record, id gitpush.Identity, gitURL, fetched string) (undecided, err error) {
	now, undecided := forge.TryAccess(ctx, gitURL)
	if undecided != nil {
		return undecided, nil
	}
	return nil, m.obeyAccess(ctx, r, id, gitURL, fetched, now)
}

func (m *Mirror) obeyAccess(ctx context.Context, r *record, id gitpush.Identity, gitURL, fetched string, now forge.Access) error {
	if err := r.update(func(s *state) { s.noteAccess(gitURL, now) }); err != nil {
		return err
	}
	if now == forge.Absent && fetched == "" {
		return m.beginOutage(ctx, r, id)
	}
	if fetched != "" || now == forge.Login {
		if err := m.endOutage(ctx, r, id, fetched); err != nil {
			return err
		}
	}
	_, err := m.followVisibility(ctx, r, id)
	return err
}

// followSSHAccess is followAccess for a remote that is reached by ssh, which always has a login. So it counts as closed, unless
// anyone can fetch it from the web: at the address that its host lists, that it was mirrored from before, or that its path suggests.
func (s *step) followSSHAccess(ctx context.Context, fetched string) (undecided, err error) {
	known := s.record.get()
	if l := s.onHost(); l != nil {
		known.URL = l.org.PageURL(l.Path) + ".git"
	}
	if strings.Contains(known.URL, "://") {
		return s.followAccess(ctx, s.record, s.id, known.URL, fetched)
	}
	repo, err := s.lookup(ctx)
	if err != nil {
		return nil, err
	}
	// Many ssh hosts have no web server, so the guess is tried only where it could keep a repository public.
	if repo != nil && repo.Public && s.remote.account == "" && !known.Host.Private {
		guess := (&url.URL{Scheme: "https", Host: s.remote.host, Path: s.remote.path + ".git"}).String()
		if now, _ := forge.TryAccess(ctx, guess); now == forge.Anyone {
			return nil, s.obeyAccess(ctx, s.record, s.id, guess, fetched, now)
		}
	}
	return nil, s.obeyAccess(ctx, s.record, s.id, "", fetched, forge.Login)
}

// beginOutage makes private a repository whose remote may only be away, so that endOutage can undo it.
func (m *Mirror) beginOutage(ctx context.Context, r *record, id gitpush.Identity) error {
	repo, err := gitpush.Lookup(ctx, m.config.Client, id.Name)
	if err != nil || repo == nil {
		return err
	}
	wasPublic := repo.Public
	if err := m.putRight(ctx, r, id, repo); err != nil {
		_, err = m.followVisibility(ctx, r, id) // Someone else has changed it, so it won't be undone.
		return err
	}
	if !wasPublic || repo.Public {
		return nil
	}
	return r.update(func(s *state) { s.HiddenVersion = repo.Version })
}

// endOutage makes a repository public again if its remote was only away: anyone can
// fetch the very commit that was public, and nobody has changed its settings meanwhile.
func (m *Mirror) endOutage(ctx context.Context, r *record, id gitpush.Identity, fetched string) error {
	known := r.get()
	if known.HiddenVersion == "" {
		return nil
	}
	repo, err := gitpush.Lookup(ctx, m.config.Client, id.Name)
	if err != nil {
		return err
	}
	isOpen := known.Access == forge.Anyone && !known.Host.Private
	if repo != nil && isOpen && fetched == repo.AcknowledgedCommit && repo.Version == known.HiddenVersion {
		origin := repo.Origin
		origin.Closed = 0
		if err := m.change(ctx, repo, true, origin); err != nil {
			return err
		}
		m.config.Log.Info("public again, as its remote is back unchanged", "repo", repo.Name)
	}
	return r.update(func(s *state) { s.HiddenVersion = "" })
}

// urlOf is the URL of a place, less the scheme, which a place doesn't keep. It is "" for a folder, or one in an ssh account.
func urlOf(place string) string {
	if gitpush.Anywhere(place) != place {
		return ""
	}
	return "//" + place
}

// urls returns where to try the remote of a record with no target. The first that gives a verdict counts. from may be nil.
func (s state) urls(from *source) []string {
	gitURL := s.URL
	if gitURL == "" && s.Access != "" {
		gitURL = urlOf(s.Place) // Earlier releases kept no URL.
	}
	_, path, _ := strings.Cut(s.Place, "/")
	switch {
	case strings.Contains(gitURL, "://"):
		return []string{gitURL}
	case from != nil && from.org != nil:
		return []string{from.org.Site() + "/" + path + ".git"}
	case gitURL == "":
		return nil
	}
	return []string{"https:" + gitURL, "http:" + gitURL}
}

// followAccessOf is followAccess for a record that has no target. from may be nil.
func (m *Mirror) followAccessOf(ctx context.Context, r *record, from *source) error {
	s := r.get()
	if s.Name == "" || s.Place == "" || s.Left {
		return nil
	}
	var failures error
	for _, gitURL := range s.urls(from) {
		undecided, err := m.followAccess(ctx, r, gitpush.Identity{Name: s.Name, Origin: s.origin(), Adopt: true}, gitURL, "")
		if undecided == nil {
			return err
		}
		failures = errors.Join(failures, undecided)
	}
	return failures
}

// hold deals with a repository that has left, while none may be deleted. It must not stay public once it has closed.
func (m *Mirror) hold(ctx context.Context, r *record) error {
	if r.get().HostID != "" {
		return m.hide(ctx, r)
	}
	return m.followAccessOf(ctx, r, nil)
}

// hide makes private a repository that is no longer listed. To a token that can't
// read private repositories, that is the only sign of its having turned private.
func (m *Mirror) hide(ctx context.Context, r *record) error {
	s := r.get()
	if s.Name == "" || s.HostID == "" {
		return nil
	}
	repo, err := gitpush.Lookup(ctx, m.config.Client, s.Name)
	if err != nil || repo == nil || !repo.Public || !repo.Origin.HasSameID(s.origin()) {
		return err
	}
	if _, err := m.config.Client.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{Public: new(false)}); err != nil {
		return err
	}
	m.config.Log.Info("private, as its host no longer lists it", "repo", repo.Name)
	return nil
}
