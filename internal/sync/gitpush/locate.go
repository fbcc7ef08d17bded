package gitpush

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// folders has the server's repositories that came from folders, by the folder's path and by linkNote.
type folders struct{ byFolder, byLink map[string][]api.Repo }

func newFolders() *folders { return &folders{map[string][]api.Repo{}, map[string][]api.Repo{}} }

func (f *folders) add(repo api.Repo) {
	if folder := FolderOf(repo.Origin.Place); folder != "" {
		f.byFolder[folder] = append(f.byFolder[folder], repo)
	}
	if link := linkNote(repo.Origin); link != "" {
		f.byLink[link] = append(f.byLink[link], repo)
	}
}

// own returns the repositories that came from a source's place, or else from its typed path.
func (f *folders) own(id *Identity) []api.Repo {
	atPlace := slices.Clone(f.byFolder[FolderOf(id.Origin.Place)])
	atPlace = slices.DeleteFunc(atPlace, func(repo api.Repo) bool { return repo.Origin.Place != id.Origin.Place })
	if len(atPlace) > 0 {
		return atPlace
	}
	byPath := slices.Concat(f.byFolder[FolderOf(placeOfPath(id.typedPath))], f.byLink[hashOf(id.typedPath)])
	return slices.DeleteFunc(byPath, func(repo api.Repo) bool { return !id.cameByItsPath(repo.Origin) })
}

// places finds the repositories of folders that were renamed, or named with --repo, by
// their paths. It reads the server's list once, and only if it is asked.
type places func() (*folders, error)

func newPlaces(ctx context.Context, c *client.Client) places {
	return sync.OnceValues(func() (*folders, error) {
		onServer := newFolders()
		for repo, err := range c.Repos(ctx) {
			if api.HasCode(err, api.CodeForbidden) {
				break // The token can only push.
			}
			if err != nil {
				return nil, err
			}
			onServer.add(repo)
		}
		return onServer, nil
	})
}

// Find returns the repository that a push of the source would update, or nil if it would create one. Only the admin is shown enough to tell.
func (s *Source) Find(ctx context.Context, c *client.Client) (*api.Repo, error) {
	l := &locator{client: c, source: s, options: Options{places: newPlaces(ctx, c)}}
	if err := l.locate(ctx); err != nil {
		return nil, err
	}
	repo, err := Lookup(ctx, c, s.Name)
	if repo == nil || !s.isSourceOf(ctx, c, repo) {
		return nil, err
	}
	return repo, nil
}

// locator finds the repository that a source belongs to, also under a new name, and gives the source that name.
type locator struct {
	client  *client.Client
	source  *Source
	options Options
}

func (p *pusher) locator() *locator { return &locator{p.client, p.source, p.options} }

// locate gives the source the name of the repository that it already has, whichever that is.
func (l *locator) locate(ctx context.Context) error {
	names := append([]string{l.source.Name}, l.source.Aliases...)
	if found, err := l.source.Locate(ctx, l.client); found || err != nil {
		return err
	}
	if l.source.hasHooksName {
		return l.followRenames(ctx, names) // Its folder's repositories of other names aren't meant.
	}
	onServer, err := l.options.places()
	if err != nil {
		return err
	}
	if own := onServer.own(&l.source.Identity); len(own) > 0 {
		return l.takeName(ctx, own)
	}
	name := l.source.Name
	if err := l.followRenames(ctx, names); err != nil || l.source.Name != name {
		return err
	}
	return l.refuseIfHeld(ctx, onServer.byFolder[FolderOf(l.source.Origin.Place)])
}

// refuseIfHeld is given the repositories that came from the source's path on other machines, under names that the path
// doesn't give. This machine may have a new name, or it may have a fork there. Neither a push to one nor a second copy is safe.
func (l *locator) refuseIfHeld(ctx context.Context, repos []api.Repo) error {
	for _, repo := range repos {
		if !IsBlank(&repo) && l.source.Holds(ctx, l.client, &repo) {
			return api.Errorf(api.CodeOtherSource, "Give that name, or a new one, with --repo.",
				"%s may be the source of %s, which came from %s", l.source.Path, repo.Name, repo.Origin.Place)
		}
	}
	return nil
}

// takeName is given the repositories that came from the source's place. No one has given their names
// for this push, and something else may have taken the place, so a git repository must hold the commit or have the recorded origin.
func (l *locator) takeName(ctx context.Context, own []api.Repo) error {
	if len(own) == 0 {
		return nil
	}
	if len(own) > 1 {
		var names []string
		for _, repo := range own {
			names = append(names, repo.Name)
		}
		return api.Errorf(api.CodeOtherSource, "Give one of them, or a new name, with --repo.", "%s is the source of %s", l.source.Path, strings.Join(names, " and of "))
	}
	repo := &own[0]
	isChangedFolder := !l.source.IsGit() && isOfFolder(repo) && l.source.cameByItsPath(repo.Origin)
	isSameClone := IsShared(repo) && l.source.NeedsOrigin(ctx, repo) && l.source.hasNoteOf(ctx, repo)
	if !isUnused(repo) && !isChangedFolder && !isSameClone && !l.source.Holds(ctx, l.client, repo) {
		hint := fmt.Sprintf("If it is the same, use --repo %s. If it is new, use --repo %s, or another name.", repo.Name, l.source.Name)
		return api.Errorf(api.CodeOtherSource, hint, "%s may now be another repository than the one that %s holds", l.source.Path, repo.Name)
	}
	l.source.Name = repo.Name
	return nil
}

// lookup returns the source's repository, or nil. It may have been renamed since it was located, as during an upload.
func (l *locator) lookup(ctx context.Context) (*api.Repo, error) {
	name := l.source.Name
	repo, err := Lookup(ctx, l.client, name)
	if repo != nil || err != nil || l.source.TakeOver || l.options.Base != nil {
		return repo, err
	}
	if err := l.followRenames(ctx, []string{name}); err != nil || l.source.Name == name {
		return nil, err
	}
	return Lookup(ctx, l.client, l.source.Name)
}

// followRenames finds the source's repository by one of the names that it may have had. That needs no list of the server's.
func (l *locator) followRenames(ctx context.Context, names []string) error {
	var own []api.Repo
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		for former, err := range l.client.FormerNames(ctx, name) {
			if api.HasCode(err, api.CodeForbidden) {
				break // The token can only push, and not to that owner.
			}
			if err != nil {
				return err
			}
			current, err := l.renamedTo(ctx, former)
			if err != nil {
				return err
			}
			if current != nil && !slices.ContainsFunc(own, func(repo api.Repo) bool { return repo.Name == current.Name }) {
				own = append(own, *current)
			}
		}
	}
	return l.takeName(ctx, own)
}

// renamedTo returns the repository that has lost a name, if it came from the source's place. Otherwise it returns nil.
func (l *locator) renamedTo(ctx context.Context, former api.FormerName) (*api.Repo, error) {
	if former.Deleted {
		return nil, nil
	}
	if former.CurrentName == "" {
		if !l.source.isSourceOf(ctx, l.client, &api.Repo{Name: former.Name, Source: former.Source, Origin: former.Origin, AcknowledgedCommit: former.Commit}) {
			return nil, nil
		}
		return nil, api.Errorf(api.CodeForbidden, "Use a token that can push to its new owner as well as to the old one, or give its new name with --repo.",
			"%s has been moved to an owner to which this token can't push", former.Name)
	}
	repo, err := Lookup(ctx, l.client, former.CurrentName)
	if err != nil || repo == nil || !l.source.isSourceOf(ctx, l.client, repo) {
		return nil, err
	}
	return repo, nil
}
