package repos

import (
	"strings"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// LacksOwnerID reports whether the ids of owners are used up.
func (t *Txn) LacksOwnerID() bool {
	return t.meta.LastOwner >= access.MaxOwner && t.rows.IsEmpty(rows.TableFreeOwner)
}

// ownerKey takes a name in lower case.
func ownerKey(owner string) rows.Key { return rows.In(rows.TableOwner).Text(owner) }

// OwnerOf returns the first part of a repository's name, in lower case.
func OwnerOf(repo string) string {
	owner, _, _ := strings.Cut(strings.ToLower(repo), "/")
	return owner
}

// IDOfOwnerOf takes a repository's name. It returns 0 for a new owner.
func (v *View) IDOfOwnerOf(repo string) uint32 { return v.OwnerID(OwnerOf(repo)) }

// OwnerID returns an owner's id, or 0 if there is no such owner.
func (v *View) OwnerID(owner string) uint32 {
	value, _ := v.rows.Bytes(ownerKey(strings.ToLower(owner)))
	return rows.ReadID(value)
}

// UseOwner returns the id of a repository's owner, which gets one if it is new.
func (t *Txn) UseOwner(repo *wire.Repo) uint32 {
	ownerName := OwnerOf(repo.Name)
	owner := t.OwnerID(ownerName)
	if owner == 0 {
		owner = t.entry.NewID(rows.TableFreeOwner, &t.meta.LastOwner)
		t.rows.Set(ownerKey(ownerName), rows.IDBytes(owner))
	}
	return owner
}

// ForgetOwner is called for each row that is buried. If that was an owner's last name, no kept
// epoch has a repository of that owner, and its row goes too. It gets a new id if it returns.
func (t *Txn) ForgetOwner(buried rows.Key) {
	if buried[0] != rows.TableName {
		return
	}
	owner, _, _ := strings.Cut(string(buried[1:]), "/")
	if !t.rows.HasAny(rows.In(rows.TableName).Raw([]byte(owner + "/"))) {
		if id := t.OwnerID(owner); id != 0 {
			// A read that began before this entry may still use the id. It fails once the horizon has passed it.
			t.rows.Later(rows.TableAtHorizon, rows.ChoreSet, rows.In(rows.TableFreeOwner).ID(id))
		}
		t.rows.Delete(ownerKey(owner))
	}
}
