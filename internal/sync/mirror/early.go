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
// there is no record to keep it in. Each source that may have folders therefore keeps a file for each private path, with its host's name.
const privateSuffix = ".private"

// wikiSuffix ends the path of a repository's wiki, which is as private as that is, and has no events of its own.
const wikiSuffix = ".wiki"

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
			failures = errors.Join(failures, durable.WriteFile(s.privateMark(e.path), []byte(e.host)))
		case s.isMarkedBy(e):
			failures = errors.Join(failures, os.RemoveAll(s.privateMark(e.path)))
		}
	}
	return failures
}

// isMarkedBy reports a mark that the event's own host has caused. Another may have a public repository at the same path.
func (s *source) isMarkedBy(e event) bool {
	host, err := os.ReadFile(s.privateMark(e.path))
	return err == nil && string(host) == e.host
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
