package gitpush

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spur-search/spur/internal/search/text"
	"github.com/spur-search/spur/internal/sync/git"
)

const ignoreFile = ".gitignore"

// ignorer says which paths under a folder its .gitignore files leave out.
//
// Git evaluates them, in a scratch repository that holds only folders and those files, as UTF-8.
// So no personal rule counts. Git isn't run until there is a rule.
type ignorer struct {
	top string
	// scratch and the rest are set once git runs.
	scratch   git.Repo
	check     *git.Command
	questions io.WriteCloser
	answers   *bufio.Reader
}

// enter reads a folder's rules. It must come before any question about what the folder holds.
func (ig *ignorer) enter(ctx context.Context, dir string) error {
	path := filepath.Join(dir, ignoreFile)
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
		return nil
	}
	rules, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if ig.check == nil {
		if err := ig.start(ctx); err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
	}
	return writeRules(workTree(ig.scratch), map[string][]byte{ig.name(path): text.Decode(rules).Bytes})
}

// enterParents reads the rules of the folders from the top down to the one that holds dir. It reports whether they leave dir out.
func (ig *ignorer) enterParents(ctx context.Context, dir string) (ignored bool, err error) {
	if dir == ig.top {
		return false, nil
	}
	parent := filepath.Dir(dir)
	ignored, err = ig.enterParents(ctx, parent)
	if ignored || err != nil {
		return ignored, err
	}
	if err := ig.enter(ctx, parent); err != nil {
		return false, err
	}
	return ig.ignores(dir, true)
}

func (ig *ignorer) start(ctx context.Context) (err error) {
	ig.scratch, err = newScratch(ctx)
	if err != nil {
		return err
	}
	ig.scratch.Env = append(ig.scratch.Env, "GIT_FLUSH=1")
	check := ig.scratch.Command(ctx, "check-ignore", "--stdin", "-z", "--no-index", "--verbose", "--non-matching")
	check.Dir = workTree(ig.scratch)
	ig.questions, err = check.StdinPipe()
	if err != nil {
		return err
	}
	ig.answers, err = start(check)
	if err != nil {
		return err
	}
	ig.check = check
	return nil
}

// name returns a path as git is to see it. With "./" before it, no name reads as a pathspec's magic.
func (ig *ignorer) name(path string) string {
	relative, _ := filepath.Rel(ig.top, path) // Every path is under the top.
	return "./" + filepath.ToSlash(relative)
}

func (ig *ignorer) ignores(path string, isDir bool) (bool, error) {
	if ig.check == nil {
		return false, nil
	}
	name := ig.name(path)
	if isDir {
		// Git looks at the disk to tell whether a rule such as "build/" applies.
		if err := os.MkdirAll(filepath.Join(workTree(ig.scratch), name), 0o700); err != nil {
			return false, err
		}
	}
	if _, err := io.WriteString(ig.questions, name+"\x00"); err != nil {
		return false, err
	}
	var source, line, pattern, echo string
	for _, part := range []*string{&source, &line, &pattern, &echo} {
		value, err := field(ig.answers)
		if err != nil {
			return false, err
		}
		*part = value
	}
	return pattern != "" && !strings.HasPrefix(pattern, "!"), nil
}

// close ends git, and returns what it said if it failed.
func (ig *ignorer) close() (err error) {
	if ig.check != nil {
		_ = ig.questions.Close() // If git has gone, Wait says why.
		err = ig.check.Wait()
		if ig.check.ProcessState.ExitCode() == 1 {
			err = nil // Nothing was ignored.
		}
	}
	if ig.scratch.Dir != "" {
		err = errors.Join(err, os.RemoveAll(workTree(ig.scratch)))
	}
	return err
}

// ruleTop returns the highest folder whose rules count for a plain folder: the git work tree that it lies in, or else itself.
func ruleTop(dir string) string {
	for above := dir; above != filepath.Dir(above); above = filepath.Dir(above) {
		if isRepo(above) {
			return above
		}
	}
	return dir
}
