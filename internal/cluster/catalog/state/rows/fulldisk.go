package rows

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// roomPause spaces the attempts at a write that a full disk refuses.
const roomPause = 100 * time.Millisecond

// FullDiskGuard makes Pebble's essential writes wait while the disk is full.
//
// Pebble retries a failed table later, and a snapshot just fails, so the guard leaves both alone. But Pebble can't go
// on from a failed write to its log or its manifest: it panics, on any goroutine and with its locks held. A write that
// waits looks like a stalled disk, on which reads go on.
//
// A failed sync can't be repeated, since the kernel may have dropped the data. So a failed sync ends the process, as
// does a disk that is still full when the database is closed. Nothing is lost, since etcd has every entry, and the next
// start waits until there is room.
type FullDiskGuard struct {
	vfs.FS
	dir      string
	warnings rate.Sometimes
	// opened is set once the database is open. Until then a full disk is an error like any other, and sets met.
	opened, met, closing atomic.Bool
}

// NewFullDiskGuard guards the writes to the database in dir.
func NewFullDiskGuard(fs vfs.FS, dir string) *FullDiskGuard {
	return &FullDiskGuard{FS: fs, dir: filepath.Clean(dir), warnings: rate.Sometimes{Interval: time.Minute}}
}

// isFull reports whether an error comes from a full disk, and the database is already open.
func (g *FullDiskGuard) isFull(err error) bool {
	if !vfs.IsNoSpaceError(err) {
		return false
	}
	g.met.Store(true)
	return g.opened.Load()
}

// untilRoom repeats an attempt for as long as the disk is full.
func (g *FullDiskGuard) untilRoom(attempt func() error) error {
	for {
		if err := attempt(); !g.isFull(err) {
			return err
		}
		if g.closing.Load() {
			g.exit()
		}
		g.warnings.Do(func() {
			slog.Error("the disk of the catalog's database is full, so its writes wait for room", "folder", g.dir)
		})
		time.Sleep(roomPause)
	}
}

func (g *FullDiskGuard) exit() {
	slog.Error("the disk of the catalog's database is full, so this process stops; make room, and start it again", "folder", g.dir)
	os.Exit(2)
}

// Create implements vfs.FS.
func (g *FullDiskGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.guard(name, func() (vfs.File, error) { return g.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (g *FullDiskGuard) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.guard(name, func() (vfs.File, error) { return g.FS.ReuseForWrite(old, name, category) })
}

func (g *FullDiskGuard) guard(name string, create func() (vfs.File, error)) (vfs.File, error) {
	if filepath.Dir(name) != g.dir || filepath.Ext(name) == ".sst" {
		return create()
	}
	file := &patientFile{guard: g}
	err := g.untilRoom(func() (err error) {
		file.File, err = create()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

type patientFile struct {
	vfs.File
	guard *FullDiskGuard
}

func (f *patientFile) Write(data []byte) (written int, err error) {
	err = f.guard.untilRoom(func() error {
		n, err := f.File.Write(data[written:])
		written += n
		return err
	})
	return written, err
}

func (f *patientFile) Sync() error     { return f.exitIfFull(f.File.Sync()) }
func (f *patientFile) SyncData() error { return f.exitIfFull(f.File.SyncData()) }

func (f *patientFile) SyncTo(length int64) (bool, error) {
	isWhole, err := f.File.SyncTo(length)
	return isWhole, f.exitIfFull(err)
}

func (f *patientFile) exitIfFull(err error) error {
	if f.guard.isFull(err) {
		f.guard.exit()
	}
	return err
}

// StopWaiting is called as the database is about to close. A write that still finds the disk full then ends the process.
func (g *FullDiskGuard) StopWaiting() { g.closing.Store(true) }
