package mirror

import (
	"errors"
	"net/url"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

const (
	howToOpen = "; 'spur repo set --public' opens it all the same"
	whyClosed = "private, as it is closed on its host" + howToOpen
)

// followGates puts the server right by the last word from the remote and from the host.
func followGates(f *facts) action {
	if f.repo == nil {
		return nil
	}
	origin := f.repo.Origin
	if !origin.IsSame(f.origin) || origin.Former {
		return hideBeforeTaking(f)
	}
	// The mirror's own notes are no change of the settings.
	if f.changedFrom != nil && f.changedFrom.Version == f.known.HiddenVersion && origin.Private == 0 {
		f.known.HiddenVersion = f.changedTo
	}
	var hide bool
	origin.Notes, hide = f.known.notes(origin.Notes, f.epoch, f.now)
	if origin != f.repo.Origin || (hide && f.repo.Public) {
		return change{public: f.repo.Public && !hide, origin: origin, why: whyClosed}
	}
	f.known.Remote, f.known.Host = f.known.Remote.obeyed(origin.Closed), f.known.Host.obeyed(origin.Private)
	return nil
}

// hideBeforeTaking is for a repository whose notes are another source's. If the push is going to take it, it can only be made private.
func hideBeforeTaking(f *facts) action {
	if !f.repo.Public || (!f.known.Remote.bars() && !f.known.Host.bars()) {
		return nil
	}
	takes, question := f.prove(proof{claim: mayTake})
	if !takes {
		return question
	}
	return change{origin: f.repo.Origin, why: whyClosed}
}

// tryAsStranger comes between the fetch and the push, so that its verdict covers the commit that was
// fetched. A fetch with no login fails once the remote has closed, so it goes on after a failure too.
func tryAsStranger(f *facts) action {
	switch remote, listed := f.target.remote, f.target.onHost(); {
	case remote.host == "":
		return nil
	case !remote.isSSH():
		return f.tryURL(remote.url)
	case listed != nil:
		return f.tryURL(listed.org.PageURL(listed.Path) + ".git")
	case f.known.URL != "":
		return f.tryURL(f.known.URL)
	}
	return guessWebURL(f)
}

// guessWebURL is for a remote that is known only by ssh, which always has a login. It counts as closed, unless anyone can
// fetch the same path by https. Many ssh hosts have no web server, so that is tried only where it could keep a repository public.
func guessWebURL(f *facts) action {
	remote := f.target.remote
	if f.repo != nil && f.repo.Public && remote.account == "" && !f.known.Host.isClosed() {
		guess := (&url.URL{Scheme: "https", Host: remote.host, Path: remote.path + ".git"}).String()
		if answer, isAnswered := f.access[guess]; !isAnswered || answer.access == forge.Anyone {
			return f.tryURL(guess)
		}
	}
	f.known.Remote.see(true, f.now)
	return followGates(f)
}

var errUnchecked = api.Errorf(api.CodeForbidden, "List its http or https URL. If it should be public whatever its host does, add --public-unchecked.",
	"it is public, and over ssh nothing shows whether its host has closed it, so it gets no new commit")

// requireCheck is for a public repository that only ssh reaches. The admin has opened it, maybe because its host
// gives it to anyone by some way that the mirror doesn't know. If the host closed that, nothing here would change.
func requireCheck(f *facts) action {
	isUnchecked := f.target.remote.isSSH() && f.known.URL == "" && !f.known.Host.isClosed()
	if !isUnchecked || f.publicUnchecked || f.pushed != nil || f.repo == nil || !f.repo.Public {
		return nil
	}
	refs, _ := f.refPlan() // followRefs reports a failure.
	if len(refs.Push) > 0 || (f.fetched.head != "" && f.fetched.head != f.repo.AcknowledgedCommit) {
		return finish{errUnchecked}
	}
	return nil
}

// tryFormerURL keeps a repository that no source lists, and that may not be deleted, from staying public once it has closed.
func tryFormerURL(f *facts) action {
	if f.repo == nil || (!f.repo.Public && !f.hasJustHidden()) {
		return nil
	}
	var failures error
	for _, gitURL := range f.formerURLs() {
		if next := f.tryURL(gitURL); next != nil || f.access[gitURL].err == nil {
			return next
		}
		failures = errors.Join(failures, f.access[gitURL].err)
	}
	return finish{failures}
}

func (f *facts) formerURLs() []string {
	place := f.origin.Place
	_, path, _ := strings.Cut(place, "/")
	switch {
	case f.known.URL != "":
		return []string{f.known.URL}
	case f.target.from.org != nil:
		return []string{f.target.from.org.Site() + "/" + path + ".git"}
	case place == "" || gitpush.Anywhere(place) != place:
		return nil // It is a folder, here or in an ssh account.
	}
	return []string{"https://" + place, "http://" + place}
}

// tryURL moves the remote's gate by what a URL says to a stranger. Without a verdict, it stays.
func (f *facts) tryURL(gitURL string) action {
	answer, isAnswered := f.access[gitURL]
	if !isAnswered {
		return tryAccess{gitURL}
	}
	if answer.err != nil {
		return nil
	}
	f.known.URL = gitURL
	f.known.Remote.see(answer.access != forge.Anyone, f.now)
	mayBeOutage := answer.access == forge.Absent && (f.fetched == nil || f.fetched.head == "")
	switch {
	case answer.access == forge.Login:
		f.known.HiddenVersion = ""
	case mayBeOutage && f.hasJustHidden():
		f.known.HiddenVersion = f.changedTo
	}
	return followGates(f)
}

func (f *facts) hasJustHidden() bool {
	return f.changedFrom != nil && f.changedFrom.Public && f.repo != nil && !f.repo.Public
}

// endOutage makes a repository public again if its remote was only away: anyone can
// fetch the very commit that was public, and nobody has changed its settings meanwhile.
func endOutage(f *facts) action {
	if f.known.HiddenVersion == "" || f.fetched.head == "" || f.undecided() != nil {
		return nil
	}
	isUnchanged := f.repo != nil && f.repo.Version == f.known.HiddenVersion && f.repo.AcknowledgedCommit == f.fetched.head
	if isUnchanged && !f.repo.Public && f.known.Remote.Is == open && !f.known.Host.isClosed() {
		return change{public: true, origin: f.repo.Origin, why: "public again, as its remote is back unchanged"}
	}
	f.known.HiddenVersion = ""
	return nil
}

// undecided is why the remote's access isn't known, if it was tried and isn't.
func (f *facts) undecided() (why error) {
	for _, answer := range f.access {
		why = errors.Join(why, answer.err)
	}
	return why
}

// isOpenToAll reports a target whose code anyone may see, whichever repository it is.
func (f *facts) isOpenToAll() bool {
	switch {
	case f.known.Host.isClosed(), f.target.remote.isSSH():
		return false
	case f.target.remote.host != "":
		return f.known.Remote.Is == open
	}
	return f.public
}

// isNewUnderPublic reports a repository to which --public may apply. What has been on the server may have been made private since.
func (f *facts) isNewUnderPublic() bool {
	return f.public && f.known.Name == "" && !f.known.Host.bars() && (f.repo == nil || f.repo.Source == "")
}
