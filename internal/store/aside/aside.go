// Package aside keeps the folders that a process can't use and didn't expect:
// they may be the last copy of another history. Spur reads them again only for files and
// content that a checksum or a blob's id vouches for, so an operator may remove them at any time.
package aside

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spur-search/spur/internal/store/durable"
)

// Folder holds what was set aside, beside the place where it was.
const Folder = "set-aside"

// kept bounds the copies that Move leaves of one folder. The first is never removed, so no run of
// later ones can push out what was there when the trouble began. The other is the latest.
const kept = 2

// Move renames PARENT/NAME to PARENT/set-aside/NAME.N, and may remove the Displaced copy. It does nothing if dir is absent.
func Move(dir string) error { return move(dir, makeRoom) }

// Keep is Move for a folder that may be the last copy of the log. It removes no earlier copy.
func Keep(dir string) error { return move(dir, freePlace) }

func move(dir string, findPlace func(dir string) (string, error)) error {
	dir = filepath.Clean(dir)
	if isAbsent(dir) {
		return nil
	}
	if err := durable.MkdirAll(filepath.Join(filepath.Dir(dir), Folder)); err != nil {
		return fmt.Errorf("set %s aside: %w", dir, err)
	}
	target, err := findPlace(dir)
	if err == nil {
		err = os.Rename(dir, target)
	}
	if err != nil {
		return fmt.Errorf("set %s aside: %w", dir, err)
	}
	slog.Warn("set a folder aside; remove it once the cluster has all that it should", "folder", dir, "now", target)
	return errors.Join(durable.Sync(filepath.Dir(target)), durable.Sync(filepath.Dir(dir)))
}

// Places returns the paths at which copies of dir are, if there are any.
func Places(dir string) (paths []string) {
	for n := 1; n <= kept; n++ {
		paths = append(paths, place(dir, n))
	}
	return paths
}

func place(dir string, n int) string {
	return filepath.Join(filepath.Dir(dir), Folder, filepath.Base(dir)+"."+strconv.Itoa(n))
}

func freePlace(dir string) (string, error) {
	for n := 1; ; n++ {
		_, err := os.Lstat(place(dir, n))
		if errors.Is(err, fs.ErrNotExist) {
			return place(dir, n), nil
		}
		if err != nil {
			return "", err
		}
	}
}

// Rescued returns the folder for content that dir had, and what replaced it lacked.
func Rescued(dir string) string {
	return filepath.Join(filepath.Dir(dir), Folder, filepath.Base(dir)+".rescued")
}

// Has reports whether a copy of dir was set aside.
func Has(dir string) bool {
	return slices.ContainsFunc(Places(dir), func(path string) bool {
		_, err := os.Lstat(path)
		return err == nil
	})
}

// Displaced returns the copy that Move would remove to make room for dir, or "" if there is none.
func Displaced(dir string) string {
	places := Places(dir)
	if isAbsent(dir) || slices.ContainsFunc(places, isAbsent) {
		return ""
	}
	return places[len(places)-1]
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// makeRoom returns a free path for dir.
func makeRoom(dir string) (string, error) {
	places := Places(dir)
	for _, target := range places {
		if isAbsent(target) {
			return target, nil
		}
	}
	latest := places[len(places)-1]
	return latest, os.RemoveAll(latest)
}
