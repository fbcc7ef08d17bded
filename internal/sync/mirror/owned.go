package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/spur-search/spur/api"
)

// A source's folder holds, for each repository, OWNER/NAME.git if it is a
// remote's clone, and OWNER/NAME.pushed once it has been pushed. That mark is the
// only licence to delete it. It holds the path of a repository on this machine.
const (
	cloneSuffix = ".git"
	markSuffix  = ".pushed"
)

func (t target) mark() string { return filepath.Join(t.from.dir, t.key()+markSuffix) }

func (t target) owned() bool {
	_, err := os.Stat(t.mark())
	return err == nil
}

func (t target) own() error {
	if path, err := os.ReadFile(t.mark()); err == nil && string(path) == t.path {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(t.mark()), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(t.mark(), []byte(t.path), 0o600)
}

// departed returns the repositories that were pushed from the source, and have left it.
func (s *source) departed(current plan) ([]target, error) {
	marks, err := fs.Glob(os.DirFS(s.dir), "*/*"+markSuffix)
	if err != nil {
		return nil, err
	}
	var gone []target
	for _, mark := range marks {
		t := target{name: strings.TrimSuffix(mark, markSuffix), from: s}
		if _, listed := current[t.key()]; listed {
			continue
		}
		path, err := os.ReadFile(t.mark())
		if err != nil {
			return nil, err
		}
		// A folder that is still there, but doesn't read as a repository, may only be unreadable.
		if _, err := os.Lstat(string(path)); len(path) == 0 || errors.Is(err, fs.ErrNotExist) {
			gone = append(gone, t)
		}
	}
	return gone, nil
}

// departures lists what a pass should delete, unless that is too much to be believed.
func (m *Mirror) departures(current plan) ([]target, error) {
	var gone []target
	for _, s := range m.sources {
		departed, err := s.departed(current)
		if err != nil {
			return nil, err
		}
		gone = append(gone, departed...)
	}
	if len(gone) > m.config.MaxDelete {
		return nil, fmt.Errorf("%d repositories have left their list or folder, such as %s; none is deleted until --max-delete is at least that", len(gone), gone[0].name)
	}
	return gone, nil
}

// remove deletes a repository from the index, and then all that is kept about it here.
func (m *Mirror) remove(ctx context.Context, t target) error {
	if !t.owned() {
		return nil
	}
	if err := m.config.Client.DeleteRepo(ctx, t.name); err != nil && !api.HasCode(err, api.CodeNotFound) {
		return err
	}
	m.config.Log.Info("deleted", "repo", t.name)
	return errors.Join(os.RemoveAll(t.clone().Dir), os.Remove(t.mark()))
}
