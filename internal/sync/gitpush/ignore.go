package gitpush

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/sync/git"
)

const (
	ignoreFile     = ".gitignore"
	fileSystemRoot = string(filepath.Separator)
)

// rule is a line of a .gitignore, which has the name that git gives it.
type rule struct {
	file string
	line int
}

// ignorer says which paths under a folder its .gitignore files leave out.
//
// Git evaluates them, in a scratch repository that holds only folders and those files.
// That lets single rules be skipped, and files in other encodings be read. It isn't started until there is a rule.
type ignorer struct {
	top string
	// skipped are the rules that don't count.
	skipped []rule
	// excludes are git's rules from elsewhere. They count as the first lines of the .gitignore in excludesAt.
	excludes   []byte
	excludesAt string
	// lastMatch is the rule that gave the last answer.
	lastMatch rule
	// lastIgnoring is the text of the last rule that left something out.
	lastIgnoring string
	// scratch and the rest are set once git runs.
	scratch   git.Repo
	check     *git.Command
	questions io.WriteCloser
	answers   *bufio.Reader
}

// enter reads a folder's rules. It must come before any question about what the folder holds.
func (ig *ignorer) enter(ctx context.Context, dir string) error {
	path := filepath.Join(dir, ignoreFile)
	rules, err := readRules(path)
	if err != nil {
		return err
	}
	if dir == ig.excludesAt {
		rules = slices.Concat(ig.excludes, rules)
	}
	if len(rules) == 0 {
		return nil
	}
	if ig.check == nil {
		if err := ig.start(ctx); err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
	}
	return writeRules(workTree(ig.scratch), map[string][]byte{ig.name(path): ig.withoutSkipped(path, rules)})
}

// readRules returns whole lines, which can be joined to another file's. An absent file has none.
func readRules(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if isAbsent(err) || err == nil && !info.Mode().IsRegular() {
		return nil, nil
	}
	raw, err := os.ReadFile(path)
	if isAbsent(err) {
		return nil, nil // It has just gone.
	}
	return append(bytes.TrimPrefix(plainRules(raw), []byte("\uFEFF")), '\n'), err
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// withoutSkipped empties lines, so that the others keep their numbers.
func (ig *ignorer) withoutSkipped(path string, rules []byte) []byte {
	lines := bytes.Split(rules, []byte("\n"))
	for _, skipped := range ig.skipped {
		if filepath.Join(ig.top, skipped.file) == path && skipped.line >= 1 && skipped.line <= len(lines) {
			lines[skipped.line-1] = nil
		}
	}
	return bytes.Join(lines, []byte("\n"))
}

// enterParents reads the rules of the folders from first down to the one that holds dir. It reports whether they leave dir out.
func (ig *ignorer) enterParents(ctx context.Context, first, dir string) (ignored bool, err error) {
	if dir == first {
		return false, nil
	}
	parent := filepath.Dir(dir)
	ignored, err = ig.enterParents(ctx, first, parent)
	if ignored || err != nil {
		return ignored, err
	}
	if err := ig.enter(ctx, parent); err != nil {
		return false, err
	}
	return ig.ignoresFolder(dir)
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

func (ig *ignorer) ignoresFolder(dir string) (bool, error) {
	if ig.check == nil {
		return false, nil
	}
	name := ig.name(dir)
	// Git looks at the disk to tell whether a rule such as "build/" applies.
	if err := os.MkdirAll(filepath.Join(workTree(ig.scratch), name), 0o700); err != nil {
		return false, err
	}
	if _, err := io.WriteString(ig.questions, name+"\x00"); err != nil {
		return false, err
	}
	return ig.nextAnswer()
}

// ignoresAllIn reports a rule above dir such as "dist/*", by asking about a name that no other would match.
// It asks a git of its own, since one that has looked into dir takes no notice of dir's rules afterwards.
func (ig *ignorer) ignoresAllIn(ctx context.Context, dir string) (ignored bool, err error) {
	probe := &ignorer{top: ig.top, skipped: ig.skipped, excludes: ig.excludes, excludesAt: ig.excludesAt}
	defer func() { err = errors.Join(err, probe.close()) }()
	if _, err := probe.enterParents(ctx, probe.top, dir); err != nil {
		return false, err
	}
	kept, err := probe.keep(dir, []entry{{file: file{path: "anyNameAtAll"}}})
	ig.lastMatch = probe.lastMatch
	return len(kept) == 0, err
}

// keep returns those of a folder's files that aren't ignored. It asks about all at once, which saves a round trip for each.
func (ig *ignorer) keep(root string, entries []entry) ([]entry, error) {
	if ig.check == nil {
		return entries, nil
	}
	var writer errgroup.Group
	writer.Go(func() error {
		questions := bufio.NewWriterSize(ig.questions, pipeBuffer)
		for _, e := range entries {
			fmt.Fprintf(questions, "%s\x00", ig.name(filepath.Join(root, e.path))) // Flush reports a failure.
		}
		return questions.Flush()
	})
	var kept []entry
	for _, e := range entries {
		ignored, err := ig.nextAnswer()
		if err != nil {
			return nil, errors.Join(err, writer.Wait())
		}
		if !ignored {
			kept = append(kept, e)
		}
	}
	return kept, writer.Wait()
}

func (ig *ignorer) nextAnswer() (ignored bool, err error) {
	var source, line, pattern, echo string
	for _, part := range []*string{&source, &line, &pattern, &echo} {
		value, err := field(ig.answers)
		if err != nil {
			return false, err
		}
		*part = value
	}
	ig.lastMatch.file = source
	ig.lastMatch.line, _ = strconv.Atoi(line) // It is 0 if no rule matches.
	ignored = pattern != "" && !strings.HasPrefix(pattern, "!")
	if ignored {
		ig.lastIgnoring = pattern
	}
	return ignored, nil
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
