package state

import (
	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// checkRoom refuses a change that needs an id when there is none left. repo is nil if the change creates it.
// A push counts as a change that sets nothing.
func (t *txn) checkRoom(repo *wire.Repo, c *wire.SetRepo) *api.Error {
	noRepo, noOwner, noList := t.lacksRepoID(), t.lacksOwnerID(), t.lacksListID()
	if !noRepo && !noOwner && !noList {
		return nil
	}
	newOwner, newList := t.needsIDs(repo, c)
	lacksID := noRepo && repo == nil || noOwner && newOwner || noList && newList
	if !lacksID {
		return nil
	}
	return errNoIDs()
}

func errNoIDs() *api.Error {
	return api.Errorf(api.CodeTooLarge, "Push the repositories to a new cluster.", "the cluster has used up its ids")
}

// needsIDs reports whether a change would leave a repository with an owner, and with a reader list, that has no id yet.
func (t *txn) needsIDs(repo *wire.Repo, c *wire.SetRepo) (newOwner, newList bool) {
	name, public, readers := c.Name, repo.GetPublic(), repo.GetReaders()
	assign(&name, c.NewName)
	assign(&public, c.Public)
	if c.Readers != nil {
		readers = sortedSet(c.Readers.Principals)
	}
	owner := t.ownerID(OwnerOf(name))
	_, listed := t.bytes(listHashKey(&wire.ReaderList{Owner: owner, Principals: readers}))
	return owner == 0, !public && !listed
}

func (t *txn) lacksRepoID() bool { return t.meta.LastRepo >= wire.RefBit-1 }

// lacksRefID leaves out the highest id, which is noName.
func (t *txn) lacksRefID() bool { return t.meta.LastRef == wire.RefBit-2 && t.noneFree(tableFreeRef) }

func (t *txn) lacksOwnerID() bool {
	return t.meta.LastOwner >= access.MaxOwner && t.noneFree(tableFreeOwner)
}

func (t *txn) lacksListID() bool { return t.meta.LastList == access.MaxID && t.noneFree(tableFreeList) }

func (t *txn) noneFree(table byte) bool { return t.holdsOnly(in(table), in(table).end()) }

// newID takes the lowest id in a table of free ones, which keeps every process's tables small, or else the one after last.
func (t *txn) newID(free byte, last *uint32) uint32 {
	for k := range t.under(in(free)) {
		id := readID(k)
		t.delete(in(free).id(id))
		return id
	}
	*last++
	return *last
}
