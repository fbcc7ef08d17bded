// Package patches turns a git repository's commits into a history's patches: the lines that one commit added to one file and removed from it.
//
// A patch is a function of its two blobs. Git compares them in a scratch repository that borrows only the source's
// objects, so no setting, attribute, graft or replacement of the user's changes one. Its lines are those of text.Decode.
// A binary file, a link and a submodule have none. So for each path, the mainline's added lines less its removed ones
// are the file's, unless a version was oversized.
//
// Memory is one patch with its two files, some 300 bytes for each commit, and bounded sets of blob ids and of lines' hashes. Git's output waits on disk.
package patches

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/sync/git"
)

// ErrIncomplete means that the repository lacks some of the commits or files that a history needs.
var ErrIncomplete = errors.New("git lacks part of it, as a shallow, partial or damaged clone does")

// Patch is what a commit did to one file.
type Patch struct {
	Path string
	// Text is in the form of `git diff -U0`, with bare hunk headers. It is nil if the patch or its file is oversized.
	Text []byte
	// IsMerged says that the commit is a merge on the mainline, and that each of these lines is in a patch that a side commit of it made to the file.
	IsMerged bool
	// Except is as in api.PushLine, and has the lines for which that doesn't hold.
	Except [][2]int32
}

// Maker reads one repository's history. It is for one goroutine.
type Maker struct {
	scratch git.Repo
	source  git.Repo
	// maxSize is blob.MaxSize, except in tests.
	maxSize int
}

// Open prepares to read a repository. The caller must close the result.
func Open(ctx context.Context, source git.Repo) (*Maker, error) {
	dir, err := os.MkdirTemp("", "spur-patches-")
	if err != nil {
		return nil, err
	}
	m := &Maker{source: git.Repo{Dir: source.Dir}, maxSize: blob.MaxSize, scratch: git.Repo{
		Dir: dir,
		// Left alone, git keeps all of a pack mapped.
		Config: []string{"core.attributesFile=" + os.DevNull, "core.packedGitLimit=512m", "core.packedGitWindowSize=32m"},
		Env: []string{
			"HOME=" + dir, "XDG_CONFIG_HOME=" + dir, "GIT_CONFIG_GLOBAL=" + os.DevNull, "GIT_CONFIG_NOSYSTEM=1",
			"GIT_CONFIG_COUNT=0", "GIT_CONFIG_PARAMETERS=", "GIT_ATTR_NOSYSTEM=1", "GIT_DIFF_OPTS=",
		},
	}}
	if err := m.scratch.BorrowObjects(ctx, m.source); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close removes the scratch repository.
func (m *Maker) Close() { _ = os.RemoveAll(m.scratch.Dir) }

// TempFile makes a file that goes away when it is closed, or when the process dies.
func (m *Maker) TempFile() (*os.File, error) {
	file, err := os.CreateTemp(m.scratch.Dir, "")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// diff prepares one of git's commands that print patches. The options pin the defaults that a release of git might change.
func (m *Maker) diff(ctx context.Context, verb string, args ...string) *git.Command {
	repo := m.scratch
	repo.Config = append([]string{"core.bigFileThreshold=" + strconv.Itoa(m.maxSize)}, repo.Config...)
	repo.Env = append([]string{"GIT_FLUSH=0"}, repo.Env...)
	options := []string{verb, "-p", "-U0", "--diff-algorithm=myers", "--indent-heuristic", "--no-renames", "--no-ext-diff", "--no-textconv", "--no-color"}
	return repo.Command(ctx, append(options, args...)...)
}

// namesBadObject matches what git says of an object that it lacks or can't read: each such message has the object's id, or its file's name.
var namesBadObject = regexp.MustCompile(`[0-9a-f]{38}`)

// explain tells git's failure to read the source's objects from one that may pass, as when git is killed or the disk is full.
func (m *Maker) explain(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, ErrIncomplete):
		return err
	case errors.Is(err, git.ErrNoContent), namesBadObject.MatchString(err.Error()):
		return fmt.Errorf("%w (%v)", ErrIncomplete, err) //nolint:errorlint // A git.Error would have a sync discard its other clone.
	}
	return errors.New(err.Error())
}
