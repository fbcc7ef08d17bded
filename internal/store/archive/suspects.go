package archive

import (
	"context"
	"encoding/json"

	"github.com/spur-search/spur/internal/store/objstore"
)

// Suspects is the note that a backup leaves in the cluster's own store of what it found damaged there. It is
// only a hint: the cluster reads those things itself before it repairs any. Like a Receipt, List leaves it out.
type Suspects struct {
	// Objects names bundles and trees.
	Objects []string `json:"objects,omitempty"`
	// Shards lists those that have no whole checkpoint.
	Shards []uint32 `json:"shards,omitempty"`
	// Catalog is set if the catalog's checkpoints and the archive don't lead to the log's end.
	Catalog bool `json:"catalog,omitempty"`
}

func suspectsLabel(cluster string) string { return cluster + "_suspects" }

// WriteSuspects asks a cluster to check some of its store.
func WriteSuspects(ctx context.Context, store objstore.Store, cluster string, suspects Suspects) error {
	data, err := json.Marshal(suspects)
	if err != nil {
		return err
	}
	_, err = store.Put(ctx, objstore.Archive, suspectsLabel(cluster), 0, data)
	return err
}

// TakeSuspects passes each of a cluster's notes to check, and deletes those that it has dealt with.
func TakeSuspects(ctx context.Context, store objstore.Store, cluster string, check func(Suspects) error) error {
	var names []string
	err := store.ListArchive(ctx, func(name string) error {
		_, label, _, ok := objstore.ParseName(name)
		if ok && label == suspectsLabel(cluster) {
			names = append(names, name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, name := range names {
		data, err := store.Get(ctx, name, 0, -1)
		if err != nil && !objstore.IsDamage(err) {
			return err
		}
		// A note that is itself damaged is dropped. The next backup leaves another.
		var suspects Suspects
		if json.Unmarshal(data, &suspects) == nil {
			if err := check(suspects); err != nil {
				return err
			}
		}
		if err := store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
