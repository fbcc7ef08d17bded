package scan

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// Rank orders files, lowest first: by class, and then by tier.
type Rank uint16

// ranks counts them.
const ranks = Rank(rank.Classes) * Rank(locations.Tiers)

// RankOf returns the rank of a class and a tier.
func RankOf(class rank.Class, tier uint8) Rank { return Rank(class)*Rank(locations.Tiers) + Rank(tier) }

func (r Rank) class() rank.Class { return rank.Class(r / Rank(locations.Tiers)) }
func (r Rank) tier() uint8       { return uint8(r % Rank(locations.Tiers)) }

// key is a file's place in the order of a search.
type key struct {
	rank Rank
	id   blob.ID
}

// beyond is after every key that a file can have.
var beyond = key{rank: ranks}

func (k key) compare(other key) int {
	if k.rank != other.rank {
		return cmp.Compare(k.rank, other.rank)
	}
	return bytes.Compare(k.id[:], other.id[:])
}

func (k key) before(other key) bool { return k.compare(other) < 0 }

func encodeKey(k key) []byte {
	return append(binary.BigEndian.AppendUint16(make([]byte, 0, wire.KeyLen), uint16(k.rank)), k.id[:]...)
}

// firstKeyAfter takes bytes of any length.
func firstKeyAfter(encoded []byte) key {
	var whole [wire.KeyLen]byte
	length := copy(whole[:], encoded)
	k := key{Rank(binary.BigEndian.Uint16(whole[:])), blob.ID(whole[2:])}
	if k.rank >= ranks {
		return beyond
	}
	if length < wire.KeyLen {
		return k
	}
	return k.next()
}

func (k key) next() key {
	for i := len(k.id) - 1; i >= 0; i-- {
		k.id[i]++
		if k.id[i] != 0 {
			return k
		}
	}
	k.rank++
	return k
}

// lastKeyBefore inverts firstKeyAfter. A lone zero comes before every key.
func lastKeyBefore(k key) []byte { return bytesBefore(encodeKey(k)) }

// bytesBefore subtracts one from a key's bytes, in place.
func bytesBefore(encoded []byte) []byte {
	for i := len(encoded) - 1; i >= 0; i-- {
		encoded[i]--
		if encoded[i] != 0xff {
			return encoded
		}
	}
	return []byte{0}
}

// window is the keys that a scan covers: from from on, and before to.
type window struct {
	from, to key
	// unranked gives every file rank 0.
	unranked bool
}

func newWindow(after, until []byte, unranked bool) window {
	w := window{to: beyond, unranked: unranked}
	if len(after) > 0 {
		w.from = firstKeyAfter(after)
	}
	if len(until) > 0 {
		w.to = firstKeyAfter(until)
	}
	if end := (key{rank: 1}); unranked && end.before(w.to) {
		w.to = end
	}
	return w
}

// endsBefore reports whether a ranked window has no key of a class, or of any later one.
func (w *window) endsBefore(class rank.Class) bool {
	return !w.unranked && !(key{rank: RankOf(class, 0)}).before(w.to)
}

// entry returns the first key in or after the window that a blob with this bound may have.
func (w *window) entry(bound key) key {
	if w.unranked || bound.before(w.from) {
		bound.rank = w.from.rank
		if bound.before(w.from) {
			bound.rank++
		}
	}
	return bound
}

// ClassOf returns the class in a hit's key.
func ClassOf(key []byte) rank.Class { return Rank(binary.BigEndian.Uint16(key)).class() }

// RoleOf returns the role in a hit's key.
func RoleOf(key []byte) locations.Role {
	return locations.Role(Rank(binary.BigEndian.Uint16(key)).tier() / locations.Standings)
}
