package gitpush

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spur-search/spur/internal/sync/git"
)

// rulesFor returns what decides which files of a plain folder are ignored. In a work tree, that is all that git would
// read. Elsewhere it is the user's own excludes, and every .gitignore above the folder, so that the folder gains no file
// by being pushed by another path.
func rulesFor(ctx context.Context, dir string) (ignorer, error) {
	around := repoAround(dir)
	rules := ignorer{top: cmp.Or(around, fileSystemRoot), excludesAt: cmp.Or(around, dir)}
	paths, err := excludeFiles(ctx, rules.excludesAt)
	if err != nil {
		return ignorer{}, err
	}
	for _, path := range paths {
		if !filepath.IsAbs(path) {
			path = filepath.Join(rules.excludesAt, path)
		}
		more, err := readRules(path)
		if err != nil {
			return ignorer{}, err
		}
		rules.excludes = append(rules.excludes, more...)
	}
	return rules, nil
}

// excludeFiles returns the user's excludes file and then the work tree's, which overrides it. top may be a plain folder.
func excludeFiles(ctx context.Context, top string) ([]string, error) {
	repo := git.Repo{Dir: filepath.Join(top, ".git")}
	configured, err := repo.Run(ctx, "config", "--type=path", "--default=", "--get", "core.excludesFile")
	if err != nil && !errors.Is(err, exec.ErrNotFound) { // A folder without rules needs no git.
		return nil, err
	}
	settings := cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(os.Getenv("HOME"), ".config"))
	personal := cmp.Or(configured, filepath.Join(settings, "git", "ignore"))
	if !isLinked(top) {
		return []string{personal, filepath.Join(repo.Dir, "info", "exclude")}, nil
	}
	shared, err := repo.Run(ctx, "rev-parse", "--git-path", "info/exclude")
	return []string{personal, shared}, err
}

// repoAround returns the nearest git repository at or above dir, or "".
func repoAround(dir string) string {
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if isRepo(dir) {
			return dir
		}
	}
	return ""
}
