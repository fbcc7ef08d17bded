package repos

import (
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/wire"
)

// AddsReaders reports whether a change lets anyone read a repository who can't now.
func AddsReaders(repo *wire.Repo, c *wire.SetRepo) bool {
	if Confirms(repo, c) {
		return true
	}
	if repo.Public {
		return false
	}
	return c.GetPublic() || !readerlists.HasAll(repo.Readers, c.Readers.GetPrincipals())
}

// RemovesReaders reports whether a change may take a repository from someone.
func RemovesReaders(repo *wire.Repo, c *wire.SetRepo) bool {
	if repo.Public {
		return c.Public != nil && !*c.Public
	}
	if c.Readers == nil {
		return false
	}
	return !readerlists.HasAll(fold.SortedSet(c.Readers.Principals), repo.Readers)
}

// IsGrant reports whether the answer to a change waits for the repository's embargoes. A change that names the same
// readers again may be the retry of a grant. A removal never waits.
func IsGrant(repo *wire.Repo, c *wire.SetRepo) bool {
	if repo.Public {
		return c.GetPublic() || Confirms(repo, c)
	}
	sameReaders := c.Readers != nil && slices.Equal(repo.Readers, fold.SortedSet(c.Readers.Principals))
	return AddsReaders(repo, c) || sameReaders && len(repo.Readers) > 0
}

// AssignSettings leaves the name, the source and the topics alone.
func AssignSettings(repo *wire.Repo, c *wire.SetRepo) {
	if c.Readers != nil {
		repo.Readers = slices.Compact(slices.Sorted(slices.Values(c.Readers.Principals)))
	}
	repo.Unconfirmed = repo.Unconfirmed && !Confirms(repo, c)
	Assign(&repo.Public, c.Public)
	Assign(&repo.Stars, c.Stars)
	Assign(&repo.Fork, c.Fork)
	Assign(&repo.Archived, c.Archived)
	Assign(&repo.WebUrl, c.WebUrl)
	Assign(&repo.History, c.History)
}

// Assign sets a field to a command's optional value, if the command has it.
func Assign[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}
