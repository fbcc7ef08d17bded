//go:build linux && stress

package damage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// pageSize is the unit in which a disk loses a write.
const pageSize = 4096

// folder holds files' bytes by path.
type folder map[string][]byte

// readFolder leaves out what vanishes meanwhile, and the store's unfinished objects.
func readFolder(dir string) folder {
	files := folder{}
	for path := range harness.Files(dir) {
		content, err := os.ReadFile(path)
		if err == nil && filepath.Base(filepath.Dir(path)) != "tmp" {
			files[path] = content
		}
	}
	return files
}

// kindOf names a cache's file or an object by its format: seg, manifest, sst, bundle and so on.
func kindOf(path string) string {
	name := filepath.Base(path)
	parts := strings.Split(name, ".")
	switch {
	case parts[0] == "_log":
		return "log archive"
	case parts[0] == "":
		return "unfinished file"
	case parts[0] == "marker":
		return parts[1] + " marker"
	case len(parts) > 1:
		return parts[1]
	}
	kind, _, _ := strings.Cut(name, "-")
	return kind
}

// kind is kindOf, and also tells a checkpoint's objects apart by what they hold.
func (f folder) kind(path string) string {
	kind, content := kindOf(path), f[path]
	switch {
	case kind != "part1":
		return kind
	case bytes.HasPrefix(content, []byte("spur-shard")):
		return "checkpoint's manifest"
	case bytes.HasPrefix(content, []byte("SPURLOC")):
		return "checkpoint's locations"
	case bytes.Contains(content, []byte("spurseg\n")):
		return "checkpoint's segment"
	// Of the catalog's files, only the listing has both the others' names and their objects near its start.
	case listingStart.Match(content):
		return "checkpoint's listing"
	default:
		return "checkpoint's other file"
	}
}

var listingStart = regexp.MustCompile(`(?s)\A.{0,60}\d{6}\.(log|sst).{0,80}\.part1\.`)

// pick chooses a kind and then a file, so that the few files of a rare kind get their share.
func (f folder) pick(random oracle.Generator) string {
	byKind := f.byKind()
	kind := oracle.Pick(random, slices.Sorted(maps.Keys(byKind))...)
	return oracle.Pick(random, byKind[kind]...)
}

// pickCached is pick, with a leaning to the largest of a kind. Small files are merged away within seconds.
func (f folder) pickCached(random oracle.Generator) string {
	path := f.pick(random)
	largest := slices.MaxFunc(f.byKind()[f.kind(path)], func(a, b string) int { return cmp.Compare(len(f[a]), len(f[b])) })
	return oracle.Pick(random, path, largest)
}

// pickObject is pick, with a leaning to the oldest and the newest of a kind. Most of those between are
// garbage that waits for its horizon.
func (f folder) pickObject(random oracle.Generator) string {
	path := f.pick(random)
	kin := f.byKind()[f.kind(path)]
	slices.SortStableFunc(kin, func(a, b string) int { return cmp.Compare(begun(a), begun(b)) })
	fromEnd := random.IntN(1 + len(kin)/10)
	return oracle.Pick(random, path, kin[fromEnd], kin[len(kin)-1-fromEnd], kin[len(kin)-1-fromEnd])
}

// begun returns the epoch in an object's name, or 0.
func begun(path string) int {
	parts := strings.Split(filepath.Base(path), ".")
	epoch, _ := strconv.Atoi(parts[min(2, len(parts)-1)])
	return epoch
}

func (f folder) byKind() map[string][]string {
	byKind := map[string][]string{}
	for _, path := range slices.Sorted(maps.Keys(f)) {
		kind := f.kind(path)
		byKind[kind] = append(byKind[kind], path)
	}
	return byKind
}

// The ways to damage a file.
const (
	flip     = "flip"
	zero     = "zero"
	cut      = "cut"
	remove   = "remove"
	rollBack = "roll back"
	// fail is for objects only: no read of one gets a verdict.
	fail = "fail"
)

var ways = []string{flip, zero, cut, remove, rollBack}

// spoil damages a file in some way that changes it, and says how. earlier is its folder some time ago.
func spoil(random oracle.Generator, path string, content []byte, earlier folder) (way, detail string, err error) {
	for {
		way = oracle.Pick(random, ways...)
		if way == remove || len(content) == 0 {
			return remove, "", os.Remove(path)
		}
		spoiled, at := slices.Clone(content), random.IntN(len(content))
		switch way {
		case flip:
			spoiled[at] ^= 1 << random.IntN(8)
		case zero:
			clear(spoiled[at:min(len(spoiled), at+oracle.Pick(random, 8, 512, pageSize))])
		case cut:
			spoiled = spoiled[:at]
		case rollBack:
			at -= at % pageSize
			spoiled = rolledBack(random, path, spoiled, at, earlier)
		}
		if !bytes.Equal(spoiled, content) {
			return way, fmt.Sprintf("at %d of %d", at, len(content)), overwrite(path, spoiled)
		}
	}
}

// rolledBack returns a file's earlier bytes. Most files are written once, and have none. One of their
// pages then shows what its place on the disk held before: part of an older file of the same kind.
func rolledBack(random oracle.Generator, path string, content []byte, page int, earlier folder) []byte {
	if old, existed := earlier[path]; existed && !bytes.Equal(old, content) {
		return old
	}
	kin := slices.DeleteFunc(earlier.byKind()[folder{path: content}.kind(path)], func(other string) bool { return other == path })
	// One of the same size is the hardest to tell apart, as its own checksums are right.
	twins := slices.DeleteFunc(slices.Clone(kin), func(other string) bool { return len(earlier[other]) != len(content) })
	if len(twins) > 0 && random.OneIn(2) {
		kin = twins
	}
	if len(kin) > 0 {
		old := earlier[oracle.Pick(random, kin...)]
		copy(content[page:], old[min(page, len(old)):min(page+pageSize, len(old))])
	}
	return content
}

// overwrite changes a file in place, so that a process that has it open reads the damage.
func overwrite(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Truncate(int64(len(content))), file.Close())
}

// restore makes dir hold exactly these files.
func (f folder) restore(dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	for path, content := range f {
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// newest returns the last path of a kind in the order of names, which for manifests and Pebble's logs
// is that of their making.
func (f folder) newest(kind string) string {
	paths := f.byKind()[kind]
	if len(paths) == 0 {
		return ""
	}
	return paths[len(paths)-1]
}

// needs reports whether a process that opened this cache would read the file.
func (f folder) needs(path string) bool {
	switch kind := kindOf(path); kind {
	case "manifest", "MANIFEST", "log":
		return path == f.newest(kind)
	case "unfinished file":
		return false
	case "sst", "manifest marker":
		return true
	default:
		stem, _, _ := strings.Cut(filepath.Base(path), ".")
		return bytes.Contains(f[f.newest("manifest")], []byte(stem))
	}
}
