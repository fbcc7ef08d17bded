package ingest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/store/tree"
)

// These parts of a digest are short, since every repository's row has two digests.
const (
	attributeBytes = 8
	markBytes      = 8
)

// digester makes a push's digest, which doesn't depend on the order of its lines or on how their content was given.
// It is a byte that says whether the push is full, a hash of its attributes and dates, its pusher's mark, and a hash of its paths and contents.
// The admin's pushes have no mark, and earlier releases stored digests without the two middle parts.
type digester struct {
	attributes, contents hash.Hash
	record               []byte
}

func newDigester() *digester { return &digester{attributes: sha256.New(), contents: sha256.New()} }

// add takes the push's entries in path order.
func (d *digester) add(e tree.Entry) {
	d.record = append(append(append(d.record[:0], e.Path...), 0), e.Blob[:]...)
	d.contents.Write(d.record)
	d.record = binary.AppendUvarint(d.record[:0], uint64(e.Attributes))
	if e.Date != date.Unknown {
		d.record = binary.LittleEndian.AppendUint32(d.record, uint32(e.Date))
	}
	d.attributes.Write(d.record)
}

func (d *digester) sum(full bool, mark []byte) []byte {
	return slices.Concat([]byte{byte(count(full))}, d.attributes.Sum(nil)[:attributeBytes], mark, d.contents.Sum(nil))
}

// mark identifies a token that can only push, together with the key that it gave a push. It is nil for the admin.
//
// The catalog compares whole digests when a push has been overtaken by one of the same commit. So the mark also
// keeps a token from testing a guess by stalling its upload until the true push has landed.
func (s Sender) mark(key string) []byte {
	if s.Owners == nil {
		return nil
	}
	sum := sha256.Sum256(slices.Concat(s.TokenHash, []byte(key)))
	return sum[:markBytes]
}

// mayRepeat reports whether a sender may learn if its files are those of the push with a stored digest.
// A token that can only push must have made that push, and must give its key if it had one.
func (s Sender) mayRepeat(stored []byte, key string) bool {
	if s.Owners == nil {
		return true
	}
	mark := markOf(stored)
	return bytes.Equal(mark, s.mark(key)) || bytes.Equal(mark, s.mark(""))
}

// markOf returns the mark in a digest, or nil if it has none.
func markOf(digest []byte) []byte {
	const markStart = 1 + attributeBytes
	if len(digest) != markStart+markBytes+sha256.Size {
		return nil
	}
	return digest[markStart:][:markBytes]
}

// withDatesOf returns the digest of a commit once a repeat has changed its dates. The first push can still be repeated, and another change of dates isn't taken for a twin.
func withDatesOf(repeat, stored []byte) []byte {
	digest := slices.Clone(stored)
	if len(stored) > 1+sha256.Size {
		copy(digest[1:], repeat[1:][:attributeBytes])
	}
	return digest
}

// isFull reports whether a digest is that of a full push, which listed every file.
func isFull(digest []byte) bool { return bytes.HasPrefix(digest, []byte{1}) }

// sameContents reports whether two pushes had the same paths and contents, whatever their attributes.
func sameContents(stored, digest []byte) bool {
	return bytes.HasSuffix(stored, digest[len(digest)-sha256.Size:])
}
