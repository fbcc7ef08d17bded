package state

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// From format 6 on, each reader list has its repositories in order of name, and so has the public, as list 0.
// A page is merged from the caller's lists. It passes no hidden name, so its time tells of none.

// listedKey takes the key of a name, or a bound of such keys.
func listedKey(list uint32, name key) key { return in(tableListed).id(list).raw(name) }

// setListed enters a repository under the audience of a Word, or with a nil id takes it out.
func (t *txn) setListed(name string, word access.Word, id []byte) {
	if t.HasFormat(6) && word != 0 {
		t.setVersion(listedKey(t.opened(word).List(), nameKey(name)), id)
	}
}

// listEarlierRepos goes on entering the repositories that were made before format 6.
func (t *txn) listEarlierRepos() {
	for range convertedPerEntry {
		if t.meta.ListedThrough == t.meta.LastRepo {
			t.meta.ListedFrom = t.meta.Epoch
			return
		}
		t.meta.ListedThrough++
		if repo := t.briefRepo(t.meta.ListedThrough, now); repo != nil {
			t.setListed(repo.Name, access.Word(repo.Word), idBytes(repo.Id))
		}
	}
}

func (s listing) isListedByName() bool {
	return !s.reader.Admin && s.meta.ListedFrom != 0 && s.content >= s.meta.ListedFrom
}

// namedID is a repository, and the key of its name.
type namedID struct {
	name key
	id   uint32
}

// mergeLists returns the first readable repositories whose names' keys are in a range. An owner of "" is any.
func (s listing) mergeLists(owner string, from, to key, wanted int) []*wire.Repo {
	first, ownerID := s.firstOfList(0, from, to, wanted), s.ownerID(owner)
	for _, list := range s.then.Lists.ToArray() {
		if owner != "" && s.table.Owner(access.Private(list)) != ownerID {
			continue
		}
		if len(first) == wanted {
			to = first[wanted-1].name
		}
		for _, repo := range s.firstOfList(list, from, to, wanted) {
			place, _ := slices.BinarySearchFunc(first, repo, func(a, b namedID) int { return bytes.Compare(a.name, b.name) })
			first = slices.Insert(first, place, repo)
		}
		first = first[:min(len(first), wanted)]
	}
	var repos []*wire.Repo
	for _, listed := range first {
		if repo := s.briefRepo(listed.id, s.content); repo != nil {
			repos = append(repos, repo)
		}
	}
	return repos
}

func (s listing) firstOfList(list uint32, from, to key, wanted int) (first []namedID) {
	prefix := len(listedKey(list, nil))
	for k, stamped := range s.between(listedKey(list, from), listedKey(list, to)) {
		if id := readID(s.version(k, stamped, s.content)); id != 0 && s.includes(id) {
			first = append(first, namedID{slices.Clone(k[prefix:]), id})
		}
		if len(first) == wanted {
			break
		}
	}
	return first
}
