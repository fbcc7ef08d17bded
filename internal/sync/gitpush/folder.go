package gitpush

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
)

const (
	// timestampGrain is the coarsest of common file systems'. A file written this
	// recently can be written again without its time changing.
	timestampGrain = 2 * time.Second
	// restlessFor is how recently a file was written to count as one that may keep changing.
	restlessFor = time.Minute
)

// errChanged means that a folder changed between being listed and being sent.
var errChanged = errors.New("it changed while it was being read")

// errVanished is errChanged for a file that has gone, where a push may do without it.
var errVanished = fmt.Errorf("%w, and is gone", errChanged)

// errIgnored means that a rule above the folder that the user named leaves all of it out.
var errIgnored = errors.New("a .gitignore leaves it out")

// folderPrefix begins the commit of a plain folder.
const folderPrefix = api.FolderCommit

func isOfFolder(repo *api.Repo) bool { return strings.HasPrefix(repo.AcknowledgedCommit, folderPrefix) }

// isSameCommit allows for the word that earlier releases added to a plain folder's commit, after a plus sign.
func isSameCommit(onServer, local string) bool {
	return onServer == local || (strings.HasPrefix(local, folderPrefix) && strings.HasPrefix(onServer, local+"+"))
}

// folder is a plain folder. Its commit is a hash of its paths and contents, so
// that an unchanged folder needs no push, from whichever machine.
type folder struct {
	root string
	// entries is the last listing, in a fixed order. It also saves hashing unchanged files again.
	entries []entry
	// changedDuringPush is set once a file has changed under a push. The next push takes
	// recently written files as they come, or a busy log would stop it for good.
	changedDuringPush bool
	// isLoose says that the last listing's commit doesn't stand for exact files, so its push may go without those that have vanished since.
	isLoose bool
	// omitted is what the last listing passed over.
	omitted omissions
}

type entry struct {
	file
	stamp
	// settled says that any later write changes the file's stamp.
	settled bool
}

// stamp tells whether a file may have changed. An archive sets the time of modification, but nothing can set that of the last change.
type stamp struct {
	size              int64
	inode             uint64
	modified, changed time.Time
}

func stampOf(path string) (stamp, error) {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil {
		return stamp{}, &fs.PathError{Op: "lstat", Path: path, Err: err}
	}
	return stamp{size: stat.Size, inode: stat.Ino, modified: time.Unix(stat.Mtim.Unix()), changed: time.Unix(stat.Ctim.Unix())}, nil
}

// head fails if a git repository has taken the folder's place since it was opened. Its files would include what git doesn't track.
func (f *folder) head(ctx context.Context) (string, error) {
	commit, err := f.scan(ctx)
	if isRepo(f.root) {
		return "", fmt.Errorf("%s has just become a git repository", f.root)
	}
	return commit, err
}

// scan lists and hashes the files, and returns their commit.
func (f *folder) scan(ctx context.Context) (string, error) {
	entries, err := f.list(ctx)
	if err == nil {
		err = f.identify(ctx, entries)
	}
	if err != nil {
		return "", err
	}
	f.isLoose = f.changedDuringPush || slices.ContainsFunc(entries, func(e entry) bool { return e.kind == regular && e.id == (blob.ID{}) })
	f.entries, f.changedDuringPush = entries, false
	sum := sha256.New()
	for _, e := range entries {
		fmt.Fprintf(sum, "%d %s %s\x00", e.kind, e.id, e.path)
	}
	if f.isLoose {
		fmt.Fprint(sum, time.Now().UnixNano()) // Nobody knows what it will hold, so no later listing may match.
	}
	return fmt.Sprintf("%s%.16x", folderPrefix, sum.Sum(nil)), nil
}

// list returns the files that aren't ignored.
func (f *folder) list(ctx context.Context) ([]entry, error) {
	root := resolve(f.root) // The work tree that holds it may lie at the far end of a link.
	all, err := rulesFor(ctx, root)
	if err != nil {
		return nil, err
	}
	// A folder that the user names is wanted, so the rules that would leave out all of it are skipped, one by one. The others still count.
	for {
		rules := all
		entries, err := f.listBy(ctx, &rules, root)
		if !errors.Is(err, errIgnored) || slices.Contains(all.skipped, rules.lastMatch) {
			return entries, err
		}
		all.skipped = append(all.skipped, rules.lastMatch)
	}
}

// isStillThere is true for a folder that can't be looked at, since that proves nothing.
func isStillThere(dir string) bool {
	_, err := os.Stat(dir + string(filepath.Separator))
	return !isAbsent(err)
}

// listBy lists root, and closes rules. It fails with errIgnored if they leave out all of it.
func (f *folder) listBy(ctx context.Context, rules *ignorer, root string) (entries []entry, err error) {
	defer func() { err = errors.Join(err, rules.close()) }()
	ignored, err := rules.enterParents(ctx, rules.top, root)
	if err == nil && !ignored && len(rules.skipped) > 0 {
		ignored, err = rules.ignoresAllIn(ctx, root)
	}
	if err != nil {
		return nil, err
	}
	if ignored {
		return nil, errIgnored
	}
	f.omitted = omissions{}
	entries, err = f.walk(ctx, rules, root)
	if err != nil {
		return nil, err
	}
	entries, err = rules.keep(root, entries)
	if !hasVisible(entries) {
		f.omitted.emptiedBy = rules.lastIgnoring
	}
	return entries, err
}

// visitFolder skips an ignored folder, and reads the rules of any other.
func visitFolder(ctx context.Context, rules *ignorer, dir string) error {
	ignored, err := rules.ignoresFolder(dir)
	if err != nil {
		return err
	}
	if ignored {
		return fs.SkipDir
	}
	return cmp.Or(ctx.Err(), rules.enter(ctx, dir))
}

// walk returns the files of the folders that aren't ignored.
func (f *folder) walk(ctx context.Context, rules *ignorer, root string) ([]entry, error) {
	var entries []entry
	began := time.Now()
	// The trailing separator follows a root that is itself a link.
	err := filepath.WalkDir(root+string(filepath.Separator), func(path string, d fs.DirEntry, err error) error {
		var now stamp
		if err == nil {
			now, err = stampOf(path)
		}
		relative, _ := filepath.Rel(root, path) // The walk stays under the root.
		switch {
		case errors.Is(err, fs.ErrNotExist) && relative != ".":
			return nil
		case err != nil:
			return err
		case relative == ".":
			if isSpurData(root) {
				return fs.SkipDir
			}
			return rules.enter(ctx, root)
		case d.Name() == ".git" && relative != ".git": // For the folder itself, see head.
			return fmt.Errorf("%s: %w", filepath.Dir(path), errChanged) // It has become a repository since it was entered.
		case d.IsDir() && isApart(path):
			return cmp.Or(f.omitted.add(rules, path), fs.SkipDir)
		case d.IsDir():
			return visitFolder(ctx, rules, path)
		case !d.Type().IsRegular() && (d.Type() != fs.ModeSymlink || isRepo(path)):
			return nil
		}
		e := entry{file: file{path: filepath.ToSlash(relative)}, stamp: now, settled: began.Sub(now.changed) > timestampGrain}
		if d.Type() == fs.ModeSymlink {
			e.kind = symlink
		} else if e.size > blob.MaxSize {
			e.kind = oversized
		}
		entries = append(entries, e)
		return nil
	})
	return entries, err
}

// isApart reports a folder that is no part of the plain folder above it.
func isApart(dir string) bool { return isHidden(dir) || isRepo(dir) || isSpurData(dir) }

// hasVisibleFiles is true for a folder that can't be listed, so that its push says why.
func (f *folder) hasVisibleFiles(ctx context.Context) bool {
	entries, err := f.list(ctx)
	return err != nil || hasVisible(entries)
}

func hasVisible(entries []entry) bool {
	return slices.ContainsFunc(entries, func(e entry) bool { return !isHidden(e.path) })
}

// isSpurData recognises the data folder of `spur up`, which holds the admin
// token, and would grow with each push of itself.
func isSpurData(dir string) bool {
	for _, name := range []string{"admin-token", "processes.json"} {
		if _, err := os.Lstat(filepath.Join(dir, name)); err != nil {
			return false
		}
	}
	return true
}

// identify fills in the blob ids, on all cores. A file that has vanished gets none.
func (f *folder) identify(ctx context.Context, entries []entry) error {
	before := make(map[string]*entry, len(f.entries))
	for i := range f.entries {
		before[f.entries[i].path] = &f.entries[i]
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range entries {
		e := &entries[i]
		switch old := before[e.path]; {
		case e.kind != regular, f.changedDuringPush && time.Since(e.modified) < restlessFor:
		case old != nil && old.settled && old.id != (blob.ID{}) && old.stamp == e.stamp:
			e.id = old.id
		default:
			group.Go(func() (err error) {
				err = ctx.Err()
				if err == nil {
					_, e.id, err = f.load(e.path)
				}
				if errors.Is(err, errVanished) {
					return nil
				}
				return err
			})
		}
	}
	return group.Wait()
}

func (f *folder) load(path string) ([]byte, blob.ID, error) {
	full := filepath.Join(f.root, filepath.FromSlash(path))
	content, err := os.ReadFile(full)
	switch isGone := errors.Is(err, fs.ErrNotExist); {
	case isGone && isStillThere(f.root):
		return nil, blob.ID{}, fmt.Errorf("%s: %w", full, errVanished)
	case isGone, len(content) > blob.MaxSize:
		return nil, blob.ID{}, fmt.Errorf("%s: %w", full, errChanged)
	case err != nil:
		return nil, blob.ID{}, err
	}
	id, err := blob.Hash(content)
	if err != nil {
		return nil, blob.ID{}, fmt.Errorf("%s: %w", full, err)
	}
	return content, id, nil
}

// changes always gives the whole tree, where an unchanged file costs only its id.
func (f *folder) changes(_ context.Context, _, commit string) change {
	entries := f.entries
	files := func(yield func(file, error) bool) {
		for _, e := range entries {
			if !yield(e.file, nil) {
				return
			}
		}
	}
	return change{commit: commit, full: true, files: files, rules: files}
}

func (f *folder) read(_ context.Context, files iter.Seq2[file, error], wanted func(file) bool) iter.Seq2[loaded, error] {
	return func(yield func(loaded, error) bool) {
		// A later file with the content of one that has vanished can't refer to that one's line.
		vanished := idSet{}
		for file, err := range files {
			next := loaded{file: file}
			if err == nil && (wanted(file) || (file.kind == regular && vanished[file.id])) {
				next.content, err = f.reread(file)
			}
			if f.isLoose && errors.Is(err, errVanished) {
				next.kind, err = deleted, nil // The push has announced its line.
				vanished[file.id] = true
			}
			if errors.Is(err, errChanged) {
				f.entries, f.changedDuringPush = nil, true
			}
			if !yield(next, err) || err != nil {
				return
			}
		}
	}
}

// reread returns a file's content, provided that it is still what the commit stands for.
func (f *folder) reread(file file) ([]byte, error) {
	content, id, err := f.load(file.path)
	if err == nil && file.id != (blob.ID{}) && id != file.id {
		return nil, fmt.Errorf("%s: %w", filepath.Join(f.root, file.path), errChanged)
	}
	return content, err
}
