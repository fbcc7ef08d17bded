// Package aside keeps the folders that a process can't use and didn't expect:
// they may be the last copy of another history. Spur never reads them again, so
// an operator may remove them at any time.
package aside

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spur-search/spur/internal/store/durable"
)

// Folder holds what was set aside, beside the place where it was.
const Folder = "set-aside"

// kept bounds the copies of one folder. The first is never removed, so no run of
// later ones can push out what was there when the trouble began. The other is the latest.
const kept = 2

// Move renames PARENT/NAME to PARENT/set-aside/NAME.N. It does nothing if dir is absent.
func Move(dir string) error {
	dir = filepath.Clean(dir)
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	target, err := makeRoom(dir)
	if err == nil {
		err = os.Rename(dir, target)
	}
	if err != nil {
		return fmt.Errorf("set %s aside: %w", dir, err)
	}
	slog.Warn("set a folder aside; remove it once the cluster has all that it should", "folder", dir, "now", target)
	return errors.Join(durable.Sync(filepath.Dir(target)), durable.Sync(filepath.Dir(dir)))
}

// makeRoom returns a free path for dir.
func makeRoom(dir string) (target string, err error) {
	folder := filepath.Join(filepath.Dir(dir), Folder)
	if err := durable.MkdirAll(folder); err != nil {
		return "", err
	}
	for n := 1; n <= kept; n++ {
		target = filepath.Join(folder, filepath.Base(dir)+"."+strconv.Itoa(n))
		if _, err := os.Lstat(target); errors.Is(err, fs.ErrNotExist) {
			return target, nil
		}
	}
	return target, os.RemoveAll(target)
}
