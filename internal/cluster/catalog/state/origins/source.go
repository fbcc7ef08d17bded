package origins

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

// sourced is a row or a command that says where a repository comes from.
type sourced interface {
	GetSource() string
	GetOrigin() *wire.Origin
}

// Of returns the origin of a row or a command.
func Of(s sourced) api.Origin {
	o := s.GetOrigin()
	if o == nil {
		return originOfText(s.GetSource())
	}
	return api.Origin{
		Place: s.GetSource(), HostID: o.HostId, Created: o.HostCreated, Sync: o.Sync, Runner: o.Runner, Former: o.Former, Trusted: o.Trusted,
		Notes: api.Notes{
			Closed: o.RemoteClosedMs, Private: o.HostClosedMs, Epoch: o.ClosedEpoch, Held: o.Held, Branch: o.Branch, Remote: o.Remote, Doubted: o.Doubted,
		},
	}
}

// Encode returns all of an origin but its place, which is the command's source.
func Encode(o api.Origin) *wire.Origin {
	return &wire.Origin{
		HostId: o.HostID, HostCreated: o.Created, Sync: o.Sync, Runner: o.Runner, Former: o.Former, Trusted: o.Trusted, Doubted: o.Doubted,
		RemoteClosedMs: o.Closed, HostClosedMs: o.Private, ClosedEpoch: o.Epoch, Held: o.Held, Branch: o.Branch, Remote: o.Remote,
	}
}

// CheckSource refuses a push that may not belong in a repository, which may be nil: one from
// another source, or a guess that would reach readers. It is final only as the push is accepted.
func CheckSource(repo *wire.Repo, c *wire.Accept) *api.Error {
	if replacesSource(repo, c) && !c.TakeOver {
		if !MovesSource(repo, c) {
			return api.Errorf(api.CodeOtherSource, "Read the repository's origin, and push again with it.", "the origin of %s has changed", repo.Name)
		}
		return api.Errorf(api.CodeOtherSource, "Push to another name, or set take_over to replace that repository and give this one its readers.",
			"%s comes from %q, not from %q", repo.Name, repo.Source, c.Source)
	}
	isRepeat := c.Commit.GetId() == repo.GetAcknowledged().GetId()
	if c.Guess && isSharedAfter(repo, c) && (!isRepeat || ChangesSource(repo, c)) {
		return api.Errorf(api.CodeHasReaders, "If its readers should see these files, push them without guess.",
			"others can read %s, so it takes no push that is a guess", cmp.Or(repo.GetName(), c.Name))
	}
	return nil
}

// ChangesSource reports whether a command would give the repository another source, or other details of it.
func ChangesSource(repo *wire.Repo, c sourced) bool {
	if c.GetOrigin() == nil {
		return c.GetSource() != "" && c.GetSource() != repo.GetSource()
	}
	return c.GetSource() != "" && Of(c) != Of(repo)
}

// replacesSource is ChangesSource for a repository that has one.
func replacesSource(repo *wire.Repo, c sourced) bool {
	return repo.GetSource() != "" && ChangesSource(repo, c)
}

// MovesSource is replacesSource where the place changes, and not only its details.
func MovesSource(repo *wire.Repo, c sourced) bool {
	return replacesSource(repo, c) && (c.GetOrigin() == nil || c.GetSource() != Of(repo).Place)
}

// UnlinkOldSource drops the links of a repository that is about to take another source, since they lead to the old one's files.
func UnlinkOldSource(repo *wire.Repo, c sourced) {
	if MovesSource(repo, c) {
		repo.WebUrl = ""
	}
}

// TakeSource gives a repository a command's source. A command that names the present source and has no origin leaves
// the origin alone.
func TakeSource(repo *wire.Repo, c sourced) {
	if c.GetOrigin() != nil || c.GetSource() != repo.Source {
		repo.SourceConfirmed = repo.SourceConfirmed && Of(repo).IsSame(Of(c))
		repo.Source, repo.Origin = c.GetSource(), c.GetOrigin()
	}
}

// CheckRefSource is CheckSource for a ref, which may be nil.
func CheckRefSource(ref, parent *wire.Repo, c *wire.Accept) *api.Error {
	judged := repos.WithSettings(ref, parent)
	judged.Name = parent.Name
	return CheckSource(judged, c)
}
