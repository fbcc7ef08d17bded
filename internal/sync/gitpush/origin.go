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
	maxPath = maxPlace - maxHost
)

// Origin is what Spur's own clients keep as a repository's source on the server.
// A source that another program wrote is all Place.
type Origin struct {
	// Place is file://MACHINE/PATH, or a remote's HOST/PATH. It holds no login, but for the
	// ssh account in whose home folder PATH lies: ACCOUNT@HOST/PATH.
	Place string
	// HostID is the host's own id for the repository, if its organisation's listing gave one.
	HostID string
	// Created is the Unix time at which the host made the repository of that id, or 0 if that isn't known.
	Created int64
	// Sync identifies the list, folder or URL from which `spur sync` pushed, and which may therefore delete.
	// Runner tells it from a list of the same path on another machine. Earlier releases wrote none.
	Sync, Runner string
	// Former says that the place now holds another repository than the one that was pushed.
	Former bool
	Notes
}

// Notes are what clients must know of a repository, and can't leave to their caches. They are
// written together with its settings, so a restore takes both back to the same moment.
type Notes struct {
	// Closed is when a sync found that its remote needs a login, and Private when one heard its host call it
	// private, in Unix milliseconds. The sync left it private, so if it is public all the same, the admin has chosen that.
	Closed, Private int64
	// Held is the commit that it had when it was last emptied.
	Held string
	// Epoch is the cluster's when a sync last vouched for Closed and Private. A restore leaves it far behind.
	Epoch int64
	// Branch is the hash of the name of the branch that is indexed, for a remote or a bare repository.
	Branch string
	// Without lists the paths in a plain folder that are left out because git repositories were seen there. See clones.
	Without string
}

var originText = regexp.MustCompile(`(?s)^(formerly )?(.*?)` +
	`(?: \(id ([0-9]+)(?:, created ([0-9]{1,18}))?\))?` +
	`(?: \(closed ([0-9]{1,18})\))?(?: \(private ([0-9]{1,18})\))?(?: \(held ([0-9a-f]+)\))?` +
	`(?: \(epoch ([0-9]{1,18})\))?(?: \(branch ([0-9a-f]+)\))?(?: \(without ([^()]+)\))?` +
	`(?: \(sync ([0-9a-f]{1,16})([0-9a-f]*)\))?$`)

// ParseOrigin undoes String.
func ParseOrigin(source string) Origin {
	parts := originText.FindStringSubmatch(source)
	number := func(text string) int64 {
		n, _ := strconv.ParseInt(text, 10, 64) // It is 0 if there is none.
		return n
	}
	return Origin{
		Former: parts[1] != "", Place: parts[2], HostID: parts[3], Created: number(parts[4]),
		Notes: Notes{Closed: number(parts[5]), Private: number(parts[6]), Held: parts[7], Epoch: number(parts[8]), Branch: parts[9], Without: parts[10]},
		Sync:  parts[11], Runner: parts[12],
	}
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
	if o.Closed != 0 {
		text += fmt.Sprintf(" (closed %d)", o.Closed)
	}
	if o.Private != 0 {
		text += fmt.Sprintf(" (private %d)", o.Private)
	}
	if o.Held != "" {
		text += " (held " + o.Held + ")"
	}
	if o.Epoch != 0 {
		text += fmt.Sprintf(" (epoch %d)", o.Epoch)
	}
	if o.Branch != "" {
		text += " (branch " + o.Branch + ")"
	}
	if o.Without != "" {
		text += " (without " + o.Without + ")"
	}
	if o.Sync != "" {
		text += " (sync " + o.Sync + o.Runner + ")"
	}
	return text
}

// IsSame reports two origins of one repository, as far as their places and ids tell.
func (o Origin) IsSame(other Origin) bool {
	return o.HasSameID(other) || (o.Place == other.Place && !o.HasOtherID(other))
}

// MayBe reports two origins that are the same, or whose places may be two ways to one repository.
func (o Origin) MayBe(other Origin) bool { return o.IsSame(other) || areAlike(o.Place, other.Place) }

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
	path = resolve(path)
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

// mayLieUnder reports whether a place's path begins with a folder's prefix, or may, for all that the place keeps of it. below is what it keeps of the rest.
func mayLieUnder(place, prefix string) (below string, may bool) {
	stem, isCut := stemOf(place)
	if below, isBelow := strings.CutPrefix(stem, prefix); isBelow {
		return below, true
	}
	return "", isCut && strings.HasPrefix(prefix, stem)
}

// IsElsewhere reports a place that is a folder on another machine.
func IsElsewhere(place string) bool {
	return FolderOf(place) != "" && !strings.HasPrefix(place, LocalPlace("/"))
}
