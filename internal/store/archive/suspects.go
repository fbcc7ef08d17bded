package archive

import (
	"context"
	"errors"

	"github.com/spur-search/spur/internal/store/objstore"
)

// Suspects is the note that a backup leaves in the cluster's own store of what it found damaged there. It is
// only a hint: the cluster reads those things itself before it repairs any. Like a Receipt, List leaves it out.
type Suspects struct {
	// Objects names bundles and trees.
	Objects []string `json:"objects,omitempty"`
	// Shards lists those that have a bad checkpoint.
	Shards []uint32 `json:"shards,omitempty"`
	// Catalog is set if the catalog's checkpoints and the archive don't lead to the log's end.
	Catalog bool `json:"catalog,omitempty"`
}

func suspectsLabel(cluster string) string { return cluster + "_suspects" }

// WriteSuspects asks a cluster to check some of its store.
func WriteSuspects(ctx context.Context, store objstore.Store, cluster string, suspects Suspects) error {
	_, err := writeNote(ctx, store, suspectsLabel(cluster), suspects)
	return err
}

// ListSuspects returns the names of a cluster's notes.
func ListSuspects(ctx context.Context, store objstore.Store, cluster string) (names []string, _ error) {
	return listNotes(ctx, store, suspectsLabel(cluster))
}

// ReadSuspects takes a note that is itself damaged for an empty one. Whoever left it finds the damage again.
func ReadSuspects(ctx context.Context, store objstore.Store, name string) (Suspects, error) {
	return readNote[Suspects](ctx, store, name)
}

// TakeSuspects passes each of a cluster's notes to check, and deletes those that it has dealt with. It goes on past the others.
func TakeSuspects(ctx context.Context, store objstore.Store, cluster string, check func(Suspects) error) error {
	names, failures := ListSuspects(ctx, store, cluster)
	for _, name := range names {
		suspects, err := ReadSuspects(ctx, store, name)
		if err == nil {
			err = check(suspects)
		}
		if err == nil {
			err = store.Delete(ctx, name)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
