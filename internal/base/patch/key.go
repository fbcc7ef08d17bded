// Package patch says how a repository's history is stored as files: under which keys, and in which text.
//
// A patch is the lines that one commit added to one file and removed from it. Trees, bundles and runs hold its key
// where another file has its path, and nothing but this package looks inside. See docs/formats/history.md.
package patch

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// These keep a key within the longest path.
const (
	MaxCommitBytes = 128
	MaxPathBytes   = 3900
)

const (
	placeDigits          = 8
	mainline, side, mark = 'm', 's', 'z'
	// separator is a control character, which no commit's id has.
	separator = "\x1f"
)

// Commit is one of a history's.
type Commit struct {
	ID string
	// Place counts the mainline from 1. A side commit has that of the commit which merged it.
	Place uint32
	Side  bool
}

// IsValidID reports whether keys can hold a commit's id.
func IsValidID(id string) bool { return len(id) <= MaxCommitBytes && !strings.Contains(id, "/") }

// Key returns that of the commit's patch to a file, with no Record.
func (c Commit) Key(path []byte) []byte { return fmt.Appendf(c.appendTo(nil), "/%s", path) }

func (c Commit) appendTo(key []byte) []byte {
	kind := mainline
	if c.Side {
		kind = side
	}
	return fmt.Appendf(key, "%08x%c%s", c.Place, kind, c.ID)
}

// Mark returns the key of the file that records a mainline commit, which may have no patch.
func (c Commit) Mark() []byte { return fmt.Appendf(MarkFolder(c.ID), "/%08x", c.Place) }

// MarkText returns that file's content. An empty file would be one that default branches have too, and their searches would have to look in its segment.
func (c Commit) MarkText() []byte { return fmt.Appendf(nil, "@@ %s @@\n", c.ID) }

// MarkFolder returns the folder that has a commit's mark, and nothing else.
func MarkFolder(id string) []byte { return append([]byte{mark}, id...) }

// IsMark reports whether a key is a Mark or a Stub's, and not a patch's.
func IsMark(key []byte) bool { return len(key) > 0 && key[0] == mark }

// IsMainline reports whether a key is that of a mainline commit's patch.
func IsMainline(key []byte) bool {
	return !IsMark(key) && len(key) > placeDigits && key[placeDigits] == mainline
}

// Path returns the part of a key that queries match.
func Path(key []byte) []byte { return key[bytes.IndexByte(key, '/')+1:] }

// CommitOf returns the commit of a patch's key, or of a mark.
func CommitOf(key []byte) Commit {
	head, rest, _ := bytes.Cut(key, []byte("/"))
	if IsMark(key) {
		return Commit{ID: string(head[1:]), Place: parsePlace(rest)}
	}
	head, _, _ = bytes.Cut(head, []byte(separator))
	return parseCommit(head)
}

func parseCommit(head []byte) Commit {
	if len(head) <= placeDigits {
		return Commit{}
	}
	return Commit{ID: string(head[placeDigits+1:]), Place: parsePlace(head[:placeDigits]), Side: head[placeDigits] == side}
}

func parsePlace(digits []byte) uint32 {
	place, _ := strconv.ParseUint(string(digits), 16, 32) // Only this package writes them.
	return uint32(place)
}
