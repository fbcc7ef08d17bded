package mirror

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spur-search/spur/internal/store/durable"
)

// Nothing but a webhook says that a repository in a folder is private, and that mostly comes before a pass has listed it, so
// there is no record to keep it in. Each source that may have folders therefore keeps a file for each private path.
const privateSuffix = ".private"

// wikiSuffix ends the path of a repository's wiki, which is as private as that is, and has no events of its own.
const wikiSuffix = ".wiki"

func (s *source) privateMark(hostPath string) string {
	return filepath.Join(s.dir, hash(strings.ToLower(hostPath))+privateSuffix)
}

// markPrivate saves an event's word that its path is private, whether or not a repository has been found there.
// No event takes that back, since one that calls the path public may be older.
func (m *Mirror) markPrivate(e event) (failures error) {
	if e.private == nil || !*e.private {
		return nil
	}
	for _, s := range m.sources {
		if s.org == nil && !s.single {
			failures = errors.Join(failures, durable.WriteFile(s.privateMark(e.path), nil))
		}
	}
	return failures
}

// isMarkedPrivate reports a folder whose path ends as a private one does.
func (t target) isMarkedPrivate() (bool, error) {
	if t.localPath() == "" {
		return false, nil
	}
	parts := strings.Split(strings.TrimSuffix(t.hostPath(), wikiSuffix), "/")
	for i := range parts {
		_, err := os.Stat(t.from.privateMark(strings.Join(parts[i:], "/")))
		if !errors.Is(err, fs.ErrNotExist) {
			return true, err
		}
	}
	return false, nil
}
