// Package blob identifies file contents, and says which shard holds each.
package blob

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"github.com/pjbgf/sha1cd"
)

// MaxSize is the largest file whose content is searched.
const MaxSize = 100 << 20

// ID is a git SHA-1 blob id.
type ID [20]byte

// Empty is the id of the empty file, which symbolic links share.
var Empty, _ = Hash(nil)

// ErrCollision marks content built to share its SHA-1 with other content.
var ErrCollision = errors.New("the content is part of a SHA-1 collision")

// Hash returns the id that git gives to content.
func Hash(content []byte) (ID, error) {
	return sum("blob "+strconv.Itoa(len(content))+"\x00", content)
}

// Oversized returns the id that stands for a file over MaxSize, whose content
// Spur never sees. No real blob has it.
func Oversized(path []byte) ID {
	id, _ := sum("oversized\x00", path) // Either way the id is a function of the path.
	return id
}

func sum(header string, body []byte) (ID, error) {
	h := sha1cd.New().(sha1cd.CollisionResistantHash)
	h.Write([]byte(header))
	h.Write(body)
	digest, collides := h.CollisionResistantSum(nil)
	if collides {
		return ID(digest), ErrCollision
	}
	return ID(digest), nil
}

// Parse reads an id from its 40 hex digits.
func Parse(s string) (ID, error) {
	raw, err := hex.DecodeString(s)
	if err != nil || len(raw) != len(ID{}) {
		return ID{}, fmt.Errorf("%.60q is not a blob id of 40 hex digits", s)
	}
	return ID(raw), nil
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Shard returns which of n shards holds the blob. It reads the id's last bytes
// because the first ones order results, so each shard is a fair sample of a page.
func (id ID) Shard(n uint32) uint32 {
	return uint32(uint64(binary.BigEndian.Uint32(id[16:])) * uint64(n) >> 32)
}

// LocationHash identifies a blob at a path. Summed, it compares a stored tree
// with what shards hold, in any order.
func LocationHash(id ID, path []byte) uint64 {
	var d xxhash.Digest
	d.Reset()
	_, _ = d.Write(id[:])
	_, _ = d.Write(path)
	return d.Sum64()
}
