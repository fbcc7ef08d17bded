// Package scan runs queries over shards: it chooses where to look, intersects posting lists, and verifies candidates
// in rank order. It reads the index only through the masks of package visibility, and package lines chooses what a hit shows.
//
// It owns no data. All that it reads is in immutable snapshots, so its
// answer depends only on what they hold at the request's epochs: never on how that is
// divided into segments and runs.
package scan

import (
	"fmt"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/visibility"
	"github.com/spur-search/spur/internal/wire"
)

// Replica is a shard that can be searched.
type Replica interface {
	// Snapshot returns the replica as it is now, for a request with this view. It fails if the replica is closed.
	Snapshot(view *wire.View) (Snapshot, error)
}

// Snapshot is one replica at one moment. Its holder must release it.
type Snapshot struct {
	Shard uint32
	visibility.Parts
	Holder
}

// Holder is what a Snapshot needs of the shard that it came from.
type Holder interface {
	// Answers reports whether the snapshot is right for a content epoch and an access epoch.
	// The access table's horizon moves on, so a reader asks again after reading.
	Answers(content, access uint64) bool
	// Find returns where a blob's content is: an index into Contents, and a doc.
	Find(id blob.ID) (index int, doc uint32, ok bool)
	Release()
}

// DamageError says which shard of a request is damaged.
type DamageError struct {
	Shard uint32
	Err   error
}

func (e *DamageError) Error() string { return fmt.Sprintf("shard %d: %v", e.Shard, e.Err) }

func (e *DamageError) Unwrap() error { return e.Err }

// NoContent is the damage of a blob that has a location and no content.
func NoContent(id blob.ID) error {
	return fmt.Errorf("%w: blob %s has no content", segment.ErrDamaged, id)
}
