package scope

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
)

// viewpoint is the catalog as one caller sees it, at a snapshot and now. It knows nothing of a query.
type viewpoint struct {
	catalog *Sources
	// content is the snapshot's epoch, and access the present one.
	content, access uint64
	// then is the caller at the first, and reader at the second.
	then, reader access.Reader
}

// addTo lists a repository under a term, if the caller could read it at the snapshot.
func (vp *viewpoint) addTo(named *namedTerm, repo uint32) {
	switch {
	case vp.mayRead(repo):
		named.repos = append(named.repos, repo)
	case vp.couldRead(repo):
		named.lost = append(named.lost, repo)
	}
}

// couldRead reports whether the caller could read a repository at the snapshot.
func (vp *viewpoint) couldRead(repo uint32) bool {
	return vp.then.CanRead(vp.catalog.Table.Word(repo, vp.content))
}

// mayRead reports whether the caller could read a repository at the snapshot, and still can.
func (vp *viewpoint) mayRead(repo uint32) bool {
	return vp.couldRead(repo) && vp.reader.CanRead(vp.catalog.Table.Word(repo, vp.access))
}

// mayKnow is mayRead, but also holds for a readable repository that was made after the snapshot.
func (vp *viewpoint) mayKnow(repo uint32) bool {
	if vp.catalog.Table.Word(repo, vp.content) != 0 {
		return vp.mayRead(repo)
	}
	return vp.reader.CanRead(vp.wordOfNew(repo))
}

// wordOfNew returns the Word of a repository that the snapshot lacks. A repository that was created by its first push
// may be even newer than the access epoch.
func (vp *viewpoint) wordOfNew(repo uint32) access.Word {
	if word := vp.catalog.Table.Word(repo, vp.access); word != 0 {
		return word
	}
	return vp.catalog.Table.Word(repo, rows.Now)
}

// ownerOf returns a repository's owner at the snapshot, or if it is newer, since.
func (vp *viewpoint) ownerOf(repo uint32) uint32 {
	word := vp.catalog.Table.Word(repo, vp.content)
	if word == 0 {
		word = vp.wordOfNew(repo)
	}
	return vp.catalog.Table.Owner(word)
}

// readerThenAndNow returns the rights that the caller had at the snapshot, and still has.
func (vp *viewpoint) readerThenAndNow() access.Reader {
	if vp.reader.Lists == vp.then.Lists {
		return vp.reader
	}
	return access.Reader{Admin: vp.reader.Admin, Lists: roaring.And(vp.reader.Lists, vp.then.Lists)}
}
