package state

import (
	"crypto/sha256"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// A reader list never changes and its id is never reused, so which lists name a
// principal needs no history. Only who is in which team does.

func listKey(id uint32) key { return in(tableList).id(id) }

func listHashKey(list *wire.ReaderList) key {
	content := key{}.id(list.Owner)
	for _, principal := range list.Principals {
		content = append(append(content, principal...), 0)
	}
	sum := sha256.Sum256(content)
	return in(tableListByHash).raw(sum[:])
}

// useList returns the id of an owner's list of these sorted principals, and counts a use of it.
func (t *txn) useList(owner uint32, principals []string) uint32 {
	list := &wire.ReaderList{Owner: owner, Principals: principals}
	byHash := listHashKey(list)
	value, known := t.bytes(byHash)
	id := readID(value)
	if known {
		list = &wire.ReaderList{}
		t.get(listKey(id), list)
	} else {
		t.meta.LastList++
		id = t.meta.LastList
		t.set(byHash, idBytes(id))
		for _, principal := range principals {
			t.set(in(tableListsOf).text(principal).id(id), nil)
			t.listEdits[principal] = append(t.listEdits[principal], listEdit{id, true})
		}
		t.update.Lists = append(t.update.Lists, &wire.ListOwner{List: id, Owner: owner})
	}
	list.Uses++
	t.put(listKey(id), list)
	return id
}

// keepList counts one more use of a list that is in use.
func (t *txn) keepList(id uint32) {
	list := &wire.ReaderList{}
	t.get(listKey(id), list)
	list.Uses++
	t.put(listKey(id), list)
}

func (t *txn) unlist(k key) {
	list := &wire.ReaderList{}
	t.get(k, list)
	if list.Uses--; list.Uses > 0 {
		t.put(k, list)
		return
	}
	t.delete(k)
	t.delete(listHashKey(list))
	for _, principal := range list.Principals {
		t.delete(in(tableListsOf).text(principal).raw(k[1:]))
		t.listEdits[principal] = append(t.listEdits[principal], listEdit{readID(k[1:]), false})
	}
}

// Team returns a team's members and version, or nil if it was never written.
func (v *View) Team(name string) *wire.SetTeam {
	team := &wire.SetTeam{}
	if !v.get(in(tableTeam).text(name), team) {
		return nil
	}
	return team
}

func (t *txn) setTeam(c *wire.SetTeam, required *wire.Precondition, result *wire.Result) *api.Error {
	team := "team:" + c.Name
	before := t.Team(c.Name)
	if err := checkPrecondition(required, team, before != nil, before.GetVersion()); err != nil {
		return err
	}
	after := &wire.SetTeam{Members: slices.Compact(slices.Sorted(slices.Values(c.Members)))}
	if t.since(2) {
		after.Version, result.Version = t.version(), t.version()
	}
	for _, user := range before.GetMembers() {
		if _, stays := slices.BinarySearch(after.Members, user); !stays {
			t.setTeams(user, slices.DeleteFunc(t.teams(user, now), func(p string) bool { return p == team }))
		}
	}
	for _, user := range after.Members {
		if _, was := slices.BinarySearch(before.GetMembers(), user); !was {
			t.setTeams(user, append(t.teams(user, now), team))
		}
	}
	// An empty team keeps its version, so that no write from before can fill it again.
	if k := in(tableTeam).text(c.Name); len(after.Members) == 0 && after.Version == 0 {
		t.delete(k)
	} else {
		t.put(k, after)
	}
	t.meta.LastChange = t.meta.Epoch
	return nil
}

func (t *txn) setTeams(user string, teams []string) {
	t.setVersion(in(tableUserTeams).text(user), t.encode(&wire.Readers{Principals: teams}))
}

// teams returns the principals of a user's teams.
func (v *View) teams(user string, epoch uint64) []string {
	teams := &wire.Readers{}
	v.decode(v.at(in(tableUserTeams).text(user), epoch), teams)
	return teams.Principals
}

// caller is who asks. The zero value is anonymous.
type caller struct {
	admin bool
	user  string
}

// reader returns a caller's rights at an epoch.
func (v *View) reader(c caller, epoch uint64) access.Reader {
	reader := access.Reader{Admin: c.admin, Lists: roaring.New()}
	if c.user != "" {
		for _, principal := range append(v.teams(c.user, epoch), "user:"+c.user) {
			reader.Lists.Or(v.listsOf(principal))
		}
	}
	return reader
}
