package shard

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/index/disk"
)

// The manifest with the highest number is the folder's state. Its random part keeps
// names unique among replicas, so that a name always means the same bytes.
const manifestFormat = "manifest-%016x-%s"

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
func (s *Shard) Save(ctx context.Context) (saved *Saved, err error) {
	err = s.call(ctx, func(ctx context.Context) error {
		s.saving.Lock()
		defer s.saving.Unlock()
		snap, next, err := s.cut()
		if err != nil {
			return err
		}
		defer snap.Release()
		if bytes.Equal(manifestBody(next.data), manifestBody(s.lastSave.data)) {
			next.files.drop()
		} else if err := s.store(ctx, snap, next); err != nil {
			next.files.drop()
			return err
		} else {
			s.lastSave.files.drop()
			s.lastSave = next
		}
		files := s.lastSave.files
		files.hold()
		saved = &Saved{Position: snap.Position, Files: files.names(), Release: sync.OnceFunc(files.drop), Pushed: s.pushed.Load(), stored: files.written()}
		return nil
	})
	return saved, err
}

// SavedParts reports whether the last Save, or Open, had just the segments and runs that the shard has now.
func (s *Shard) SavedParts() bool {
	s.saving.Lock()
	defer s.saving.Unlock()
	snap, err := s.snapshot()
	if err != nil {
		return false
	}
	defer snap.Release()
	return slices.Equal(filesOf(snap.version), s.lastSave.parts())
}

// cut describes the current state, and holds its files.
func (s *Shard) cut() (snapshot, *manifestFile, error) {
	s.write.Lock()
	defer s.write.Unlock()
	m, err := newManifest(snapshot{version: s.current, progress: s.progress}, s.Pending())
	if err != nil {
		return snapshot{}, nil, err
	}
	number := s.lastSave.number + 1
	name := fmt.Sprintf(manifestFormat, number, randomName())
	data, err := m.encode(name)
	if err != nil {
		return snapshot{}, nil, err
	}
	snap, err := s.snapshot()
	if err != nil {
		return snapshot{}, nil, err
	}
	next := newManifestFile(number, s.dir.Join(name), data, snap.version)
	next.files.hold()
	return snap, next, nil
}

// store writes the parts that are only in memory, and then the manifest. The state
// becomes the folder's when the manifest gets its name.
func (s *Shard) store(ctx context.Context, snap snapshot, m *manifestFile) error {
	for _, c := range snap.contents {
		if err := c.writeOnce(func() error { return c.WriteFile(c.files[0].Path) }); err != nil {
			return err
		}
	}
	for _, r := range snap.runs {
		if err := r.writeOnce(func() error { return r.WriteFiles(s.dir.Join(r.name)) }); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(m.parts(), func(p *storedFiles) bool { return !slices.Contains(s.lastSave.files, p) }) {
		if err := s.dir.Disk.SyncDir(s.dir.Name); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	draft := s.dir.Join("." + filepath.Base(m.path.Name))
	if err := draft.Write(m.data); err != nil {
		return err
	}
	if err := s.dir.Disk.Rename(draft.Name, m.path.Name); err != nil {
		draft.Remove()
		return err
	}
	return s.dir.Disk.SyncDir(s.dir.Name)
}
