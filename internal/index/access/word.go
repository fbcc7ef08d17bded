// Package access says who may read each repository, at any recent epoch, in
// four bytes a repository. Catalogs and shard processes each keep a Table.
package access

import "github.com/RoaringBitmap/roaring/v2"

// Word is all that a search needs to know of a repository. It holds the owner
// of a public one, and the reader list of a private one; a list belongs to one
// owner. The zero Word is a repository that doesn't exist.
type Word uint32

const (
	publicBit   = 1 << 31
	forkBit     = 1 << 30
	archivedBit = 1 << 29
	// openingBit has this meaning only without publicBit.
	openingBit = 1 << 28
	// A public Word has its popularity in three bits. The log's format 1 had only the upper two.
	popularityShift = 26
	finerStepBit    = 1 << popularityShift

	// MaxID is the largest id of a reader list. Ids start at 1.
	MaxID = 1<<(popularityShift+1) - 1
	// MaxOwner is the largest id of an owner.
	MaxOwner = 1<<popularityShift - 1
	// MaxPopularity is the class of the most starred public repositories.
	MaxPopularity = 7
)

// Public makes the Word of a public repository.
func Public(owner, stars uint32) Word {
	var popularity uint32
	for _, least := range [MaxPopularity]uint32{3, 10, 30, 100, 300, 1000, 10_000} {
		if stars >= least {
			popularity++
		}
	}
	return Word(publicBit | popularity<<popularityShift | owner)
}

// InFormat1 returns the Word that the log's format 1 gave the same repository. Its popularity had
// steps at 10, 100 and 1,000 stars only, and reads as the least that those imply.
func (w Word) InFormat1() Word {
	if w.IsPublic() {
		return w &^ finerStepBit
	}
	return w
}

// Private makes the Word of a private repository. Its stars don't count.
func Private(list uint32) Word { return Word(list) }

// Opening makes the Word of a repository that has been made public while a push to it is pending. Anyone may read it, but
// shards file it as private, under a list that no other repository has. So it is visible only for the requests that are given that list.
func Opening(list uint32) Word { return Word(openingBit | list) }

// With sets the fork and archived flags.
func (w Word) With(fork, archived bool) Word {
	if fork {
		w |= forkBit
	}
	if archived {
		w |= archivedBit
	}
	return w
}

// IsPublic reports whether the Word came from Public.
func (w Word) IsPublic() bool { return w&publicBit != 0 }

// IsOpening reports whether it came from Opening.
func (w Word) IsOpening() bool { return w&(publicBit|openingBit) == openingBit }

// IsFork reports the repository's setting.
func (w Word) IsFork() bool { return w&forkBit != 0 }

// IsArchived reports the repository's setting.
func (w Word) IsArchived() bool { return w&archivedBit != 0 }

// Popularity runs from 0 to MaxPopularity. A private repository's is 0.
func (w Word) Popularity() uint8 {
	if !w.IsPublic() {
		return 0
	}
	return uint8(w >> popularityShift & MaxPopularity)
}

// PublicOwner returns a public repository's owner.
func (w Word) PublicOwner() uint32 { return uint32(w & MaxOwner) }

// List returns a private repository's reader list, and 0 for any other.
func (w Word) List() uint32 {
	if w.IsPublic() {
		return 0
	}
	return uint32(w & MaxID)
}

// Audience is the same for the Words of one owner that have the same readers, and 0 for no repository.
func (w Word) Audience() uint32 { return uint32(w.InFormat1() & (publicBit | MaxID)) }

// Reader is a caller's rights at one epoch.
type Reader struct {
	Admin bool
	// Lists holds the reader lists that name the caller. It may be nil.
	Lists *roaring.Bitmap
}

// CanRead reports whether the caller may read a repository.
func (r Reader) CanRead(w Word) bool {
	return w.IsPublic() || w.IsOpening() || w != 0 && (r.Admin || r.Lists != nil && r.Lists.Contains(w.List()))
}
