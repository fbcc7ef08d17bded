package checkpoint

import (
	"context"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// Garage, like some file systems, keeps equal bytes once, whatever their names. So a
// spare copy is stored with every bit flipped, and one bad block can't be in both.

// invertedKind marks the names of such parts.
const invertedKind = Kind + "i"

// Inverting returns a store for Upload and AddListing that makes their new parts inverted ones. Every reader
// undoes that, EachPart included, so such a checkpoint can't be copied by it and must not be committed.
func Inverting(store objstore.Store) objstore.Store { return inverting{store} }

type inverting struct{ objstore.Store }

func (s inverting) Put(ctx context.Context, cluster, _ string, begun uint64, data []byte) (string, error) {
	return s.Store.Put(ctx, cluster, invertedKind, begun, inverse(data))
}

// IsInverted reports whether a file was stored through Inverting. An empty one has no parts to tell by.
func IsInverted(file *wire.CheckpointFile) bool {
	if len(file.Parts) == 0 {
		return false
	}
	_, kind, _, _ := objstore.ParseName(file.Parts[0])
	return kind == invertedKind
}

func inverse(data []byte) []byte {
	flipped := make([]byte, len(data))
	for i, b := range data {
		flipped[i] = ^b
	}
	return flipped
}
