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
// there is no record to keep it in. Each source that may have folders therefore keeps an empty file for each private path.
const privateSuffix = ".private"

func (s *source) privateMark(hostPath string) string {
	return filepath.Join(s.dir, hash(strings.ToLower(hostPath))+privateSuffix)
}

// markVisibility saves what an event says of its path, whether or not a repository has been found there.
func (m *Mirror) markVisibility(e event) (failures error) {
	if e.private == nil {
		return nil
	}
	for _, s := range m.sources {
		switch {
		case s.org != nil, s.single:
		case *e.private:
			failures = errors.Join(failures, durable.WriteFile(s.privateMark(e.path), nil))
		default:
			failures = errors.Join(failures, os.RemoveAll(s.privateMark(e.path)))
		}
	}
	return failures
}

// isMarkedPrivate reports a folder whose path ends as a private one does.
func (t target) isMarkedPrivate() (bool, error) {
	if t.localPath() == "" {
		return false, nil
	}
	parts := strings.Split(t.hostPath(), "/")
	for i := range parts {
		_, err := os.Stat(t.from.privateMark(strings.Join(parts[i:], "/")))
		if !errors.Is(err, fs.ErrNotExist) {
			return true, err
		}
	}
	return false, nil
}
