package gitpush

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
)

// A source's place is the folder to which its path leads. If that is through a link, the server also keeps a hash of
// the path as it was typed. A source matches its repository by either, so a link that has moved is a folder that has changed.

// noteDigits is the length of each of the two hashes in Notes.Remote.
const noteDigits = 16

// noNote holds the first hash's place if only the second is known.
var noNote = strings.Repeat("0", noteDigits)

func hashOf(text string) string {
	return fmt.Sprintf("%.*x", noteDigits/2, sha256.Sum256([]byte(text)))
}

// ProjectNote returns the hash of a clone's remote, or of a folder's birth, or "".
func ProjectNote(origin api.Origin) string {
	return strings.TrimPrefix(origin.Remote[:min(len(origin.Remote), noteDigits)], noNote)
}

// WithProjectNote returns an origin with another ProjectNote.
func WithProjectNote(origin api.Origin, note string) api.Origin {
	origin.Remote = joinNotes(note, linkNote(origin))
	return origin
}

// linkNote returns the hash of the path that led to the origin's place through a link, or "".
func linkNote(origin api.Origin) string { return origin.Remote[min(len(origin.Remote), noteDigits):] }

func joinNotes(project, link string) string {
	if project == "" && link != "" {
		return noNote + link
	}
	return project + link
}

// cameByItsPath reports a repository that was pushed from the source's typed path, while that led to another folder.
func (id *Identity) cameByItsPath(recorded api.Origin) bool {
	if id.typedPath == "" || recorded.Former || recorded.Place == id.Origin.Place {
		return false
	}
	return recorded.Place == placeOfPath(id.typedPath) || (linkNote(recorded) == hashOf(id.typedPath) && !IsElsewhere(recorded.Place))
}

// linkNoteAfter returns the link's note that a repository should have after this source's push. A link
// that only happens to lead to a repository of another name leaves no note, so that repository stays when the link moves.
func (id *Identity) linkNoteAfter(repo *api.Repo) string {
	isLink := id.typedPath != "" && placeOfPath(id.typedPath) != id.Origin.Place
	kept := ""
	if MayBe(repo.Origin, id.Origin) {
		kept = linkNote(repo.Origin)
	}
	isNamedAfterIt := kept == "" && slices.Contains(NamesOfPath(id.typedPath), id.Name)
	if isLink && (id.TakeOver || id.cameByItsPath(repo.Origin) || isNamedAfterIt) {
		return hashOf(id.typedPath)
	}
	return kept
}
