package archive

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/store/frame"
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

// RunNote is one of them.
type RunNote struct {
	Names []string
	// Written is part of the note's name, so that no damage changes it.
	Written time.Time
	// Illegible says that its names can't be had.
	Illegible bool
}

func (k RunNotes) label(cluster string) string { return cluster + "_" + string(k) }

// Write stores a note, and returns its name.
func (k RunNotes) Write(ctx context.Context, store objstore.Store, cluster string, names []string) (string, error) {
	text := []byte(strings.Join(names, "\n"))
	return store.Put(ctx, objstore.Archive, k.label(cluster), uint64(time.Now().UnixMilli()), frame.Seal(text, 0))
}

// ReadAll returns the notes by their names.
func (k RunNotes) ReadAll(ctx context.Context, store objstore.Store, cluster string) (map[string]RunNote, error) {
	names, err := listNotes(ctx, store, k.label(cluster))
	if err != nil {
		return nil, err
	}
	notes := map[string]RunNote{}
	for _, name := range names {
		notes[name] = readRunNote(ctx, store, name)
	}
	return notes, ctx.Err()
}

// readRunNote takes an absent note for an empty one. Either its run is done with it, or failed to store it.
func readRunNote(ctx context.Context, store objstore.Store, name string) RunNote {
	_, _, writtenMs, _ := objstore.ParseName(name)
	note := RunNote{Written: time.UnixMilli(int64(writtenMs))}
	text, err := store.Get(ctx, name, 0, -1)
	if err == nil {
		text, err = frame.Unseal(text)
	}
	if err != nil {
		note.Illegible = !errors.Is(err, objstore.ErrNotFound)
		return note
	}
	note.Names = strings.Fields(string(text))
	return note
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
