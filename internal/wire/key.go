package wire

import "github.com/spur-search/spur/internal/base/blob"

// KeyLen is the length of a Hit's key: two bytes of rank, and then the blob's id. Keys sort as bytes.
const KeyLen = 2 + len(blob.ID{})

// DatedKeyLen is KeyLen for a search with sort:updated, which has four bytes of date in place of the rank.
const DatedKeyLen = 4 + len(blob.ID{})

// Blob returns the id of the hit's blob.
func (h *Hit) Blob() []byte { return h.Key[len(h.Key)-len(blob.ID{}):] }
