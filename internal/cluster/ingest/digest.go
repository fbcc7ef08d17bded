package ingest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/spur-search/spur/internal/store/tree"
)

// digester makes a push's digest, which doesn't depend on the order of its lines or on how their content was given.
// That is a byte that says whether the push is full, a hash of its attributes, and a hash of its paths and contents.
// Earlier releases stored digests without the second part.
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
	d.attributes.Write(d.record)
}

func (d *digester) sum(full bool) []byte {
	const attributeBytes = 8 // Every repository's row has two digests.
	digest := append([]byte{byte(count(full))}, d.attributes.Sum(nil)[:attributeBytes]...)
	return d.contents.Sum(digest)
}

// sameContents reports whether two pushes had the same paths and contents, whatever their attributes.
func sameContents(stored, digest []byte) bool {
	return bytes.HasSuffix(stored, digest[len(digest)-sha256.Size:])
}
