package gitpush

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/sync/git"
)

const (
	// pipeBuffer matches a pipe's capacity on Linux.
	pipeBuffer = 64 << 10
	// readAhead is how many files git may be asked for before their turn, so that it never waits for a request.
	readAhead = 256
	// maxArguments is the bytes of paths that git is given, well within any system's limit.
	maxArguments = 64 << 10
)

// gitTree is the default branch of a git repository.
type gitTree struct{ repo git.Repo }

func (g gitTree) head(ctx context.Context) (string, error) { return g.repo.Head(ctx) }

func (g gitTree) changes(ctx context.Context, base, commit string) change {
	all := g.list(ctx, []string{"ls-tree", "-r", "-z", "--full-tree", commit}, nextEntry)
	whole := change{commit: commit, full: true, files: all, rules: all}
	if !git.IsID(base) || len(base) != len(commit) {
		return whole
	}
	// The difference is between two trees, so it serves after a force-push too.
	diff := g.list(ctx, []string{"diff-tree", "-r", "-z", "--no-renames", "--ignore-submodules=none", base, commit}, nextDifference)
	rulePaths, size := map[string]bool{attributesFile: true}, 0
	for f, err := range diff {
		// Part of the old tree may be gone. And new rules can change any file's attributes.
		if err != nil || isAttributesFile(f) {
			return whole
		}
		for dir := path.Dir(f.path); size <= maxArguments; dir = path.Dir(dir) {
			name := path.Join(dir, attributesFile)
			if rulePaths[name] {
				break
			}
			rulePaths[name] = true
			size += len(name)
		}
	}
	if size > maxArguments {
		return change{commit: commit, files: diff, rules: all}
	}
	// Asking only for the rules above the changed files keeps a small push small.
	g.repo.Env = []string{"GIT_LITERAL_PATHSPECS=1"}
	args := slices.AppendSeq([]string{"ls-tree", "-z", "--full-tree", commit, "--"}, maps.Keys(rulePaths))
	return change{commit: commit, files: diff, rules: g.list(ctx, args, nextEntry)}
}

// list yields the files that next reads from a command's output. Submodules are other repositories' business.
func (g gitTree) list(ctx context.Context, args []string, next func(*bufio.Reader) (file, bool, error)) iter.Seq2[file, error] {
	return func(yield func(file, error) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		cmd := g.repo.Command(ctx, args...)
		out, err := start(cmd)
		if err != nil {
			yield(file{}, err)
			return
		}
		for {
			f, keep, err := next(out)
			if errors.Is(err, io.EOF) {
				break
			}
			if (keep || err != nil) && (!yield(f, err) || err != nil) {
				stop()
				_ = cmd.Wait() // It was stopped on purpose.
				return
			}
		}
		if err := cmd.Wait(); err != nil {
			yield(file{}, err)
		}
	}
}

func start(cmd *git.Command) (*bufio.Reader, error) {
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return bufio.NewReaderSize(out, pipeBuffer), cmd.Start()
}

func field(out *bufio.Reader) (string, error) {
	s, err := out.ReadString(0)
	return strings.TrimSuffix(s, "\x00"), err
}

// nextEntry reads "MODE TYPE OBJECT\tPATH\0".
func nextEntry(out *bufio.Reader) (file, bool, error) {
	record, err := field(out)
	if err != nil {
		return file{}, false, err
	}
	header, path, _ := strings.Cut(record, "\t")
	words := strings.Fields(header)
	if len(words) != 3 {
		return file{}, false, fmt.Errorf("git ls-tree wrote %.100q", record)
	}
	return gitFile(path, words[0], words[2]), git.IsFileMode(words[0]), nil
}

// nextDifference reads ":OLDMODE MODE OLDOBJECT OBJECT STATUS\0PATH\0".
func nextDifference(out *bufio.Reader) (file, bool, error) {
	header, err := field(out)
	if err != nil {
		return file{}, false, err
	}
	path, err := field(out)
	words := strings.Fields(strings.TrimPrefix(header, ":"))
	if err != nil || len(words) != 5 {
		return file{}, false, fmt.Errorf("git diff-tree wrote %.200q", header)
	}
	if !git.IsFileMode(words[1]) {
		return file{path: path, kind: deleted}, git.IsFileMode(words[0]), nil
	}
	return gitFile(path, words[1], words[3]), true, nil
}

func gitFile(path, mode, object string) file {
	if mode == git.LinkMode {
		return file{path: path, kind: symlink}
	}
	id, _ := blob.Parse(object) // A SHA-256 name gives the zero id.
	return file{path: path, id: id, object: object}
}

// request is a file whose turn is coming. If asked, git has been asked for its content.
type request struct {
	file
	asked bool
	err   error
}

func (g gitTree) read(ctx context.Context, files iter.Seq2[file, error], wanted func(file) bool) iter.Seq2[loaded, error] {
	return func(yield func(loaded, error) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		cmd := g.repo.Command(ctx, "cat-file", "--batch")
		in, err := cmd.StdinPipe()
		var out *bufio.Reader
		if err == nil {
			out, err = start(cmd)
		}
		if err != nil {
			yield(loaded{}, err)
			return
		}
		requests := make(chan request, readAhead)
		go ask(ctx, in, files, wanted, requests)
		err = (&objectReader{out: out, tooLarge: map[string]bool{}}).answer(requests, yield)
		if err == nil {
			err = ctx.Err() // Otherwise the list may have ended early.
		}
		if !errors.Is(err, io.EOF) {
			stop()
		}
		// Git's own words matter only if it ended by itself.
		if died := cmd.Wait(); died != nil && errors.Is(err, io.EOF) {
			err = died
		}
		stop()
		for range requests { //nolint:revive // Waits for ask to return.
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(loaded{}, err)
		}
	}
}

// ask writes git a request for each wanted file, and queues every file for its turn.
func ask(ctx context.Context, git io.Writer, files iter.Seq2[file, error], wanted func(file) bool, requests chan<- request) {
	defer close(requests)
	for f, err := range files {
		r := request{file: f, asked: err == nil && wanted(f), err: err}
		select {
		case requests <- r:
		case <-ctx.Done():
			return
		}
		if r.asked {
			_, _ = io.WriteString(git, f.object+"\n") // If git has died, the reader finds out.
		}
	}
}

// errStopped means that the consumer of an iterator wants no more.
var errStopped = errors.New("stopped")

// objectReader reads the output of git cat-file --batch.
type objectReader struct {
	out    *bufio.Reader
	buffer []byte
	// tooLarge remembers the objects that later files can't refer to.
	tooLarge map[string]bool
}

func (o *objectReader) answer(requests <-chan request, yield func(loaded, error) bool) error {
	for r := range requests {
		f := loaded{file: r.file}
		if r.asked {
			f.content, r.err = o.next(r.file)
		}
		if r.err != nil {
			return r.err
		}
		if o.tooLarge[f.object] {
			f.kind = oversized
		}
		if !yield(f, nil) {
			return errStopped
		}
	}
	return nil
}

// next returns io.EOF if git has died.
func (o *objectReader) next(f file) ([]byte, error) {
	content, err := git.ReadBlob(o.out, f.object, blob.MaxSize, o.buffer)
	switch {
	case errors.Is(err, git.ErrNoContent):
		return nil, fmt.Errorf("%q: %w", f.path, err)
	case content == nil:
		o.tooLarge[f.object] = true
	default:
		o.buffer = content
	}
	return content, err
}
