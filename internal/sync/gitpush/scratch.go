package gitpush

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"

	"github.com/spur-search/spur/internal/sync/git"
)

// newScratch makes an empty repository in which git evaluates rules, with none of the user's own.
// The caller removes its work tree.
func newScratch(ctx context.Context) (git.Repo, error) {
	dir, err := os.MkdirTemp("", "spur-rules-")
	if err != nil {
		return git.Repo{}, err
	}
	scratch := git.Repo{
		Dir:    filepath.Join(dir, ".git"),
		Config: []string{"core.attributesFile=" + os.DevNull, "core.excludesFile=" + os.DevNull, "core.ignoreCase=false"},
		Env:    []string{"GIT_WORK_TREE=" + dir, "GIT_ATTR_NOSYSTEM=1"},
	}
	if _, err := scratch.Run(ctx, "init", "--quiet", "--template="); err != nil {
		return git.Repo{}, errors.Join(err, os.RemoveAll(dir))
	}
	return scratch, nil
}

func workTree(scratch git.Repo) string { return filepath.Dir(scratch.Dir) }

// writeRules writes nothing outside dir, whatever paths a commit holds.
func writeRules(dir string, rules map[string][]byte) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, content := range rules {
		if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
			return err
		}
		if err := root.WriteFile(name, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
