package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/durable"
)

const (
	// folders keeps each folder's listing small.
	folders = 256
	// abandonedAfter is the age at which a temporary file is removed. A writer
	// that was only paused then fails its rename, so a wrong clock loses nothing.
	abandonedAfter = 10 * time.Minute
	// diskPatience is for the largest object on a busy disk. callsAtOnce bounds the threads that a disk which hangs can hold.
	diskPatience = time.Minute
	callsAtOnce  = 512
)

// dirStore keeps an object at root/XX/name, where XX is from the name's hash.
// The log's archive has a folder of its own, so that it can be listed alone.
type dirStore struct {
	root string
	// made marks the folders whose own names this process knows to be on disk.
	made [folders + 1]atomic.Bool
	// disk fails the reads and writes of a mount that hangs, as a bucket's would time out.
	disk *wait.Gate
}

func newDirStore(root string) *dirStore {
	return &dirStore{root: root, disk: wait.NewGate(callsAtOnce, diskPatience)}
}

// archiveFolder is the number of the archive's folder.
const archiveFolder = folders

// OpenDir opens the store in a folder, creating it if need be.
func OpenDir(path string) (Store, error) {
	s := newDirStore(path)
	if err := durable.MkdirAll(s.temporary()); err != nil {
		return nil, fmt.Errorf("open the object store: %w", err)
	}
	s.removeAbandoned()
	return s, nil
}

// AttachDir returns the store in a folder, and never creates it. While the folder
// holds no store, as when its disk isn't mounted, every call fails with ErrNoStore.
func AttachDir(path string) Store { return newDirStore(path) }

// CheckDir returns ErrNoStore unless a folder holds a store.
func CheckDir(path string) error { return newDirStore(path).checkPresent() }

// checkPresent knows a store by its folders. A copy of one may lack the temporary folder, which was empty.
func (s *dirStore) checkPresent() error {
	_, err := os.Stat(s.temporary())
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for i := range uint64(archiveFolder + 1) {
		if _, err := os.Stat(s.folder(i)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s: %w", s.root, ErrNoStore)
}

func (s *dirStore) temporary() string { return filepath.Join(s.root, "tmp") }

func (s *dirStore) folder(i uint64) string {
	if i == archiveFolder {
		return filepath.Join(s.root, Archive)
	}
	return filepath.Join(s.root, fmt.Sprintf("%02x", i))
}

func folderOf(name string) uint64 {
	if InArchive(name) {
		return archiveFolder
	}
	return xxhash.Sum64String(name) % folders
}

func (s *dirStore) path(name string) string { return filepath.Join(s.folder(folderOf(name)), name) }

// makeFolder syncs the root even if the folder exists, since the process that
// made it may not have done so yet. One that it has made before may be gone: a restore replaces the store.
func (s *dirStore) makeFolder(i uint64) error {
	err := s.mkdir(s.folder(i))
	exists := errors.Is(err, fs.ErrExist)
	if exists && s.made[i].Load() {
		return nil
	}
	if err != nil && !exists {
		return err
	}
	err = durable.Sync(s.root)
	s.made[i].Store(err == nil)
	return err
}

func (s *dirStore) Put(ctx context.Context, cluster, kind string, begun uint64, data []byte) (string, error) {
	name := NewName(cluster, kind, begun)
	if err := s.PutAs(ctx, name, data); err != nil {
		return "", err
	}
	return name, nil
}

func (s *dirStore) PutAs(ctx context.Context, name string, data []byte) error {
	if err := errors.Join(ctx.Err(), CheckPut(name, data)); err != nil {
		return err
	}
	return s.disk.Do(func() error { return s.store(name, data) })
}

func (s *dirStore) store(name string, data []byte) error {
	if err := s.checkPresent(); err != nil {
		return err
	}
	if err := s.mkdir(s.temporary()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := s.makeFolder(folderOf(name)); err != nil {
		return err
	}
	path := s.path(name)
	if err := s.writeFile(path, data); err != nil {
		return err
	}
	// The object is durable once its name is.
	return durable.Sync(filepath.Dir(path))
}

func (s *dirStore) writeFile(path string, data []byte) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(s.temporary()), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // removeAbandoned takes what is left.
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := s.giveToOwner(file.Chown); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// giveToOwner lets the store's own user read what root has made there, as a backup from cron does.
func (s *dirStore) giveToOwner(chown func(uid, gid int) error) error {
	if os.Geteuid() != 0 {
		return nil
	}
	info, err := os.Stat(s.root)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	}
	return chown(int(owner.Uid), int(owner.Gid))
}

// mkdir makes a folder of the store.
func (s *dirStore) mkdir(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	return s.giveToOwner(func(uid, gid int) error { return os.Lchown(path, uid, gid) })
}

func (s *dirStore) open(ctx context.Context, name string) (*os.File, error) {
	if err := errors.Join(ctx.Err(), checkName(name)); err != nil {
		return nil, err
	}
	file, err := os.Open(s.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(s.checkPresent(), fmt.Errorf("%s: %w", name, ErrNotFound))
	}
	return file, err
}

// Stamp is the file's ctime. It opens the file, since NFS answers a mere stat from its cache.
func (s *dirStore) Stamp(ctx context.Context, name string) (int64, error) {
	return wait.Through(s.disk, func() (int64, error) { return s.stamp(ctx, name) })
}

func (s *dirStore) stamp(ctx context.Context, name string) (int64, error) {
	file, err := s.open(ctx, name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var stat unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &stat)
	return stat.Ctim.Nano(), err
}

func (s *dirStore) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return wait.Through(s.disk, func() ([]byte, error) { return s.read(ctx, name, offset, length) })
}

func (s *dirStore) read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	file, err := s.open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if length, err = RangeLength(name, info.Size(), offset, length); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	if _, err := file.ReadAt(data, offset); err != nil {
		return nil, err
	}
	return data, nil
}

// Delete doesn't sync: an object that returns after a power cut is collected again.
func (s *dirStore) Delete(ctx context.Context, name string) error {
	if err := errors.Join(ctx.Err(), checkName(name)); err != nil {
		return err
	}
	if err := os.Remove(s.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *dirStore) List(ctx context.Context, each func(name string) error) error {
	s.removeAbandoned() // Garbage collection lists regularly, so this does too.
	for i := range uint64(archiveFolder + 1) {
		if err := s.listFolder(ctx, i, each); err != nil {
			return err
		}
	}
	return nil
}

func (s *dirStore) ListArchive(ctx context.Context, each func(name string) error) error {
	return s.listFolder(ctx, archiveFolder, each)
}

func (s *dirStore) listFolder(ctx context.Context, i uint64, each func(name string) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.folder(i))
	if errors.Is(err, fs.ErrNotExist) {
		return s.checkPresent()
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := each(entry.Name()); err != nil {
			return err
		}
	}
	return nil
}

// temporaryName is a dot, an object's name, and the digits that renameio adds.
var temporaryName = regexp.MustCompile(`^\.[\w-]+\.[\w-]+\.\d+\.[a-z2-7]{16}\d+$`)

// removeAbandoned removes what crashed writers left. What it can't remove waits for its next call.
func (s *dirStore) removeAbandoned() {
	entries, _ := os.ReadDir(s.temporary())
	for _, entry := range entries {
		// The folder may have been someone's own before it was named as a store.
		if !temporaryName.MatchString(entry.Name()) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(s.temporary(), entry.Name()))
		}
	}
}
