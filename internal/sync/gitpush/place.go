package gitpush

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spur-search/spur/api"
)

const (
	// maxPlace can't change, since stored places are compared with new ones.
	maxPlace = 200
	// maxHost leaves most of maxPlace to the path.
	maxHost = 64
	maxPath = maxPlace - maxHost
)

// MayBe reports two origins that are the same, or whose places may be two ways to one repository.
func MayBe(a, b api.Origin) bool { return a.IsSame(b) || areAlike(a.Place, b.Place) }

// LocalPlace names the folder at an absolute path, the same through any link.
func LocalPlace(path string) string { return placeOfPath(resolve(path)) }

// placeOfPath follows no link.
func placeOfPath(path string) string {
	if filepath.Base(path) == ".git" {
		path = filepath.Dir(path)
	}
	machine, _ := os.Hostname() // Without one, the path still tells folders apart.
	return "file://" + shorten(url.PathEscape(machine), maxHost) + shorten(escapePath(path), maxPath)
}

// resolve follows the links in as much of a path as exists.
func resolve(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if above := filepath.Dir(path); above != path {
		return filepath.Join(resolve(above), filepath.Base(path))
	}
	return path
}

// RemotePlace names a repository on a git host, the same by any protocol.
func RemotePlace(host, path string) string { return shorten(host+"/"+escapePath(path), maxPlace) }

func escapePath(path string) string { return (&url.URL{Path: path}).EscapedPath() }

// shorten cuts ASCII text to limit bytes. It adds a hash, so that different texts stay different.
func shorten(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	hash := suffix(text)
	return text[:limit-len(hash)] + hash
}

// areAlike reports two places that may be one, though only their commits can tell: a path on two
// machines, since a container has a new name at each start, or a remote with and without an ssh account.
func areAlike(a, b string) bool {
	if a == b {
		return false
	}
	areTwoAccounts := a != Anywhere(a) && b != Anywhere(b) && FolderOf(a) == ""
	return Anywhere(a) == Anywhere(b) && !areTwoAccounts
}

// Anywhere takes the machine off a folder's place, and the ssh account off a remote's.
func Anywhere(place string) string {
	if folder := FolderOf(place); folder != "" {
		return folder
	}
	host, _, _ := strings.Cut(place, "/")
	return place[strings.LastIndex(host, "@")+1:]
}

// FolderOf returns the path of a place that is a folder, on whichever machine, or else "". A long one has lost its end.
func FolderOf(place string) string {
	rest, local := strings.CutPrefix(place, "file://")
	if !local {
		return ""
	}
	_, escaped, _ := strings.Cut(rest, "/")
	path, err := url.PathUnescape(escaped)
	if err != nil {
		return "/" + escaped // It was cut within an escape.
	}
	return "/" + path
}

// stemOf returns what a folder's place keeps of its escaped path. If isCut, the path may go on in any way.
func stemOf(place string) (stem string, isCut bool) {
	stem = strings.TrimPrefix(place, "file://")
	stem = stem[max(strings.Index(stem, "/"), 0):]
	if len(stem) < maxPath {
		return stem, false
	}
	return stem[:len(stem)-len(suffix(""))], true
}

// prefixOf returns how the escaped paths under a folder begin.
func prefixOf(dir string) string { return escapePath(strings.TrimSuffix(resolve(dir), "/") + "/") }

// IsElsewhere reports a place that is a folder on another machine.
func IsElsewhere(place string) bool {
	return FolderOf(place) != "" && !strings.HasPrefix(place, LocalPlace("/"))
}
