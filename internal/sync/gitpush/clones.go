package gitpush

import (
	"errors"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// maxWithout leaves room for the rest of a source within the server's limit.
const maxWithout = 3800

// clones are the places in a plain folder at which git repositories have been seen, by their paths from there. Once its .git is gone,
// nothing on the disk tells a work tree from the folder's own files. So each stays left out until a push finds no folder there,
// or the user names the repository. The server keeps them, in the repository's source.
type clones struct {
	// noted are those that the server has, and unnoted those that only this process has seen.
	noted, unnoted map[string]bool
}

func (c *clones) has(path string) bool { return c.noted[path] || c.unnoted[path] }

func (c *clones) add(path string) {
	if c.has(path) {
		return
	}
	if c.unnoted == nil {
		c.unnoted = map[string]bool{}
	}
	c.unnoted[path] = true
}

// takeNote is given the note that the server has now.
func (c *clones) takeNote(note string) {
	c.noted = map[string]bool{}
	for _, path := range pathsOfNote(note) {
		c.noted[path] = true
		delete(c.unnoted, path)
	}
}

// forgetGone drops those that are no longer folders under root.
func (c *clones) forgetGone(root string) {
	hasGone := func(path string, _ bool) bool { return isNoFolder(filepath.Join(root, path)) }
	maps.DeleteFunc(c.noted, hasGone)
	maps.DeleteFunc(c.unnoted, hasGone)
}

// note returns the note that the server should have. New paths that don't fit in it are known only to this process.
func (c *clones) note() string {
	var kept []string
	room := maxWithout
	for _, path := range slices.Concat(slices.Sorted(maps.Keys(c.noted)), slices.Sorted(maps.Keys(c.unnoted))) {
		if escaped := escapePath(path); len(escaped) < room {
			kept = append(kept, escaped)
			room -= len(escaped + " ")
		}
	}
	slices.Sort(kept)
	return strings.Join(kept, " ")
}

func pathsOfNote(note string) (paths []string) {
	for escaped := range strings.FieldsSeq(note) {
		if path, err := url.PathUnescape(escaped); err == nil && filepath.IsLocal(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// isNoFolder is false for a path that can't be looked at, since that proves nothing.
func isNoFolder(path string) bool {
	info, err := os.Lstat(path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	}
	return !info.IsDir()
}
