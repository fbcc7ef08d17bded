package state

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// sourced is a row or a command that says where a repository comes from.
type sourced interface {
	GetSource() string
	GetOrigin() *wire.Origin
}

// OriginOf returns the origin of a row or a command.
func OriginOf(s sourced) api.Origin {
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

// EncodeOrigin returns all of an origin but its place, which is the command's source.
func EncodeOrigin(o api.Origin) *wire.Origin {
	return &wire.Origin{
		HostId: o.HostID, HostCreated: o.Created, Sync: o.Sync, Runner: o.Runner, Former: o.Former, Trusted: o.Trusted, Doubted: o.Doubted,
		RemoteClosedMs: o.Closed, HostClosedMs: o.Private, ClosedEpoch: o.Epoch, Held: o.Held, Branch: o.Branch, Remote: o.Remote,
	}
}

// CheckSource refuses a push that may not belong in a repository, which may be nil: one from
// another source, or a guess that would reach readers. It is final only as the push is accepted.
func CheckSource(repo *wire.Repo, c *wire.Accept) *api.Error {
	if replacesSource(repo, c) && !c.TakeOver {
		if !movesSource(repo, c) {
			return api.Errorf(api.CodeOtherSource, "Read the repository's origin, and push again with it.", "the origin of %s has changed", repo.Name)
		}
		return api.Errorf(api.CodeOtherSource, "Push to another name, or set take_over to replace that repository and give this one its readers.",
			"%s comes from %q, not from %q", repo.Name, repo.Source, c.Source)
	}
	isShared := repo.GetPublic() || len(repo.GetReaders()) > 0 || c.Settings.GetPublic() || len(c.Settings.GetReaders().GetPrincipals()) > 0
	isRepeat := c.Commit.GetId() == repo.GetAcknowledged().GetId()
	if c.Guess && isShared && (!isRepeat || changesSource(repo, c)) {
		return api.Errorf(api.CodeHasReaders, "If its readers should see these files, push them without guess.",
			"others can read %s, so it takes no push that is a guess", cmp.Or(repo.GetName(), c.Name))
	}
	return nil
}

// changesSource reports whether a command would give the repository another source, or other details of it.
func changesSource(repo *wire.Repo, c sourced) bool {
	if c.GetOrigin() == nil {
		return c.GetSource() != "" && c.GetSource() != repo.GetSource()
	}
	return c.GetSource() != "" && OriginOf(c) != OriginOf(repo)
}

// replacesSource is changesSource for a repository that has one.
func replacesSource(repo *wire.Repo, c sourced) bool {
	return repo.GetSource() != "" && changesSource(repo, c)
}

// movesSource is replacesSource where the place changes, and not only its details.
func movesSource(repo *wire.Repo, c sourced) bool {
	return replacesSource(repo, c) && (c.GetOrigin() == nil || c.GetSource() != OriginOf(repo).Place)
}

// unlinkOldSource drops the links of a repository that is about to take another source, since they lead to the old one's files.
func unlinkOldSource(repo *wire.Repo, c sourced) {
	if movesSource(repo, c) {
		repo.WebUrl = ""
	}
}

// takeSource gives a repository a command's source. Naming the one that it has leaves its details.
func takeSource(repo *wire.Repo, c sourced) {
	if c.GetOrigin() != nil || c.GetSource() != repo.Source {
		repo.SourceConfirmed = repo.SourceConfirmed && OriginOf(repo).IsSame(OriginOf(c))
		repo.Source, repo.Origin = c.GetSource(), c.GetOrigin()
	}
}
