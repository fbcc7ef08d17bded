package mirror

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/gitpush"
)

// signs are what a URL shows of its repository besides the history, which a fork shares. No push or rename changes them so that they
// cease to match, and a fork that takes the URL mostly does. They come with the listing of the refs, and cost no request.
type signs struct {
	// Redirect is the URL to which the host sends git, as it does after a rename, until another repository takes the old path.
	Redirect string `json:"redirect,omitempty"`
	// Pulls counts the refs of its pull requests. GitHub and Gitea keep those for good, and give a fork none.
	Pulls int `json:"pulls,omitzero"`
	// Birth and Remote are gitpush.NotesOfClone, for a URL on this machine.
	Birth  string `json:"birth,omitempty"`
	Remote string `json:"remote,omitempty"`
}

var pullRef = regexp.MustCompile(`(?m)\trefs/pull/\d+/head$`)

func (c clone) signsIn(ctx context.Context, listing, redirect string) signs {
	found := signs{Redirect: redirect, Pulls: len(pullRef.FindAllStringIndex(listing, -1))}
	if local, ok := c.onThisMachine(); ok {
		found.Birth, found.Remote = gitpush.NotesOfClone(ctx, local)
	}
	return found
}

// requireSameSigns keeps state.Signs. While they differ, readers get nothing new and lose nothing. A listing's ids make it needless.
func requireSameSigns(f *facts) action {
	if f.target.path != "" || f.target.listed != nil || f.pushed != nil {
		return nil
	}
	id, question := f.idAtURL()
	if question != nil {
		return question
	}
	if !f.needsNoProofOfReturn() && gitpush.LastCommit(f.repo) != "" {
		if id != "" && f.known.ID != "" {
			f.known.HasOtherID = id != f.known.ID
		}
		// A host's admin can delete one here and there.
		if 2*f.fetched.signs.Pulls < f.known.Signs.Pulls {
			f.known.HasLostPulls = true
		}
		why, question := f.whyUnlike()
		if question != nil {
			return question
		}
		if why != "" {
			f.known.UnlikeAt = f.beginDoubt()
			return f.refuseAsFork(why)
		}
	}
	f.known.Signs, f.known.UnlikeAt, f.known.HasLostPulls = f.fetched.signs, "", false
	f.known.ID, f.known.HasOtherID = cmp.Or(id, f.known.ID), false
	return nil
}

// idAtURL returns what the host calls the repository that was fetched, or "". Once it has told, it is asked only before a change.
func (f *facts) idAtURL() (string, action) {
	switch {
	case f.identified != nil:
		return *f.identified, nil
	case !strings.HasPrefix(f.target.remote.scheme, "http"), f.known.ID != "" && f.repo != nil && f.bringsNothingNew():
		return "", nil
	}
	return "", identify{}
}

func (s *step) identify(ctx context.Context) string {
	remote, at := s.target.clone(ctx), cmp.Or(s.fetched.signs.Redirect, s.target.remote.url)
	return s.identifier.Identify(ctx, forge.Question{
		URL: at, WasAnswered: s.known.ID != "", Transport: remote.TransportFor,
		IsDirect: func() bool { return isSameAddress(remote.ExpandURL(ctx, at), at) },
		Logins:   []func(context.Context, string) string{remote.LoginFor, remote.LoginSentTo},
	})
}

// isSameAddress passes over a login that git's url.insteadOf has added.
func isSameAddress(expanded, plain string) bool {
	r, err := parseRemote(expanded)
	return expanded == plain || (err == nil && r.url == plain)
}

// whyUnlike says how the signs differ from those of the repository that was pushed. It returns "" if they match.
func (f *facts) whyUnlike() (string, action) {
	was, now := f.known.Signs, f.fetched.signs
	// The server has the new folder's note once the user has said that the host has moved.
	isSameFolder := was.Birth == "" || now.Birth == was.Birth || (now.Birth != "" && now.Birth == f.repo.Origin.Remote)
	if !isSameFolder && (now.Remote == "" || now.Remote != was.Remote) {
		return "another folder has taken its path", nil
	}
	if f.known.HasOtherID {
		return "its host gives it another id than before", nil
	}
	if f.known.HasLostPulls {
		return "its remote lacks most of the pull requests that it had", nil
	}
	showsRedirects := strings.HasPrefix(f.target.remote.scheme, "http")
	if was.Redirect == "" || was.Redirect == now.Redirect || !showsRedirects {
		return "", nil
	}
	isSame, question := f.prove(proof{claim: hasMovedOn})
	if isSame || question != nil {
		return "", question
	}
	return "its URL no longer leads to the repository that was at " + was.Redirect, nil
}

// inheritDoubts is for a record that didn't push the server's commit. Another source's under the same --data may have, as before a list was renamed.
func (s *step) inheritDoubts() error {
	if s.repo == nil || s.target.remote.url == "" || s.target.listed != nil {
		return nil
	}
	last := gitpush.LastCommit(s.repo)
	knowsLast := func(known state) bool {
		return (known.Commit == last && !known.IsCopied) || known.AbsentAt == last || known.UnlikeAt == last
	}
	if last == "" || knowsLast(s.known) {
		return nil
	}
	others := s.otherRecords()
	from := slices.IndexFunc(others, knowsLast)
	// A cluster that is restored at another address gives each source a new folder.
	if isNew := s.known.Ancestor == "" && s.known.doubtedAt() == ""; from < 0 && isNew {
		from = slices.IndexFunc(others, func(other state) bool { return other.precedeRestore(s.clusterEpoch.Load()) })
	}
	if from < 0 {
		return nil
	}
	known := s.known
	known.doubts, known.SharedDoubt = others[from].doubts, cmp.Or(others[from].SharedDoubt, known.SharedDoubt)
	return s.save(known)
}

// otherRecords reads the target's in every folder of --data.
func (s *step) otherRecords() (others []state) {
	data := os.DirFS(s.config.Data)
	for _, given := range []string{"", s.repo.Name} {
		names, _ := fs.Glob(data, "*/"+hash(recordID(s.target.key(), given))+recordSuffix) // The pattern is valid.
		for _, name := range names {
			text, _ := fs.ReadFile(data, name) // Its own source reports one that can't be read.
			if other, err := decodeState(text, ""); err == nil {
				others = append(others, other)
			}
		}
	}
	return others
}

// hasMovedOn asks for the repository where it last was. The login goes along only if that is on the same host. A failure proves nothing.
func (s *step) hasMovedOn(ctx context.Context) bool {
	earlier, now := s.known.Signs.Redirect, cmp.Or(s.fetched.signs.Redirect, s.target.remote.url)
	if isSamePlace(earlier, now) {
		return true
	}
	remote := s.target.clone(ctx)
	remote.url = earlier
	return isSamePlace(remote.list(ctx, gitpush.Selection{}).signs.Redirect, now)
}

func isSamePlace(a, b string) bool {
	first, firstErr := parseRemote(a)
	second, secondErr := parseRemote(b)
	return firstErr == nil && secondErr == nil && strings.EqualFold(first.key(), second.key())
}
