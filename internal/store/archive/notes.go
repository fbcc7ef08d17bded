package archive

import (
	"context"
	"encoding/json"

	"github.com/spur-search/spur/internal/store/objstore"
)

// RunNotes is a kind of note that a backup's runs leave for each other in its destination. List leaves them out.
type RunNotes string

const (
	// Writing notes name the objects that a run may be writing.
	Writing RunNotes = "writing"
	// Checked notes name the objects and files that a run has read there, and found good.
	Checked RunNotes = "checked"
)

// RunNote is the content of one.
type RunNote struct {
	Names  []string `json:"names"`
	TimeMs int64    `json:"time_ms,omitempty"`
}

func (k RunNotes) label(cluster string) string { return cluster + "_" + string(k) }

// Write stores a note, and returns its name.
func (k RunNotes) Write(ctx context.Context, store objstore.Store, cluster string, note RunNote) (string, error) {
	return writeNote(ctx, store, k.label(cluster), note)
}

// ReadAll returns the notes by their names. One that is damaged, or was just deleted, is empty.
func (k RunNotes) ReadAll(ctx context.Context, store objstore.Store, cluster string) (map[string]RunNote, error) {
	names, err := listNotes(ctx, store, k.label(cluster))
	if err != nil {
		return nil, err
	}
	notes := map[string]RunNote{}
	for _, name := range names {
		notes[name], err = readNote[RunNote](ctx, store, name)
		if err != nil {
			return nil, err
		}
	}
	return notes, nil
}

func writeNote(ctx context.Context, store objstore.Store, label string, note any) (name string, _ error) {
	data, err := json.Marshal(note)
	if err != nil {
		return "", err
	}
	return store.Put(ctx, objstore.Archive, label, 0, data)
}

func listNotes(ctx context.Context, store objstore.Store, label string) (names []string, _ error) {
	err := store.ListArchive(ctx, func(name string) error {
		_, kind, _, ok := objstore.ParseName(name)
		if ok && kind == label {
			names = append(names, name)
		}
		return nil
	})
	return names, err
}

// readNote takes a note that is damaged for an empty one.
func readNote[Note any](ctx context.Context, store objstore.Store, name string) (Note, error) {
	var note, empty Note
	data, err := store.Get(ctx, name, 0, -1)
	if err != nil && !objstore.IsDamage(err) {
		return empty, err
	}
	if json.Unmarshal(data, &note) != nil {
		return empty, nil //nolint:nilerr // See above.
	}
	return note, nil
}
