package load

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"hash/maphash"
	"sync"

	"github.com/spur-search/spur/internal/lab/corpus"
)

// BlobID returns git's id for content. It is computed here, and not by the code under test.
func BlobID(content []byte) string {
	id := hashBlob(content)
	return hex.EncodeToString(id[:])
}

func hashBlob(content []byte) [sha1.Size]byte {
	sum := sha1.New()
	fmt.Fprintf(sum, "blob %d\x00", len(content))
	sum.Write(content)
	return [sha1.Size]byte(sum.Sum(nil))
}

var recipeSeed = maphash.MakeSeed()

// blobIDs remembers the ids of shared files. A code host has those from git. Without this, writing the
// four fifths of a corpus that are never sent would be most of a loader's work. It is safe for concurrent use.
type blobIDs struct {
	mu sync.RWMutex
	// byRecipe goes by a hash, so that the garbage collector has no pointers to follow in its millions of entries.
	byRecipe map[uint64][sha1.Size]byte
}

func (b *blobIDs) of(c *corpus.Corpus, blob corpus.Blob) string {
	recipe := maphash.Comparable(recipeSeed, blob)
	b.mu.RLock()
	id, known := b.byRecipe[recipe]
	b.mu.RUnlock()
	if !known {
		id = hashBlob(c.Append(nil, blob))
		b.mu.Lock()
		if b.byRecipe == nil {
			b.byRecipe = map[uint64][sha1.Size]byte{}
		}
		b.byRecipe[recipe] = id
		b.mu.Unlock()
	}
	return hex.EncodeToString(id[:])
}
