package repos

import "github.com/spur-search/spur/internal/wire"

// While only the admin can read a repository, it takes whatever is at its source, such as a clone's unpushed commits. A push of
// those leaves it unconfirmed. It may then be given readers as any other, but its Word has none until it is confirmed. That is
// when they are added, with the usual embargo, so they see no commit that the confirmed one has replaced.
//
// A repository becomes unconfirmed only while it has no readers. So that changes no Word, and takes it from no one.

// UnconfirmedFormat is the first in which a repository can be unconfirmed.
const UnconfirmedFormat = 7

// IsShared reports a repository whose settings let anyone but the admin read it. It may be nil.
func IsShared(repo *wire.Repo) bool { return repo.GetPublic() || len(repo.GetReaders()) > 0 }

// ReadersWait reports a repository whose settings have readers that its Word lacks.
func ReadersWait(repo *wire.Repo) bool { return repo.Unconfirmed && IsShared(repo) }

// Confirms reports a change that ends Repo.Unconfirmed. repo may be nil.
func Confirms(repo *wire.Repo, c *wire.SetRepo) bool {
	return repo.GetUnconfirmed() && (c.Confirm != "" || c.Origin.GetTrusted())
}

// MarkUnconfirmed sets Repo.Unconfirmed where that can be done, and reports whether the row has changed. The caller saves it.
func (t *Txn) MarkUnconfirmed(repo *wire.Repo) bool {
	if repo.Unconfirmed || IsShared(repo) || !t.meta.HasFormat(UnconfirmedFormat) {
		return false
	}
	repo.Unconfirmed = true
	return true
}
