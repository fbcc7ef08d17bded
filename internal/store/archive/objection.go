package archive

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
)

// Objection is a follower's note that it has read an entry in this store's archive which the archive has lost since. If the log lacks
// that entry too, both were put back to old copies. List leaves it out.
type Objection struct {
	// History is as in wire.Cluster, and Writer as in Object.
	History uint64 `json:"history"`
	Writer  uint64 `json:"writer"`
	Epoch   uint64 `json:"epoch"`
}

func objectionLabel(cluster string) string { return cluster + "_objection" }

// WriteObjection stores one, unless the store has it.
func WriteObjection(ctx context.Context, store objstore.Store, cluster string, objection Objection) error {
	names, err := listNotes(ctx, store, objectionLabel(cluster))
	isStored := slices.ContainsFunc(names, func(name string) bool {
		_, _, epoch, _ := objstore.ParseName(name)
		return epoch == objection.Epoch
	})
	if err != nil || isStored {
		return err
	}
	body, err := json.Marshal(objection)
	if err == nil {
		_, err = store.Put(ctx, objstore.Archive, objectionLabel(cluster), objection.Epoch, frame.Seal(body, 0))
	}
	return err
}
