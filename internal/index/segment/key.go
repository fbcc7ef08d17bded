package segment

import (
	"bytes"
	"cmp"

	"github.com/spur-search/spur/internal/base/blob"
)

// Key orders the docs of a segment: by tier, then by blob id.
type Key struct {
	Tier uint8
	ID   blob.ID
}

// Compare returns -1, 0 or 1 as k sorts before, with or after other.
func (k Key) Compare(other Key) int {
	if k.Tier != other.Tier {
		return cmp.Compare(k.Tier, other.Tier)
	}
	return bytes.Compare(k.ID[:], other.ID[:])
}

// Flags say how a doc's text was read.
type Flags uint8

// The flags.
const (
	Binary  Flags = 1 << iota // the content is not text, and isn't stored
	Lossy                     // invalid bytes were replaced
	Crowded                   // some grammar found more definitions than are kept
)

// Info is all of a doc but its text.
type Info struct {
	Key
	Flags   Flags
	RawSize uint32 // bytes before decoding
	// Grammars are those whose definitions the doc has.
	Grammars Grammars
}

// Doc is one blob, as given to Build or Writer.Add.
type Doc struct {
	Info
	Text []byte
	// Definitions are in order of Start, and none spans a line.
	Definitions []Definition
}
