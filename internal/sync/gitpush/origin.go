package gitpush

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

const (
	// maxPlace can't change, since stored places are compared with new ones.
	maxPlace = 200
	// maxHost leaves most of maxPlace to the path.
	maxHost = 64
)

// Origin is what Spur's own clients keep as a repository's source on the server.
// A source that another program wrote is all Place.
type Origin struct {
	// Place is file://MACHINE/PATH, or a remote's HOST/PATH. It never holds a login.
	Place string
	// HostID is the host's own id for the repository, if its organisation's listing gave one.
	HostID string
	// Created is the Unix time at which the host made the repository of that id, or 0 if that isn't known.
	Created int64
	// Sync identifies the list, folder or URL from which `spur sync` pushed, and which may therefore delete.
	Sync string
	// Former says that the place now holds another repository than the one that was pushed.
	Former bool
}

var originText = regexp.MustCompile(`(?s)^(formerly )?(.*?)(?: \(id ([0-9]+)(?:, created ([0-9]{1,18}))?\))?(?: \(sync ([0-9a-f]+)\))?$`)

// ParseOrigin undoes String.
func ParseOrigin(source string) Origin {
	parts := originText.FindStringSubmatch(source)
	created, _ := strconv.ParseInt(parts[4], 10, 64) // It is 0 if there is none.
	return Origin{Former: parts[1] != "", Place: parts[2], HostID: parts[3], Created: created, Sync: parts[5]}
}

func (o Origin) String() string {
	text := o.Place
	if o.Former {
		text = "formerly " + text
	}
	switch {
	case o.HostID == "":
	case o.Created == 0:
		text += " (id " + o.HostID + ")"
	default:
		text += fmt.Sprintf(" (id %s, created %d)", o.HostID, o.Created)
	}
	if o.Sync != "" {
		text += " (sync " + o.Sync + ")"
	}
	return text
}

// HasSameID reports two origins that one host knows as one repository, whatever their paths.
func (o Origin) HasSameID(other Origin) bool {
	host, _, _ := strings.Cut(o.Place, "/")
	return o.HostID != "" && o.HostID == other.HostID && strings.HasPrefix(other.Place, host+"/") && !CreatedApart(o.Created, other.Created)
}

// CreatedApart reports two times of creation that are both known, and differ.
func CreatedApart(a, b int64) bool { return a != 0 && b != 0 && a != b }

// HasOtherID reports two origins whose ids show that they are different repositories, even at one path.
func (o Origin) HasOtherID(other Origin) bool {
	return o.HostID != "" && other.HostID != "" && !o.HasSameID(other)
}

// LocalPlace names the folder at an absolute path, the same through any link.
func LocalPlace(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	if filepath.Base(path) == ".git" {
		path = filepath.Dir(path)
	}
	machine, _ := os.Hostname() // Without one, the path still tells folders apart.
	return "file://" + shorten(url.PathEscape(machine), maxHost) + shorten(escapePath(path), maxPlace-maxHost)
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

// samePath reports two folders with one path, on whichever machines.
func samePath(a, b string) bool {
	return localPath(a) != "" && localPath(a) == localPath(b)
}

func localPath(place string) string {
	rest, local := strings.CutPrefix(place, "file://")
	if !local {
		return ""
	}
	_, path, _ := strings.Cut(rest, "/")
	return path
}
