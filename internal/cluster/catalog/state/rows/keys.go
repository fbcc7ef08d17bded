package rows

import (
	"encoding/binary"
	"slices"
)

// Key is the key of a row. Keys sort as their parts do. Each method returns a copy.
type Key []byte

// In returns the prefix of all keys of a table.
func In(table byte) Key { return Key{table} }

// Raw appends bytes as they are.
func (k Key) Raw(b []byte) Key { return slices.Concat(k, b) }

// ID appends an id in four bytes.
func (k Key) ID(n uint32) Key { return binary.BigEndian.AppendUint32(slices.Clip(k), n) }

// Epoch appends an epoch, or any other 64-bit number, in eight bytes.
func (k Key) Epoch(n uint64) Key { return binary.BigEndian.AppendUint64(slices.Clip(k), n) }

// Text appends a string, which must hold no NUL, and ends it with a NUL.
func (k Key) Text(s string) Key { return append(append(slices.Clip(k), s...), 0) }

// End returns the first key after all keys that start with k.
func (k Key) End() Key {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// TrimText returns the string that Key.Text appended, given the rest of a key from there on.
func TrimText(text Key) string { return string(text[:len(text)-1]) }

// IDBytes encodes an id as Key.ID does.
func IDBytes(n uint32) []byte { return Key{}.ID(n) }

// ReadID reads the id at the start of b. It returns 0 if b is too short.
func ReadID(b []byte) uint32 {
	if len(b) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(b)
}
