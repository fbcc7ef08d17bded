package shard

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/store/durable"
)

// The manifest with the highest number is the folder's state. Its random part keeps
// names unique among replicas, so that a name always means the same bytes.
const manifestFormat = "manifest-%016x-%s"

// Folder is what a shard has on disk: the last manifest, and the files that it names.
type Folder struct {
	state *state
	dir   disk.Path

	saving   sync.Mutex
	lastSave *manifestFile // under saving
}

// manifestFile is a manifest on disk.
type manifestFile struct {
	number uint64
	path   disk.Path
	data   []byte
	// files are those that it needs, and last itself.
	files fileSet
}

func newManifestFile(number uint64, path disk.Path, data []byte, v *version) *manifestFile {
	own := &storedFiles{files: []disk.Stored{{Path: path, Checksums: disk.NewChecksums(0, nil, data)}}}
	own.written.Store(true)
	return &manifestFile{number, path, data, append(filesOf(v), own)}
}

func (m *manifestFile) parts() fileSet { return m.files[:len(m.files)-1] }

// Save makes the current state durable. Staged ops aren't part of it.
func (d *Folder) Save(ctx context.Context) (saved *Saved, err error) {
	err = d.state.call(ctx, func(ctx context.Context) error {
		d.saving.Lock()
		defer d.saving.Unlock()
		snap, next, err := d.cut()
		if err != nil {
			return err
		}
		defer snap.Release()
		if bytes.Equal(manifestBody(next.data), manifestBody(d.lastSave.data)) {
			next.files.drop()
		} else if err := d.storeEvenIfFull(ctx, snap, next); err != nil {
			next.files.drop()
			return err
		} else {
			d.lastSave.files.drop()
			d.lastSave = next
		}
		files := d.lastSave.files
		files.hold()
		saved = &Saved{Position: snap.Position, Files: files.names(), Release: sync.OnceFunc(files.drop), Pushed: d.state.pushed.Load(), stored: files.written()}
		return nil
	})
	return saved, err
}

// SavedParts reports whether the last Save, or Open, had just the segments and runs that the shard has now.
func (d *Folder) SavedParts() bool {
	d.saving.Lock()
	defer d.saving.Unlock()
	snap, err := d.state.snapshot()
	if err != nil {
		return false
	}
	defer snap.Release()
	return slices.Equal(filesOf(snap.version), d.lastSave.parts())
}

// cut describes the current state, and holds its files.
func (d *Folder) cut() (snapshot, *manifestFile, error) {
	d.state.write.Lock()
	defer d.state.write.Unlock()
	m, err := newManifest(snapshot{version: d.state.current, progress: d.state.progress}, d.state.pendingPushes())
	if err != nil {
		return snapshot{}, nil, err
	}
	number := d.lastSave.number + 1
	name := fmt.Sprintf(manifestFormat, number, randomName())
	data, err := m.encode(name)
	if err != nil {
		return snapshot{}, nil, err
	}
	snap, err := d.state.snapshot()
	if err != nil {
		return snapshot{}, nil, err
	}
	next := newManifestFile(number, d.dir.Join(name), data, snap.version)
	next.files.hold()
	return snap, next, nil
}

// storeEvenIfFull gets a full disk out of a deadlock: what merges have replaced goes only after a save, and the save has no room until it goes.
//
// It removes those files first if they make enough room. A crash just then leaves a damaged folder, whose content is all
// in the store and the log. Nothing else could ever give that room back.
func (d *Folder) storeEvenIfFull(ctx context.Context, snap snapshot, m *manifestFile) error {
	err := d.store(ctx, snap, m)
	if !durable.IsFull(err) || len(d.lastSave.files) == 0 {
		return err
	}
	var kept, replaced, unwritten fileSet
	for _, f := range d.lastSave.parts() {
		if slices.Contains(m.files, f) {
			kept = append(kept, f)
		} else {
			replaced = append(replaced, f)
		}
	}
	for _, f := range m.parts() {
		if !f.written.Load() {
			unwritten = append(unwritten, f)
		}
	}
	if replaced.bytes() <= unwritten.bytes()+int64(len(m.data))+disk.PageSize {
		return err
	}
	manifest := d.lastSave.files[len(d.lastSave.files)-1:]
	d.lastSave.files = slices.Concat(kept, manifest)
	replaced.drop()
	return d.store(ctx, snap, m)
}

// store writes the parts that are only in memory, and then the manifest. The state
// becomes the folder's when the manifest gets its name.
func (d *Folder) store(ctx context.Context, snap snapshot, m *manifestFile) error {
	for _, c := range snap.contents {
		if err := c.writeOnce(func() error { return c.WriteFile(c.files[0].Path) }); err != nil {
			return err
		}
	}
	for _, r := range snap.runs {
		if err := r.writeOnce(func() error { return r.Files.Write(d.dir.Join(r.name)) }); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(m.parts(), func(p *storedFiles) bool { return !slices.Contains(d.lastSave.files, p) }) {
		if err := d.dir.Disk.SyncDir(d.dir.Name); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	draft := d.dir.Join("." + filepath.Base(m.path.Name))
	if err := draft.Write(m.data); err != nil {
		return err
	}
	if err := d.dir.Disk.Rename(draft.Name, m.path.Name); err != nil {
		draft.Remove()
		return err
	}
	return d.dir.Disk.SyncDir(d.dir.Name)
}

func (d *Folder) saveNow() error {
	saved, err := d.Save(context.Background())
	if err == nil {
		saved.Release()
	}
	return err
}

func (d *Folder) removeLeftovers(names []string) error {
	needed := d.lastSave.files.names()
	leftovers := slices.DeleteFunc(names, func(name string) bool { return !ownFile.MatchString(name) || slices.Contains(needed, name) })
	if len(leftovers) == 0 {
		return nil
	}
	// The last process may have ended before its manifest's name was durable.
	if err := d.dir.Disk.SyncDir(d.dir.Name); err != nil {
		return err
	}
	for _, name := range leftovers {
		d.dir.Join(name).Remove()
	}
	return nil
}
