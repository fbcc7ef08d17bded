package state

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fullDiskGuard ends the process, and says why, if a full disk fails a write that Pebble can't do without.
//
// Pebble tries a table again later, and a snapshot just fails, so those are left alone. But it has no way on from a failed write to its log or
// its manifest: it panics, on any goroutine and with its locks held, so the database can't even be closed. Ending the process loses
// nothing, since etcd has every entry. Another catalog takes the lead, and this one waits at its next start until there is room.
type fullDiskGuard struct {
	vfs.FS
	dir     string
	guarded vfs.FS
	// opened is set once the database is open. Until then a full disk is an error like any other, and sets met.
	opened, met atomic.Bool
}

func newFullDiskGuard(fs vfs.FS, dir string) *fullDiskGuard {
	g := &fullDiskGuard{FS: fs, dir: filepath.Clean(dir)}
	g.guarded = vfs.OnDiskFull(fs, func() {
		g.met.Store(true)
		if g.opened.Load() {
			slog.Error("the disk of the catalog's database is full, so this process stops; make room, and start it again", "folder", dir)
			os.Exit(2)
		}
	})
	return g
}

func (g *fullDiskGuard) fsOf(name string) vfs.FS {
	if filepath.Dir(name) == g.dir && filepath.Ext(name) != ".sst" {
		return g.guarded
	}
	return g.FS
}

func (g *fullDiskGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.fsOf(name).Create(name, category)
}

func (g *fullDiskGuard) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.fsOf(name).ReuseForWrite(old, name, category)
}
