package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
)

// Gathered is the note by which one machine hands its catalogs' disks to a recovery. List leaves it out.
// The disks lie among the archive's objects too, so the collector never takes them from under a note.
type Gathered struct {
	// Name is that of the note's object.
	Name string `json:"-"`
	Host string `json:"host"`
	// Hosts are all that run etcd or a catalog, by the settings of this machine.
	Hosts []string `json:"hosts,omitempty"`
	// Turn is higher than that of every note that the machine found in the store.
	Turn int `json:"turn"`
	// Seen is the archive as the machine found it. If the archive has grown since, so may the machine's disks.
	Seen  WriterEnds     `json:"seen"`
	Disks []GatheredDisk `json:"disks,omitempty"`
}

// GatheredDisk is a catalog's database, as an encoded wire.Meta and the encoded wire.Checkpoint that holds its files.
type GatheredDisk struct {
	Meta       []byte `json:"meta"`
	Checkpoint []byte `json:"checkpoint"`
}

func gatheredLabel(cluster string) string { return cluster + "_gathered" }
func diskLabel(cluster string) string     { return cluster + "_disk" }

// ForDisks returns a store through which to upload the checkpoints of a note. epoch is as for WriteGathered.
func ForDisks(store objstore.Store, epoch uint64) objstore.Store { return diskStore{store, epoch} }

type diskStore struct {
	objstore.Store
	epoch uint64
}

func (s diskStore) Put(ctx context.Context, cluster, _ string, _ uint64, data []byte) (string, error) {
	return s.Store.Put(ctx, objstore.Archive, diskLabel(cluster), s.epoch, data)
}

// WriteGathered stores a note, and returns its name. epoch is the archive's last.
func WriteGathered(ctx context.Context, store objstore.Store, cluster string, epoch uint64, note Gathered) (string, error) {
	data, err := json.Marshal(note)
	if err != nil {
		return "", err
	}
	return store.Put(ctx, objstore.Archive, gatheredLabel(cluster), epoch, frame.Seal(data, 0))
}

// ReadGathered returns a cluster's notes. A note that can't be read is an error, unless it is from before the given epoch.
func ReadGathered(ctx context.Context, store objstore.Store, cluster string, needFrom uint64) (notes []Gathered, _ error) {
	names, err := listNotes(ctx, store, gatheredLabel(cluster))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		note := Gathered{Name: name}
		err := ReadJSON(ctx, store, name, &note)
		_, _, epoch, _ := objstore.ParseName(name)
		switch {
		case err == nil:
			notes = append(notes, note)
		case errors.Is(err, objstore.ErrNotFound): // A listing may name what was just deleted.
		case epoch >= needFrom:
			return nil, fmt.Errorf("%s, which tells of a machine's disks, can't be read: %w\n"+
				"If it is lost for good, delete it from the store, and gather that machine's disks again", name, err)
		}
	}
	return notes, nil
}

// GatheredBefore returns the names of the notes and disks that were stored before the archive reached an epoch.
func GatheredBefore(ctx context.Context, store objstore.Store, cluster string, epoch uint64) (names []string, _ error) {
	err := store.ListArchive(ctx, func(name string) error {
		_, label, stored, _ := objstore.ParseName(name)
		if stored < epoch && (label == gatheredLabel(cluster) || label == diskLabel(cluster)) {
			names = append(names, name)
		}
		return nil
	})
	return names, err
}
