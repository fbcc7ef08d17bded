// Package locations records where each blob is: in which repositories, at which paths,
// and from when to when.
//
// A location's history is a list of events, kept in immutable sorted runs. It is live at
// an epoch if its newest event at or before that epoch is not a tombstone. An event holds
// the repository's access.Word, and a change of that Word is a new event, so whatever a
// run says of rank, owner and readers stays true for the epochs that its events govern.
//
// Runs are safe for concurrent use. A large one is read from disk as it is used, so read them inside Guard.
// docs/formats/locations.md gives the bytes.
package locations

import (
	"bytes"
	"cmp"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/linguist"
)

// Event starts, changes or ends the location (Blob, Path, Attributes, Repo).
type Event struct {
	Blob blob.ID
	Path []byte
	// Attributes are those that the push gave. A file that gets others is a new location.
	Attributes linguist.Attributes
	// Class is a function of Blob, Path and Attributes. A tombstone needs none.
	Class Class
	Repo  uint32
	// Word is zero in a tombstone.
	Word  access.Word
	Owner uint32
	Epoch uint64
	// Date is no part of the location: a new one is a new event. A tombstone has none.
	Date date.Date
	// Arrived is set where a change of access, or a push that continues it, has made the event for a history's location. It is the epoch that published the location.
	Arrived uint64
	// Withdraws says that an earlier run has the location with other readers, so that a sweep is due. Only Build reads it.
	Withdraws bool
}

// compareLocations is the order of a run: by blob, path, attributes and repository.
func compareLocations(a, b *Event) int {
	if c := bytes.Compare(a.Blob[:], b.Blob[:]); c != 0 {
		return c
	}
	if c := a.groupKey().compare(b.groupKey()); c != 0 {
		return c
	}
	return cmp.Compare(a.Repo, b.Repo)
}

// groupKey tells apart the groups of one blob.
type groupKey struct {
	path       []byte
	attributes linguist.Attributes
}

func (e *Event) groupKey() groupKey { return groupKey{e.Path, e.Attributes} }

func (k groupKey) compare(other groupKey) int {
	if c := bytes.Compare(k.path, other.path); c != 0 {
		return c
	}
	return cmp.Compare(k.attributes, other.attributes)
}

// Class says what kind of file a blob is at a path.
type Class struct {
	Language string
	Flags    Flags
}

// Flags hold a Class's properties, and its Role in the top bits.
type Flags uint16

// The properties.
const (
	Vendored Flags = 1 << iota
	Generated
	Oversized
	// classified marks a group that has had an event other than a tombstone.
	classified
	TestFile
	Binary
	// BinarySource marks a binary file that has the name of a text file.
	BinarySource
	Lossy
	Notebook
	// CROnly marks a text whose lines mostly end in a lone carriage return.
	CROnly
	// LFSPointer marks a file that stands for content in Git LFS.
	LFSPointer

	roleShift = 14
)

// Role is the major part of a location's rank.
type Role uint8

// The roles, best first.
const (
	Source Role = iota
	Document
	Test
	Copied // vendored or generated
)

// Flags returns the flags of a file that has this role and no properties.
func (r Role) Flags() Flags { return Flags(r) << roleShift }
