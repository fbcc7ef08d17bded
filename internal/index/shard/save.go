package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/shard/locations"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/wire"
)

// The manifest with the highest number is the folder's state. Its random part keeps
// names unique among replicas, so that a name always means the same bytes.
const manifestFormat = "manifest-%016x-%s"

var (
	manifestName = regexp.MustCompile(`^manifest-([0-9a-f]{16})-[a-z2-7]{16}$`)
	// ownFile matches whatever a shard may leave in its folder, half-written files included.
	ownFile = regexp.MustCompile(`^\.?(manifest-[0-9a-f]{16}-|[a-z2-7]{16}\.(seg|loc|paths))`)
)

// manifestFile is a manifest on disk.
type manifestFile struct {
	number uint64
	data   []byte
	// parts are the files that it needs, and last itself. They hold no data, so that
	// a part that was merged away leaves memory.
	parts []*storedFiles
}

// Saved is a durable state of a shard.
type Saved struct {
	Position
	// Files are names in the shard's folder. They don't change, and stay until Release.
	// A folder with just these opens as this state.
	Files []string
	// Release lets the files go. It may be called more than once.
	Release func()
}

// Open loads the last state saved in a folder, or starts an empty shard if there is none.
// It removes the files that a crash left behind. The error for a bad folder is ErrDamaged.
func Open(dir string, table *access.Table) (*Shard, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	s := &Shard{
		dir: dir, table: table, now: time.Now, changed: time.Now(), current: newVersion(nil, nil),
		pending: map[uint64]*wire.Push{}, staged: map[uint64]*stagedPush{}, pins: map[blob.ID]int{}, lastSave: &manifestFile{},
	}
	s.closing, s.cancel = context.WithCancel(context.Background())
	for _, entry := range slices.Backward(entries) {
		if !manifestName.MatchString(entry.Name()) {
			continue
		}
		if err := s.load(entry.Name()); errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", dir, err)
		}
		break
	}
	needed := s.lastSave.names()
	for _, entry := range entries {
		if ownFile.MatchString(entry.Name()) && !slices.Contains(needed, entry.Name()) {
			_ = os.Remove(filepath.Join(dir, entry.Name())) // It only takes space.
		}
	}
	return s, nil
}

func (s *Shard) load(name string) error {
	data, err := os.ReadFile(filepath.Join(s.dir, name))
	if err != nil {
		return err
	}
	m, err := decodeManifest(data)
	if err != nil {
		return err
	}
	for _, encoded := range m.Pending {
		push := new(wire.Push)
		if err := push.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("%w: a pending push: %w", ErrDamaged, err)
		}
		s.pending[push.Seq] = push
	}
	var opened version
	defer func() {
		for p := range opened.parts() {
			p.data.Release()
		}
	}()
	if err := s.openParts(m, &opened); err != nil {
		return err
	}
	s.current, s.progress, s.auditDue = newVersion(opened.contents, opened.runs), m.progress, true
	number, _ := strconv.ParseUint(manifestName.FindStringSubmatch(name)[1], 16, 64) // The pattern checked it.
	s.lastSave = s.newManifestFile(number, name, data, s.current)
	s.lastSave.hold()
	return nil
}

func (s *Shard) openParts(m *manifest, into *version) error {
	for _, saved := range m.Segments {
		at := s.savedPlace(saved.savedPart)
		seg, err := segment.Open(at.target(segmentExt))
		if err != nil {
			return err
		}
		c := at.content(seg)
		c.promoted = saved.Promoted
		into.contents = append(into.contents, c)
	}
	for _, saved := range m.Runs {
		at := s.savedPlace(saved.savedPart)
		r, err := locations.Open(at.base)
		if err != nil {
			return err
		}
		r.SetStamp(saved.Stamp)
		into.runs = append(into.runs, at.run(r))
	}
	return nil
}

func (s *Shard) newManifestFile(number uint64, name string, data []byte, v *version) *manifestFile {
	m := &manifestFile{number: number, data: data}
	for p := range v.parts() {
		m.parts = append(m.parts, p.storedFiles)
	}
	own := &storedFiles{files: []string{filepath.Join(s.dir, name)}}
	own.written.Store(true)
	m.parts = append(m.parts, own)
	return m
}

func (m *manifestFile) hold() {
	for _, p := range m.parts {
		p.hold()
	}
}

// drop goes backward, so that the manifest is gone before anything that it names.
func (m *manifestFile) drop() {
	for _, p := range slices.Backward(m.parts) {
		p.drop()
	}
}

func (m *manifestFile) names() (names []string) {
	for _, p := range m.parts {
		for _, file := range p.files {
			names = append(names, filepath.Base(file))
		}
	}
	return names
}

// Save makes the current state durable. Staged ops aren't part of it.
func (s *Shard) Save(ctx context.Context) (saved *Saved, err error) {
	err = s.call(ctx, func(ctx context.Context) error {
		s.saving.Lock()
		defer s.saving.Unlock()
		snap, next, err := s.cut()
		if err != nil {
			return err
		}
		defer snap.release()
		if bytes.Equal(next.data, s.lastSave.data) {
			next.drop()
		} else if err := s.store(ctx, snap, next); err != nil {
			next.drop()
			return err
		} else {
			s.lastSave.drop()
			s.lastSave = next
		}
		s.lastSave.hold()
		saved = &Saved{snap.Position, s.lastSave.names(), sync.OnceFunc(s.lastSave.drop)}
		return nil
	})
	return saved, err
}

// cut describes the current state, and holds its files.
func (s *Shard) cut() (snapshot, *manifestFile, error) {
	s.write.Lock()
	defer s.write.Unlock()
	m, err := newManifest(snapshot{version: s.current, progress: s.progress}, s.Pending())
	if err != nil {
		return snapshot{}, nil, err
	}
	data, err := m.encode()
	if err != nil {
		return snapshot{}, nil, err
	}
	snap, err := s.snapshot()
	if err != nil {
		return snapshot{}, nil, err
	}
	number := s.lastSave.number + 1
	next := s.newManifestFile(number, fmt.Sprintf(manifestFormat, number, randomName()), data, snap.version)
	next.hold()
	return snap, next, nil
}

// store writes the parts that are only in memory, and then the manifest. The state
// becomes the folder's when the manifest gets its name.
func (s *Shard) store(ctx context.Context, snap snapshot, m *manifestFile) error {
	for _, c := range snap.contents {
		if err := c.writeOnce(func() error { return c.WriteFile(c.files[0]) }); err != nil {
			return err
		}
	}
	for _, r := range snap.runs {
		if err := r.writeOnce(func() error { return r.WriteFiles(filepath.Join(s.dir, r.name)) }); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(m.parts[:len(m.parts)-1], func(p *storedFiles) bool { return !slices.Contains(s.lastSave.parts, p) }) {
		if err := durable.Sync(s.dir); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return durable.WriteFile(m.parts[len(m.parts)-1].files[0], m.data)
}

// VerifyFile checks all checksums of one of a Saved's files, as it is on disk now.
func VerifyFile(ctx context.Context, file string) error {
	if manifestName.MatchString(filepath.Base(file)) {
		data, err := os.ReadFile(file)
		if err == nil {
			_, err = decodeManifest(data)
		}
		return err
	}
	var data partData
	var err error
	if base, ok := strings.CutSuffix(file, locations.Ext); ok {
		data, err = locations.Open(base)
	} else {
		data, err = segment.Open(file)
	}
	if err != nil {
		return err
	}
	defer data.Release()
	return data.Verify(ctx)
}

// checkSavedFiles finds a saved file that is gone, or a manifest that has changed, before a restart needs it.
func (s *Shard) checkSavedFiles() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	names := s.lastSave.names()
	for i, name := range names {
		file := filepath.Join(s.dir, name)
		if _, err := os.Stat(file); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if i < len(names)-1 {
			continue
		}
		if data, err := os.ReadFile(file); err != nil || !bytes.Equal(data, s.lastSave.data) {
			return errors.Join(fmt.Errorf("%w: %s has changed", ErrDamaged, name), err)
		}
	}
	return nil
}
