package sharding

import (
	"bytes"
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/base/blob"
)

const (
	// aliasByte is the first of the bytes of an id that choose its shard. Its 256 values cut 60 million copies into parts of 4% of a full shard.
	aliasByte = 16
	// MostSpread bounds a Spread, which comes with every read of the catalog.
	MostSpread = 512
)

// Spread is the ids of the blobs that have too many locations for one shard, in order and back to back. It only grows.
//
// A location of such a blob is stored under an alias: the blob's id with one byte changed, which makes it hash to another
// shard. The id itself is an alias too, so locations stay where they were before the blob was spread. To trees, bundles and shards,
// each alias is an ordinary blob with its own copy of the content. So removals, splits, repairs and backups need to know nothing of this.
// Only gateways do: a push chooses an alias for each new location, and a search joins the aliases into one result.
//
// Aliases are neighbours in the order of ids, since no other blob's id begins with the same 16 bytes.
type Spread []byte

// Len counts the blobs.
func (s Spread) Len() int { return len(s) / len(blob.ID{}) }

func (s Spread) at(i int) blob.ID { return blob.ID(s[i*len(blob.ID{}):]) }

func (s Spread) seek(id blob.ID) (i int, found bool) {
	return sort.Find(s.Len(), func(i int) int { return bytes.Compare(id[:aliasByte], s[i*len(id):][:aliasByte]) })
}

// Find returns the spread blob of which an id is an alias, or else the id.
func (s Spread) Find(id blob.ID) (_ blob.ID, isSpread bool) {
	if i, found := s.seek(id); found {
		if spread := s.at(i); bytes.Equal(spread[aliasByte+1:], id[aliasByte+1:]) {
			return spread, true
		}
	}
	return id, false
}

// Blob returns the id by which callers know a stored id's content.
func (s Spread) Blob(stored blob.ID) blob.ID {
	id, _ := s.Find(stored)
	return id
}

// With returns a Spread that has a blob too, unless this one is full or has it already under some alias.
func (s Spread) With(id blob.ID) Spread {
	i, found := s.seek(id)
	if found || s.Len() >= MostSpread {
		return s
	}
	return slices.Concat(s[:i*len(id)], id[:], s[i*len(id):])
}

// OnlyEmpty is the first Spread of a cluster. The empty file needn't be found popular, however few of its copies are public.
var OnlyEmpty = Spread(blob.Empty[:])

// IsEmptyFile reports whether an id is the empty file's, or one of its aliases.
func IsEmptyFile(id blob.ID) bool { return OnlyEmpty.Blob(id) == blob.Empty }

// Alias returns one of a blob's 256 aliases. Number 0 is its id.
func Alias(id blob.ID, number uint8) blob.ID {
	id[aliasByte] ^= number
	return id
}

// AliasNumber inverts Alias.
func AliasNumber(id, alias blob.ID) uint8 { return id[aliasByte] ^ alias[aliasByte] }

// Aliases returns those that a blob's locations may have in this layout: on each shard, the alias with the lowest number.
// That is also the lowest on one of the shard's halves, so a later layout has all the aliases of an earlier one.
func (l Layout) Aliases(id blob.ID) (aliases []blob.ID) {
	taken := map[uint32]bool{}
	for number := range 256 {
		alias := Alias(id, uint8(number))
		if shard := l.ShardOf(alias); !taken[shard] {
			taken[shard] = true
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

// ChooseAlias returns one of Aliases. With an even choice, each shard gets locations in proportion to its range of hashes.
func (l Layout) ChooseAlias(id blob.ID, choice uint8) blob.ID {
	shard := l.ShardOf(Alias(id, choice))
	for number := uint8(0); ; number++ {
		if alias := Alias(id, number); l.ShardOf(alias) == shard {
			return alias
		}
	}
}
